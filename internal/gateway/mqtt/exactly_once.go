package mqtt

import (
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxReceiptCount is above the Receive Maximum, of which an MQTT 3.1.1 client does not learn.
const maxReceiptCount = 4 * maxPendingAckCount

// receipt ties the packet identifier of a QoS 2 publish to its counter. A persistent session saves it
// before the first attempt, so that another gateway repeats the publish with the same counter and the
// shard recognizes the duplicate.
type receipt struct {
	packetID uint16
	// counter is 0 if the client supplies its own.
	counter uint64
	// unixMicro is the cluster time of the first attempt.
	unixMicro int64
	// digest (extended) identifies the message, and is 0 if the record lacks it.
	digest uint64
	// topicHash (extended) is the XXH64 of the topic's name, and is 0 if the record lacks it.
	topicHash uint64
	// shard (version 6) is that of the topic.
	shard wire.ShardID
	// position (extended) is set with isPublished.
	position    wire.Position
	isPublished bool
	// refusal (extended) is the failure code of a refused publish, whose packet identifier may be free already.
	refusal packet.Reason
	// isOrphaned means that the client may have discarded the publish, as after Session Present = 0. If not, it
	// repeats it with the DUP flag.
	isOrphaned bool
	// isInherited (extended) keeps an orphaned receipt in the record: its shard was re-created, and its client was not told to discard it.
	isInherited bool
	// isLocal keeps a refusal out of the record (refusals.go).
	isLocal bool
	// isUnresolved means that this connection's producer has the publish.
	isUnresolved bool
}

func (r *receipt) isRefused() bool { return r.refusal.IsFailure() }

// computeDigest hashes the parts of a PUBLISH that its repetition has too. The result is not 0.
func computeDigest(request *packet.Publish) uint64 {
	var digest xxhash.Digest
	digest.Reset()
	addField := func(kind byte, value []byte) {
		var header [5]byte
		_, _ = digest.Write(wire.AppendUint32(append(header[:0], kind), uint32(len(value)))) // A Digest never fails.
		_, _ = digest.Write(value)
	}
	addField(0, request.Topic)
	addField(0, request.Payload)
	if request.Retain {
		addField(0, nil)
	}
	for property := range request.Properties.All() {
		// Neither a topic alias nor the remaining expiry has a Value.
		if len(property.Name)+len(property.Value) > 0 {
			addField(byte(property.ID), property.Name)
			addField(byte(property.ID), property.Value)
		}
	}
	return digest.Sum64() | 1
}

// matchReceipt leaves a receipt for the packet identifier of request only if request repeats its publish. An
// application that has lost its state uses that identifier for another message. It returns false if request has to wait.
func (c *connection) matchReceipt(request *packet.Publish, digest uint64) bool {
	known := c.findReceipt(request.PacketID)
	switch {
	case known == nil:
		return true
	case known.isRefused() && (!request.Duplicate || !c.answersRefusals()):
	case (known.digest == digest || known.digest == 0) && (request.Duplicate || !known.isOrphaned):
		known.isOrphaned, known.isInherited = false, false
		return true
	case known.isUnresolved:
		return false
	}
	c.removeReceipt(known)
	// A saved refusal must not answer the repetition of request. Without a counter, its own receipt has that save.
	if known.isRefused() && !known.isLocal && c.isNamedPublish(request) {
		c.holdAttemptsUntilSaved()
	}
	return true
}

// hasReceiptCapacity reports whether packetID can have a receipt. At the limit, it drops those that await no PUBREL.
func (c *connection) hasReceiptCapacity(packetID uint16) bool {
	inbox := &c.inbox
	if len(inbox.receipts) >= maxReceiptCount {
		inbox.receipts = slices.DeleteFunc(inbox.receipts, func(next *receipt) bool { return next.isOrphaned || next.isRefused() })
	}
	return len(inbox.receipts) < maxReceiptCount || c.findReceipt(packetID) != nil
}

// lacksReceiptMemory reports whether another receipt would grow a large table beyond the principal's share of the gateway.
// A wait instead would leave the PUBRELs unread.
func (c *connection) lacksReceiptMemory() bool {
	const maxSmallCount = 128
	return len(c.inbox.receipts) >= maxSmallCount && !c.HasStateCapacity()
}

func (c *connection) findReceipt(packetID uint16) *receipt {
	for _, candidate := range c.inbox.receipts {
		if candidate.packetID == packetID {
			return candidate
		}
	}
	return nil
}

func (c *connection) removeReceipt(removed *receipt) {
	if index := slices.Index(c.inbox.receipts, removed); index >= 0 {
		c.inbox.receipts = slices.Delete(c.inbox.receipts, index, index+1)
	}
}

// getLowestReceiptCounter returns the lowest counter that the client may still repeat.
func (c *connection) getLowestReceiptCounter() uint64 {
	for _, candidate := range c.inbox.receipts {
		if candidate.counter != 0 {
			return candidate.counter
		}
	}
	return math.MaxUint64
}

// answerRepetition reports whether a QoS 2 publish is known to be published or refused, or is being published.
func (c *connection) answerRepetition(request *packet.Publish) bool {
	known := c.findReceipt(request.PacketID)
	if known == nil || !known.isPublished && !known.isRefused() {
		return known != nil && known.isUnresolved
	}
	c.answerFromReceipt(known, request)
	return true
}

func (c *connection) answerFromReceipt(known *receipt, request *packet.Publish) {
	ack := &pendingAck{packetID: known.packetID, qos: request.QoS, isDue: true, position: known.position}
	ack.condition = findCondition(request)
	if known.isRefused() {
		ack.refusal = packet.NewError(known.refusal, "the publish with packet identifier %d was refused on an earlier connection", known.packetID)
	}
	c.inbox.acks.Push(ack)
	c.sendDueAcks()
}

// dropOldReceipts follows a new publish. A client that still publishes has read the refusals of long ago, and has
// sent the repetitions with which its connection began.
func (c *connection) dropOldReceipts() (hasChangedRecord bool) {
	unixMicro, age := c.server.clock.GetClusterTime().UnixMicro(), c.getAge()
	c.inbox.receipts = slices.DeleteFunc(c.inbox.receipts, func(next *receipt) bool {
		isOldRefusal := next.isRefused() && age > refusalLifetime && unixMicro-next.unixMicro > refusalLifetime.Microseconds()
		isDropped := isOldRefusal || next.isInherited && age > maxQueuedPublishDuration
		hasChangedRecord = hasChangedRecord || isDropped && !next.isLocal
		return isDropped
	})
	return hasChangedRecord
}

// reuseEarlierCounter makes message a retry if an earlier connection left its outcome open.
//
// After wire.MaxRetryAge the counter must no longer be stored, but its shard may still have it, because log time stands
// still in an outage. The attempts are then lookups. If one finds nothing, the publish gets a new counter.
func (c *connection) reuseEarlierCounter(packetID uint16, message *producer.Request) {
	earlier := c.findReceipt(packetID)
	if earlier == nil || earlier.counter == 0 {
		return
	}
	message.Counter = earlier.counter
	ageMicro := max(c.server.clock.GetClusterTime().UnixMicro()-earlier.unixMicro, 0)
	message.RetryAge = time.Duration(ageMicro)*time.Microsecond + maxClockOffset
	if message.RetryAge >= wire.MaxRetryAge-proposalTimeout {
		c.inbox.lastLookupCounter = max(c.inbox.lastLookupCounter, earlier.counter)
		// A lookup has no age limit, so its producer only needs to know that there was an earlier attempt.
		message.RetryAge = time.Millisecond
	}
}

// omitRetryAge reports whether it has removed the age from a QoS 2 retry of the session's own producer.
//
// A young generation answers StatusUnknown to any retry age, and still accepts an earlier copy that arrives later. A
// session stores a QoS 2 publish again after that status, so its retries have no age: the first copy to arrive is stored.
func omitRetryAge(attempt *wire.PublishHeader) bool {
	if attempt.RetryAgeMillis == 0 || attempt.RetryAgeMillis == wire.LookupRetryAgeMillis {
		return false
	}
	attempt.RetryAgeMillis = 0
	return true
}

// retrySink receives the results of the retries without an age.
type retrySink struct{ *publisher }

// HandleResult implements ingress.Sink. A retry waits for memory, as one with an age does, since a refusal cannot resolve it.
func (s retrySink) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	if status == wire.StatusMemoryLimit || status == wire.StatusSubjectQuota {
		status = wire.StatusBusy
	}
	s.publisher.HandleResult(tag, status, position, detail)
}

