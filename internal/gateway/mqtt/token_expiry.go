package mqtt

import "github.com/hivelane/hivelane/internal/gateway/mqtt/packet"

// A packet is judged by the token that was valid at its arrival. If packets still wait when the token expires, as for a
// rate limit, the deliveries stop, and the input that has arrived by then is handled in order. A refresh in that input
// ends this state. Otherwise the connection closes after it.

// expiredToken is the state of a connection from deferExpiry until a refresh.
type expiredToken struct {
	cause *packet.Error
	// arrivedBytes is the unhandled part of the input that preceded the expiry. It is valid once isMeasured is set.
	arrivedBytes int
	isMeasured   bool
}

// deferExpiry returns false if no input waits, so that the connection can close at once.
func (d *decoder) deferExpiry(detail string, handler packetHandler) bool {
	if d.client.expiredToken == nil && d.client.phase == phaseConnected && d.state == inputWaiting {
		state := &expiredToken{cause: &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: detail}}
		d.client.expiredToken = state
		d.client.server.scheduleSearch(func() { d.measureArrivedInput(state, handler) })
	}
	return d.client.expiredToken != nil
}

func (d *decoder) measureArrivedInput(state *expiredToken, handler packetHandler) {
	if d.client.expiredToken != state || d.client.IsClosed() {
		return
	}
	d.client.PauseProposals()
	state.arrivedBytes, state.isMeasured = len(d.readBacklog(true)), true
	d.client.ResumeProposals()
	if !d.client.IsVerifyingToken() {
		d.closeIfArrivedInputIsHandled(handler)
	}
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
