package gateway

import (
	"testing"
	"time"
)

func TestLingerFollowsTheWaitOfReadySockets(t *testing.T) {
	var meter lingerMeter
	var now time.Duration
	for _, phase := range []struct {
		name                     string
		duration, wait, expected time.Duration
	}{
		{"a short queue", time.Second, lingerStep - 1, 0},
		{"a long queue", time.Second, 800 * time.Microsecond, 750 * time.Microsecond},
		{"slightly shorter", time.Second, 700 * time.Microsecond, 750 * time.Microsecond},
		{"an overload", time.Second, time.Second, maxLinger},
		{"no queue", time.Second, 0, 0},
		{"one stall", time.Millisecond, time.Second, 0},
		{"after the stall", lingerPeriod, 0, 0},
	} {
		for end := now + phase.duration; now < end; now += 100 * time.Microsecond {
			meter.recordWait(now, phase.wait)
		}
		if meter.linger != phase.expected {
			t.Errorf("%s: linger = %s, expected %s", phase.name, meter.linger, phase.expected)
		}
	}
}
