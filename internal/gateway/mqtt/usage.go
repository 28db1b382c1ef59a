package mqtt

import "github.com/hivelane/hivelane/internal/gateway"

const (
	// trackedDeliveryBytes estimates the record of a delivery that is in flight or in transit, with its spare capacity.
	trackedDeliveryBytes = 96
	// pendingEntryBytes estimates one filter of a request that is not answered yet.
	pendingEntryBytes = 320
	// freeIDBytes estimates what a removed subscription leaves in the tables of subscriptionSet, and receiptBytes one receipt.
	freeIDBytes  = 80
	receiptBytes = 64
)

// MeasureUsage implements gateway.Protocol. A closed connection keeps only its unresolved publishes.
func (c *connection) MeasureUsage() gateway.Usage {
	set, o, shardCount := &c.subscriptions, &c.outbox, c.server.gateway.Cluster.ShardCount
	usage := gateway.Usage{
		SubscriptionCount: set.countSubscriptions(),
		CursorCount:       int(set.filterCursorCount) + int(set.memberCount)*gateway.CountMemberCursors(shardCount),
		// The names and cursors are kept once here, and once at egress or in a save.
		SubscriptionBytes: 2*int(set.savedBytes) + c.aliases.nameBytes + len(set.freeIDs)*freeIDBytes + len(c.inbox.receipts)*receiptBytes + cap(c.inbox.receipts)*8,
		MessageBytes:      c.inbox.own.countBufferedBytes() + c.inbox.named.countBufferedBytes(),
	}
	if c.IsClosed() {
		return usage
	}
	usage.MessageBytes += o.getBacklogBytes() + o.backlog.getWithheldBytes() + o.getHeldBytes() - int(o.countedCopyBytes) + len(o.inFlight)*trackedDeliveryBytes
	usage.MessageBytes += set.deferred.countEntries()*pendingEntryBytes + int(set.memberBytes) + int(set.sentTopicBytes)
	if q := c.requests; q != nil {
		usage.MessageBytes += (q.waitingEntryCount+len(q.lookups)+len(q.applied))*pendingEntryBytes + q.keptBytes
	}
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
func estimateUsage(created *subscription, shardCount int) gateway.Usage {
	usage := gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: 2 * int(countSavedBytes(created.filter, len(created.cursors)))}
	if isShared(created.filter) {
		usage.CursorCount = gateway.CountMemberCursors(shardCount)
	} else if readsAllShards(created.filter) {
		usage.CursorCount = len(created.cursors)
	}
	return usage
}
