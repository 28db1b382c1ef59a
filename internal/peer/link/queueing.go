package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A delay window ends once it has lasted minDelayWindow and has minDelaySampleCount samples, so that
	// one pause of this node or of a peer does not move the result.
	minDelayWindow      = 500 * time.Millisecond
	minDelaySampleCount = 12
	// minSampleInterval gives the links equal weights, whatever their heartbeat periods.
	minSampleInterval = 900 * time.Millisecond
	// maxQueueingDelay keeps timeouts from following a queue that grows without bound.
	maxQueueingDelay = 200 * time.Millisecond
	// A link's lowest clock offset rises by 1/clockDriftDivisor of the elapsed time, which is faster than
	// two clocks drift apart.
	clockDriftDivisor = 2000
)

// linkDelay measures the queueing on one link, in the direction of this node. A heartbeat's offset is the
// difference between this node's clock at its arrival and the peer's clock in it.
type linkDelay struct {
	// minOffset is the offset of a heartbeat that does not queue. One with a higher offset has waited that much.
	minOffset time.Duration
	// lastOffset and measuredAt are the offset and the arrival time of the previous heartbeat.
	lastOffset, measuredAt time.Duration
	hasOffset              bool
	nextSampleAt           time.Duration
}

// addHeartbeat updates the estimates and returns the time that the heartbeat has waited.
func (l *linkDelay) addHeartbeat(now time.Duration, heartbeat *wire.Heartbeat) time.Duration {
	offset, elapsed := now-heartbeat.Clock, now-l.measuredAt
	if !l.hasOffset {
		l.minOffset, elapsed = stream.Never/2, 0
	}
	l.minOffset += elapsed / clockDriftDivisor
	if elapsed > 0 {
		// minOffset rises slowly, so an offset lowers it only if the previous read confirms it.
		l.minOffset = min(l.minOffset, max(offset, l.lastOffset))
	}
	// The peer sent the heartbeat after it had received this node's clock heartbeat.Echo, which bounds the wait.
	// This corrects minOffset after one of the two clocks has stood still, as in a suspended virtual machine.
	l.minOffset = max(l.minOffset, heartbeat.Echo-heartbeat.Clock)
	l.lastOffset, l.measuredAt, l.hasOffset = offset, now, true

	return max(offset-l.minOffset, 0)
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

func (q *queueingMeter) addSample(link *linkDelay, now time.Duration, heartbeat *wire.Heartbeat) {
	isFirst := !link.hasOffset
	delay := link.addHeartbeat(now, heartbeat)
	if !isFirst && now >= link.nextSampleAt {
		q.samples = append(q.samples, delay)
		link.nextSampleAt = now + minSampleInterval
	}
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
