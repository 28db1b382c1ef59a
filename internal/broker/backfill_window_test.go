package broker

import (
	"testing"
	"time"
)

// recordReplies records replyCount replies to requests that filled the window, and returns the time of the last.
func (w *backfillWindow) recordReplies(now time.Duration, replyCount int, roundTrip time.Duration, isProbe bool) time.Duration {
	for range replyCount {
		requestBytes := w.selectRequestBytes(now, 0, isProbe)
		now += roundTrip / time.Duration(w.size.ComputeSize(now)/requestBytes)
		w.recordReply(now, roundTrip, requestBytes, isProbe)
	}
	return now
}

func TestBackfillWindowYieldsOnlyToDelayThatItCauses(t *testing.T) {
	for _, test := range []struct {
		name string
		// The round trips are in milliseconds.
		shortest, duringProbes, usual time.Duration
		expectedBytes                 int64
	}{
		{"idle", 2, 3, 3, maxBackfillWindowBytes},
		{"distant", 100, 100, 100, maxBackfillWindowBytes},
		{"delay of live traffic", 2, 35, 35, maxBackfillWindowBytes},
		{"its own queue", 2, 3, 35, minBackfillWindowBytes},
		{"a queue that no probe drains", 2, 80, 80, minBackfillWindowBytes},
	} {
		window := newBackfillWindow()
		now := window.recordReplies(0, 1, test.shortest*time.Millisecond, false)
		for round := 1; round <= 2; round++ {
			now = window.recordReplies(now, 5, test.duringProbes*time.Millisecond, true)
			now = window.recordReplies(now, 1000, test.usual*time.Millisecond, false)
			if sizeBytes := window.size.ComputeSize(now); sizeBytes != test.expectedBytes {
				t.Errorf("%s: sizeBytes = %d after %d probes, expected %d", test.name, sizeBytes, round, test.expectedBytes)
			}
		}
	}
}

func TestBackfillWithAFullWindowKeepsItsShareOfLiveReplication(t *testing.T) {
	const liveBytes, messageBytes = 8 << 20, 256
	window, requestedBytes := newBackfillWindow(), int64(0)
	for range liveBytes / messageBytes {
		window.liveBytes += messageBytes
		if requestBytes := window.selectRequestBytes(0, window.size.ComputeSize(0), false); requestBytes > 0 {
			window.recordRequest(requestBytes)
			requestedBytes += requestBytes
		}
	}
	if expected := int64(liveBytes / liveShareDivisor); requestedBytes != expected {
		t.Errorf("requestedBytes = %d, expected %d", requestedBytes, expected)
	}
}