func (c *connection) addReceipt(packetID uint16, message *producer.Request, digest uint64, hasOwnCounter bool) *receipt {
	inbox, added := &c.inbox, c.findReceipt(packetID)
	if message.RetryAge > 0 {
		added.isUnresolved = true
		return added
	}
	c.removeReceipt(added)
	unixMicro := c.server.clock.GetClusterTime().UnixMicro()
	added = &receipt{packetID: packetID, unixMicro: unixMicro, digest: digest, isUnresolved: true}
	c.dropOldReceipts()
	inbox.receipts = append(inbox.receipts, added)
	if !hasOwnCounter {
		return added
	}
	added.counter, added.topicHash = message.Counter, xxhash.Sum64(message.Topic)
	added.shard = c.server.gateway.Ingress.FindShard(message.Topic)
	if c.getStateLifetime() > 0 && inbox.awaitedSaveCount == 0 {
		inbox.isSaveBatchOpen = true
		c.holdAttemptsUntilSaved()
	}
	return added
}

func (c *connection) holdAttemptsUntilSaved() {
	c.inbox.awaitedSaveCount++
	c.requireSavedSessionUntil(c.server.clock.Now+producer.DefaultTimeout, func() {
		c.inbox.awaitedSaveCount--
		c.sendAttempts()
	})
}

