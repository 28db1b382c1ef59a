package broker

import (
	"slices"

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
