package ingress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// journal/overload.md has the measurements behind these values.
const (
	// bytesPerCost is about the payload that costs the cluster as much as the rest of a publish.
	bytesPerCost = 1 << 10
	// maxLeaderQueue is the work that one saturated leader has queued. It outlasts a pause of the leader or of the
	// gateway, so that the leader is never idle while clients wait.
	maxLeaderQueue = 250 * time.Millisecond
	// minMeanQueue is the lowest windowTable.meanQueue, which applies if some proposals pass several saturated nodes.
	minMeanQueue = maxLeaderQueue / 3
	// A leader has a queue from an acknowledgment that has waited minQueueingDelay, until none has for queueMemory.
	minQueueingDelay = maxLeaderQueue / 2
	queueMemory      = time.Second
	// An acknowledgment that has waited less than maxSlowStartDelay shows that the leader has capacity left.
	maxSlowStartDelay = minQueueingDelay / 2
	// maxPeakDelay limits the effect of Window.peakLatency, so that a pause leaves a quarter of the window.
	maxPeakDelay = 4 * maxLeaderQueue
	// The best rate is that of one ratePeriod, among the latest ratePeriodCount that had a result.
	ratePeriod      = time.Second
	ratePeriodCount = 2
	// The windows with a queue divide floorCost, which no rate has earned. So a gateway with little traffic gains a share of a
	// saturated leader.
	floorCost = 32
	// A burst may be unanswered in addition while no leader has a queue. The bursts of all gateways can meet at one
	// host, so they divide clusterBurstCost, with the number of leaders as the size of the cluster.
	clusterBurstCost = 32 << 10
	minBurstCost     = 1 << 10
	maxBurstCost     = 4 << 10
	// maxQueuedBytes limits the large payloads in all queues, which brokers hold in their transient memory.
	maxQueuedBytes = 16 << 20
	// pacedHopCount is the number of links between a proposal and its result.
	pacedHopCount = 3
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
	// silentSince is the latest result, or the first proposal after a time without a pending one.
	silentSince time.Duration
}

func (m *flowMeter) addPendingCost(now time.Duration, cost int64) {
	if m.pendingCost == 0 {
		m.silentSince = now
	}
	m.pendingCost += cost
	if m.pendingCost < 0 {
		invariant.Panicf("pendingCost=%d after adding cost=%d", m.pendingCost, cost)
	}
}

