package ingress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// journal/overload.md has the measurements behind these values.
const (
	// bytesPerCost is about the payload that costs the cluster as much as the rest of a publish.
	bytesPerCost = 1 << 10
	// targetQueue is the mean time for which proposals queue in an overload, and leaderQueue that at the slowest leader.
	targetQueue = 100 * time.Millisecond
	leaderQueue = 300 * time.Millisecond
	// No rate has earned the floors of the windows. They let a gateway with little traffic gain a share.
	floorCost       = 16
	leaderFloorCost = 2
	// A window grows by 1/slowStartDivisor per round trip without a queue.
	slowStartDivisor = 4
	// maxQueue replaces targetQueue for the usual rate, and so is the longest stall for which no client waits.
	maxQueue = 500 * time.Millisecond
	// The cluster has a queue from an acknowledgment that has waited minQueueingDelay, until none has for queueMemory.
	minQueueingDelay = 125 * time.Millisecond
	queueMemory      = time.Second
	// The best rate is that of one ratePeriod, among the latest ratePeriodCount that had a result.
	ratePeriod      = time.Second
	ratePeriodCount = 2
	// A burst may be unanswered in addition while the cluster has no queue. The bursts of all gateways can meet at one
	// host, so they divide clusterBurstCost, with the number of leaders as the size of the cluster.
	clusterBurstCost = 32 << 10
	minBurstCost     = 1 << 10
	maxBurstCost     = 4 << 10
	// A queue of sufficientQueueCost plus sufficientQueue keeps the brokers busy at any rate. Above the usual rate, a
	// gateway with a high rate gets no more, since the light clients' publishes would only wait in it.
	sufficientQueueCost = 4 << 10
	sufficientQueue     = 10 * time.Millisecond
	// maxQueuedBytes limits the large payloads in all queues, which brokers hold in their transient memory.
	maxQueuedBytes = 16 << 20
	// The means of windowTable are exponential averages over meanLatencySampleCount samples.
	meanLatencySampleCount = 64
	// If most links of a congested network queue for maxLinkQueue, even the floors, the burst and the usual rate exceed its
	// capacity. The queues would grow until they end the sessions, and all that was sent in them would be sent again.
	maxLinkQueue = time.Second
	// hopCount is the number of links between a proposal and its result.
	hopCount = 3
)

// ComputeCost returns the work that a proposal of byteCount bytes causes, in units of a small publish.
func ComputeCost(byteCount int) int { return 1 + byteCount/bytesPerCost }

// flowMeter measures a flow of proposals.
type flowMeter struct {
	pendingCost int64
	// answeredCosts has the cost of the final results in each period, the current one first, and bestCost its maximum.
	answeredCosts   [ratePeriodCount + 1]int64
	bestCost        int64
	periodStartedAt time.Duration
	// baseLatency is the shortest time to an acknowledgment, or 0 before the first one.
	baseLatency time.Duration
	// timelyCost is by how much the acknowledgments that had no queue outweigh the late ones. It enlarges the window as
	// in a slow start. The rate alone would grow slowly: a client that waits for one leader publishes to no other.
	timelyCost int64
}

func (m *flowMeter) addPendingCost(cost int64) {
	m.pendingCost += cost
	if m.pendingCost < 0 {
		invariant.Panicf("pendingCost=%d after adding cost=%d", m.pendingCost, cost)
	}
}

// recordResult skips the periods without a result, so that a pause does not lower the best rate.
func (m *flowMeter) recordResult(now time.Duration, cost int64) {
	if now-m.periodStartedAt >= ratePeriod {
		m.periodStartedAt = now
		copy(m.answeredCosts[1:], m.answeredCosts[:])
		m.answeredCosts[0] = 0
		m.bestCost = slices.Max(m.answeredCosts[:])
	}
	m.answeredCosts[0] += cost
	periodCost := m.answeredCosts[0]
	if periodCost > 2*m.answeredCosts[1] {
		// The flow has just begun or multiplied, and cannot wait for the end of the period.
		periodCost = periodCost * int64(ratePeriod) / int64(max(now-m.periodStartedAt, ratePeriod/2))
	}
	m.bestCost = max(m.bestCost, periodCost)
}

