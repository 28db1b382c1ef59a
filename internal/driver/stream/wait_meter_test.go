package stream

import (
	"testing"
	"time"
)

func TestWaitMeterFollowsAStandingQueueUntilItDrains(t *testing.T) {
	const queueLength, serviceTime = 100, time.Millisecond
	var meter WaitMeter
	now := time.Hour
	for range 3 * queueLength {
		now += serviceTime
		meter.RecordPop(now, queueLength)
	}
	if meter.Wait != queueLength*serviceTime {
		t.Errorf("Wait = %s, expected %s", meter.Wait, queueLength*serviceTime)
	}
	for length := queueLength - 1; length >= 0; length-- {
		meter.RecordPop(now, length)
	}
	if meter.Wait != 0 {
		t.Errorf("Wait = %s for an empty queue, expected 0", meter.Wait)
	}
}