// recordResult skips the periods without a result, so that a pause does not lower the best rate.
func (m *flowMeter) recordResult(now time.Duration, cost int64) (isNewPeriod bool) {
	m.silentSince = now
	isNewPeriod = now-m.periodStartedAt >= ratePeriod
	if isNewPeriod {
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
	return isNewPeriod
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

// Window limits the cost of this node's unanswered proposals to one leader: the best recent rate times the time
// in transit and in a queue of limited length. Ingress only measures; package gateway makes the publishers wait.
type Window struct {
	flowMeter
	leader     wire.NodeID
	shardCount int
	// latency is that of the latest acknowledgment.
	latency time.Duration
	// peakLatency is the highest latency of about the last queueMemory.
	peakLatency, peakExpiresAt time.Duration
	// queueExpiresAt is 0 unless the leader has a queue. The first timely acknowledgment after it resets it.
	queueExpiresAt time.Duration
	// slowStartCost is what was acknowledged since a proposal last waited maxSlowStartDelay, while hasQueue. It is
	// added to the window, which therefore doubles per round trip once the queue has moved to the clients. The rate
	// alone would not grow: a client that waits for one leader publishes to no other.
	slowStartCost int64
}

func (w *Window) hasQueue() bool { return w.queueExpiresAt != 0 }

// windowTable has the Window of each node that leads a shard.
type windowTable struct {
	byLeader map[wire.NodeID]*Window
	// total measures the proposals to all leaders.
	total flowMeter
	// queueCount is the number of windows in byLeader whose leader has a queue.
	queueCount int64
	// pacingDelay is the most that link pacing adds to a latency.
	pacingDelay time.Duration
	path        pathEstimate
	grace       faultGrace
	// isNetworkCongested means that a long queue can explain a leader's silence.
	isNetworkCongested bool
	// meanQueue is the mean queue at which the slowest leader has maxLeaderQueue.
	meanQueue time.Duration
	// wasWindowFull is set if a queue has filled a window since updatedAt.
	wasWindowFull bool
	updatedAt     time.Duration
}

// FindWindow returns the window of the leader of topic's shard, or nil if the shard has no reachable leader.
func (i *Ingress) FindWindow(topic []byte) *Window {
	shard := i.routes.FindShard(topic)
	// Publish reads the whole state and the leader next. Loading them together overlaps three cache misses.
	prefetch.Value(&i.shards[shard])
	if i.routes.GetLeader(shard) == nil {
		return nil
	}
	return i.shards[shard].window
}

// GetFreeCost returns the cost that w still admits, for a client that has a publish for it. It may be negative.
func (i *Ingress) GetFreeCost(w *Window) int64 {
	t := &i.windows
	// What exceeds a cost of 1 per proposal is the payload of large ones.
	payloadCost := t.total.pendingCost - int64(i.pending.count)
	freePayloadCost := maxQueuedBytes/bytesPerCost + t.total.computeCostIn(2*w.baseLatency) - payloadCost
	if w.pendingCost >= minBurstCost && freePayloadCost < 0 {
		return freePayloadCost
	}
	t.isNetworkCongested = i.links.IsCongested()
	freeCost, totalFreeCost := t.computeFreeCosts(i.clock.Now, w)
	if freeCost > 0 {
		return freeCost
	}
	if w.hasQueue() {
		t.wasWindowFull = true
		// The queue has moved to the clients, whose backlog must not follow as one burst.
		t.extendQueue(w, i.clock.Now+w.latency+minQueueingDelay)
	}
	freeCost = min(t.grace.getFreeCost(), totalFreeCost+t.grace.getMaxPendingCost(t.queueCount))
	if freeCost <= 0 {
		t.path.current.hasClientWaited = true
		t.grace.noteWait()
	}
	return freeCost
}

// computeFreeCosts returns what is left of w, and of the same window over all leaders.
func (t *windowTable) computeFreeCosts(now time.Duration, w *Window) (freeCost, totalFreeCost int64) {
	leaderCount := int64(max(len(t.byLeader), 1))
	queueCost := w.computeCostIn(maxLeaderQueue)
	peakDelay := w.peakLatency - t.getTransitTime(&w.flowMeter)
	if peakDelay > maxLeaderQueue {
		// The rate counts all shards of the leader, and those behind one saturated link can take the whole window.
		queueCost = queueCost * int64(maxLeaderQueue) / int64(min(peakDelay, maxPeakDelay))
	}
	// All proposals of a gateway on the slowest host queue. By its recent rate alone, it would lose its whole share.
	totalQueueCost := max(t.total.bestCost, t.grace.usualCost) * int64(t.meanQueue) / int64(ratePeriod)
	freeCost = t.computeFreeTransitCost(now, &w.flowMeter) + max(floorCost/max(t.queueCount, leaderCount/4, 1), 1)
	totalFreeCost = t.computeFreeTransitCost(now, &t.total) + totalQueueCost + floorCost
	if w.hasQueue() {
		// Equal parts keep the leaders on short paths from displacing those on long ones. A leader with
		// far more traffic than the others needs more than that.
		if peakDelay > minQueueingDelay {
			queueCost = min(queueCost, max(totalQueueCost/t.queueCount, w.computeCostIn(minMeanQueue)))
		}
		freeCost += queueCost
		return max(freeCost, min(freeCost+w.slowStartCost, totalFreeCost)), totalFreeCost
	}
	if t.queueCount == 0 {
		totalFreeCost += min(max(clusterBurstCost/leaderCount, minBurstCost), maxBurstCost)
	}
	// The rate of one leader says little about a burst, so a leader without a queue may use what the others leave.
	return max(freeCost+queueCost, totalFreeCost), totalFreeCost
}

// computeFreeTransitCost returns the cost that is unanswered at m's best rate without any queue, less m.pendingCost.
func (t *windowTable) computeFreeTransitCost(now time.Duration, m *flowMeter) int64 {
	duration := t.getTransitTime(m)
	if m.pendingCost > 0 && !t.isNetworkCongested {
		// A silent leader is paused or hung, not saturated. It is credited with its usual rate, because a client
		// that waited for it could not publish to the other leaders either.
		duration += min(max(now-m.silentSince-minQueueingDelay, 0), failover.MaxPause)
	}
	return m.computeCostIn(duration) - m.pendingCost
}

// getTransitTime doubles the base latency, which belongs to the shard with the fewest hops between hosts.
func (t *windowTable) getTransitTime(m *flowMeter) time.Duration {
	return 2*m.baseLatency + max(t.pacingDelay, t.path.delay)
}

// addPendingCost counts a forwarded proposal, or with a negative cost an answered one.
func (t *windowTable) addPendingCost(now time.Duration, state *shardState, cost int64) {
	t.total.addPendingCost(now, cost)
	t.grace.excessCost += max(cost, 0)
	state.pendingCost += cost
	if state.window != nil {
		state.window.addPendingCost(now, cost)
	}
}

// recordResult takes a final result.
func (t *windowTable) recordResult(now time.Duration, w *Window, cost int64) {
	w.recordResult(now, cost)
	if t.total.recordResult(now, cost) {
		t.path.finishPeriod(t.total.bestCost, t.grace.isUsedUp)
	}
}

func (t *windowTable) recordLatency(now time.Duration, w *Window, latency time.Duration, cost int64) {
	t.total.recordLatency(latency)
	w.recordLatency(latency)
	w.latency = latency
	if latency >= w.peakLatency || now >= w.peakExpiresAt {
		w.peakLatency, w.peakExpiresAt = latency, now+queueMemory
	}
	t.path.current.addSample(latency - w.baseLatency)
	queueingDelay := latency - t.getTransitTime(&w.flowMeter)
	if w.hasQueue() && queueingDelay < maxSlowStartDelay {
		w.slowStartCost += cost
	} else {
		w.slowStartCost = 0
	}
	switch {
	case queueingDelay > minQueueingDelay:
		t.extendQueue(w, now+queueMemory)
	case now >= w.queueExpiresAt:
		t.endQueue(w)
	}
}

func (t *windowTable) extendQueue(w *Window, expiresAt time.Duration) {
	if !w.hasQueue() {
		t.queueCount++
	}
	w.queueExpiresAt = max(w.queueExpiresAt, expiresAt)
}

func (t *windowTable) endQueue(w *Window) {
	if w.hasQueue() {
		t.queueCount--
		w.queueExpiresAt = 0
	}
}

// updateEstimates runs periodically while proposals are pending.
func (t *windowTable) updateEstimates(now, flushInterval time.Duration) {
	t.pacingDelay = pacedHopCount * flushInterval
	t.grace.advanceTime(now-t.updatedAt, t.total.bestCost, t.wasWindowFull)
	t.updatedAt, t.wasWindowFull = now, false

	var latencySum, maxLatency time.Duration
	for _, w := range t.byLeader {
		if w.pendingCost == 0 && now >= w.queueExpiresAt {
			// A leader that gets no proposal has no timely acknowledgment either.
			t.endQueue(w)
		} else if w.hasQueue() {
			latencySum += w.latency
			maxLatency = max(maxLatency, w.latency)
		}
	}
	t.meanQueue = maxLeaderQueue
	if maxLatency > 0 {
		meanRatio := float64(latencySum) / float64(t.queueCount) / float64(maxLatency)
		t.meanQueue = max(time.Duration(meanRatio*float64(maxLeaderQueue)), minMeanQueue)
	}
}

// assignShard moves a shard and its pending cost to the window of leader, which is 0 if there is none.
func (t *windowTable) assignShard(now time.Duration, state *shardState, leader wire.NodeID) {
	if previous := state.window; previous != nil {
		if previous.leader == leader {
			return
		}
		previous.addPendingCost(now, -state.pendingCost)
		previous.shardCount--
		if previous.shardCount == 0 {
			t.endQueue(previous)
			delete(t.byLeader, previous.leader)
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
	state.window.addPendingCost(now, state.pendingCost)
}
