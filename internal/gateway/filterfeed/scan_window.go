package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/reader"
)

// A subscription that is behind gains on its feed only if it scans more per round trip than the feed receives in that
// time. The reader's window follows the shortest round trip, so it is too small while publishers fill the brokers'
// queues. A scanWindow follows the feed's rate and the actual round trip instead.

const (
	// windowGain is the window's multiple of the live bytes of one round trip.
	windowGain = 3
	// The round trip includes the window's own queue on a slow link. maxWindowRoundTrip ends that feedback, and so limits
	// that queue to windowGain times as long (journal/catch-up.md).
	maxWindowRoundTrip = 40 * time.Millisecond
	maxWindowBytes     = 16 * reader.WindowBytes
	windowSampleCount  = 16
)

// scanWindow sizes the results that one subscription may await.
type scanWindow struct {
	// roundTrip and liveBytes, which the feed has received in that time, are moving averages.
	roundTrip time.Duration
	liveBytes int
	// acceptedBytes counts the results since the sink was last full. It limits the window, since a full sink discards it.
	acceptedBytes int
}

// recordRoundTrip takes the duration of one scan, and the bytes that the feed has received meanwhile.
func (w *scanWindow) recordRoundTrip(roundTrip time.Duration, liveBytes int) {
	if roundTrip > maxWindowRoundTrip {
		liveBytes = int(float64(liveBytes) * float64(maxWindowRoundTrip) / float64(roundTrip))
		roundTrip = maxWindowRoundTrip
	}
	w.roundTrip += (roundTrip - w.roundTrip) / windowSampleCount
	w.liveBytes += (liveBytes - w.liveBytes) / windowSampleCount
}

// scaleCost returns the part of reader.WindowBytes that a result of estimatedBytes uses.
func (w *scanWindow) scaleCost(estimatedBytes int) int {
	windowBytes := max(min(windowGain*w.liveBytes, w.acceptedBytes, maxWindowBytes), reader.WindowBytes)
	return int(int64(estimatedBytes) * reader.WindowBytes / int64(windowBytes))
}
