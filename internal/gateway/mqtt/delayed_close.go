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

// delayedClose closes its connection once inbox.isEnding is set and all accepted publishes have their outcome.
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

// answersRefusals reports whether a publish that the gateway itself refuses gets a PUBACK or a PUBREC.
func (c *connection) answersRefusals() bool {
	return c.version == packet.Version5 || c.server.dropsForbiddenPublishes()
}

func (s *Server) dropsForbiddenPublishes() bool {
	return s.gateway.GetConfig().ForbiddenPublishAction == gateway.ForbiddenPublishDrop
}

// scheduleClose keeps the first cause.
func (c *connection) scheduleClose(cause *packet.Error) {
	if c.inbox.delayedClose == nil {
		c.inbox.delayedClose = &delayedClose{cause: cause}
		c.server.schedule(closeDelay, c.bindWeakly((*connection).endCloseDelay))
	}
}

// endCloseDelay waits for a packet that is throttled or still arriving, which may take longer on every connection.
func (c *connection) endCloseDelay() {
	if c.inbox.hasUnhandledInput && !c.IsClosed() {
		c.server.schedule(closeDelay, c.bindWeakly((*connection).endCloseDelay))
	} else {
		c.closeAfterOutcomes(c.inbox.delayedClose.cause)
	}
}

// closeAfterOutcomes accepts no further publish, and closes the connection once the accepted ones have their outcome.
func (c *connection) closeAfterOutcomes(cause *packet.Error) {
	c.scheduleClose(cause)
	c.inbox.isEnding = true
	c.sendDueAcks()
}

// withholdPublish leaves a refused publish unanswered. Those of its topic up to lastCounter precede it.
func (c *connection) withholdPublish(topic []byte, payloadBytes int, lastCounter uint64, cause *packet.Error) {
	c.scheduleClose(cause)
	state := c.inbox.delayedClose
	// Any other cause can end, with another token, quota or gateway.
	isNeverAccepted := payloadBytes > wire.MaxPayloadBytes
	if isNeverAccepted || state.withholdsPublish(topic, lastCounter) {
		return
	}
	if state.withheldAfter == nil {
		state.withheldAfter = make(map[uint64]uint64)
	}
	state.withheldAfter[xxhash.Sum64(topic)] = lastCounter
	c.inbox.isEnding = c.inbox.isEnding || len(state.withheldAfter) >= maxPendingAckCount
}

// reportReconnectLoop names a withheld publish that the gateway itself has refused, if the client will repeat it.
func (c *connection) reportReconnectLoop(request *packet.Publish) {
	if request.Duplicate || c.isPersistent() {
		c.ReportRefusal("an MQTT 3.1.1 publish that is forbidden or invalid", fmt.Sprintf(
			"reconnects in a loop: MQTT 3.1.1 cannot tell it that its publish to %.128q is forbidden or invalid; "+
				"see `hivelane clients --closed` and --mqtt-forbidden-publish", request.Topic))
	}
}

// refuseAtQoS0 returns the error with which to close the connection, if any. No client repeats such a publish.
func (c *connection) refuseAtQoS0(refusal *packet.Error) *packet.Error {
	switch {
	case c.server.dropsForbiddenPublishes():
		c.server.statistics.DroppedForbiddenCount++
	case c.inbox.delayedClose != nil:
		c.server.statistics.DroppedPublishCount++
	default:
		return refusal
	}
	return nil
}

// refuseFaultyPublish handles a PUBLISH that is a protocol error. It returns that error unless it delays the close.
// Unless digest is 0, another gateway may accept the packet, so the session keeps its refusal.
func (c *connection) refuseFaultyPublish(request *packet.Publish, fault *packet.Error, digest uint64) *packet.Error {
	if request.PacketID == 0 {
		return fault
	}
	// A PUBACK cannot have the reason code of a protocol error.
	ack := c.server.takeAck(request)
	refusal := &packet.Error{Reason: packet.ReasonImplementationError, Detail: fault.Detail}
	c.refuseWithoutLookup(request, ack, c.qualifyRefusal(ack, refusal))
	if digest != 0 {
		c.saveRefusal(ack, request.Topic, digest, false)
	}
	if c.version == packet.Version5 {
		c.scheduleClose(fault)
	}
	c.inbox.acks.Push(ack)
	c.sendDueAcks()
	return nil
}

// refuseOversizedPublish is handleNextPacket for a PUBLISH above the packet size limit, which is never buffered.
func (c *connection) refuseOversizedPublish(data []byte, fault *packet.Error) (consumedBytes int, err *packet.Error) {
	var request packet.Publish
	packetBytes, bodyBytes := request.DecodePrefix(data)
	if packetBytes == 0 {
		return 0, nil
	}
	if !c.canAcceptPublish() {
		c.PauseProposals()
		return 0, nil
	}
	switch known := c.findRepeatedRefusal(&request); {
	case known != nil:
		// A new refusal would replace the saved one, whose successor may be stored already.
		c.answerFromReceipt(known, &request)
	case request.PacketID != 0 && !c.answersRefusals():
		c.withholdPublish(request.Topic, packetBytes-maxPublishOverheadBytes, c.inbox.lastCounter, fault)
		c.reportReconnectLoop(&request)
	default:
		if err := c.refuseFaultyPublish(&request, fault, computeSizeDigest(bodyBytes)); err != nil {
			return 0, err
		}
	}
	c.inbox.oversizedBytes = int32(packetBytes)
	return c.inbox.discardOversizedBytes(data), nil
}

// discardOversizedBytes returns how much of data belongs to an oversized PUBLISH that has been refused.
func (i *inbox) discardOversizedBytes(data []byte) (byteCount int) {
	byteCount = min(len(data), int(i.oversizedBytes))
	i.oversizedBytes -= int32(byteCount)
	return byteCount
}

// answerInvalidRetryRequest returns fault, the result of handleRetryRequest. That close cannot wait, since the client's
// next packet would acknowledge the failed message. So a repeated request is answered ahead of earlier publishes.
func (c *connection) answerInvalidRetryRequest(request *packet.Publish, fault *packet.Error) *packet.Error {
	if fault != nil && request.Duplicate {
		ack := c.server.takeAck(request)
		if c.version == packet.Version5 {
			ack.refusal = fault
		}
		c.sendAck(ack)
	}
	return fault
}
