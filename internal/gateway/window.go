package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
)

// Costs are in the unit of ingress.ComputeCost. journal/overload.md has the measurements behind these values.
const (
	roundDuration = 4 * time.Millisecond
	// Overload begins once the latency has exceeded overloadLatency for overloadDelay, with at least
	// minOverloadCost unanswered. It ends when no client has had to wait for recoveryDelay.
	overloadLatency = 10 * time.Millisecond
	overloadDelay   = 50 * time.Millisecond
	minOverloadCost = 2048
	recoveryDelay   = 500 * time.Millisecond

	minWindowCost = 128
	// Below harmlessLatency, a full window grows in each round.
	harmlessLatency = 2 * time.Millisecond
	// latencyPrice says that 1% more goodput is worth 0.5 ms more latency.
	latencyPrice = 50 * time.Millisecond
	// The window of a high phase is phaseRatio times that of a low one.
	phaseRatio       = 1.5
	minPhaseDuration = 50 * time.Millisecond
	// The logarithm of the window changes by adaptationRate per second at a gradient of 1, and by at most maxStep at once.
	adaptationRate = 3
	maxStep        = 0.7
)

// publishWindow detects overload by the latency of publishes, and then limits the unanswered ones, so that the
// queue stays in the heavy clients and not in the cluster. It has no effect at other times. The latency of a
// round is the median, so a shard that fails over is not overload.
//
// No fixed latency is the right target: a network can be slow without any queue, and a busy broker gets more
// efficient with larger batches. So the window alternates between a low and a high phase, and moves towards the
// better one. The phases follow the wall clock, because a gateway that tried a larger window alone would gain
// the other gateways' share, and take that for capacity.
type publishWindow struct {
	isOverloaded bool
	// centerCost is the geometric mean of the two phases' windows.
	centerCost float64

	roundStartedAt time.Duration
	// acknowledgedCost is ingress's total at roundStartedAt, and latency that of the last round with a sample.
	acknowledgedCost int64
	latency          time.Duration
	// timelyAt is the end of the last round without a sign of overload, and limitedAt of the last with a waiting client.
	timelyAt, limitedAt time.Duration
	// timelyCost is acknowledgedCost at timelyAt.
	timelyCost int64

	phase, previousPhase phase
}

// phase has the measurements of the rounds whose results were sent with the phase's window.
type phase struct {
	isHigh           bool
	measuredFrom     time.Duration
	endsAt           time.Duration
	duration         time.Duration
	acknowledgedCost int64
	// latencyProduct is the sum of each round's latency times its acknowledged cost.
	latencyProduct float64
}

func (p *phase) getGoodput() float64 { return float64(p.acknowledgedCost) / p.duration.Seconds() }

func (p *phase) getLatency() float64 { return p.latencyProduct / float64(p.acknowledgedCost) }

// getLimit returns the cost that may be unanswered.
func (w *publishWindow) getLimit() int64 {
	if w.phase.isHigh {
		return int64(w.centerCost * math.Sqrt(phaseRatio))
	}
	return int64(w.centerCost / math.Sqrt(phaseRatio))
}

// getRoundCost returns what the window lets through in one round.
func (w *publishWindow) getRoundCost() int64 {
	return max(int64(w.centerCost*float64(roundDuration)/float64(max(w.latency, roundDuration))), minWindowCost)
}

// finishRound takes the flight's samples. wasLimited means that a client has waited during the round.
func (w *publishWindow) finishRound(clock *stream.Clock, flight *ingress.Flight, wasLimited bool) {
	now, startedAt, cost := clock.Now, w.roundStartedAt, flight.AcknowledgedCost-w.acknowledgedCost
	w.roundStartedAt, w.acknowledgedCost = now, flight.AcknowledgedCost
	hasSample := len(flight.Latencies) > 0
	if hasSample {
		slices.Sort(flight.Latencies)
		w.latency = flight.Latencies[len(flight.Latencies)/2]
		flight.Latencies = flight.Latencies[:0]
	}
	if wasLimited {
		w.limitedAt = now
	}
	if !w.isOverloaded || now-w.limitedAt >= recoveryDelay {
		w.detectOverload(clock, flight, hasSample)
		return
	}
	if hasSample && wasLimited && w.latency < harmlessLatency {
		w.centerCost *= 1.25
	}
	if startedAt >= w.phase.measuredFrom {
		w.phase.duration += now - startedAt
		w.phase.acknowledgedCost += cost
		w.phase.latencyProduct += float64(cost) * float64(w.latency)
	}
	if now >= w.phase.endsAt {
		w.comparePhases()
		w.startPhase(clock)
	}
}

func (w *publishWindow) detectOverload(clock *stream.Clock, flight *ingress.Flight, hasSample bool) {
	now := clock.Now
	if w.isOverloaded || w.latency <= overloadLatency || flight.PendingCost < minOverloadCost {
		w.isOverloaded, w.timelyAt, w.timelyCost = false, now, w.acknowledgedCost
	} else if hasSample && now-w.timelyAt >= overloadDelay {
		w.isOverloaded, w.limitedAt, w.phase = true, now, phase{}
		// If the network has become slow, no window shortens the latency, so the first one keeps half of the goodput.
		goodput := float64(w.acknowledgedCost-w.timelyCost) / (now - w.timelyAt).Seconds()
		w.centerCost = goodput * w.latency.Seconds() / 2
		w.startPhase(clock)
	}
}

// comparePhases moves the window by the gradient of ln(goodput) - latency/latencyPrice.
func (w *publishWindow) comparePhases() {
	low, high := &w.previousPhase, &w.phase
	// The center moves only after a high phase, so that it is the same for both phases of a comparison.
	if low.isHigh || !high.isHigh || low.acknowledgedCost == 0 || high.acknowledgedCost == 0 {
		return
	}
	// elasticity is 1 if the goodput is proportional to the window, and 0 if it does not depend on it. By
	// Little's law, the rest of the window's growth becomes latency.
	elasticity := min(max(math.Log(high.getGoodput()/low.getGoodput())/math.Log(phaseRatio), -1), 1)
	gradient := elasticity - (1-elasticity)*(low.getLatency()+high.getLatency())/2/float64(latencyPrice)
	// A longer phase has less noise, and so takes a larger step.
	step := adaptationRate * (low.duration + high.duration).Seconds() * gradient
	// The constant slowly evens out the windows of gateways that began at different times.
	w.centerCost = w.centerCost*math.Exp(min(max(step, -maxStep), maxStep)) + 3
}

func (w *publishWindow) startPhase(clock *stream.Clock) {
	w.centerCost = max(w.centerCost, minWindowCost)
	// One round's latency can be a pause, which must not stop the adaptation for several times as long.
	latency := w.latency
	if w.phase.acknowledgedCost > 0 {
		latency = min(latency, time.Duration(w.phase.getLatency()))
	}
	const latenciesPerPhase = 2
	wallTime, duration := time.Duration(clock.UnixMicro)*time.Microsecond, minPhaseDuration
	for duration < latenciesPerPhase*latency {
		duration *= 2
	}
	w.previousPhase = w.phase
	w.phase = phase{isHigh: wallTime/duration%2 == 1, measuredFrom: clock.Now + latency, endsAt: clock.Now + duration - wallTime%duration}
}
