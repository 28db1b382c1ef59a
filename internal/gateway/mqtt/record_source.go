package mqtt

import "github.com/hivelane/hivelane/internal/wire"

// A session's record has something of every part, so the connection assembles it, and distributes a stored one.

// buildRecord implements recordSource.
func (c *connection) buildRecord(isReleased bool) *sessionRecord {
	record, w := c.session.buildRecord(isReleased, c.subscriptions.countSubscriptions() > 0), &c.outbox.window
	c.will.addToRecord(record)
	if isReleased {
		// Beyond the session's expiry, the record only passes the producer, the will and the pool to the next connection.
		record.timeToLive = max(record.timeToLive, c.will.getReleasedTimeToLive(), c.client.getLatePubackTimeout())
		if record.timeToLive > c.session.expiry {
			record.expiry = c.session.expiry
		}
	}
	c.session.limitRecordExpiry(record)
	record.timestampLeadMicro, record.lastPooledID = w.timestampLeadMicro, w.pool.getSavedID(isReleased)
	record.subscriptionBytes, record.exactlyOnceWindow = c.subscriptions.savedBytes, w.getExactlyOnceWindow()
	if record.isResumable {
		w.settleTransit()
		record.subscriptions = c.subscriptions.listAcknowledgedCursors()
		record.packetIDs, record.sentUntilUnixMicro = w.listPacketIDs(), w.sentUntilUnixMicro
		record.isSentUntilEstimated = w.isSentUntilEstimated
		c.session.recordClocks(record)
	}
	c.inbox.receipts.addToRecord(record)
	record.nextCounterKey, record.predecessors = c.inbox.getNextCounterKey(), c.inbox.listPredecessors()
	if late := c.inbox.late; late != nil {
		late.isInWrite = true
	}
	return record
}

// handleStoredRecord implements recordSource.
func (c *connection) handleStoredRecord(settledCounter uint64, isReleased, hasWindowGrown bool) {
	if hasWindowGrown && c.outbox.window.exactlyOnce != nil {
		c.client.server.schedule(0, c.outbox.resumeDeliveries)
	}
	if late := c.inbox.late; late != nil {
		late.isSaved = late.isInWrite
	}
	c.inbox.receipts.markStored()
	c.inbox.receipts.settleRememberedTopics(settledCounter, isReleased)
}

// omitNewReceipts implements recordSource.
func (c *connection) omitNewReceipts(status wire.Status) bool {
	return c.inbox.receipts.omitUnsaved(status)
}

// reduceSubscriptions implements recordSource.
func (c *connection) reduceSubscriptions(stored recordCapacity) (hasReduced, hasNewSubscriptions bool) {
	hasNewSubscriptions = c.subscriptions.savedBytes > stored.subscriptionBytes
	switch pipeline := c.requests.pipeline; {
	case stored.windowCount == 0 && pipeline.limitGrantsToQoS1():
	case hasNewSubscriptions && pipeline.hasResumedRequest() && c.session.isPersistent():
		// A close would leave the pending entry in the record, and each resume would fail in the same way.
		c.outbox.endSessionForEntry("its shard has no space for the session")
		c.session.end() // The record then has no subscriptions, and fits.
	default:
		return false, hasNewSubscriptions
	}
	return true, hasNewSubscriptions
}

// abandonPublishes implements recordSource.
func (c *connection) abandonPublishes() { c.inbox.abandonPublishes() }

// adoptRecord implements handshakeOwner.
func (c *connection) adoptRecord(stored *sessionRecord, kept continuation) (subscriptionBytes int32) {
	c.resetDeliveries()
	c.inbox.adoptReceipts(stored, kept)
	c.inbox.adoptPredecessors(stored)
	if stored != nil {
		c.inbox.nextCounterKey = stored.nextCounterKey
	}
	if kept == continueSession {
		c.outbox.window.resume(stored)
		c.subscriptions.resume(stored.subscriptions)
	}
	c.outbox.window.pool = continuePool(stored, c.client.token)
	c.outbox.window.timestampLeadMicro = c.client.server.measureTimestampLead(c.client.server.clock.UnixMicro)
	return c.subscriptions.savedBytes
}
