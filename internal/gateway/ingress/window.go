package ingress

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// journal/overload.md has the measurements behind these values.
const (
	// bytesPerCost is about the payload that costs the cluster as much as the rest of a publish.
	bytesPerCost = 1 << 10
	// targetQueueingDelay is the work that a saturated leader has queued. It outlasts a pause of the leader or of the
	// gateway, so that the leader is never idle while clients wait.
	targetQueueingDelay = 250 * time.Millisecond
	// The best rate is that of one ratePeriod, among the latest ratePeriodCount in which the leader answered.
	ratePeriod      = 500 * time.Millisecond
	ratePeriodCount = 4
	// Each window has an equal part of sharedFloorCost, and at least minFloorCost, above what its rate earns. That
	// lets a gateway with little traffic gain its share of a saturated leader.
	sharedFloorCost = 128
	minFloorCost    = 4
	// While the gateway has less than maxBurstCost unanswered, a window applies only if its leader has a queue: a
	// result of the last queueMemory has waited for half of targetQueueingDelay.
	maxBurstCost = 4096
	queueMemory  = time.Second
	// The base latency rises by at most 1/baseDriftDivisor of the elapsed time, since a standing queue looks the same.
	baseDriftDivisor = 500
)

// ComputeCost returns the work that a proposal of byteCount bytes causes, in units of a small publish.
func ComputeCost(byteCount int) int { return 1 + byteCount/bytesPerCost }

// Window limits the cost of this node's unanswered proposals to one leader: the leader's best recent rate times its
// base latency plus targetQueueingDelay. Ingress only measures; package gateway makes the publishers wait.
type Window struct {
	leader      wire.NodeID
	shardCount  int
	pendingCost int64
	// answeredCosts has the cost of the final results in each period, the current one first, and bestCost its maximum.
	answeredCosts   [ratePeriodCount + 1]int64
	bestCost        int64
	periodStartedAt time.Duration
	// baseLatency is the time to an acknowledgment that does not queue, or 0 before the first one.
	baseLatency time.Duration
	// silentSince is the latest result, or the first proposal after a time without a pending one.
	silentSince   time.Duration
	hasQueueUntil time.Duration
}

// FindWindow returns the window of the leader of topic's shard, or nil if the shard has no reachable leader.
func (i *Ingress) FindWindow(topic []byte) *Window {
	return i.shards[i.routes.FindShard(topic)].window
}

// GetFreeCost returns the cost that w still admits. It may be negative.
func (i *Ingress) GetFreeCost(w *Window) int64 {
	now := i.clock.Now
	duration := w.baseLatency + i.pacingDelay + targetQueueingDelay
	if w.pendingCost > 0 {
		// A silent leader is paused or hung, not saturated. It is credited with its usual rate, because a client
		// that waited for it could not publish to the other leaders either.
		duration += min(now-w.silentSince, failover.MaxPause)
	}
	limit := w.bestCost*int64(duration)/int64(ratePeriod) + i.floorCost
	if now >= w.hasQueueUntil {
		return max(limit-w.pendingCost, maxBurstCost-i.pendingCost)
	}
	return limit - w.pendingCost
}

// addPendingCost counts a forwarded proposal, or with a negative cost an answered one.
func (i *Ingress) addPendingCost(state *shardState, cost int64) {
	i.pendingCost += cost
	state.pendingCost += cost
	if state.window != nil {
		state.window.addPendingCost(i.clock.Now, cost)
	}
}

func (w *Window) addPendingCost(now time.Duration, cost int64) {
	if w.pendingCost == 0 {
		w.silentSince = now
	}
	w.pendingCost += cost
	if w.pendingCost < 0 {
		invariant.Panicf("window of leader %s: pendingCost=%d after adding cost=%d", w.leader, w.pendingCost, cost)
	}
}

// recordResult takes a final result. Periods without one are skipped, so a pause does not lower the best rate.
func (w *Window) recordResult(now time.Duration, cost int64) {
	w.silentSince = now
	if now-w.periodStartedAt >= ratePeriod {
		w.periodStartedAt = now
		copy(w.answeredCosts[1:], w.answeredCosts[:])
		w.answeredCosts[0] = 0
		w.bestCost = slices.Max(w.answeredCosts[:])
	}
	w.answeredCosts[0] += cost
	w.bestCost = max(w.bestCost, w.answeredCosts[0])
}

func (w *Window) recordLatency(now, latency, pacingDelay time.Duration) {
	if w.baseLatency == 0 || latency < w.baseLatency {
		w.baseLatency = max(latency, 1)
	}
	if latency > w.baseLatency+pacingDelay+targetQueueingDelay/2 {
		w.hasQueueUntil = now + queueMemory
	}
}

// assignWindow moves a shard and its pending cost to the window of leader, which is 0 if there is none.
func (i *Ingress) assignWindow(state *shardState, leader wire.NodeID) {
	if previous := state.window; previous != nil {
		if previous.leader == leader {
			return
		}
		previous.addPendingCost(i.clock.Now, -state.pendingCost)
		previous.shardCount--
		if previous.shardCount == 0 {
			delete(i.windows, previous.leader)
		}
		state.window = nil
	}
	if leader != 0 {
		if i.windows[leader] == nil {
			i.windows[leader] = &Window{leader: leader}
		}
		state.window = i.windows[leader]
		state.window.shardCount++
		state.window.addPendingCost(i.clock.Now, state.pendingCost)
	}
	i.floorCost = int64(max(sharedFloorCost/max(len(i.windows), 1), minFloorCost))
}
