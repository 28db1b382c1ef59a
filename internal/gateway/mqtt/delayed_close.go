package mqtt

import (
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// MQTT demands a close after a protocol error, and MQTT 3.1.1 has no other answer to a refused publish. A stock client
// then reconnects and repeats its unanswered publishes in order, so an immediate close would block all later ones for
// ever. The close is therefore delayed, and the client's other publishes are stored and answered meanwhile.
//
//   - In MQTT 5, the faulty publish gets a reason code, so it is not repeated.
//   - In MQTT 3.1.1, it is withheld: neither stored nor answered. If a repetition can succeed, the later publishes of
//     its topic are withheld too, which keeps their order.

const (
	// closeDelay lets a client refill its window of unanswered publishes several times.
	closeDelay = time.Second
	// maxPublishOverheadBytes is the part of the packet size limit that is not for the payload.
	maxPublishOverheadBytes = wire.MaxClientBodyBytes - wire.MaxPayloadBytes
)

var errWithheld = errors.New("an earlier publish to the topic was refused")

// delayedClose closes its connection at intakeEnded, once all accepted publishes have their outcome.
type delayedClose struct {
	cause *packet.Error
	// withheldAfter maps the hash of each withheld topic to the counter after which no publish may be stored.
	withheldAfter map[uint64]uint64
}

// withholdsPublish accepts a nil receiver.
func (d *delayedClose) withholdsPublish(topic []byte, counter uint64) bool {
	if d == nil {
		return false
	}
	lastCounter, found := d.withheldAfter[xxhash.Sum64(topic)]
	return found && counter > lastCounter
}

func (s *Server) dropsForbiddenPublishes() bool {
	return s.gateway.GetConfig().ForbiddenPublishAction == gateway.ForbiddenPublishDrop
}

// scheduleClose keeps the first cause.
func (i *inbox) scheduleClose(cause *packet.Error) {
	if i.delayedClose == nil {
		i.delayedClose = &delayedClose{cause: cause}
		i.startCloseDelay()
	}
}

// startCloseDelay also waits for a packet that is throttled or still arriving, which may take longer on every
// connection.
func (i *inbox) startCloseDelay() {
	i.client.server.schedule(closeDelay, i.client.bindWeakly(func(owner *connection) {
		if i := &owner.inbox; i.decoder.hasUnhandledInput && !i.client.IsClosed() {
			i.startCloseDelay()
		} else {
			i.closeAfterOutcomes(i.delayedClose.cause)
		}
	}))
}

// closeAfterOutcomes accepts no further publish, and closes the connection once the accepted ones have their outcome.
func (i *inbox) closeAfterOutcomes(cause *packet.Error) {
	i.scheduleClose(cause)
	i.intake = max(i.intake, intakeEnded)
	i.sendDueAcks()
}

// withholdPublish leaves a refused publish unanswered. Those of its topic up to lastCounter precede it.
func (i *inbox) withholdPublish(topic []byte, payloadBytes int, lastCounter uint64, cause *packet.Error) {
	i.scheduleClose(cause)
	state := i.delayedClose
	// Any other cause can end, with another token, quota or gateway.
	isNeverAccepted := payloadBytes > wire.MaxPayloadBytes
	if isNeverAccepted || state.withholdsPublish(topic, lastCounter) {
		return
	}
	if state.withheldAfter == nil {
		state.withheldAfter = make(map[uint64]uint64)
	}
	state.withheldAfter[xxhash.Sum64(topic)] = lastCounter
	if len(state.withheldAfter) >= maxPendingAckCount {
		i.intake = max(i.intake, intakeEnded)
	}
}

// reportReconnectLoop names a withheld publish that the gateway itself has refused, if the client will repeat it.
func (i *inbox) reportReconnectLoop(request *packet.Publish) {
	if request.Duplicate || i.session.isPersistent() {
		i.client.server.recordWithheldPublish(string(i.session.key))
		i.client.ReportRefusal("an MQTT 3.1.1 publish that is forbidden or invalid", fmt.Sprintf(
			"reconnects in a loop: MQTT 3.1.1 cannot tell it that its publish to %.128q is forbidden or invalid; "+
				"see `hivelane clients --closed` and --mqtt-forbidden-publish", request.Topic))
	}
}

// refuseAtQoS0 returns the error with which to close the connection, if any. No client repeats such a publish.
func (i *inbox) refuseAtQoS0(refusal *packet.Error) *packet.Error {
	switch {
	case i.client.server.dropsForbiddenPublishes():
		i.client.server.statistics.DroppedForbiddenCount++
	case i.delayedClose != nil:
		i.client.server.statistics.DroppedPublishCount++
	default:
		return refusal
	}
	return nil
}

// refuseFaultyPublish handles a PUBLISH that is a protocol error. It returns that error unless it delays the close.
// Unless digest is 0, another gateway may accept the packet, so the session keeps its refusal.
func (i *inbox) refuseFaultyPublish(request *packet.Publish, fault *packet.Error, digest uint64) *packet.Error {
	if request.PacketID == 0 {
		return fault
	}
	// A PUBACK cannot have the reason code of a protocol error.
	ack := i.client.server.takeAck(request)
	refusal := &packet.Error{Reason: packet.ReasonImplementationError, Detail: fault.Detail}
	i.refuseWithoutLookup(request, ack, ack.qualifyRefusal(refusal))
	if digest != 0 {
		i.saveRefusal(ack, request.Topic, digest, false)
	}
	if i.client.version == packet.Version5 {
		i.scheduleClose(fault)
	}
	i.queueAnswer(ack)
	return nil
}

// refuseOversizedPublish returns the error with which to close the connection at once, if any.
func (i *inbox) refuseOversizedPublish(oversized *oversizedPublish) *packet.Error {
	request := &oversized.request
	switch known := i.findRepeatedRefusal(request); {
	case known != nil:
		// A new refusal would replace the saved one, whose successor may be stored already.
		i.answerFromReceipt(known, request)
	case request.PacketID != 0 && !i.client.answersRefusals():
		payloadBytes := oversized.packetBytes - maxPublishOverheadBytes
		i.withholdPublish(request.Topic, payloadBytes, i.session.lastCounter, oversized.fault)
		i.reportReconnectLoop(request)
	default:
		return i.refuseFaultyPublish(request, oversized.fault, computeSizeDigest(oversized.bodyBytes))
	}
	return nil
}
