package gateway

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// Each message of a phone costs a packet and its TCP acknowledgment, and TCP slows no connection that sends so little.
// So while the machine's network queues, the gateway sets a write interval: it writes to each phone once per interval,
// and asks the phones' SDKs to do the same. journal/overload.md has the measurements behind these values.
const (
	pacingTickInterval = 100 * time.Millisecond
	// A queue counts from minFaultQueueing. With a risen demand, the network's counts from minQueueing, below the length
	// of an interface's queue. That can also be the jitter of a slow path, so it justifies only maxFaultWriteInterval.
	minQueueing      = 40 * time.Millisecond
	minFaultQueueing = failover.SlowRoundTrip
	// A queue that drains by itself delays a message less than a write interval would, so only a lasting one starts the
	// pacing. The network's must do so before the phones take its delay for a failure. The loop's loses no packet.
	minNetworkQueueAge = pacingTickInterval * 5 / 2
	minLoopQueueAge    = failover.MaxPause
	// From minStandingQueueAge on, a queue of the loop extends the interval. That of a fan-out is shorter.
	minStandingQueueAge = 5 * pacingTickInterval
	// A tick adds at most maxTickDuration to a queue's age, so that a single pause of the node makes no lasting queue.
	maxTickDuration = 4 * pacingTickInterval
	// Pacing drains a queue that the phones cause within drainTickCount ticks. A delay that outlasts them belongs to the
	// path, and so does its jitter, up to pathDelayFactor times it.
	drainTickCount  = 30
	pathDelayFactor = 3
	// The queue of a surge can outlast them, if its clients do not space their writes. It then overflows, and
	// retransmissions raise round trips by minOverflowQueueing or more. Such a delay counts as the path's only after
	// maxSurgeQueueDuration. None does while it makes the machine an outlier. Retransmissions also make the round trips
	// vary, so a constant delay is the path's at any length.
	minOverflowQueueing   = 300 * time.Millisecond
	maxSurgeQueueDuration = 45 * time.Second
	// The interval starts at initialWriteInterval, and ends below minWriteInterval.
	initialWriteInterval = 750 * time.Millisecond
	minWriteInterval     = 250 * time.Millisecond
	// Below maxNegligibleInterval, few messages of a phone share a packet.
	maxNegligibleInterval = 600 * time.Millisecond
	// Each tick changes the interval by one of these fractions. It shrinks slowly while the demand is high, since
	// pacing removes its own signal. If it has removed no delay, it becomes negligible in about maxWriteInterval: by
	// then each phone has used a shorter interval, so a queue that they cause has grown.
	intervalGrowthDivisor           = 6
	intervalDecayDivisor            = 12
	slowIntervalDecayDivisor        = 64
	ineffectiveIntervalDecayDivisor = 24
	// The interval exceeds maxFaultWriteInterval only once the demand has been above surgeDemandRatio times the usual one
	// for minSurgeTickCount ticks. The burst of a fan-out or of a catch-up is shorter, and must pause no phone.
	surgeDemandRatio      = 1.4
	minSurgeTickCount     = 12
	maxFaultWriteInterval = failover.MaxPause / 2
	maxWriteInterval      = 4 * time.Second
	// maxWriteIntervalPerClient scales the limit to the gain: a gateway with few clients sends few packets.
	maxWriteIntervalPerClient = time.Millisecond
	// The demand has risen above risenDemandRatio times the usual one. The two are averages over so many ticks.
	risenDemandRatio     = 1.2
	demandTickCount      = 5
	usualDemandTickCount = 20
	// A write is not held beyond these limits, since a longer one saves few packets.
	maxHeldDeliveryCount = 16
	maxHeldDeliveryBytes = 4 << 10
)

// clientPacer holds the write interval and the clients that wait for it.
type clientPacer struct {
	// interval is 0 unless the gateway paces its phones.
	interval time.Duration
	// isSaturated is set from a queue during a risen demand to the end of the pacing.
	isSaturated bool
	// surgeTickCount counts the consecutive ticks of a surge. At minSurgeTickCount, it stays until the pacing ends.
	// riseTickCount does the same for a risen demand.
	surgeTickCount, riseTickCount int
	surgeStartedAt                time.Duration
	// demand is the phones' publishes and deliveries per second, and usualDemand its average while the interval is negligible.
	demand, usualDemand float64
	// messageCount is the number of those since tickAt.
	messageCount uint64
	tickAt       time.Duration
	// recentQueueing has the network's latest measurements. pathQueueing omits those of a surge.
	recentQueueing, pathQueueing queueingHistory
	// networkQueueAge and loopQueueAge are the times for which every tick has found that queue, or 0.
	networkQueueAge, loopQueueAge time.Duration
	// hasNetworkQueued is set from a lasting queue of the network to the end of the pacing.
	hasNetworkQueued bool
	// hasPathSlowed is set during a surge while a new delay neither drains nor overflows.
	hasPathSlowed bool
	holding       timer.Queue[*Client]
}

