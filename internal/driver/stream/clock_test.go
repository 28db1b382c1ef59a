package stream

import (
	"testing"
	"time"
)

func TestRunningTimeSkipsOnlyPauses(t *testing.T) {
	for _, test := range []struct {
		name                    string
		now, deadline, expected time.Duration
	}{
		{"sleep until the deadline", time.Minute, time.Minute, time.Minute},
		{"wake-up by an event", time.Minute, Never, time.Minute},
		{"jitter", time.Second + minPause, time.Second, time.Second + minPause},
		{"pause during a sleep", time.Minute, time.Second, time.Second},
		{"pause during an iteration", time.Minute, 0, 0},
	} {
		var clock Clock
		clock.Advance(test.now, test.deadline, 0)
		if actual := clock.GetRunningTime(); actual != test.expected || clock.Now != test.now {
			t.Errorf("%s: running time = %s at %s, expected %s at %s", test.name, actual, clock.Now, test.expected, test.now)
		}
	}
}
