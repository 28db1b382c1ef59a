package mqtt

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A client that does not read a refusal repeats that publish and the later ones. If one of those is stored already, the
// refused publish must not be stored now: it would follow its successor. A session therefore keeps each refusal as a
// receipt. That stays local until a successor needs it saved: a publish to the same topic, or any at QoS 2 or with a
// counter. No attempt is made during that save, so not even the gateway's death can separate the two.

// refusalLifetime is the least time for which a refusal is kept, since a client can ignore the Receive Maximum.
const refusalLifetime = producer.DefaultTimeout

// computeQoS1Digest needs only what an outcome has, so that no accepted QoS 1 publish is hashed. condition is nil
// for an unconditional publish.
func computeQoS1Digest(topic, payload []byte, condition *wire.Position) uint64 {
	request := packet.Publish{Topic: topic, Payload: payload}
	if condition != nil {
		value := wire.FormatCondition(*condition)
		request.Properties = request.Properties.AddUser([]byte(propertyExpectedRetained), []byte(value))
	}
	return computeDigest(&request)
}

// computeSizeDigest stands for the content of a packet that was too large to buffer. It is even, unlike any result of
// computeDigest.
func computeSizeDigest(bodyBytes int) uint64 { return uint64(bodyBytes) << 1 }

// computeOutcomeDigest returns the digest of a publish that a producer had.
func computeOutcomeDigest(ack *pendingAck, request *producer.Request) uint64 {
	if ack.receipt != nil {
		return ack.receipt.digest
	}
	return computeQoS1Digest(request.Topic, request.Payload, ack.condition)
}

// saveRefusal precedes the later attempts. The topic of a forbidden publish has no successor before a token refresh,
// which saves it.
func (i *inbox) saveRefusal(refused *pendingAck, topic []byte, digest uint64, isForbidden bool) {
	if i.session.getStateLifetime() == 0 {
		return
	}
	added := &receipt{
		packetID: refused.packetID, unixMicro: i.client.server.clock.GetClusterTime().UnixMicro(), digest: digest,
		topicHash: xxhash.Sum64(topic), refusal: refused.refusal.Reason, isLocal: true, storage: receiptUnsaved,
	}
	refusalCount := 0
	hasSuccessor := i.own.hasUnresolved(topic) || i.named.hasUnresolved(topic)
	i.ensureReceipts().add(added)
	for _, next := range i.receipts.list {
		hasSuccessor = hasSuccessor || next.isUnresolved
		if next.isRefused() {
			refusalCount++
		}
	}
	// A client has read all but its last maxPendingAckCount answers.
	if refusalCount > maxPendingAckCount {
		i.receipts.remove(i.receipts.list[slices.IndexFunc(i.receipts.list, (*receipt).isRefused)])
	}
	// After a failed save, the successors are refused anyway.
	if !isForbidden && (refused.qos == 2 || hasSuccessor) && !i.receipts.hasSaveFailure() {
		i.saveLocalRefusals()
	}
}

func (t *receiptTable) hasLocalRefusal(topic []byte) bool {
	if t == nil || !t.mayExpire {
		return false
	}
	topicHash := xxhash.Sum64(topic)
	return slices.ContainsFunc(t.list, func(next *receipt) bool { return next.isLocal && next.topicHash == topicHash })
}

// saveLocalRefusals precedes the attempts of a successor.
func (i *inbox) saveLocalRefusals() {
	needsSave := i.receipts.hasSaveFailure()
	if !needsSave && (i.receipts == nil || !i.receipts.mayExpire) {
		return
	}
	i.receipts.saveFailure = wire.StatusAcknowledged
	for _, next := range i.receipts.list {
		needsSave, next.isLocal = needsSave || next.isLocal, false
	}
	if needsSave {
		i.holdAttemptsUntilSaved()
	}
}

// findRepeatedRefusal returns the refusal that has the packet identifier and the topic of a repetition, or nil.
func (i *inbox) findRepeatedRefusal(request *packet.Publish) *receipt {
	if !request.Duplicate || !i.client.answersRefusals() {
		return nil
	}
	known := i.receipts.find(request.PacketID)
	if known == nil || !known.isRefused() || known.topicHash != xxhash.Sum64(request.Topic) {
		return nil
	}
	return known
}

// repeatQoS1Refusal reports whether request repeats a refused publish, and then answers it.
func (i *inbox) repeatQoS1Refusal(request *packet.Publish) bool {
	known, needsSave := i.receipts.find(request.PacketID), false
	switch {
	case known == nil || !known.isRefused():
	case request.Duplicate && i.client.answersRefusals() &&
		known.digest == computeQoS1Digest(request.Topic, request.Payload, findCondition(request)):
		i.answerFromReceipt(known, request)
		return true
	default:
		i.receipts.remove(known)
		needsSave = !known.isLocal
	}
	// A saved refusal must not answer the repetition of a new publish with its packet identifier.
	if (!request.Duplicate && i.receipts.dropOld()) || needsSave {
		i.holdAttemptsUntilSaved()
	}
	return false
}
