// Package flow sizes a window, which is a limit on what a sender has in flight, from its acknowledgments:
//
//	size = BaseSize + best recent delivery rate × (RoundTripGain × shortest recent round trip + QueueDelay)
//
// By Little's law, a full window grows while its round trip is shorter than the time in parentheses, and shrinks
// while it is longer. So it keeps the bottleneck busy behind a queue of about QueueDelay, whatever its capacity.
//
// The caller chooses the unit, such as bytes or messages, and counts what is in flight. The package is sans-I/O,
// and a Window is not safe for concurrent use.
package flow

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

// samplesPerHorizon is the resolution at which deliveries are counted.
const samplesPerHorizon = 16

// Policy holds the constants of one kind of window.
type Policy struct {
	// BaseSize is the size without deliveries. It also lets a new flow gain a share of a saturated bottleneck.
	BaseSize, MaxSize int64
	// QueueDelay is the time for which the flow may queue at its bottleneck.
	QueueDelay time.Duration
	// RoundTripGain is at least 1, and allows for the mean round trip without a queue exceeding the shortest.
	RoundTripGain float64
	// MaxRoundTrip limits the latency that counts as transit instead of as a queue.
	MaxRoundTrip time.Duration
	// The shortest round trip counts for one to two times RoundTripMemory, so that the window follows a network that
	// becomes slower. A queue that lasts as long looks the same, so the increase over the shortest of all is limited.
	RoundTripMemory, MaxRoundTripIncrease time.Duration
	// The best rate counts for one to two times RateMemory. If that is 0, the size follows the rate at once.
	RateMemory time.Duration
	// MinRate is assumed while the measured rate is lower, in units per second.
	MinRate float64
}

// Window is the estimate for one flow.
type Window struct {
	policy *Policy
	// samples has the deliveries of the last horizon, and delivered is their sum.
	samples   fifo.Queue[sample]
	delivered int64
	// horizon is the time in the formula's parentheses.
	horizon       time.Duration
	mostDelivered recentMaximum
	// minRoundTrip is the shortest of all, or 0 before the first. The maximum of negatedRoundTrip is the shortest recent one.
	minRoundTrip     time.Duration
	negatedRoundTrip recentMaximum
}

type sample struct {
	startedAt time.Duration
	amount    int64
}

// NewWindow returns a window of policy.BaseSize. It retains policy, which windows may share.
func NewWindow(policy *Policy) Window {
	return Window{policy: policy, horizon: policy.QueueDelay}
}

// RecordRoundTrip takes the time from a send to its acknowledgment.
func (w *Window) RecordRoundTrip(now, roundTrip time.Duration) {
	roundTrip = max(min(roundTrip, w.policy.MaxRoundTrip), 1)
	if w.minRoundTrip == 0 || roundTrip < w.minRoundTrip {
		w.minRoundTrip = roundTrip
	}
	w.negatedRoundTrip.add(now, w.policy.RoundTripMemory, -int64(roundTrip))
	w.horizon = time.Duration(w.policy.RoundTripGain*float64(w.GetRoundTrip())) + w.policy.QueueDelay
}

// ForgetRecentRoundTrips makes the next round trip the shortest recent one. Policy.MaxRoundTripIncrease still applies.
func (w *Window) ForgetRecentRoundTrips() {
	w.negatedRoundTrip = recentMaximum{current: math.MinInt64, previous: math.MinInt64}
}

// GetRoundTrip returns the shortest round trip as of the latest one, or 0 before the first.
func (w *Window) GetRoundTrip() time.Duration {
	return min(max(time.Duration(-w.negatedRoundTrip.get()), w.minRoundTrip), w.minRoundTrip+w.policy.MaxRoundTripIncrease)
}

// GetTargetRoundTrip returns the round trip above which a full window shrinks.
func (w *Window) GetTargetRoundTrip() time.Duration { return w.horizon }

// RecordDelivery takes an acknowledged amount.
func (w *Window) RecordDelivery(now time.Duration, amount int64) {
	if count := w.samples.Len(); count == 0 || now-w.samples.Get(count-1).startedAt > w.horizon/samplesPerHorizon {
		w.discardOldSamples(now)
		// A horizon that both starts and ends with a delivery would overestimate the best rate.
		w.mostDelivered.add(now, w.policy.RateMemory, w.delivered)
		w.samples.Push(sample{startedAt: now})
	}
	w.samples.GetPointer(w.samples.Len() - 1).amount += amount
	w.delivered += amount
}

func (w *Window) discardOldSamples(now time.Duration) {
	for w.samples.Len() > 0 && now-w.samples.Get(0).startedAt > w.horizon {
		w.delivered -= w.samples.Pop().amount
	}
}

// ComputeSize returns the most that may be in flight.
func (w *Window) ComputeSize(now time.Duration) int64 {
	w.discardOldSamples(now)
	delivered := w.delivered
	if w.policy.RateMemory > 0 {
		w.mostDelivered.add(now, w.policy.RateMemory, 0)
		delivered = w.mostDelivered.get()
	}
	delivered = max(delivered, int64(w.policy.MinRate*w.horizon.Seconds()))
	return min(w.policy.BaseSize+delivered, w.policy.MaxSize)
}

// recentMaximum is the highest value of the current period and the previous one.
type recentMaximum struct {
	current, previous int64
	periodStartedAt   time.Duration
}

func (m *recentMaximum) add(now, period time.Duration, value int64) {
	switch age := now - m.periodStartedAt; {
	case age < period:
		m.current = max(m.current, value)
	case age < 2*period:
		*m = recentMaximum{current: value, previous: m.current, periodStartedAt: m.periodStartedAt + period}
	default:
		*m = recentMaximum{current: value, previous: value, periodStartedAt: now}
	}
}

func (m *recentMaximum) get() int64 { return max(m.current, m.previous) }
