package gateway

import "time"

// A read costs a gateway about as much for one publish as for ten. While its ready sockets queue, it therefore
// announces a linger: the shortest time between two writes of a service that has unanswered publishes. The reads that
// this saves shorten the queues by more than the publishes wait. journal/gateway-message-path.md has the measurements.
const (
	// lingerPeriod is the time over which the wait of the ready sockets is averaged.
	lingerPeriod = 50 * time.Millisecond
	// The linger is a multiple of lingerStep and moves by one step per period, so that it is rarely announced.
	lingerStep = 250 * time.Microsecond
	maxLinger  = 1500 * time.Microsecond
)

// lingerMeter derives the linger from the wait of the driver's ready sockets.
type lingerMeter struct {
	linger time.Duration
	// waitSum has sampleCount samples, which were taken before periodEndsAt.
	waitSum, periodEndsAt time.Duration
	sampleCount           int
}

// recordWait takes the current wait of a message for its publisher's read and its subscriber's write.
func (m *lingerMeter) recordWait(now, wait time.Duration) {
	m.waitSum += min(wait, 2*maxLinger)
	m.sampleCount++
	if now < m.periodEndsAt {
		return
	}
	switch meanWait := m.waitSum / time.Duration(m.sampleCount); {
	case meanWait >= m.linger+lingerStep:
		m.linger = min(m.linger+lingerStep, maxLinger)
	case meanWait < m.linger-lingerStep/2:
		m.linger -= lingerStep
	}
	m.waitSum, m.sampleCount, m.periodEndsAt = 0, 0, now+lingerPeriod
}

// GetLinger returns the linger to announce to the client. A phone has none, since it rarely publishes twice within one.
func (c *Client) GetLinger() time.Duration {
	if !c.isService {
		return 0
	}
	return c.gateway.linger.linger
}
