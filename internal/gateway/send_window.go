package gateway

import "time"

// A connection's send window limits the deliveries that TCP has not sent yet to about a second of its rate. Further
// messages wait behind their cursors, where they can expire and the subscriptions take turns. Bytes in flight do not
// count, so TCP alone adapts to the path's round trip and losses. Answers neither await nor fill the window, so neither
// they nor the deliveries can starve the other. journal/send-window.md has the alternatives.
const (
	// The window is baseWindowBytes more than what was sent in one windowPeriod, so it doubles each time that TCP sends
	// all of it. It starts about as large as TCP's.
	baseWindowBytes    = 4 << 10
	initialWindowBytes = 16 << 10
	windowPeriod       = time.Second
	// An unused window halves in about windowMemory, so a fast link keeps the room for its bursts.
	windowMemory = 10 * time.Second
	// A full window resumes the deliveries once 1/resumeDivisor of it is free. Until then it admits none, so that no
	// subscription takes the room for which the blocked ones wait.
	resumeDivisor = 4
	// deliveryFramingBytes estimates what a protocol adds to the sizes that it passes to BeginDelivery.
	deliveryFramingBytes = 32
	// TCP's transmissions cause no event. The delay between polls grows during a wait, and shrinks at its end.
	minWindowPollDelay     = 250 * time.Microsecond
	maxWindowPollDelay     = windowPeriod / 2
	windowPollDelayDivisor = 4
)

// sendWindow exists once a connection has sent initialWindowBytes. Its delivery offsets count what BeginDelivery has
// charged, and its stream offsets are those of Conn.CountCommittedBytes.
//
// Invariant: while isFull, a drain is requested or hasTimer is set, and the timer requests a drain.
type sendWindow struct {
	limitBytes uint64
	// creditEndBytes is the delivery offset at which Client.windowCredit ends.
	creditEndBytes uint64
	// sentDeliveryBytes is a lower bound of the delivery offset that TCP has sent.
	sentDeliveryBytes uint64
	// The deliveries up to markDeliveryBytes precede the stream offset markStreamBytes.
	markDeliveryBytes, markStreamBytes uint64
	// periodStartBytes is the stream offset that TCP had sent at periodStartedAt.
	periodStartBytes uint64
	periodStartedAt  time.Duration
	pollDelay        time.Duration
	isFull, hasTimer bool
}

func (w *sendWindow) getEndBytes() uint64 { return w.sentDeliveryBytes + w.limitBytes }

// recordProgress takes the total that TCP has sent.
func (w *sendWindow) recordProgress(now time.Duration, sentBytes uint64) {
	periodBytes := max(sentBytes, w.periodStartBytes) - w.periodStartBytes
	elapsed := now - w.periodStartedAt
	if elapsed >= windowPeriod {
		periodBytes = uint64(float64(periodBytes) * float64(windowPeriod) / float64(elapsed))
		w.periodStartBytes, w.periodStartedAt = sentBytes, now
		if w.isFull {
			w.limitBytes /= 2
		} else {
			// The client has taken all that there was, which says little about its link.
			keptBytes := uint64(float64(w.limitBytes) * float64(windowMemory) / float64(windowMemory+elapsed))
			w.limitBytes = max(keptBytes, min(w.limitBytes, initialWindowBytes))
		}
	}
	w.limitBytes = max(w.limitBytes, baseWindowBytes+periodBytes)
}

// countDeliveryBytes returns the current delivery offset.
func (c *Client) countDeliveryBytes() uint64 {
	return uint64(int64(c.window.creditEndBytes) - int64(c.windowCredit))
}