// queueSample is what one tick has found.
type queueSample struct {
	// elapsed is the time since the previous tick.
	elapsed time.Duration
	// networkQueueing leaves out the delay of the path.
	networkQueueing          time.Duration
	hasLoopQueue, isLoopBusy bool
}

// queueingHistory has one measurement per tick, the latest first.
type queueingHistory [drainTickCount]time.Duration

func (h *queueingHistory) addSample(queueing time.Duration) {
	copy(h[1:], h[:])
	h[0] = max(queueing, 0)
}

// paceClients writes the deliveries that are due, and returns the next deadline.
func (g *Gateway) paceClients() time.Duration {
	p, now := &g.pacer, g.Clock.Now
	// The ticks of the links wake the loop often enough.
	if now/pacingTickInterval != p.tickAt/pacingTickInterval {
		elapsed := now - p.tickAt
		p.measureDemand(now)
		p.adaptInterval(g.sampleQueues(elapsed), len(g.clients))
		g.shedLoad(elapsed)
		if g.Ingress != nil {
			g.Ingress.SetClientsSaturating(p.isSaturated)
		}
	}
	for range clientsPerPoll {
		c, isDue := p.holding.TakeExpired(now)
		if !isDue {
			break
		}
		if now >= c.nextWriteAt {
			c.FlushDeliveries()
		}
	}
	return p.holding.GetDeadline()
}

// sampleQueues finds whether packets wait in this machine's network or for this loop. The kernel's work for them can
// also starve the loop, which then measures neither.
func (g *Gateway) sampleQueues(elapsed time.Duration) queueSample {
	// The links' verdict outlasts the last pause by most of a second.
	isStarved := g.Links.IsStarved() && g.Clock.Now-g.Clock.ResumedAt < 2*pacingTickInterval
	return queueSample{
		elapsed:         elapsed,
		networkQueueing: g.pacer.subtractPathDelay(g.Links.MeasureCommonQueueing(), g.Links.IsOutlier()),
		hasLoopQueue:    isStarved || max(g.Clock.ClientReads.Wait, g.Clock.SparseWrites.Wait) > minFaultQueueing,
		isLoopBusy:      !g.Links.HasSpareTime(),
	}
}

// subtractPathDelay takes one tick's measurement.
func (p *clientPacer) subtractPathDelay(queueing time.Duration, isOutlier bool) time.Duration {
	isSurge := p.isSaturated && (p.hasDemandRisen() || p.surgeTickCount == minSurgeTickCount)
	if !isSurge {
		p.surgeStartedAt = p.tickAt
	}
	if !isSurge || p.tickAt-p.surgeStartedAt > maxSurgeQueueDuration && !isOutlier {
		p.pathQueueing.addSample(queueing)
	}
	p.recentQueueing.addSample(queueing)
	pathDelay := slices.Min(p.pathQueueing[:])
	lowest, highest := slices.Min(p.recentQueueing[:]), slices.Max(p.recentQueueing[:])
	mayOverflow := highest-lowest >= minQueueing/2 && (highest >= pathDelay+minOverflowQueueing || isOutlier)
	p.hasPathSlowed = lowest > pathDelay+minQueueing/2 && !mayOverflow
	if p.hasPathSlowed {
		pathDelay = lowest
	}
	return queueing - pathDelayFactor*pathDelay
}

func (p *clientPacer) hasDemandRisen() bool { return p.demand > risenDemandRatio*p.usualDemand }

func (p *clientPacer) measureDemand(now time.Duration) {
	const memory = demandTickCount * pacingTickInterval
	elapsed := now - p.tickAt
	p.demand += (float64(p.messageCount) - p.demand*elapsed.Seconds()) / max(elapsed, memory).Seconds()
	p.messageCount, p.tickAt = 0, now
	// Before the pacing starts, a queue hides a part of the demand, or has a surge for its cause.
	isQueueNew := p.interval == 0 && p.hasQueue() && max(p.networkQueueAge, p.loopQueueAge) <= minLoopQueueAge
	if p.interval < maxNegligibleInterval && !isQueueNew {
		p.usualDemand += (p.demand - p.usualDemand) / usualDemandTickCount
	}
}

func (p *clientPacer) hasQueue() bool { return p.networkQueueAge > 0 || p.loopQueueAge > 0 }

// mayPace reports whether the gateway paces its phones, or will if its queue lasts.
func (p *clientPacer) mayPace(clientCount int) bool {
	return p.interval > 0 || (p.hasQueue() && time.Duration(clientCount)*maxWriteIntervalPerClient >= minWriteInterval)
}

func advanceQueueAge(age time.Duration, hasQueue bool, elapsed time.Duration) time.Duration {
	if !hasQueue {
		return 0
	}
	return age + min(elapsed, maxTickDuration)
}

