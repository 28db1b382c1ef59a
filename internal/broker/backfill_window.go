package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A backfill limits its requested and unanswered bytes to a window, so a slower network slows it down at once.
// The window grows until the backfill's own queue adds a target delay, which means that it uses the capacity
// that live traffic leaves (journal/repair-latency.md).
//
// A reply's delay is its round trip minus the shortest one to its source. Jitter, live traffic and the link pacer
// cause delay too. That background delay is measured during probes, in which the window is at its minimum.

const (
	minBackfillWindowBytes = minBackfillRequestBytes
	// maxBackfillWindowBytes carries 200 MB/s at a round trip of 40 ms.
	maxBackfillWindowBytes = 8 << 20
	// A window is divided into at least minWindowRequestCount requests, so that it uses several sources.
	minWindowRequestCount = 4
	// The window corrects 1/windowGainDivisor of its error per round trip. More would oscillate.
	windowGainDivisor = 2

	// The backfill's own queue may add backfillQueueDelay and 1/roundTripDivisor of the round trip, since a longer
	// one varies more. maxBackfillTargetDelay limits the sum with the background delay. It matters when a probe is
	// too short to drain the queue, and keeps the host from counting as slow.
	backfillQueueDelay     = 10 * time.Millisecond
	roundTripDivisor       = 4
	maxBackfillTargetDelay = failover.SlowRoundTrip / 2

	// Probes follow the wall clock, so that the brokers that share a bottleneck drain it together.
	backfillProbeInterval = 2 * time.Second
	backfillProbeDuration = 200 * time.Millisecond
	// The background delay is the average of about backgroundSampleCount replies.
	backgroundSampleCount = 16

	// Whatever the delay, a backfill may copy 1/liveShareDivisor of the bytes that live replication stores,
	// with up to liveShareWindowBytes in flight.
	liveShareDivisor     = 2
	liveShareWindowBytes = 1 << 20
)

// backfillWindow is the congestion control of one broker's backfill.
type backfillWindow struct {
	sizeBytes          int64
	shortestRoundTrips map[wire.NodeID]time.Duration
	backgroundDelay    time.Duration
	probeSampleCount   int
	// liveBytes is what live replication has stored and the backfill has not yet taken its share of.
	liveBytes int64
}

// backfillSample describes one answered request.
type backfillSample struct {
	source     wire.NodeID
	roundTrip  time.Duration
	replyBytes int64
	// inFlightBytes includes the request, and is as of the time when it was sent. So is isProbe.
	inFlightBytes int64
	isProbe       bool
}

func newBackfillWindow() backfillWindow {
	return backfillWindow{sizeBytes: maxBackfillRequestBytes, shortestRoundTrips: make(map[wire.NodeID]time.Duration)}
}

func isBackfillProbing(clock *stream.Clock) bool {
	return clock.UnixMicro%backfillProbeInterval.Microseconds() < backfillProbeDuration.Microseconds()
}

// selectRequestBytes returns the size of the next request, or 0 if that must wait for a reply.
func (w *backfillWindow) selectRequestBytes(inFlightBytes int64, isProbe bool) int64 {
	sizeBytes := w.sizeBytes
	if isProbe {
		sizeBytes = minBackfillWindowBytes
	}
	requestBytes := min(max(sizeBytes/minWindowRequestCount, minBackfillRequestBytes), maxBackfillRequestBytes)
	if w.liveBytes/liveShareDivisor >= requestBytes {
		sizeBytes = max(sizeBytes, liveShareWindowBytes)
	}
	if inFlightBytes+requestBytes > sizeBytes {
		return 0
	}
	return requestBytes
}

func (w *backfillWindow) recordRequest(requestBytes int64) {
	// A share that was not used, as while no source was reachable, permits no burst.
	w.liveBytes = min(max(w.liveBytes-liveShareDivisor*requestBytes, 0), liveShareDivisor*maxBackfillRequestBytes)
}

func (w *backfillWindow) recordReply(sample backfillSample) {
	shortest, found := w.shortestRoundTrips[sample.source]
	if !found || sample.roundTrip < shortest {
		shortest = sample.roundTrip
		w.shortestRoundTrips[sample.source] = shortest
	}
	delay := sample.roundTrip - shortest
	switch {
	case !found: // A source's first round trip says nothing about its delay.
	case sample.isProbe:
		w.probeSampleCount = min(w.probeSampleCount+1, backgroundSampleCount)
		w.backgroundDelay += (min(delay, maxBackfillTargetDelay) - w.backgroundDelay) / time.Duration(w.probeSampleCount)
	default:
		queueDelay := backfillQueueDelay + (shortest+w.backgroundDelay)/roundTripDivisor
		targetDelay := min(w.backgroundDelay+queueDelay, maxBackfillTargetDelay)
		relativeError := max(float64(targetDelay-delay)/float64(shortest+targetDelay), -1)
		// A window that is half empty is not what limits the backfill, so a short delay is no reason to enlarge it.
		if relativeError < 0 || 2*sample.inFlightBytes >= w.sizeBytes {
			w.sizeBytes += int64(relativeError*float64(sample.replyBytes)) / windowGainDivisor
			w.sizeBytes = min(max(w.sizeBytes, minBackfillWindowBytes), maxBackfillWindowBytes)
		}
	}
}