// measureSendWindow returns an upper bound of the unsent deliveries. It costs a system call.
func (c *Client) measureSendWindow() (unsentDeliveryBytes uint64) {
	w, committedBytes, deliveryBytes := c.window, c.Conn.CountCommittedBytes(), c.countDeliveryBytes()
	unsentBytes := min(uint64(c.Conn.CountUnsentBytes()), committedBytes)
	sentBytes := committedBytes - unsentBytes
	w.recordProgress(c.gateway.Clock.Now, sentBytes)
	w.sentDeliveryBytes = max(w.sentDeliveryBytes, deliveryBytes-min(unsentBytes, deliveryBytes))
	if sentBytes >= w.markStreamBytes {
		w.sentDeliveryBytes = max(w.sentDeliveryBytes, w.markDeliveryBytes)
	}
	if w.sentDeliveryBytes >= w.markDeliveryBytes {
		w.markDeliveryBytes, w.markStreamBytes = deliveryBytes, committedBytes
	}
	return deliveryBytes - w.sentDeliveryBytes
}

// checkSendWindow renews windowCredit, and reports whether there is any. If not, HandleDrain follows.
func (c *Client) checkSendWindow() bool {
	credit := min(c.countFreeWindowBytes(), baseWindowBytes)
	if c.window != nil {
		c.window.creditEndBytes = c.countDeliveryBytes() + credit
	}
	c.windowCredit = int32(credit)
	return credit > 0
}

func (c *Client) countFreeWindowBytes() uint64 {
	if c.window == nil {
		if committedBytes := c.Conn.CountCommittedBytes(); committedBytes < initialWindowBytes {
			return initialWindowBytes - committedBytes
		}
		c.window = &sendWindow{
			limitBytes: initialWindowBytes, creditEndBytes: initialWindowBytes, periodStartedAt: c.connectedAt,
		}
	}
	w, deliveryBytes := c.window, c.countDeliveryBytes()
	if !w.isFull && (deliveryBytes >= w.getEndBytes() || c.gateway.Clock.Now-w.periodStartedAt >= windowPeriod) {
		c.measureSendWindow()
	}
	switch {
	case !w.isFull && deliveryBytes < w.getEndBytes():
		return w.getEndBytes() - deliveryBytes
	case !w.isFull:
		w.isFull, w.pollDelay = true, max(w.pollDelay/windowPollDelayDivisor, minWindowPollDelay)
		c.Conn.NotifyWhenDrained()
	case c.Conn.CountQueuedBytes() > 0:
		c.Conn.NotifyWhenDrained() // That notices the progress of a fast link before the timer does.
	}
	return 0
}

// pollSendWindow follows a drain, and reports whether the deliveries can resume. If not, another drain follows.
func (c *Client) pollSendWindow() bool {
	w := c.window
	if w == nil || !w.isFull {
		return true
	}
	if c.measureSendWindow() <= w.limitBytes-w.limitBytes/resumeDivisor {
		w.isFull = false
		return true
	}
	if !w.hasTimer {
		w.hasTimer = true
		c.gateway.windowPolls.Add(c.gateway.Clock.Now+w.pollDelay, c)
		w.pollDelay = min(w.pollDelay+w.pollDelay/windowPollDelayDivisor, maxWindowPollDelay)
	}
	return false
}

// GetSendWindowShare returns the bytes for which a full window resumes the deliveries.
func (c *Client) GetSendWindowShare() int { return c.GetSendWindowBytes() / resumeDivisor }

// GetSendWindowBytes returns the window's size, which also limits what a protocol may encode ahead of its writes.
func (c *Client) GetSendWindowBytes() int {
	if c.window == nil {
		return initialWindowBytes
	}
	return int(c.window.limitBytes)
}

// pollSendWindows returns the next deadline.
func (g *Gateway) pollSendWindows() time.Duration {
	for range clientsPerPoll {
		c, isDue := g.windowPolls.TakeExpired(g.Clock.Now)
		if !isDue {
			break
		}
		if c.window.hasTimer = false; !c.isClosed {
			c.Conn.NotifyWhenDrained()
		}
	}
	return g.windowPolls.GetDeadline()
}
