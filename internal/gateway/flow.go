package gateway

const (
	// A connection's deliveries are limited to MinDeliveryQueueBytes, plus a share for each subscription
	// so that a service's burst fits. On overflow, its subscriptions fall back to cursor reads.
	MinDeliveryQueueBytes          = 256 << 10
	deliveryQueueSubscriptionBytes = 1 << 10
	maxDeliveryQueueBytes          = 4 << 20
	// maxAnswerQueueBytes is the room above that for one largest message and the answers to requests. On
	// overflow, no further request is read.
	maxAnswerQueueBytes = 2 << 20
)

// pauseReason is a set of reasons for which a connection is not read.
type pauseReason uint8

const (
	pausedForToken pauseReason = 1 << iota
	pausedForIngress
	pausedForSendQueue
	pausedToYield
	pausedForTurn
)

func computeDeliveryLimit(subscriptionCount int) int {
	return min(MinDeliveryQueueBytes+subscriptionCount*deliveryQueueSubscriptionBytes, maxDeliveryQueueBytes)
}

// CanDeliver reports whether the send queue and the send window have room for a message. If not, HandleDrain follows.
func (c *Client) CanDeliver(subscriptionCount int) bool {
	queuedBytes := c.Conn.CountQueuedBytes()
	if queuedBytes == 0 || queuedBytes < computeDeliveryLimit(subscriptionCount) && !c.isAboveBufferShare() {
		return c.windowCredit > 0 || c.checkSendWindow()
	}
	c.Conn.NotifyWhenDrained()
	return false
}

// CanAnswer reports whether the send queue has room for an answer that contains a message.
func (c *Client) CanAnswer(subscriptionCount int) bool {
	queuedBytes := c.Conn.CountQueuedBytes()
	hasRoom := queuedBytes < computeDeliveryLimit(subscriptionCount)+maxAnswerQueueBytes
	return queuedBytes == 0 || (hasRoom && !c.isAboveBufferShare())
}

// NoteData is the first call of HandleData. It restarts the idle timeout, and pauses the reads of a
// client that does not read its answers.
func (c *Client) NoteData(subscriptionCount int) {
	c.lastReceivedAt = c.gateway.Clock.GetRunningTime()
	if c.Conn.CountQueuedBytes() >= computeDeliveryLimit(subscriptionCount)+maxAnswerQueueBytes {
		c.pauseReads(pausedForSendQueue)
		c.Conn.NotifyWhenDrained()
	}
}

// NoteDrain is the first call of HandleDrain. If it returns false, the send window is still full, and HandleDrain
// follows again.
func (c *Client) NoteDrain() (canDeliver bool) {
	c.resumeReads(pausedForSendQueue)
	return c.pollSendWindow()
}

// CanRead reports whether HandleData may process another frame.
func (c *Client) CanRead() bool { return c.pauseReasons == 0 && !c.isClosed }

// PauseProposals stops reading after ingress has returned false. The frame is offered again later.
func (c *Client) PauseProposals() {
	c.pauseReads(pausedForIngress)
	c.scheduleCheck()
}

// AreProposalsPaused reports whether PauseProposals or a wait of AdmitPublish is in effect.
func (c *Client) AreProposalsPaused() bool {
	return c.pauseReasons&(pausedForIngress|pausedForTurn) != 0
}

// ResumeProposals implements that method of ingress.Sink.
func (c *Client) ResumeProposals() { c.resumeReads(pausedForIngress) }

// Yield stops reading until the next Poll, so that a long batch of requests does not delay other clients.
func (c *Client) Yield() {
	c.pauseReads(pausedToYield)
	c.gateway.yielded.Push(c)
}

func (c *Client) pauseReads(reason pauseReason) {
	if c.CanRead() {
		c.Conn.SetReadPaused(true)
	}
	c.pauseReasons |= reason
}

func (c *Client) resumeReads(reason pauseReason) {
	if c.pauseReasons&reason == 0 {
		return
	}
	c.pauseReasons &^= reason
	c.lastReceivedAt = c.gateway.Clock.GetRunningTime()
	if c.CanRead() {
		c.Conn.SetReadPaused(false)
	}
}
