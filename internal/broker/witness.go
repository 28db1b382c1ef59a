package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// witness tracks the nodes that this broker can vouch for, so that a report visits no session.
type witness struct {
	// linkedGateways has no broker. Both lists are sorted.
	linkedBrokers, linkedGateways []wire.NodeID
	// unlinkedGatewayCounts has, by broker, the number of entries of Broker.unlinkedBrokers that list it.
	unlinkedGatewayCounts map[wire.NodeID]int
}

func (w *witness) selectList(node *wire.NodeInfo) *[]wire.NodeID {
	if node.Roles.Has(wire.RoleBroker) {
		return &w.linkedBrokers
	}
	return &w.linkedGateways
}

func (w *witness) addLinkedNode(node *wire.NodeInfo) {
	list := w.selectList(node)
	index, _ := slices.BinarySearch(*list, node.ID)
	*list = slices.Insert(*list, index, node.ID)
}

func (w *witness) removeLinkedNode(node *wire.NodeInfo) {
	list := w.selectList(node)
	if index, isFound := slices.BinarySearch(*list, node.ID); isFound {
		*list = slices.Delete(*list, index, index+1)
	}
}

// ListLinkedGateways returns the nodes without the broker role that have a session with this broker.
func (b *Broker) ListLinkedGateways() []wire.NodeID { return slices.Clone(b.witness.linkedGateways) }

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
