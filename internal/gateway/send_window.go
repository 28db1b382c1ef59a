package gateway

import "time"

// A connection's send window limits the bytes that the client's TCP has not acknowledged to about a second of its rate.
// Further messages wait behind their cursors, where they can expire and the subscriptions take turns. Answers ignore
// the window, and so wait for at most one window. journal/send-window.md has the alternatives.
const (
	// The window is baseWindowBytes more than what was acknowledged in one period, so it doubles per round trip
	// until the link queues. It starts about as large as TCP's. The period is windowPeriod, or two round trips.
	baseWindowBytes    = 4 << 10
	initialWindowBytes = 16 << 10
	windowPeriod       = time.Second
	// A service starts with serviceWindowBytes. It resumes a busy feed after each move, and cannot await that growth.
	serviceWindowBytes = 512 << 10
	// An unused window halves in about windowMemory, so a fast link keeps the room for its bursts.
	windowMemory = 10 * time.Second
	// A full window resumes the deliveries once 1/resumeDivisor of it is free.
	resumeDivisor = 4
	// deliveryFramingBytes estimates what a protocol adds to the sizes that it passes to BeginDelivery.
	deliveryFramingBytes = 32
	// TCP's acknowledgments cause no event. The delay between polls grows during a wait, and shrinks at its end.
	minWindowPollDelay     = 250 * time.Microsecond
	maxWindowPollDelay     = windowPeriod / 2
	windowPollDelayDivisor = 4
)

// sendWindow exists once a connection has sent initialWindowBytes. Its offsets are those of Conn.CountCommittedBytes.
//
// Invariant: while isFull, a drain is requested or hasTimer is set, and the timer requests a drain.
type sendWindow struct {
	// acknowledgedBytes is that of the last measurement.
	limitBytes, acknowledgedBytes uint64
	// periodStartBytes were acknowledged at periodStartedAt, when the limit was periodStartLimitBytes.
	periodStartBytes, periodStartLimitBytes uint64
	periodStartedAt                         time.Duration
	// reservedEndBytes is the end of the room that ReserveSendWindow has added.
	reservedEndBytes uint64
	pollDelay        time.Duration
	probe            roundTripProbe
	isFull, hasTimer bool
}

func (w *sendWindow) getEndBytes() uint64 {
	if w.probe.state != probeIdle {
		return w.probe.getEndBytes()
	}
	return max(w.acknowledgedBytes+w.limitBytes, w.reservedEndBytes)
}

// recordProgress takes the total that the client's TCP has acknowledged.
func (w *sendWindow) recordProgress(now time.Duration, acknowledgedBytes uint64) {
	w.acknowledgedBytes = acknowledgedBytes
	if w.probe.state != probeIdle {
		return // A probe does not use the link's rate.
	}
	periodBytes := max(acknowledgedBytes, w.periodStartBytes) - w.periodStartBytes
	elapsed, period := now-w.periodStartedAt, w.probe.getPeriod()
	if elapsed >= period {
		periodBytes = uint64(float64(periodBytes) * float64(period) / float64(elapsed))
		w.periodStartBytes, w.periodStartedAt = acknowledgedBytes, now
		if w.isFull {
			if hasGrown := periodBytes > w.periodStartLimitBytes*3/2; !hasGrown {
				w.probe.startIfDue(now)
			}
			w.limitBytes /= 2
		} else {
			// The client has taken all that there was, which says little about its link.
			keptBytes := uint64(float64(w.limitBytes) * float64(windowMemory) / float64(windowMemory+elapsed))
			w.limitBytes = max(keptBytes, min(w.limitBytes, initialWindowBytes))
		}
		w.periodStartLimitBytes = max(w.limitBytes, baseWindowBytes+periodBytes)
	}
	w.limitBytes = max(w.limitBytes, baseWindowBytes+periodBytes)
}

// measureSendWindow returns the unacknowledged bytes. It costs a system call.
func (c *Client) measureSendWindow() (unacknowledgedBytes uint64) {
	committedBytes := c.Conn.CountCommittedBytes()
	unacknowledgedBytes = min(uint64(c.Conn.CountUnacknowledgedBytes()), committedBytes)
	c.window.recordProgress(c.gateway.Clock.Now, committedBytes-unacknowledgedBytes)
	return unacknowledgedBytes
}

// checkSendWindow renews windowCredit, and reports whether there is any. If not, HandleDrain follows.
func (c *Client) checkSendWindow() bool {
	c.windowCredit = int32(min(c.countFreeWindowBytes(), baseWindowBytes))
	return c.windowCredit > 0
}

func (c *Client) countFreeWindowBytes() uint64 {
	committedBytes := c.Conn.CountCommittedBytes()
	if c.window == nil {
		if committedBytes < initialWindowBytes {
			return initialWindowBytes - committedBytes
		}
		c.window = &sendWindow{limitBytes: initialWindowBytes, periodStartedAt: c.connectedAt}
		if c.isService {
			c.window.limitBytes = serviceWindowBytes
		}
	}
	w := c.window
	hasPeriodEnded := c.gateway.Clock.Now-w.periodStartedAt >= w.probe.getPeriod()
	if !w.isFull && (committedBytes >= w.getEndBytes() || hasPeriodEnded) {
		c.measureSendWindow()
	}
	switch {
	case committedBytes < w.getEndBytes():
		return w.getEndBytes() - committedBytes
	case !w.isFull:
		w.isFull, w.pollDelay = true, max(w.pollDelay/windowPollDelayDivisor, minWindowPollDelay)
		c.Conn.NotifyWhenDrained()
	case c.Conn.CountQueuedBytes() > 0:
		c.Conn.NotifyWhenDrained() // That notices the acknowledgments of a fast link before the timer does.
	}
	return 0
}

// pollSendWindow follows a drain, and reports whether the deliveries can resume. If not, another drain follows.
func (c *Client) pollSendWindow() bool {
	w := c.window
	if w == nil || !w.isFull {
		return true
	}
	unacknowledgedBytes := c.measureSendWindow()
	if w.probe.state != probeIdle {
		if hasRoom := c.advanceProbe(); w.probe.state != probeIdle {
			return hasRoom
		}
	}
	if unacknowledgedBytes <= w.limitBytes-w.limitBytes/resumeDivisor {
		w.isFull, w.reservedEndBytes = false, 0
		return true
	}
	// On a fast link, the whole window can be one segment, whose acknowledgment TCP delays until it gets a second one.
	needsSegment := w.pollDelay == minWindowPollDelay && !w.hasTimer
	if needsSegment {
		c.ReserveSendWindow()
	}
	if !w.hasTimer {
		c.scheduleWindowPoll(w.pollDelay)
		w.pollDelay = min(w.pollDelay+w.pollDelay/windowPollDelayDivisor, maxWindowPollDelay)
	}
	return needsSegment
}

// scheduleWindowPoll keeps a timer that is set already.
func (c *Client) scheduleWindowPoll(delay time.Duration) {
	if !c.window.hasTimer {
		c.window.hasTimer = true
		c.gateway.windowPolls.Add(c.gateway.Clock.Now+delay, c)
	}
}

// ReserveSendWindow adds room for the subscriptions that resume later, if the first ones have filled the window again.
// A protocol calls it at most once in HandleDrain.
func (c *Client) ReserveSendWindow() {
	if w := c.window; w != nil && w.isFull {
		w.reservedEndBytes = c.Conn.CountCommittedBytes() + w.limitBytes/resumeDivisor
	}
}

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
