package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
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
		{"a delayed backfill", time.Minute, 600, 40, 93},
		{"its rest after the delay", time.Second, 600, 2400, 20},
		{"the time after it", time.Minute, 600, 0, 20},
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

func TestCapacityFromBeforeALossStopsNoRepair(t *testing.T) {
	var meter loadMeter
	var clock stream.Clock
	runPeriod := func(isBackfilling bool) (throughputPercent int) {
		clock.Now, meter.liveBytes = clock.Now+time.Second, meter.liveBytes+600
		meter.measure(&clock, 0, isBackfilling)
		return meter.throughputPercent
	}
	meter.setDownBrokers([]wire.NodeID{1, 2})
	runPeriod(true)
	runPeriod(true)
	for _, step := range []struct {
		downBrokers     []wire.NodeID
		expectedPercent int
	}{{[]wire.NodeID{1, 2}, 100}, {[]wire.NodeID{2}, 100}, {[]wire.NodeID{3}, 0}} {
		meter.setDownBrokers(step.downBrokers)
		if percent := runPeriod(false); percent != step.expectedPercent {
			t.Errorf("throughputPercent=%d with downBrokers=%v, expected %d",
				percent, step.downBrokers, step.expectedPercent)
		}
	}
}
