package gateway

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
)

// Costs are in the unit of ingress.ComputeCost. journal/overload.md has the measurements behind these values.
const (
	// The target latency exceeds the base latency by half, and by at least minQueueingDelay.
	minQueueingDelay = 2 * time.Millisecond
	// Overload begins once the latency has been above its target for overloadDelay, with at least
	// minOverloadCost unanswered. It ends when no client has had to wait for recoveryDelay.
	overloadDelay   = 50 * time.Millisecond
	minOverloadCost = 2048
	recoveryDelay   = 500 * time.Millisecond

	minWindowCost    = 128
	minRoundDuration = 4 * time.Millisecond
	// minBasePeriod is the shortest time between two measurements of the base latency during overload.
	minBasePeriod = time.Second
	// goodputHorizon is the time constant of the mean goodput.
	goodputHorizon = time.Second
)

// publishWindow detects overload by the queueing delay of publishes, and then limits the unanswered ones so
// that the queue stays in the heavy clients and not in the cluster. It has no effect at other times.
//
// It works in rounds of one round trip. The latency of a round is the median, so a shard that fails over is
// not overload. The base latency is the lowest of the last one or two periods.
type publishWindow struct {
	isOverloaded bool
	// limitCost is the window. It is a quarter of that while isProbing.
	limitCost int64
	isProbing bool

	roundStartedAt, roundEndsAt time.Duration
	// acknowledgedCost is ingress's total at the start of the round.
	acknowledgedCost int64
	// goodput is the mean acknowledged cost per second.
	goodput float64

	baseLatency, previousBaseLatency time.Duration
	periodStart                      time.Duration
	// timelyAt is the end of the last round that met its target, and limitedAt of the last with a waiting client.
	timelyAt, limitedAt time.Duration
}

func newPublishWindow() publishWindow {
	return publishWindow{baseLatency: stream.Never, previousBaseLatency: stream.Never}
}

func (w *publishWindow) getLimit() int64 {
	if w.isProbing {
		return w.limitCost / 4
	}
	return w.limitCost
}

// getTarget must not be called before the first sample.
func (w *publishWindow) getTarget() time.Duration {
	base := min(w.baseLatency, w.previousBaseLatency)
	return base + max(base/2, minQueueingDelay)
}

// finishRound adapts the window. wasLimited means that a client has waited during the round.
func (w *publishWindow) finishRound(clock *stream.Clock, flight *ingress.Flight, wasLimited bool) {
	now, elapsed := clock.Now, clock.Now-w.roundStartedAt
	w.goodput += (float64(flight.AcknowledgedCost-w.acknowledgedCost) - w.goodput*elapsed.Seconds()) / max(goodputHorizon, elapsed).Seconds()
	w.roundStartedAt, w.roundEndsAt, w.acknowledgedCost = now, now+minRoundDuration, flight.AcknowledgedCost
	if wasLimited {
		w.limitedAt = now
	}
	w.isOverloaded = w.isOverloaded && now-w.limitedAt < recoveryDelay
	if len(flight.Latencies) == 0 {
		if flight.PendingCost < minOverloadCost {
			w.timelyAt = now
		}
		w.isProbing = false
		return
	}
	slices.Sort(flight.Latencies)
	latency := flight.Latencies[len(flight.Latencies)/2]
	flight.Latencies = flight.Latencies[:0]
	w.baseLatency = min(w.baseLatency, latency)
	target := w.getTarget()
	w.roundEndsAt = now + max(min(latency, target), minRoundDuration)

	switch {
	case w.isProbing:
	case w.isOverloaded:
		if latency > target || wasLimited {
			factor := min(max(float64(target)/float64(latency), 0.5), 2)
			w.limitCost = max(int64(float64(w.limitCost)*(1+factor)/2), minWindowCost)
		}
	case latency <= target || flight.PendingCost < minOverloadCost:
		w.timelyAt = now
	case now-w.timelyAt >= overloadDelay:
		w.isOverloaded, w.limitedAt = true, now
		w.limitCost = max(int64(float64(flight.PendingCost)*float64(target)/float64(latency)), minWindowCost)
	}
	w.advancePeriod(clock, latency)
}

// advancePeriod shrinks the window at the start of each period, so that the base latency includes no standing
// queue. The periods follow the wall clock, because the queue only empties if all gateways do so at once.
func (w *publishWindow) advancePeriod(clock *stream.Clock, latency time.Duration) {
	const periodsPerTarget = 16
	wallTime, target, period := time.Duration(clock.UnixMicro)*time.Microsecond, w.getTarget(), minBasePeriod
	for period < periodsPerTarget*target {
		period *= 2
	}
	if start := wallTime.Truncate(period); start != w.periodStart {
		w.periodStart, w.previousBaseLatency, w.baseLatency = start, w.baseLatency, latency
	}
	w.isProbing = w.isOverloaded && wallTime-w.periodStart < 2*(target+minRoundDuration)
}
