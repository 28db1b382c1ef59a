package eventloop

import (
	"testing"
	"time"
)

func TestLoadMeterClassifiesLastWindow(t *testing.T) {
	var meter loadMeter
	now, messageCount := time.Duration(0), uint64(0)
	for _, test := range []struct {
		name               string
		interval, busyTime time.Duration
		messageCount       uint64
		expected           loadLevel
	}{
		{"heartbeats", 10 * time.Millisecond, 100 * time.Microsecond, 0, loadIdle},
		{"the heartbeats of a fleet", time.Millisecond, 20 * time.Microsecond, 0, loadActive},
		{"sparse messages", 10 * time.Millisecond, 20 * time.Microsecond, 1, loadModerate},
		{"saturation with long iterations", 5 * time.Millisecond, 5 * time.Millisecond, 0, loadBusy},
		{"rare long iterations", 50 * time.Millisecond, 5 * time.Millisecond, 0, loadIdle},
	} {
		for end := now + 2*loadPeriod; now < end; {
			now += test.interval
			messageCount += test.messageCount
			meter.recordIteration(now, test.busyTime, messageCount)
		}
		if meter.level != test.expected {
			t.Errorf("%s: level = %d, expected %d", test.name, meter.level, test.expected)
		}
	}
}