func (m *flowMeter) recordLatency(latency time.Duration) {
	if m.baseLatency == 0 || latency < m.baseLatency {
		m.baseLatency = max(latency, 1)
	}
}

// computeCostIn returns what the best rate answers in duration.
func (m *flowMeter) computeCostIn(duration time.Duration) int64 {
	return m.bestCost * int64(duration) / int64(ratePeriod)
}

// computeFreeCost returns what is left of a window in which proposals take latency at the best rate.
func (m *flowMeter) computeFreeCost(latency time.Duration) int64 {
	return m.computeCostIn(latency) + m.timelyCost/slowStartDivisor - m.pendingCost
}

// Window measures this node's proposals to one leader. Package gateway makes the publishers wait while it is full.
type Window struct {
	flowMeter
	leader     wire.NodeID
	shardCount int
	// latency is that of the latest acknowledgment, which arrived at acknowledgedAt.
	latency, acknowledgedAt time.Duration
}

// windowTable limits the cost of the unanswered proposals, in total and for each node that leads a shard.
type windowTable struct {
	byLeader map[wire.NodeID]*Window
	total    flowMeter
	usual    usualRate
	path     pathProbe
	// linkDelay is the most that link pacing and CPU steal add to a latency.
	linkDelay time.Duration
	// steadyRoundTrip replaces a base latency from before the network became slow, since a commit takes a round trip.
	steadyRoundTrip time.Duration
	// latestQueueing is that of the links at the last update.
	latestQueueing time.Duration
	// meanLatency is that of the acknowledgments, and meanQueueing that of the links at each update.
	meanLatency, meanQueueing time.Duration
	excessCount               uint64
	// queueExpiresAt is 0 unless the cluster has a queue. The first timely acknowledgment after it resets it.
	queueExpiresAt                            time.Duration
	isClusterOverloaded, areClientsSaturating bool
	hasLongLinkQueues                         bool
}

// GetWindow returns the window of the shard's leader, or nil if it has no reachable one.
func (i *Ingress) GetWindow(shard wire.ShardID) *Window { return i.shards[shard].window }

// GetFreeCost returns the cost that w still admits, for a client that has a publish for it. It may be negative.
func (i *Ingress) GetFreeCost(w *Window) int64 {
	t := &i.windows
	// What exceeds a cost of 1 per proposal is the payload of large ones.
	payloadCost := t.total.pendingCost - int64(i.pending.count)
	freePayloadCost := maxQueuedBytes/bytesPerCost + t.total.computeCostIn(2*w.baseLatency) - payloadCost
	if w.pendingCost >= minBurstCost && freePayloadCost < 0 {
		return freePayloadCost
	}
	freeCost := t.computeFreeCost(w)
	if freeCost <= 0 {
		freeCost = t.computeFreeUsualCost(i.clock.Now, w)
	}
	if t.hasLongLinkQueues {
		freeCost = min(freeCost, t.total.computeCostIn(maxQueue)+leaderFloorCost-t.total.pendingCost)
	}
	if t.path.isLimiting(i.clock.Now) {
		freeCost = min(freeCost, t.path.computeFreeCost(i.clock.Now, &t.total))
	}
	if freeCost <= 0 {
		t.usual.hasClientWaited = true
		if t.queueExpiresAt != 0 {
			// The queue has moved to the clients, whose backlog must not follow as one burst.
			t.noteQueue(i.clock.Now)
		}
	}
	return freeCost
}

