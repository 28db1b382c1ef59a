package mqtt

import "github.com/hivelane/hivelane/internal/gateway"

// trackedDeliveryBytes estimates the record of a delivery that is in flight or in transit, with its spare capacity.
const trackedDeliveryBytes = 96

// MeasureUsage implements gateway.Protocol. A closed connection keeps only its unresolved publishes.
func (c *connection) MeasureUsage() gateway.Usage {
	set, o := &c.subscriptions, &c.outbox
	usage := gateway.Usage{
		SubscriptionCount: set.countSubscriptions(), CursorCount: int(set.filterCount) * c.server.gateway.Cluster.ShardCount,
		// The names and cursors are kept once here, and once at egress or in a save.
		SubscriptionBytes: 2 * int(set.savedBytes),
		MessageBytes:      c.inbox.own.countBufferedBytes() + c.inbox.named.countBufferedBytes(),
	}
	if c.IsClosed() {
		return usage
	}
	usage.MessageBytes += o.getBacklogBytes() + o.getHeldBytes() + len(o.inFlight)*trackedDeliveryBytes
	if o.transit != nil {
		usage.MessageBytes += o.transit.deliveries.Len() * trackedDeliveryBytes
	}
	return usage
}

// countBufferedBytes accepts a nil receiver.
func (p *publisher) countBufferedBytes() int {
	if p == nil {
		return 0
	}
	return p.producer.CountBufferedBytes()
}

// GetProducerID implements gateway.Protocol.
func (c *connection) GetProducerID() uint64 { return c.session.producer }

// GetProtocolName implements gateway.Protocol.
func (c *connection) GetProtocolName() string { return "mqtt" }

// estimateUsage returns what a new subscription adds to MeasureUsage.
func estimateUsage(created *subscription, hasWildcard bool) gateway.Usage {
	usage := gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: 2 * int(countSavedBytes(created.filter, len(created.cursors)))}
	if hasWildcard {
		usage.CursorCount = len(created.cursors)
	}
	return usage
}
