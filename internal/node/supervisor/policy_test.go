package supervisor

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestWatchdogActsBetweenTheLinkTimeoutAndThePauseLimit(t *testing.T) {
	stall := time.Duration(gatewayKillTickCount) * tickInterval
	// The last iteration is seen up to one tick late, and the kill and the reconnection need time too.
	if stall <= failover.MaxGatewayLinkTimeout || stall+tickInterval > failover.MaxPause*3/4 || stall < 4*eventloop.MaxIterationInterval {
		t.Errorf("a node is hung after %s", stall)
	}
}

func TestClientResetLeavesTimeForAStockClientToReconnect(t *testing.T) {
	const reconnectDelay, takeoverDelay = time.Second, 250 * time.Millisecond
	if stall := resetTickCount * tickInterval; stall+tickInterval+reconnectDelay+takeoverDelay > failover.MaxPause || stall < 2*eventloop.MaxIterationInterval {
		t.Errorf("clients are reset after %s", stall)
	}
}

func TestKillOfABrokerNeedsARecentAdmission(t *testing.T) {
	s := &supervisor{table: new(hoststate.Table), logger: slog.New(slog.DiscardHandler)}
	for _, stalledTickCount := range []int{maxStallTickCount, resetTickCount} {
		s.nodes = append(s.nodes, &supervisedNode{
			plan: &NodePlan{Roles: wire.RoleBroker}, entry: s.table.AddNode("broker"), progress: progress{iterationCount: 1, stalledTickCount: stalledTickCount},
		})
	}
	hung := s.nodes[0]
	var ownRequestTicks []uint64
	startOwnRequest := func(_ *supervisedNode, tick uint64) { ownRequestTicks = append(ownRequestTicks, tick) }
	expectVerdict := func(situation string, tick, expectedRequestTick uint64, expected bool) {
		t.Helper()
		actual := s.checkKillAdmission(hung, tick, startOwnRequest)
		if actual != expected || hung.entry.KillRequestTick.Load() != expectedRequestTick {
			t.Errorf("%s: verdict %t and request %d, expected %t and %d", situation, actual, hung.entry.KillRequestTick.Load(), expected, expectedRequestTick)
		}
	}
	expectVerdict("the sibling hangs too", 300, 300, false)
	s.nodes[1].progress.stalledTickCount = 0
	expectVerdict("the sibling runs", 401, 401, false)
	expectVerdict("it has not answered", 402, 401, false)
	hung.entry.AdmittedKillTick.Store(401)
	expectVerdict("it has answered", 403, 401, true)
	expectVerdict("the answer has expired", 500, 500, false)
	expectVerdict("the answer is for an earlier request", 501, 500, false)
	if len(ownRequestTicks) != 1 || ownRequestTicks[0] != 300 {
		t.Errorf("the supervisor asked the catalog at the ticks %v, expected only 300", ownRequestTicks)
	}
}

func TestProgressCountsTicksWithoutAnIteration(t *testing.T) {
	var p progress
	countTicksUntilHung := func(iterationCount uint64) (tickCount int) {
		recordTick := func() { p.recordTick(iterationCount, func() bool { return false }) }
		for recordTick(); tickCount < 1000 && !p.isHung(gatewayKillTickCount); recordTick() {
			tickCount++
		}
		return tickCount
	}
	for _, test := range []struct {
		iterationCount uint64
		expected       int
	}{{0, 1000}, {5, gatewayKillTickCount}, {5, 0}, {6, gatewayKillTickCount}, {0, 1000}} {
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
		if actual := w.mayKill(test.tick); actual != test.expected {
			t.Errorf("mayKill(%d) = %t, expected %t", test.tick, actual, test.expected)
		} else if actual {
			w.recordKill(test.tick)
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

func TestAdminProcessRestartsWithinTheBalancersTimeout(t *testing.T) {
	s := &supervisor{logger: slog.New(slog.DiscardHandler)}
	for crashCount := range 4 {
		s.admin.startedAt = time.Now()
		s.handleExit(&s.admin, errors.New("signal: killed"))
		if delay := time.Until(s.admin.startAt); delay > tickInterval {
			t.Errorf("after %d crashes, the delay is %s, expected at most %s", crashCount+1, delay, tickInterval)
		}
	}
}