func (t *windowTable) computeFreeCost(w *Window) int64 {
	// The link delay is left out, since a long queue causes it.
	networkTime := 2*max(t.total.baseLatency, t.steadyRoundTrip) + t.path.delay
	freeQueueCost := t.total.computeCostIn(networkTime+sufficientQueue) + sufficientQueueCost - t.total.pendingCost
	if t.queueExpiresAt == 0 {
		burstCost := min(max(clusterBurstCost/int64(max(len(t.byLeader), 1)), minBurstCost), maxBurstCost)
		freeCost := t.total.computeCostIn(t.getTransitTime(&t.total)+maxQueue/2) - t.total.pendingCost
		return min(freeCost, freeQueueCost) + burstCost
	}
	return min(t.computeFreeTotalCost(), t.computeFreeLeaderCost(w), freeQueueCost)
}

// getLeaderQueue allows for the shards whose paths have more hops than the mean.
func (t *windowTable) getLeaderQueue() time.Duration {
	return leaderQueue + t.path.delay/2
}

func (t *windowTable) computeFreeLeaderCost(w *Window) int64 {
	freeCost := w.computeFreeCost(t.getTransitTime(&w.flowMeter)+t.getLeaderQueue()) + leaderFloorCost
	if w.latency > t.meanLatency+targetQueue {
		return freeCost
	}
	// The rate of one leader says little about a burst, or about shards that it has just gained. So one that is no
	// slower than the others may use a part of what they leave.
	return max(freeCost, t.computeFreeTotalCost()/2-w.pendingCost)
}

func (t *windowTable) computeFreeTotalCost() int64 {
	return t.total.computeFreeCost(t.getTransitTime(&t.total)+targetQueue) + floorCost
}

// computeFreeUsualCost returns what may pass a full window, because it is within the usual rate.
func (t *windowTable) computeFreeUsualCost(now time.Duration, w *Window) int64 {
	freeCost := t.total.computeCostIn(t.getTransitTime(&t.total)+maxQueue) + minBurstCost - t.total.pendingCost
	if now < t.usual.failoverEndsAt {
		return freeCost
	}
	if t.isClusterOverloaded {
		// No failover will remove this queue, so it must not gather at the slowest leader.
		freeCost = t.computeFreeLeaderCost(w)
	}
	return min(freeCost, t.usual.getFreeCost())
}

// getTransitTime doubles the base latency, which belongs to the shard with the fewest hops between hosts.
func (t *windowTable) getTransitTime(m *flowMeter) time.Duration {
	return max(2*max(m.baseLatency, t.steadyRoundTrip), m.baseLatency+max(t.linkDelay, t.path.delay))
}

// addPendingCost counts a forwarded proposal, or with a negative cost an answered one.
func (t *windowTable) addPendingCost(state *shardState, cost int64) {
	t.total.addPendingCost(cost)
	t.usual.excessCost += max(cost, 0)
	state.pendingCost += cost
	if state.window != nil {
		state.window.addPendingCost(cost)
	}
}

// recordResult takes a final result.
func (t *windowTable) recordResult(now time.Duration, w *Window, cost int64) {
	w.recordResult(now, cost)
	t.total.recordResult(now, cost)
}

func (t *windowTable) recordLatency(now time.Duration, w *Window, latency time.Duration, cost int64) {
	t.total.recordLatency(latency)
	w.recordLatency(latency)
	t.adaptSlowStart(&t.total, latency, targetQueue, cost)
	t.adaptSlowStart(&w.flowMeter, latency, t.getLeaderQueue(), cost)
	w.latency, w.acknowledgedAt = latency, now
	t.meanLatency += (latency - t.meanLatency) / meanLatencySampleCount
	t.path.recordLatency(now, latency)
	if latency > t.getTransitTime(&w.flowMeter)+minQueueingDelay {
		t.noteQueue(now)
	} else if now >= t.queueExpiresAt {
		t.queueExpiresAt = 0
	}
}

// adaptSlowStart takes an acknowledgment, and the queue for which the window of m is sized.
func (t *windowTable) adaptSlowStart(m *flowMeter, latency, queue time.Duration, cost int64) {
	switch queueingDelay := latency - t.getTransitTime(m); {
	case t.queueExpiresAt == 0:
		m.timelyCost = 0
	case queueingDelay < targetQueue/2+t.path.delay/4:
		m.timelyCost = min(m.timelyCost+cost, slowStartDivisor*(floorCost+m.computeCostIn(maxQueue/2)))
	case queueingDelay > queue:
		m.timelyCost = max(m.timelyCost-cost, 0)
	}
}

