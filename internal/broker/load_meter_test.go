package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestBackfillMeasuresTheCapacityForLiveReplication(t *testing.T) {
	var meter loadMeter
	var clock stream.Clock
	var backfilledBytes uint64
	for _, period := range []struct {
		name     string
		duration time.Duration
		// The rates are in bytes per second.
		liveRate, backfillRate uint64
		expectedPercent        int
	}{
		{"no backfill", 5 * time.Second, 600, 0, 0},
		{"a backfill that is too short to measure", time.Second, 600, 50, 0},
		{"after it", time.Second, 600, 0, 0},
		{"a long backfill", 5 * time.Second, 600, 200, 75},
		{"a lower load", time.Minute, 400, 0, 50},
		{"an old estimate", capacityMemory, 400, 0, 0},
	} {
		for range period.duration / time.Second {
			clock.Now, clock.BusyTime = clock.Now+time.Second, clock.BusyTime+time.Second/4
			meter.liveBytes, backfilledBytes = meter.liveBytes+period.liveRate, backfilledBytes+period.backfillRate
			meter.measure(&clock, backfilledBytes, period.backfillRate > 0)
		}
		if meter.throughputPercent != period.expectedPercent || meter.busyPercent != 25 {
			t.Errorf("%s: throughputPercent=%d and busyPercent=%d, expected %d and 25",
				period.name, meter.throughputPercent, meter.busyPercent, period.expectedPercent)
		}
	}
}
