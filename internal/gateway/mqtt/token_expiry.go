package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A packet is judged by the token that was valid at its arrival. If packets still wait when the token expires, as for a
// rate limit, the deliveries stop, and the input that has arrived by then is handled in order. A refresh in that input
// ends this state. Otherwise the connection closes after it, or after maxExpiryDeferral.
//
// A refresh that waits in that input is verified at once. While it is valid, the connection stays open, and gets
// deliveries if it permits all subscriptions.

const (
	// maxExpiryDeferral counts from the last time at which the connection had a valid token.
	maxExpiryDeferral     = 10 * time.Second
	deferralCheckInterval = time.Second
)

// expiredToken is the state of a connection from deferExpiry until a refresh.
type expiredToken struct {
	cause *packet.Error
	// arrivedBytes is the unhandled part of the input that preceded the expiry. It is valid once isMeasured is set.
	arrivedBytes int
	isMeasured   bool
	// successor is nil, or the identity of the last refresh in that input.
	successor *auth.Identity
	// closeAt ends this state. isDelivering means that successor permits the deliveries.
	closeAt      time.Duration
	isDelivering bool
}

// permitsDeliveries accepts a nil receiver.
func (e *expiredToken) permitsDeliveries() bool { return e == nil || e.isDelivering }

// deferExpiry returns false if no input waits, so that the connection can close at once.
func (d *decoder) deferExpiry(detail string, handler packetHandler) bool {
	if d.client.expiredToken == nil && d.client.phase == phaseConnected && d.state == inputWaiting {
		state := &expiredToken{cause: &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: detail}}
		d.client.expiredToken, state.closeAt = state, d.client.server.clock.Now+maxExpiryDeferral
		d.client.server.scheduleSearch(func() { d.measureArrivedInput(state, handler) })
	}
	return d.client.expiredToken != nil
}

func (d *decoder) measureArrivedInput(state *expiredToken, handler packetHandler) {
	if d.client.expiredToken != state || d.client.IsClosed() {
		return
	}
	d.client.PauseProposals()
	arrived := d.readBacklog(true)
	state.arrivedBytes, state.isMeasured = len(arrived), true
	if token, found := d.findLastRefresh(arrived); found {
		d.client.PreviewToken(token, func(identity *auth.Identity) {
			state.successor = identity
			handler.checkDeferral(state)
		})
	}
	d.scheduleDeferralCheck(state)
	d.client.ResumeProposals()
	if !d.client.IsVerifyingToken() {
		d.closeIfArrivedInputIsHandled(handler)
	}
}

// findLastRefresh does not follow the changes of topic aliases within input.
func (d *decoder) findLastRefresh(input []byte) (token string, found bool) {
	var payload []byte
	for raw := range d.client.server.splitPackets(input[min(len(input), int(d.oversizedBytes)):]) {
		var request packet.Publish
		if raw.Type != packet.TypePublish || request.Decode(raw, d.client.version) != nil {
			continue
		}
		if len(request.Topic) == 0 && d.client.aliases != nil {
			request.Topic = d.client.aliases.inbound[request.Properties.GetInteger(packet.TopicAlias, 0)]
		}
		if string(request.Topic) == tokenTopic {
			payload, found = request.Payload, true
		}
	}
	return string(payload), found
}

func (d *decoder) scheduleDeferralCheck(state *expiredToken) {
	d.client.server.schedule(deferralCheckInterval, d.client.bindWeakly(func(c *connection) {
		if c.client.expiredToken == state && !c.client.IsClosed() {
			c.checkDeferral(state)
			c.decoder.scheduleDeferralCheck(state)
		}
	}))
}

// handleArrivedInput is handlePackets for a connection with an expired token.
func (d *decoder) handleArrivedInput(data []byte, handler packetHandler) (consumedBytes int) {
	state := d.client.expiredToken
	if !state.isMeasured {
		d.client.PauseProposals()
		return 0
	}
	consumedBytes = d.handlePackets(data[:min(len(data), state.arrivedBytes)], handler)
	state.arrivedBytes -= consumedBytes
	if d.client.expiredToken == state && d.client.CanRead() {
		state.arrivedBytes = 0 // Any rest is a packet that was incomplete at the expiry.
		d.client.PauseProposals()
	}
	if !d.client.IsVerifyingToken() {
		d.closeIfArrivedInputIsHandled(handler)
	}
	return consumedBytes
}

func (d *decoder) closeIfArrivedInputIsHandled(handler packetHandler) {
	if state := d.client.expiredToken; state != nil && state.isMeasured && state.arrivedBytes == 0 {
		handler.closeAfterOutcomes(state.cause)
	}
}