func (t *windowTable) noteQueue(now time.Duration) { t.queueExpiresAt = now + queueMemory }

// HasQueue reports whether acknowledgments have been late, and the publishers have had to wait ever since.
func (i *Ingress) HasQueue() bool { return i.windows.queueExpiresAt != 0 }

// SetClientsSaturating says whether the packets of this node's clients, and not its proposals, queue at its machine.
func (i *Ingress) SetClientsSaturating(areSaturating bool) {
	i.windows.areClientsSaturating = areSaturating
}

// updateEstimates runs periodically while proposals are pending.
func (i *Ingress) updateEstimates() {
	t := &i.windows
	t.isClusterOverloaded = i.links.IsCongested()
	i.updateTransitTime()
	if t.queueExpiresAt == 0 {
		t.usual.forgetAbsorbedExcess()
	} else if t.usual.isExceeded() {
		t.excessCount++
	}
	hasLongQueue := t.meanLatency > t.getTransitTime(&t.total)+leaderQueue+targetQueue
	t.usual.advanceTime(i.clock.Now, t.total.bestCost, t.queueExpiresAt != 0, hasLongQueue)
}

// updateTransitTime finds the delays that a smaller window would not shorten.
func (i *Ingress) updateTransitTime() {
	t := &i.windows
	t.linkDelay = hopCount*i.links.GetStatistics().FlushInterval + min(i.links.GetCommonPausedTime(), maxQueue/2)
	wallTime := time.Duration(i.clock.UnixMicro) * time.Microsecond
	t.path.advanceTime(i.clock.Now, wallTime, t.usual.isOverloadLasting(i.clock.Now), t.total.pendingCost, t.total.baseLatency)
	queueing := i.links.MeasureCommonQueueing()
	t.latestQueueing, t.steadyRoundTrip = queueing, i.links.GetSteadyRoundTrip()
	t.hasLongLinkQueues = t.isClusterOverloaded && queueing > t.steadyRoundTrip+maxLinkQueue
	if t.hasLongLinkQueues {
		t.total.recordResult(i.clock.Now, 0) // A period without a result now shows the capacity, and no pause.
	}
	t.meanQueueing += (queueing - t.meanQueueing) / meanLatencySampleCount
	switch {
	case t.areClientsSaturating:
		t.path.raiseDelay(queueing)
	case t.usual.isDemandUsual(i.clock.Now):
		// Without a rise of the demand, a delay needs no probe if it is sudden or only this machine's. Any other can
		// be a slowly growing overload.
		t.path.raiseDelay(max(queueing-t.meanQueueing, i.links.MeasureOwnQueueing()))
	}
}

// measureSilence returns the time since the last acknowledgment of w's leader, or 0 if the links' queues can explain it.
func (t *windowTable) measureSilence(now time.Duration, w *Window) time.Duration {
	if t.latestQueueing > maxQueue {
		return 0
	}
	return now - w.acknowledgedAt
}

// assignShard moves a shard and its pending cost to the window of leader, which is 0 if there is none.
func (t *windowTable) assignShard(now time.Duration, state *shardState, leader wire.NodeID) {
	if previous := state.window; previous != nil {
		if previous.leader == leader {
			return
		}
		previous.addPendingCost(-state.pendingCost)
		previous.shardCount--
		if previous.shardCount == 0 {
			delete(t.byLeader, previous.leader)
			t.usual.startFailover(now, t.measureSilence(now, previous))
		}
		state.window = nil
	}
	if leader == 0 {
		return
	}
	if t.byLeader[leader] == nil {
		t.byLeader[leader] = &Window{leader: leader}
	}
	state.window = t.byLeader[leader]
	state.window.shardCount++
	state.window.addPendingCost(state.pendingCost)
}
