package mqtt

import "github.com/hivelane/hivelane/internal/gateway"

const (
	// trackedDeliveryBytes estimates the record of a delivery that is in flight or in transit, with its spare capacity.
	trackedDeliveryBytes = 96
	// pendingEntryBytes estimates one filter of a request that is not answered yet.
	pendingEntryBytes = 320
	// freeIDBytes estimates what a removed subscription leaves in the tables of subscriptionSet, and receiptBytes one
	// receipt.
	freeIDBytes  = 80
	receiptBytes = 96
)

// MeasureUsage implements gateway.Protocol. A closed connection keeps only its unresolved publishes.
func (c *connection) MeasureUsage() gateway.Usage {
	shardCount := c.client.server.gateway.Cluster.ShardCount
	usage := gateway.Usage{
		SubscriptionCount: c.subscriptions.countSubscriptions(),
		CursorCount: int(c.subscriptions.filterCursorCount) +
			int(c.subscriptions.memberCount)*gateway.CountMemberCursors(shardCount),
		// The names and cursors are kept once here, and once at egress or in a save.
		SubscriptionBytes: 2*int(c.subscriptions.savedBytes) +
			len(c.subscriptions.freeIDs)*freeIDBytes + len(c.inbox.receipts.getList())*receiptBytes,
		MessageBytes: c.inbox.countBufferedBytes(),
	}
	if c.client.aliases != nil {
		usage.SubscriptionBytes += c.client.aliases.nameBytes
	}
	if c.client.IsClosed() {
		return usage
	}
	usage.MessageBytes += c.outbox.backlog.getByteCount() + c.outbox.backlog.getWithheldBytes() +
		c.outbox.window.getHeldBytes() - int(c.client.countedCopyBytes) + len(c.outbox.window.inFlight)*trackedDeliveryBytes
	usage.MessageBytes += c.requests.deferred.countEntries()*pendingEntryBytes + int(c.subscriptions.memberBytes) +
		int(c.subscriptions.sentTopicBytes) + c.outbox.latest.getWindowBytes()
	if q := c.requests.pipeline; q != nil {
		usage.MessageBytes += (q.waitingEntryCount+len(q.lookups)+len(q.applied))*pendingEntryBytes + q.keptBytes
	}
	if c.outbox.window.transit != nil {
		usage.MessageBytes += c.outbox.window.transit.deliveries.Len() * trackedDeliveryBytes
	}
	return usage
}

// measureClosedBytes implements publishCloser.
func (c *connection) measureClosedBytes() int {
	usage := c.MeasureUsage()
	return closedConnectionBytes + usage.MessageBytes + usage.SubscriptionBytes +
		usage.SubscriptionCount*closedSubscriptionBytes + len(c.outbox.window.inFlight)*trackedDeliveryBytes
}

// GetProducerID implements gateway.Protocol.
func (c *connection) GetProducerID() uint64 { return c.session.producer }

// GetProtocolName implements gateway.Protocol.
func (c *connection) GetProtocolName() string { return "mqtt" }

// estimateUsage returns what a new subscription adds to MeasureUsage.
func estimateUsage(created *subscription, shardCount int) gateway.Usage {
	usage := gateway.Usage{
		SubscriptionCount: 1, SubscriptionBytes: 2 * int(countSavedBytes(created.filter, len(created.cursors))),
	}
	if isShared(created.filter) {
		usage.CursorCount = gateway.CountMemberCursors(shardCount)
	} else if readsAllShards(created.filter) {
		usage.CursorCount = len(created.cursors)
	}
	return usage
}
