package supervisor

import (
	"errors"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
)

func TestWatchdogActsBetweenTheLinkTimeoutAndThePauseLimit(t *testing.T) {
	stall := time.Duration(hangTickCount) * tickInterval
	// The last iteration is seen up to one tick late, and the kill and the reconnection need time too.
	if stall <= failover.MaxGatewayLinkTimeout || stall+tickInterval > failover.MaxPause*3/4 || stall < 4*eventloop.MaxIterationInterval {
		t.Errorf("a node is hung after %s", stall)
	}
}

func TestProgressCountsTicksWithoutAnIteration(t *testing.T) {
	var p progress
	countTicksUntilHung := func(iterationCount uint64) (tickCount int) {
		for tickCount < 1000 && !p.recordTick(iterationCount) {
			tickCount++
		}
		return tickCount
	}
	for _, test := range []struct {
		iterationCount uint64
		expected       int
	}{{0, 1000}, {5, hangTickCount}, {5, 0}, {6, hangTickCount}, {0, 1000}} {
		if actual := countTicksUntilHung(test.iterationCount); actual != test.expected {
			t.Errorf("at iteration %d, the node is hung after %d ticks, expected %d", test.iterationCount, actual, test.expected)
		}
	}
}

func TestWatchdogKillsOncePerMinute(t *testing.T) {
	var w watchdog
	const minute = uint64(time.Minute / tickInterval)
	for _, test := range []struct {
		tick     uint64
		expected bool
	}{{20, true}, {20, false}, {19 + minute, false}, {20 + minute, true}} {
		if actual := w.admitKill(test.tick); actual != test.expected {
			t.Errorf("admitKill(%d) = %t, expected %t", test.tick, actual, test.expected)
		}
	}
}

func TestOnlyCrashesInARowCount(t *testing.T) {
	crash, now := errors.New("signal: killed"), time.Now()
	var c child
	for index, test := range []struct {
		runTime   time.Duration
		exitError error
		expected  int
	}{{time.Second, crash, 1}, {time.Second, crash, 2}, {stableRunTime, crash, 1}, {time.Second, nil, 0}, {0, crash, 1}, {0, crash, 2}, {stableRunTime - 1, crash, 3}} {
		c.startedAt, now = now, now.Add(test.runTime)
		c.recordExit(now, test.exitError)
		if c.crashCount != test.expected {
			t.Errorf("after exit %d, crashCount = %d, expected %d", index, c.crashCount, test.expected)
		}
	}
}
