package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// listHeardBrokers returns assignment.Report.HeardBrokers. A gateway announces the brokers of the
// directory to which it has no link, so it is linked to the others.
func (b *Broker) listHeardBrokers(unlinkedBrokers []wire.NodeID) []wire.NodeID {
	heard := make([]wire.NodeID, 0, len(b.brokers))
	for _, peer := range b.brokers {
		heard = append(heard, peer.GetInfo().ID)
	}
	for _, id := range unlinkedBrokers {
		if slices.ContainsFunc(b.gateways, func(gateway link.Session) bool { return !slices.Contains(b.unlinkedBrokers[gateway], id) }) {
			heard = append(heard, id)
		}
	}
	slices.Sort(heard)
	return heard
}

// hasFastLinks returns assignment.Report.HasFastLinks. A quarter of the sessions to other machines' brokers may be slow,
// since a large fleet always has some that are.
func (b *Broker) hasFastLinks() bool {
	machine, sessionCount, slowCount := b.links.GetSelf().Machine, 0, 0
	for peer := range b.links.ListPeers() {
		if peer.Info.Roles.Has(wire.RoleBroker) && peer.Info.Machine != machine {
			sessionCount++
			if peer.EstimateRoundTrip()-peer.GetDistance() > failover.SlowRoundTrip {
				slowCount++
			}
		}
	}
	return 4*slowCount <= sessionCount && !b.links.IsCongested() && b.links.GetQueueingMargin() < failover.SlowRoundTrip
}