// updateQueueAges reports whether a queue has lasted long enough to start or extend the interval.
func (p *clientPacer) updateQueueAges(sample queueSample) bool {
	queueing := sample.networkQueueing
	hasNetworkQueue := queueing > minFaultQueueing || (queueing > minQueueing && p.hasDemandRisen())
	p.networkQueueAge = advanceQueueAge(p.networkQueueAge, hasNetworkQueue, sample.elapsed)
	p.loopQueueAge = advanceQueueAge(p.loopQueueAge, sample.hasLoopQueue, sample.elapsed)
	p.hasNetworkQueued = p.hasNetworkQueued || p.networkQueueAge >= minNetworkQueueAge
	isLoopQueueLasting := p.loopQueueAge >= minLoopQueueAge || (p.interval > 0 && p.loopQueueAge >= minStandingQueueAge)
	return isLoopQueueLasting || (p.hasNetworkQueued && hasNetworkQueue)
}

func (p *clientPacer) adaptInterval(sample queueSample, clientCount int) {
	// The loop's spare time can be measured, and the network's cannot.
	mayQueueAgain := sample.isLoopBusy || p.hasNetworkQueued
	switch hasLastingQueue := p.updateQueueAges(sample); {
	case hasLastingQueue:
		grown := max(p.interval+p.interval/intervalGrowthDivisor, initialWriteInterval)
		if !sample.hasLoopQueue && sample.networkQueueing <= minFaultQueueing {
			grown = min(grown, max(p.interval, maxFaultWriteInterval))
		}
		p.interval = grown
		p.isSaturated = p.isSaturated || p.hasDemandRisen()
	case p.hasPathSlowed:
		p.interval -= p.interval / ineffectiveIntervalDecayDivisor
	case mayQueueAgain && p.hasDemandRisen():
		p.interval -= p.interval / slowIntervalDecayDivisor
	case mayQueueAgain || p.hasDemandRisen() || p.hasQueue():
		p.interval -= p.interval / intervalDecayDivisor
	default:
		p.interval = 0
	}
	limit := maxFaultWriteInterval
	if p.surgeTickCount == minSurgeTickCount {
		limit = maxWriteInterval
	}
	p.surgeTickCount = advanceTickCount(p.surgeTickCount, p.demand > surgeDemandRatio*p.usualDemand)
	p.riseTickCount = advanceTickCount(p.riseTickCount, p.hasDemandRisen())
	p.interval = min(p.interval, limit, time.Duration(clientCount)*maxWriteIntervalPerClient)
	if p.interval < minWriteInterval {
		p.interval, p.isSaturated, p.hasNetworkQueued = 0, false, false
		if !p.mayPace(clientCount) {
			p.surgeTickCount, p.riseTickCount = 0, 0
		}
	}
}

// advanceTickCount counts consecutive ticks with isConditionMet, and stays at minSurgeTickCount.
func advanceTickCount(count int, isConditionMet bool) int {
	if count < minSurgeTickCount && !isConditionMet {
		return 0
	}
	return min(count+1, minSurgeTickCount)
}

// isRiseLasting reports whether the queue has come with a risen demand that was no burst, such as one of delayed reads.
func (p *clientPacer) isRiseLasting() bool {
	return p.isSaturated && p.riseTickCount == minSurgeTickCount
}

func (c *Client) countDemand() {
	if c.isPhone() {
		c.gateway.pacer.messageCount++
	}
}

// GetWriteInterval returns the longest time for which either end of the connection holds a message, or 0.
func (c *Client) GetWriteInterval() time.Duration {
	if c.gateway.pacer.interval == 0 || !c.isPhone() {
		return 0
	}
	return c.gateway.pacer.interval
}

// selectDeliveryUrgency returns stream.Held if a delivery of payloadBytes is to wait for the client's next write.
func (c *Client) selectDeliveryUrgency(payloadBytes int) stream.Urgency {
	g := c.gateway
	if c.GetWriteInterval() == 0 {
		return stream.Normal
	}
	isFull := c.heldDeliveryCount >= maxHeldDeliveryCount || c.Conn.CountQueuedBytes()+payloadBytes >= maxHeldDeliveryBytes
	if isFull || g.Clock.Now >= c.nextWriteAt {
		c.startWriteInterval()
		return stream.Normal
	}
	if c.heldDeliveryCount == 0 {
		g.pacer.holding.Add(c.nextWriteAt, c)
	}
	c.heldDeliveryCount++
	return stream.Held
}

// FlushDeliveries writes the deliveries that wait for the write interval.
func (c *Client) FlushDeliveries() {
	if c.heldDeliveryCount > 0 && !c.isClosed && c.Conn.CountQueuedBytes() > 0 {
		c.startWriteInterval()
		c.Conn.Commit(c.Conn.Buffer(0), stream.Normal)
	}
	c.heldDeliveryCount = 0
}

func (c *Client) startWriteInterval() {
	now := c.gateway.Clock.Now
	c.heldDeliveryCount = 0
	c.nextWriteAt = now + timer.AddJitter(c.GetWriteInterval(), uint64(now+c.connectedAt)+uint64(c.heapIndex))
}
