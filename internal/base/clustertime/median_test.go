package clustertime

import (
	"testing"
	"time"
)

func TestMedianReplacesOnlyAWrongWallClock(t *testing.T) {
	const epoch, ownError = 1_800_000_000_000_000, -time.Hour
	var clock Clock
	clock.Advance(0, epoch)
	for index, step := range []struct {
		offsets  []time.Duration
		expected time.Duration
	}{
		{[]time.Duration{ownError}, ownError},
		{[]time.Duration{ownError, time.Minute}, time.Minute},
		{[]time.Duration{ownError, time.Minute, 0}, 0},
		{[]time.Duration{ownError, time.Minute}, 0},
		{[]time.Duration{ownError, ownError + time.Second/2, 0}, ownError},
		{[]time.Duration{ownError, time.Hour, time.Hour}, time.Hour},
	} {
		clock.SetWallClocks(0, step.offsets, 1)
		actual := clock.GetMedianUnixMicro(0, epoch+ownError.Microseconds()) - epoch
		if actual != step.expected.Microseconds() {
			t.Errorf("step %d: the offset is %d µs, expected %s", index, actual, step.expected)
		}
	}
	if actual := clock.GetMedianUnixMicro(2*medianLifetime, epoch); actual != epoch {
		t.Errorf("GetMedianUnixMicro = %d without peers, expected the own clock %d", actual, int64(epoch))
	}
}
