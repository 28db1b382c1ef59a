package eventloop

import (
	"testing"
	"time"
)

func TestHandshakePacer(t *testing.T) {
	const step = 400 * time.Microsecond
	var pauseCount, cycleCount uint64
	monitor := &markingMonitor{readCollectorCounts: func() (uint64, uint64) { return pauseCount, cycleCount }}
	pacer := handshakePacer{marking: monitor}
	now := time.Second
	for _, test := range []struct {
		name                   string
		pauseCount, cycleCount uint64
		duration               time.Duration
		hasBacklog             bool
		expectedPause          time.Duration
	}{
		{"no backlog", 2, 1, step, false, 0},
		{"backlog", 2, 1, step, true, stepPauseFactor * step},
		{"backlog after a preempted step", 2, 1, time.Second, true, maxStepPause},
		{"marking", 3, 1, step, false, maxStepPause},
		{"after a cycle that repeated its last pause", 5, 2, step, false, 0},
		{"marking again", 6, 2, step, false, maxStepPause},
	} {
		pauseCount, cycleCount, now = test.pauseCount, test.cycleCount, now+time.Second
		pacer.recordStep(now, test.duration)
		var pause time.Duration
		for pacer.isPaused(now+pause, test.hasBacklog) {
			pause += time.Microsecond
		}
		if pause != test.expectedPause {
			t.Errorf("%s: the pause is %s, expected %s", test.name, pause, test.expectedPause)
		}
	}
	if !monitor.checkMarking(now + maxStepPause) {
		t.Error("checkMarking() = false during the cycle, expected true")
	}
	pauseCount, cycleCount = 7, 3
	if monitor.checkMarking(now + 2*maxStepPause) {
		t.Error("checkMarking() = true after the cycle and without a further step, expected false")
	}
	pauseCount++
	if !monitor.checkMarking(now + 2*maxStepPause + markingCheckInterval) {
		t.Error("checkMarking() = false in a cycle that no step has started, expected true")
	}
}
