package link

import (
	"slices"
	"time"
)

const (
	// A delay window ends once it has lasted minDelayWindow and has minDelaySampleCount samples, so that
	// one pause of this node or of a peer does not move the result.
	minDelayWindow      = 500 * time.Millisecond
	minDelaySampleCount = 12
	// minSampleInterval gives an idle link, which has more heartbeats, about the weight of a busy one.
	minSampleInterval = clockEchoInterval * 9 / 10
	// maxQueueingDelay keeps timeouts from following a queue that grows without bound.
	maxQueueingDelay = 200 * time.Millisecond
	// congestionThreshold is above the jitter of a busy machine that keeps up.
	congestionThreshold = 20 * time.Millisecond
	// A link's lowest clock offset rises by 1/clockDriftDivisor of the elapsed time, which is faster than
	// two clocks drift apart.
	clockDriftDivisor = 2000
)

// linkDelay measures the queueing on one link, in the direction of this node.
type linkDelay struct {
	// minOffset is the lowest recent difference between a heartbeat's arrival and the peer's clock in it.
	// A heartbeat with a higher difference has waited that much longer in queues.
	minOffset, measuredAt time.Duration
	hasOffset             bool
	// recent follows those waits quickly upwards and slowly downwards.
	recent       time.Duration
	nextSampleAt time.Duration
}

// queueingMeter measures how long the frames from other nodes wait in queues. It sees a saturated
// network stack or a packet rate limit, during which the event loop itself is idle.
type queueingMeter struct {
	// quartile is the upper one of the last window: the median misses a machine that is throttled for a
	// third of the time. delay is the lower of the last two, since busy links send few samples, at one instant.
	quartile, delay time.Duration
	windowStart     time.Duration
	samples         []time.Duration
}

func (q *queueingMeter) addSample(link *linkDelay, now, peerClock time.Duration) {
	minOffset := now - peerClock
	if link.hasOffset {
		minOffset = min(minOffset, link.minOffset+(now-link.measuredAt)/clockDriftDivisor)
		delay := now - peerClock - minOffset
		change := min(delay, maxQueueingDelay) - link.recent
		link.recent += max(change/2, change/16)
		if now >= link.nextSampleAt {
			q.samples, link.nextSampleAt = append(q.samples, delay), now+minSampleInterval
		}
	}
	link.minOffset, link.measuredAt, link.hasOffset = minOffset, now, true
}

// finishWindow reports whether it has updated delay.
func (q *queueingMeter) finishWindow(now time.Duration) bool {
	if now-q.windowStart < minDelayWindow || len(q.samples) < minDelaySampleCount {
		return false
	}
	slices.Sort(q.samples)
	quartile := min(q.samples[len(q.samples)*3/4], maxQueueingDelay)
	q.delay, q.quartile = min(quartile, q.quartile), quartile
	q.samples, q.windowStart = q.samples[:0], now
	return true
}

// GetRoundTripMargin returns the time that congestion can add to a round trip between nodes.
// A timeout adds it for each round trip that it covers: one that expired only because of
// congestion would cause a retry, and so more congestion.
func (m *Manager) GetRoundTripMargin() time.Duration { return 3*m.queueing.delay + 2*m.pacer.interval }

// IsCongested reports whether frames from the node wait much longer than those from the other nodes.
func (p *Peer) IsCongested() bool {
	return p.liveness.delay.recent > 2*p.manager.queueing.delay+congestionThreshold
}
