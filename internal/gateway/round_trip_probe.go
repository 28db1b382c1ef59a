package gateway

import "time"

// A full send window that does not grow is limited by the link's rate, or by a round trip that is near its period.
// A probe tells which: it awaits the acknowledgment of all that was sent, and then times a few bytes, which meet no
// queue. The kernel's least round trip would miss a rise for minutes, and its smoothed one includes the queue.
const (
	probeBytes = 1 << 10
	// A probe idles the link for up to two round trips, so the next one follows no sooner than probeIntervalPeriods.
	probeIntervalPeriods = 10
	// maxWindowPeriod limits the effect of an outage during a probe.
	maxWindowPeriod = 8 * time.Second
	// A probe polls at 1/probePollDivisor of its state's duration, or of windowPeriod.
	probePollDivisor = 32
)

type probeState uint8

const (
	probeIdle probeState = iota
	// probeRequested lasts until the end of the current poll.
	probeRequested
	// probeDraining awaits the acknowledgment of startBytes, and probeMeasuring that of any further byte.
	probeDraining
	probeMeasuring
)

// roundTripProbe is idle unless its sendWindow is full.
type roundTripProbe struct {
	state      probeState
	startBytes uint64
	// enteredAt is the time of the last change of state.
	enteredAt time.Duration
	// roundTrip is 0 before the first result.
	roundTrip time.Duration
}

func (p *roundTripProbe) getPeriod() time.Duration {
	return min(max(2*p.roundTrip, windowPeriod), maxWindowPeriod)
}

func (p *roundTripProbe) getEndBytes() uint64 {
	if p.state == probeMeasuring {
		return p.startBytes + probeBytes
	}
	return 0
}

func (p *roundTripProbe) startIfDue(now time.Duration) {
	if p.roundTrip == 0 || now-p.enteredAt >= probeIntervalPeriods*p.getPeriod() {
		p.state = probeRequested
	}
}

// advanceProbe follows a measurement of the window, and reports whether the probe's bytes can be sent now. Another
// drain follows, unless the probe has ended.
func (c *Client) advanceProbe() (hasRoom bool) {
	w, p, now, committedBytes := c.window, &c.window.probe, c.gateway.Clock.Now, c.Conn.CountCommittedBytes()
	switch {
	case p.state == probeRequested:
		p.state, p.startBytes, p.enteredAt = probeDraining, committedBytes, now
	case p.state == probeDraining && w.acknowledgedBytes >= p.startBytes && !w.hasTimer:
		p.state, p.startBytes, p.enteredAt, hasRoom = probeMeasuring, committedBytes, now, true
	case p.state == probeMeasuring && (w.acknowledgedBytes > p.startBytes || committedBytes == p.startBytes):
		if committedBytes > p.startBytes {
			previousPeriod := p.getPeriod()
			p.roundTrip = now - p.enteredAt
			scaledBytes := uint64(float64(w.limitBytes) * float64(p.getPeriod()) / float64(previousPeriod))
			w.limitBytes = max(scaledBytes, baseWindowBytes)
		}
		p.state, p.enteredAt = probeIdle, now
		w.periodStartBytes, w.periodStartedAt = w.acknowledgedBytes, now
		return false
	}
	c.scheduleWindowPoll(min(max(now-p.enteredAt, windowPeriod)/probePollDivisor, maxWindowPollDelay))
	return hasRoom
}