// resolveReceipt keeps a receipt whose publish a retry can still resolve. StatusUnknown for a counter
// that the shard had to remember means that it was never accepted, so the repetition needs a new one.
func (c *connection) resolveReceipt(resolved *receipt, outcome *producer.Outcome) {
	if !resolved.isUnresolved {
		invariant.Panicf("the publish with packetID=%d and counter=%d has a second outcome", resolved.packetID, resolved.counter)
	}
	resolved.isUnresolved, resolved.isPublished, resolved.position = false, outcome.Kind == producer.Acknowledged, outcome.Position
	// A shard that answers with a refusal of its own has also found no duplicate.
	isNeverAccepted := outcome.Status == wire.StatusUnknown || outcome.Status == wire.StatusTopicQuota
	if outcome.Kind == producer.Refused || outcome.Kind == producer.Unknown && isNeverAccepted {
		c.removeReceipt(resolved)
	}
	if resolved.isPublished && c.getStateLifetime() > 0 && !c.inbox.hasOutcomeTimer {
		c.inbox.hasOutcomeTimer = true
		c.server.schedule(minSaveInterval, c.saveReceiptOutcomes)
	}
}

// saveReceiptOutcomes saves if a PUBREL is late, because the shard forgets a publish sooner than the session does.
func (c *connection) saveReceiptOutcomes() {
	c.inbox.hasOutcomeTimer = false
	if slices.ContainsFunc(c.inbox.receipts, func(next *receipt) bool { return next.isPublished }) {
		c.saveSessionLazily()
	}
}

// handlePubrel saves before it answers: the client then reuses the packet identifier, and a saved
// receipt would make the new message look like a duplicate.
func (c *connection) handlePubrel(body []byte) (isHandled bool, err *packet.Error) {
	if c.inbox.pendingReleaseCount >= maxPendingAckCount {
		return false, nil
	}
	answer := packet.Answer{Type: packet.TypePubcomp}
	if answer.PacketID, _, err = packet.DecodeAcknowledgment(body, c.version); err != nil {
		return true, err
	}
	// A repeated PUBREL has no receipt, and succeeds too: MQTT.js takes Packet Identifier not found for a failed publish.
	c.removeReceipt(c.findReceipt(answer.PacketID))
	const maxIdleCapacity = 32
	if len(c.inbox.receipts) == 0 && cap(c.inbox.receipts) > maxIdleCapacity {
		c.inbox.receipts = nil
	}
	c.UpdateUsage()
	c.inbox.pendingReleaseCount++
	c.requireSavedSession(func() {
		c.inbox.pendingReleaseCount--
		if c.inbox.pendingReleaseCount < 0 {
			invariant.Panicf("the PUBREL with packetID=%d is answered twice", answer.PacketID)
		}
		c.sendAnswer(&answer, "", stream.Deferred)
		c.sendDueAcks()
		c.ResumeProposals()
	})
	return true, nil
}
