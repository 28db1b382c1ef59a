package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A catalog that is restored from volume snapshots issues its versions again, so a gateway that has kept running can
// hold an abandoned directory with a higher version. Such a directory lists only processes that have ended. So a
// directory is live if it lists this node or a broker with a session. A live one replaces one that is not, and
// otherwise the higher version wins.

const directoryRequestInterval = 500 * time.Millisecond

// GetDirectory returns the latest known directory, which the caller must not modify.
func (m *Manager) GetDirectory() wire.Directory { return m.directory }

// SetDirectory adopts directory if it supersedes the current one, and dials the new brokers.
func (m *Manager) SetDirectory(directory wire.Directory) {
	if !m.isSupersededBy(directory) {
		return
	}
	m.adoptDirectory(directory)
	m.dialTargets()
	if !m.config.Self.Roles.Has(wire.RoleBroker) {
		return
	}
	// The next tick announces the new version. A broker at the slow rate hears it from those that watch it.
	for _, peer := range m.sessions {
		peer.liveness.isAnnouncementDue = !peer.rate.isSlow && !peer.IsIdle()
	}
}

func (m *Manager) isSupersededBy(directory wire.Directory) bool {
	isLive := slices.ContainsFunc(directory.Brokers, func(broker wire.NodeInfo) bool {
		return broker.ID == m.config.Self.ID || m.peers[broker.ID] != nil
	})
	if isLive != m.hasLiveDirectory() {
		return isLive
	}
	return directory.Version > m.directory.Version
}

func (m *Manager) hasLiveDirectory() bool {
	return len(m.ListUnlinkedBrokers()) < len(m.directory.Brokers)
}

// ListUnlinkedBrokers returns the other brokers of the directory with which this node has no session, in the
// directory's order. Nobody modifies the result.
func (m *Manager) ListUnlinkedBrokers() []wire.NodeID {
	if !m.hasUnlinkedBrokersCached {
		m.unlinkedBrokers, m.hasUnlinkedBrokersCached = nil, true
		for index := range m.directory.Brokers {
			if id := m.directory.Brokers[index].ID; id != m.config.Self.ID && m.peers[id] == nil {
				m.unlinkedBrokers = append(m.unlinkedBrokers, id)
			}
		}
	}
	return slices.Clip(m.unlinkedBrokers)
}

func (m *Manager) adoptDirectory(directory wire.Directory) {
	// The brokers of a higher version may only be unreachable, so their addresses stay until the next directory.
	if directory.Version > m.directory.Version {
		for _, target := range m.targets {
			target.isListed = false
		}
	}
	m.directory, m.hasUnlinkedBrokersCached = directory, false
	self := m.config.Self
	for _, broker := range directory.Brokers {
		// Of two brokers, the one with the lower NodeID dials.
		if broker.Address == self.Address || self.Roles.Has(wire.RoleBroker) && broker.ID <= self.ID {
			continue
		}
		target := m.ensureTarget(broker.Address)
		target.isListed = true
		target.setNode(broker.ID)
	}
}

func (m *Manager) noteDirectoryVersion(peer *Peer, version uint64) {
	hasOwnDirectory := version > 0 && peer.Info.Roles.Has(wire.RoleBroker)
	maySupersede := version > m.directory.Version || (hasOwnDirectory && !m.hasLiveDirectory())
	if maySupersede && m.clock.Now-m.directoryRequestedAt >= directoryRequestInterval {
		m.directoryRequestedAt = m.clock.Now
		peer.Commit(wire.AppendEmptyFrame(peer.Buffer(0), wire.TypeDirectoryRequest), stream.Immediate)
	}
}

func (m *Manager) handleDirectoryRequest(peer *Peer, _ []byte) error {
	peer.Send(&m.directory)
	return nil
}

func (m *Manager) handleDirectory(_ *Peer, body []byte) error {
	var directory wire.Directory
	if err := directory.Decode(body); err != nil {
		return err
	}
	m.SetDirectory(directory)
	// An answer that leaves the reason for the request in effect must not cause a request at each heartbeat.
	if directory.Version <= m.directory.Version && m.hasLiveDirectory() {
		m.directoryRequestedAt = m.clock.Now - directoryRequestInterval
	}
	return nil
}
