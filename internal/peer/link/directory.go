package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const directoryRequestInterval = 500 * time.Millisecond

// GetDirectory returns the latest known directory, which the caller must not modify.
func (m *Manager) GetDirectory() wire.Directory { return m.directory }

// SetDirectory adopts directory if it is newer, and dials the new brokers.
func (m *Manager) SetDirectory(directory wire.Directory) {
	if directory.Version <= m.directory.Version {
		return
	}
	m.adoptDirectory(directory)
	m.dialTargets()
	if !m.config.Self.Roles.Has(wire.RoleBroker) {
		return
	}
	// The next tick announces the new version on every link.
	for _, peer := range m.sessions {
		peer.liveness.lastHeartbeatAt = m.clock.Now - m.selectTiming(peer).heartbeatPeriod
	}
}

func (m *Manager) adoptDirectory(directory wire.Directory) {
	m.directory = directory
	for _, target := range m.targets {
		target.isListed = false
	}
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
	if version > m.directory.Version && m.clock.Now-m.directoryRequestedAt >= directoryRequestInterval {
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
	m.directoryRequestedAt = m.clock.Now - directoryRequestInterval
	m.SetDirectory(directory)
	return nil
}
