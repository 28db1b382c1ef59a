package broker

import (
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// propose is the only way in which a broker appends a command, so that whatever a node proposes after
// it has learned of a finalized version is applied by a shard of that version.
func (s *shard) propose(origin wire.NodeID, cookie uint64, command []byte, isControl bool) wire.Status {
	s.proposeUpgrade()
	s.proposeWallClock()
	status := s.group.Propose(origin, cookie, command, isControl)
	if status == wire.StatusAcknowledged {
		s.addPendingBytes(int64(len(command)))
	}
	return status
}

// proposedUpgrade is a command that raises a shard's version, and the term in which a leader appended it.
type proposedUpgrade struct {
	term    uint64
	version int
}

// proposeUpgrade raises the shard's version to the finalized one, if this replica leads. Once per term and
// version is enough, because a leader never drops its own entries.
func (s *shard) proposeUpgrade() {
	version := s.broker.links.GetFinalizedVersion()
	if s.state.GetVersion() >= version {
		return
	}
	upgrade := proposedUpgrade{term: s.group.GetTerm(), version: version}
	if upgrade == s.lastUpgrade {
		return
	}
	if s.group.Propose(s.broker.self, 0, wire.AppendVersionCommand(nil, version), true) == wire.StatusAcknowledged {
		s.lastUpgrade = upgrade
	}
}

// checkInitialEntry halts a replica of wire.InitialShardVersion before an entry that could store something, which
// the previous release would apply by other rules.
func (s *shard) checkInitialEntry(entry *wire.Entry) {
	switch kind := wire.CommandKind(entry.Command[0]); kind {
	case wire.CommandTick, wire.CommandConfiguration, wire.CommandSetVersion:
	default:
		invariant.Panicf("shard %d: a command of kind %d precedes the one that sets the version", s.id, kind)
	}
}

// BuildUpgradeReport lists the versions of the linked gateways and counts the replicas below this build's version.
func (b *Broker) BuildUpgradeReport() (report assignment.UpgradeReport) {
	for _, peer := range b.gateways {
		if !peer.GetInfo().Roles.Has(wire.RoleBroker) {
			report.Gateways = append(report.Gateways, assignment.LinkedGateway{Info: *peer.GetInfo(), Version: peer.GetVersion()})
		}
	}
	for _, s := range b.shards {
		if s != nil && s.state.GetVersion() < wire.PeerProtocolVersion {
			report.PendingReplicaCount++
		}
	}
	return report
}
