package broker

import (
	"testing"
	"time"
)

// recordReplies records replyCount replies from one source to requests that filled the window.
func (w *backfillWindow) recordReplies(replyCount int, roundTrip time.Duration, isProbe bool) {
	for range replyCount {
		w.recordReply(backfillSample{roundTrip: roundTrip, replyBytes: maxBackfillRequestBytes, inFlightBytes: w.sizeBytes, isProbe: isProbe})
	}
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
		window.recordReplies(1, test.shortest*time.Millisecond, false)
		window.recordReplies(5, test.duringProbes*time.Millisecond, true)
		window.recordReplies(1000, test.usual*time.Millisecond, false)
		if window.sizeBytes != test.expectedBytes {
			t.Errorf("%s: sizeBytes = %d, expected %d", test.name, window.sizeBytes, test.expectedBytes)
		}
	}
}

func TestBackfillWithAFullWindowKeepsItsShareOfLiveReplication(t *testing.T) {
	const liveBytes, messageBytes = 8 << 20, 256
	window, requestedBytes := newBackfillWindow(), int64(0)
	for range liveBytes / messageBytes {
		window.liveBytes += messageBytes
		if requestBytes := window.selectRequestBytes(window.sizeBytes, false); requestBytes > 0 {
			window.recordRequest(requestBytes)
			requestedBytes += requestBytes
		}
	}
	if expected := int64(liveBytes / liveShareDivisor); requestedBytes != expected {
		t.Errorf("requestedBytes = %d, expected %d", requestedBytes, expected)
	}
}
