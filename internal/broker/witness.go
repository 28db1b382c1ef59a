package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// witness tracks the brokers that this one can vouch for, so that a report visits no session.
type witness struct {
	// linkedBrokers is sorted.
	linkedBrokers []wire.NodeID
	// unlinkedGatewayCounts has, by broker, the number of entries of Broker.unlinkedBrokers that list it.
	unlinkedGatewayCounts map[wire.NodeID]int
}

func (w *witness) addLinkedBroker(id wire.NodeID) {
	index, _ := slices.BinarySearch(w.linkedBrokers, id)
	w.linkedBrokers = slices.Insert(w.linkedBrokers, index, id)
}

func (w *witness) removeLinkedBroker(id wire.NodeID) {
	if index, isFound := slices.BinarySearch(w.linkedBrokers, id); isFound {
		w.linkedBrokers = slices.Delete(w.linkedBrokers, index, index+1)
	}
}

// setUnlinkedBrokers replaces a gateway's announcement.
func (b *Broker) setUnlinkedBrokers(gateway link.Session, nodes []wire.NodeID) {
	counts := b.witness.unlinkedGatewayCounts
	for _, id := range nodes {
		counts[id]++
	}
	for _, id := range b.unlinkedBrokers[gateway] {
		if counts[id]--; counts[id] == 0 {
			delete(counts, id)
		}
	}
	b.unlinkedBrokers[gateway] = nodes
	if len(nodes) == 0 {
		delete(b.unlinkedBrokers, gateway)
	}
}

// listHeardBrokers returns assignment.Report.HeardBrokers. A gateway announces the brokers of the
// directory to which it has no link, so it is linked to the others.
func (b *Broker) listHeardBrokers(unlinkedBrokers []wire.NodeID) []wire.NodeID {
	heard := append([]wire.NodeID{}, b.witness.linkedBrokers...)
	for _, id := range unlinkedBrokers {
		if b.witness.unlinkedGatewayCounts[id] < len(b.gateways) {
			heard = append(heard, id)
		}
	}
	slices.Sort(heard)
	return heard
}

// hasFastLinks returns assignment.Report.HasFastLinks.
func (b *Broker) hasFastLinks() bool {
	return b.links.AreMostLinksFast() && !b.links.IsCongested() && b.links.GetQueueingMargin() < failover.SlowRoundTrip
}
