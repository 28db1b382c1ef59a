package mqtt

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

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
// application that has lost its state uses that identifier for another message. It returns false if request has to
// wait.
func (i *inbox) matchReceipt(request *packet.Publish, digest uint64) bool {
	known := i.receipts.find(request.PacketID)
	switch {
	case known == nil:
		return true
	case known.isRefused() && (!request.Duplicate || !i.client.answersRefusals()):
	case (known.digest == digest || known.digest == 0) && (request.Duplicate || !known.isOrphaned):
		known.isOrphaned, known.isInherited = false, false
		return true
	case known.isUnresolved:
		return false
	}
	i.receipts.remove(known)
	// A saved refusal must not answer the repetition of request. Without a counter, its own receipt has that save.
	if known.isRefused() && !known.isLocal && i.isNamedPublish(request) {
		i.holdAttemptsUntilSaved()
	}
	return true
}

// answerRepetition reports whether a QoS 2 publish is known to be published or refused, or is being published.
func (i *inbox) answerRepetition(request *packet.Publish) bool {
	known := i.receipts.find(request.PacketID)
	if known == nil || (!known.isPublished && !known.isRefused()) {
		return known != nil && known.isUnresolved
	}
	i.answerFromReceipt(known, request)
	return true
}

func (i *inbox) answerFromReceipt(known *receipt, request *packet.Publish) {
	ack := &pendingAck{packetID: known.packetID, qos: request.QoS, position: known.position}
	ack.condition = findCondition(request)
	if known.isRefused() {
		ack.refusal = packet.NewError(known.refusal,
			"the publish with packet identifier %d was refused on an earlier connection", known.packetID)
	}
	i.queueAnswer(ack)
}

// reuseEarlierCounter makes message a retry if an earlier connection left its outcome open.
//
// After wire.MaxRetryAge the counter must no longer be stored, but its shard may still have it, because log time stands
// still in an outage. The attempts are then lookups. If one finds nothing, the publish gets a new counter.
func (i *inbox) reuseEarlierCounter(packetID uint16, message *producer.Request) {
	earlier := i.receipts.find(packetID)
	if earlier == nil || earlier.counter == 0 {
		return
	}
	message.Counter = earlier.counter
	ageMicro := max(i.client.server.clock.GetClusterTime().UnixMicro()-earlier.unixMicro, 0)
	message.RetryAge = time.Duration(ageMicro)*time.Microsecond + maxClockOffset
	if message.RetryAge >= wire.MaxRetryAge-proposalTimeout {
		i.own.lastLookupCounter = max(i.own.lastLookupCounter, earlier.counter)
		// A lookup has no age limit, so its producer only needs to know that there was an earlier attempt.
		message.RetryAge = time.Millisecond
	}
}

// omitRetryAge reports whether it has removed the age from a QoS 2 retry of the session's own producer.
//
// A young generation answers StatusUnknown to any retry age, and still accepts an earlier copy that arrives later. A
// session stores a QoS 2 publish again after that status, so its retries have no age: the first copy to arrive is
// stored.
func omitRetryAge(attempt *wire.PublishHeader) bool {
	if attempt.RetryAgeMillis == 0 || attempt.RetryAgeMillis == wire.LookupRetryAgeMillis {
		return false
	}
	attempt.RetryAgeMillis = 0
	return true
}

// retrySink receives the results of the retries without an age.
type retrySink struct{ *publisher }

// HandleResult implements ingress.Sink. A retry waits for memory, as one with an age does, since a refusal cannot
// resolve it.
func (s retrySink) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, detail []byte) {
	if status == wire.StatusMemoryLimit || status == wire.StatusSubjectQuota {
		status = wire.StatusBusy
	}
	s.publisher.HandleResult(tag, status, position, detail)
}

func (i *inbox) holdAttemptsUntilSaved() {
	i.awaitedSaveCount++
	i.saveReceipts(i.client.server.clock.Now + producer.DefaultTimeout)
}

// saveReceipts repeats the save of late publishes until deadline.
func (i *inbox) saveReceipts(deadline time.Duration) {
	s := i.client.server
	canRepeat := func() bool {
		return s.clock.Now < deadline && i.session.ownership == recordOwned && i.session.hasMetOutage
	}
	repeatOrAbandon := func() {
		if canRepeat() && i.canAwaitLeader() {
			s.schedule(maxRetryDelay, func() { i.saveReceipts(deadline) })
		} else {
			i.abandonPublishes()
		}
	}
	i.session.requireSaveOrFail(func() {
		i.awaitedSaveCount--
		i.sendAttempts()
	}, func() {
		if i.decoder.state == inputSkipped && canRepeat() {
			s.schedule(maxSkipDuration, repeatOrAbandon) // A DISCONNECT may still be found.
		} else {
			repeatOrAbandon()
		}
	})
}

// handlePubrel saves before it answers: the client then reuses the packet identifier, and a saved
// receipt would make the new message look like a duplicate.
func (i *inbox) handlePubrel(body []byte) (isHandled bool, err *packet.Error) {
	if i.pendingReleaseCount >= maxPendingAckCount {
		return false, nil
	}
	packetID, _, err := packet.DecodeAcknowledgment(body, i.client.version)
	if err != nil {
		return true, err
	}
	// A repeated PUBREL has no receipt, and succeeds too: MQTT.js takes Packet Identifier not found for a failed publish.
	t := i.ensureReceipts()
	t.remove(t.find(packetID))
	i.client.UpdateUsage()
	i.pendingReleaseCount++
	switch {
	case i.session.getStateLifetime() == 0:
		i.answerPubrels(packetID)
	case t.releases != nil:
		*t.releases = append(*t.releases, packetID)
	default:
		releases := &[]uint16{packetID}
		t.releases = releases
		i.session.requireSave(func() { i.answerPubrels(*releases...) })
	}
	return true, nil
}

func (i *inbox) answerPubrels(packetIDs ...uint16) {
	if i.pendingReleaseCount -= int32(len(packetIDs)); i.pendingReleaseCount < 0 {
		invariant.Panicf("the PUBREL with packetID=%d is answered twice", packetIDs[0])
	}
	for _, packetID := range packetIDs {
		i.client.sendAnswer(&packet.Answer{Type: packet.TypePubcomp, PacketID: packetID}, "", stream.Deferred)
	}
	i.sendDueAcks()
	i.client.ResumeProposals()
}
