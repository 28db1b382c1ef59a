package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/flow"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// A backfill limits its requested and unanswered bytes to a flow.Window, so it uses the capacity that live traffic
// leaves, and a slower network slows it down at once (journal/repair-latency.md).
//
// Jitter, live traffic and the link pacer cause delay too, and the sources differ in their distance. So the window's
// round trip is the mean during a probe, in which one small request is in flight.

const (
	minBackfillWindowBytes = minBackfillRequestBytes
	// maxBackfillWindowBytes carries 200 MB/s at a round trip of 40 ms.
	maxBackfillWindowBytes = 8 << 20
	// A window is divided into at least minWindowRequestCount requests, so that it uses several sources. The best
	// recent rate exceeds the true one by up to one request per window, which would add to the queue.
	minWindowRequestCount = 16

	// Probes follow the wall clock, so that the brokers that share a bottleneck drain it together.
	backfillProbeInterval = 2 * time.Second
	backfillProbeDuration = 200 * time.Millisecond

	// Whatever the delay, a backfill may copy 1/liveShareDivisor of the bytes that live replication stores,
	// with up to liveShareWindowBytes in flight. That share must fit beside a load of 90% of the capacity.
	liveShareDivisor     = 16
	liveShareWindowBytes = 1 << 20
)

var backfillPolicy = flow.Policy{
	BaseSize: minBackfillWindowBytes, MaxSize: maxBackfillWindowBytes, QueueDelay: 10 * time.Millisecond,
	// A longer round trip varies more.
	RoundTripGain: 1.3, MaxRoundTrip: failover.MaxPause,
	// The limit matters when a probe is too short to drain the queue, and keeps the host from counting as slow.
	RoundTripMemory: backfillProbeInterval, MaxRoundTripIncrease: failover.SlowRoundTrip / 4,
	// The rate must outlast a probe.
	RateMemory: 2 * backfillProbeDuration,
}

// backfillWindow is the congestion control of one broker's backfill.
type backfillWindow struct {
	size flow.Window
	// probeDuration is the sum of probeCount round trips that size has yet to get.
	probeDuration time.Duration
	probeCount    int
	// Until hasProbed, the shortest round trip replaces the mean.
	hasProbed bool
	// liveBytes is what live replication has stored and the backfill has not yet taken its share of.
	liveBytes int64
}

func newBackfillWindow() backfillWindow {
	return backfillWindow{size: flow.NewWindow(&backfillPolicy)}
}

func isBackfillProbing(clock *stream.Clock) bool {
	return clock.UnixMicro%backfillProbeInterval.Microseconds() < backfillProbeDuration.Microseconds()
}

// selectRequestBytes returns the size of the next request, or 0 if that must wait for a reply.
func (w *backfillWindow) selectRequestBytes(now time.Duration, inFlightBytes int64, isProbe bool) int64 {
	sizeBytes := w.size.ComputeSize(now)
	if isProbe {
		sizeBytes = minBackfillWindowBytes
	}
	requestBytes := min(max(sizeBytes/minWindowRequestCount, minBackfillRequestBytes), maxBackfillRequestBytes)
	if w.hasLiveShare(requestBytes) {
		sizeBytes = max(sizeBytes, liveShareWindowBytes)
	}
	if inFlightBytes+requestBytes > sizeBytes {
		return 0
	}
	return requestBytes
}

func (w *backfillWindow) hasLiveShare(requestBytes int64) bool {
	return w.liveBytes/liveShareDivisor >= requestBytes
}

// computeExcessDelay returns the part of roundTrip that exceeds the window's target by more than the permitted queue.
// It is 0 for a window of many requests, which can shrink instead.
func (w *backfillWindow) computeExcessDelay(now, roundTrip time.Duration) time.Duration {
	if w.size.ComputeSize(now) >= minWindowRequestCount*minBackfillRequestBytes {
		return 0
	}
	return max(roundTrip-w.size.GetTargetRoundTrip()-backfillPolicy.QueueDelay, 0)
}

func (w *backfillWindow) recordRequest(requestBytes int64) {
	// A share that was not used, as while no source was reachable, permits no burst.
	w.liveBytes = min(max(w.liveBytes-liveShareDivisor*requestBytes, 0), liveShareDivisor*maxBackfillRequestBytes)
}

// recordDistance takes the round trip to a source without a queue. The first replies wait behind the snapshots, and
// would make that queue the window's target.
func (w *backfillWindow) recordDistance(now, distance time.Duration) {
	if !w.hasProbed && distance > 0 {
		w.size.RecordRoundTrip(now, distance)
	}
}

// recordReply takes an answered request. isProbe is as of the time when it was sent.
func (w *backfillWindow) recordReply(now, roundTrip time.Duration, replyBytes int64, isProbe bool) {
	switch {
	case isProbe:
		w.probeDuration += roundTrip
		w.probeCount++
	case w.probeCount > 0:
		if !w.hasProbed {
			w.size.ForgetRecentRoundTrips()
		}
		w.size.RecordRoundTrip(now, w.probeDuration/time.Duration(w.probeCount))
		w.probeDuration, w.probeCount, w.hasProbed = 0, 0, true
	case !w.hasProbed:
		w.size.RecordRoundTrip(now, roundTrip)
	}
	w.size.RecordDelivery(now, replyBytes)
}
