package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A packet is judged by the token that was valid at its arrival. If packets still wait when the token expires, as for a
// rate limit, the deliveries stop, and the input that has arrived by then is handled in order. A refresh in that input
// ends this state. Otherwise the connection closes after it.

// expiredToken is the state of a connection from DeferExpiry until a refresh.
type expiredToken struct {
	cause *packet.Error
	// arrivedBytes is the unhandled part of the input that preceded the expiry. It is valid once isMeasured is set.
	arrivedBytes int
	isMeasured   bool
}

// DeferExpiry implements gateway.ExpiryDeferrer.
func (c *connection) DeferExpiry(detail string) bool {
	if c.expiredToken == nil && c.phase == phaseConnected && c.hasUnreadPacket {
		state := &expiredToken{cause: &packet.Error{Reason: packet.ReasonNotAuthorized, Detail: detail}}
		c.expiredToken = state
		c.server.scheduleSearch(func() { c.measureArrivedInput(state) })
	}
	return c.expiredToken != nil
}

func (c *connection) measureArrivedInput(state *expiredToken) {
	if c.expiredToken != state || c.IsClosed() {
		return
	}
	c.PauseProposals()
	state.arrivedBytes, state.isMeasured = len(c.readBacklog(true)), true
	c.ResumeProposals()
	if !c.IsVerifyingToken() {
		c.closeIfArrivedInputIsHandled()
	}
}

// handleArrivedInput is handlePackets for a connection with an expired token.
func (c *connection) handleArrivedInput(data []byte) (consumedBytes int) {
	state := c.expiredToken
	if !state.isMeasured {
		c.PauseProposals()
		return 0
	}
	consumedBytes = c.handlePackets(data[:min(len(data), state.arrivedBytes)])
	state.arrivedBytes -= consumedBytes
	if c.expiredToken == state && c.CanRead() {
		state.arrivedBytes = 0 // Any rest is a packet that was incomplete at the expiry.
		c.PauseProposals()
	}
	if !c.IsVerifyingToken() {
		c.closeIfArrivedInputIsHandled()
	}
	return consumedBytes
}

func (c *connection) closeIfArrivedInputIsHandled() {
	if state := c.expiredToken; state != nil && state.isMeasured && state.arrivedBytes == 0 {
		c.closeAfterOutcomes(state.cause)
	}
}

// endTokenExpiry follows a successful refresh.
func (c *connection) endTokenExpiry() {
	if c.expiredToken != nil {
		c.expiredToken = nil
		c.ResumeProposals()
		c.server.schedule(0, c.resumeDeliveries)
	}
}
