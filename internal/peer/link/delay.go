package link

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A delay period ends once it has lasted minDelayPeriod and has minDelaySampleCount samples, so that
	// one pause of this node or of a peer does not move the result.
	minDelayPeriod      = 500 * time.Millisecond
	minDelaySampleCount = 12
	// minSampleInterval gives the links equal weights, whatever their heartbeat periods.
	minSampleInterval = 900 * time.Millisecond
	// maxQueueingDelay keeps timeouts from following a queue that grows without bound.
	maxQueueingDelay = 200 * time.Millisecond
	// A link's lowest clock offset rises by 1/clockDriftDivisor of the elapsed time, which is faster than
	// two clocks drift apart.
	clockDriftDivisor = 2000
	// A round trip counts as recent for one to two times recentRoundTripPeriod, which outlasts the queue of a burst.
	recentRoundTripPeriod = 5 * time.Second
)

// delayEstimator measures one session from its heartbeats. Every reaction of this package to a delay reads it.
type delayEstimator struct {
	// latest and previous are the round trips of the last two echoes. A round trip includes both directions,
	// the send queues and the peer's event loop.
	latest, previous time.Duration
	// minRoundTrip is the shortest round trip of the session, or 0 before the first.
	minRoundTrip time.Duration
	// recentMinimums are the shortest round trips of the period that ends at periodEndsAt, and of the previous one.
	recentMinimums [2]time.Duration
	periodEndsAt   time.Duration
	// startedAt is the end of the handshake. Earlier heartbeats are not measured.
	startedAt time.Duration
	// These are running times: startedAt, and the latest clock of this node that the peer has returned.
	startRunningTime, echoRunningTime time.Duration
	inbound                           OneWayDelay
}

// addEcho takes pausedTime, for which this node was paused since it sent the echoed clock.
func (e *delayEstimator) addEcho(clock *stream.Clock, heartbeat *wire.Heartbeat, pausedTime time.Duration) {
	if heartbeat.Echo < e.startedAt {
		return
	}
	elapsed := clock.Now - heartbeat.Echo - pausedTime
	e.echoRunningTime = clock.GetRunningTime() - elapsed
	e.previous, e.latest = e.latest, elapsed-heartbeat.EchoDelay
	switch {
	case pausedTime > 0:
		// The frames were also in transit during the pauses, so the result is only a lower bound.
		e.latest = max(e.latest, e.minRoundTrip)
	case e.minRoundTrip == 0 || e.latest < e.minRoundTrip:
		e.minRoundTrip = e.latest
	}
	switch {
	case e.periodEndsAt == 0:
		e.recentMinimums, e.periodEndsAt = [2]time.Duration{e.latest, e.latest}, clock.Now+recentRoundTripPeriod
	case clock.Now >= e.periodEndsAt:
		e.recentMinimums = [2]time.Duration{e.latest, e.recentMinimums[0]}
		e.periodEndsAt = clock.Now + recentRoundTripPeriod
	default:
		e.recentMinimums[0] = min(e.recentMinimums[0], e.latest)
	}
}

// GetRecentMinRoundTrip returns the session's round trip with a lasting delay but without a burst's queue, or 0 before
// the first echo. A full event loop is a lasting queue and no distance, so the session's shortest one counts then.
func (p *Peer) GetRecentMinRoundTrip() time.Duration {
	if p.manager.IsFullOfWork() {
		return p.liveness.delay.minRoundTrip
	}
	return slices.Min(p.liveness.delay.recentMinimums[:])
}

// HasQueue reports whether the session queues by minStandingQueue more than those with most other hosts. A delay that
// lasts ends that within two times recentRoundTripPeriod, since it then counts as distance.
func (p *Peer) HasQueue() bool {
	return p.EstimateRoundTrip()-p.GetRecentMinRoundTrip() > minStandingQueue+p.manager.hostTable.commonRoundTrip
}

