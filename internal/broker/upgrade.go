package broker

import (
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// propose is the only way in which a broker appends a command, so that whatever a node proposes after
// it has learned that the cluster is finalized is applied by an upgraded shard.
func (s *shard) propose(origin wire.NodeID, cookie uint64, command []byte, isControl bool) wire.Status {
	s.proposeUpgrade()
	status := s.group.Propose(origin, cookie, command, isControl)
	if status == wire.StatusAcknowledged {
		s.addPendingBytes(int64(len(command)))
	}
	return status
}

// proposeUpgrade appends a CommandUpgrade if the cluster is finalized, the shard is not upgraded and
// this replica leads. Once per term is enough, because a leader never drops its own entries.
func (s *shard) proposeUpgrade() {
	if s.state.IsUpgraded() || !s.broker.links.IsFinalized() || s.upgradeTerm == s.group.GetTerm() {
		return
	}
	if s.group.Propose(s.broker.self, 0, wire.UpgradeCommand, true) == wire.StatusAcknowledged {
		s.upgradeTerm = s.group.GetTerm()
	}
}

// BuildUpgradeReport lists the versions of the linked gateways and counts the replicas that are not upgraded.
func (b *Broker) BuildUpgradeReport() (report assignment.UpgradeReport) {
	for _, peer := range b.gateways {
		if !peer.GetInfo().Roles.Has(wire.RoleBroker) {
			report.Gateways = append(report.Gateways, assignment.LinkedGateway{Info: *peer.GetInfo(), Version: peer.GetVersion()})
		}
	}
	for _, s := range b.shards {
		if s != nil && !s.state.IsUpgraded() {
			report.PendingReplicaCount++
		}
	}
	return report
}
