package transport

import (
	"testing"
	"time"
)

func TestLoadMeterClassifiesLastWindow(t *testing.T) {
	var meter loadMeter
	now := time.Duration(0)
	for _, test := range []struct {
		name               string
		interval, busyTime time.Duration
		expected           loadLevel
	}{
		{"heartbeats", 10 * time.Millisecond, 100 * time.Microsecond, loadIdle},
		{"light traffic", time.Millisecond, 20 * time.Microsecond, loadActive},
		{"moderate traffic", 200 * time.Microsecond, 20 * time.Microsecond, loadModerate},
		{"saturation with long iterations", 5 * time.Millisecond, 5 * time.Millisecond, loadBusy},
		{"rare long iterations", 50 * time.Millisecond, 5 * time.Millisecond, loadIdle},
	} {
		for end := now + 2*loadWindow; now < end; {
			now += test.interval
			meter.recordIteration(now, test.busyTime)
		}
		if meter.level != test.expected {
			t.Errorf("%s: level = %d, expected %d", test.name, meter.level, test.expected)
		}
	}
}