// estimateRoundTrip ignores a single late echo. The result grows while an echo is overdue, so a blocked link is slow
// before its next heartbeat arrives. A clock waits for up to heartbeatPeriod to be sent, and again to be echoed.
func (e *delayEstimator) estimateRoundTrip(runningTime, heartbeatPeriod time.Duration) time.Duration {
	overdueTime := runningTime - max(e.echoRunningTime+heartbeatPeriod, e.startRunningTime) - heartbeatPeriod
	return max(min(e.latest, e.previous), overdueTime, 0)
}

// estimateQueueing returns how far both of the last two round trips were above the shortest.
func (e *delayEstimator) estimateQueueing() time.Duration {
	return min(e.latest, e.previous) - e.minRoundTrip
}

// estimateRoundTripBeforeSilence returns the round trip as of the last received byte.
func (p *Peer) estimateRoundTripBeforeSilence() time.Duration {
	return p.liveness.delay.estimateRoundTrip(p.clock.GetRunningTime()-p.liveness.currentSilence, p.GetHeartbeatPeriod())
}

// EstimateRoundTrip returns the session's current round trip.
func (p *Peer) EstimateRoundTrip() time.Duration {
	return p.liveness.delay.estimateRoundTrip(p.clock.GetRunningTime(), p.GetHeartbeatPeriod())
}

// OneWayDelay measures the queueing on one link, in the direction of this node. A heartbeat's offset is the
// difference between this node's clock at its arrival and the peer's clock in it.
type OneWayDelay struct {
	// minOffset is the offset of a heartbeat that does not queue. One with a higher offset has waited that much.
	minOffset time.Duration
	// lastOffset and measuredAt are the offset and the arrival time of the previous heartbeat.
	lastOffset, measuredAt time.Duration
	hasOffset              bool
	nextSampleAt           time.Duration
}

// AddReading takes the Clock and the Echo of a heartbeat or of a trunk's batch, and returns the time that it has waited.
func (l *OneWayDelay) AddReading(now, peerClock, echo time.Duration) time.Duration {
	offset, elapsed := now-peerClock, now-l.measuredAt
	if !l.hasOffset {
		l.minOffset, elapsed = stream.Never/2, 0
	}
	l.minOffset += elapsed / clockDriftDivisor
	if elapsed > 0 {
		// minOffset rises slowly, so an offset lowers it only if the previous read confirms it.
		l.minOffset = min(l.minOffset, max(offset, l.lastOffset))
	}
	// The peer sent the heartbeat after it had received this node's clock echo, which bounds the wait.
	// This corrects minOffset after one of the two clocks has stood still, as in a suspended virtual machine.
	l.minOffset = max(l.minOffset, echo-peerClock)
	l.lastOffset, l.measuredAt, l.hasOffset = offset, now, true

	return max(offset-l.minOffset, 0)
}

// queueingMeter measures how long the frames from other nodes wait in queues. It sees a saturated
// network stack or a packet rate limit, during which the event loop itself is idle.
type queueingMeter struct {
	// quartile is the upper one of the last period: the median misses a machine that is throttled for a
	// third of the time. delay is the lower of the last two, since busy links send few samples, at one instant.
	quartile, delay time.Duration
	periodStart     time.Duration
	samples         []time.Duration
}

func (q *queueingMeter) addSample(peer *Peer, now time.Duration, heartbeat *wire.Heartbeat) {
	link := &peer.liveness.delay.inbound
	isFirst := !link.hasOffset
	delay := link.AddReading(now, heartbeat.Clock, heartbeat.Echo)
	if peer.tunnel != nil {
		// The heartbeat has also waited for its trunk's pacer, which must not measure itself.
		delay = peer.tunnel.GetNetworkDelay()
	}
	if !isFirst && now >= link.nextSampleAt {
		q.samples = append(q.samples, delay)
		link.nextSampleAt = now + minSampleInterval
	}
}

// finishPeriod reports whether it has updated delay.
func (q *queueingMeter) finishPeriod(now time.Duration) bool {
	if now-q.periodStart < minDelayPeriod || len(q.samples) < minDelaySampleCount {
		return false
	}
	slices.Sort(q.samples)
	quartile := min(q.samples[len(q.samples)*3/4], maxQueueingDelay)
	q.delay, q.quartile = min(quartile, q.quartile), quartile
	q.samples, q.periodStart = q.samples[:0], now
	return true
}
