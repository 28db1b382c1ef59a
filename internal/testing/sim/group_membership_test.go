package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

var (
	groupGatewayCount = flag.Int("group-gateways", 48, "gateways of TestGroupOnManyGateways")
	groupMemberCount  = flag.Int("group-members", 64, "members of TestGroupOnManyGateways")
)

func runOnRepairedCluster(t *testing.T, config Config, scenario func(s *Simulation)) {
	t.Helper()
	t.Parallel()
	_, err := runScenario(config, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		s.runFor(time.Second)
		scenario(s)
	})
	if err != nil {
		t.Error(err)
	}
}

// All members join at once, on a network where a write takes 16 ms. No lease may move afterwards.
func TestGroupOnManyGateways(t *testing.T) {
	config := NewDefaultConfig(1)
	config.ShardCount, config.GatewayCount = *groupMemberCount, *groupGatewayCount
	runOnRepairedCluster(t, config, func(s *Simulation) {
		s.world.Conditions.Latency = 3 * time.Millisecond
		g, startedAt := newGroupService(s), s.world.Now()
		g.timeout = wire.DefaultGroupTimeout
		for index := range *groupMemberCount {
			g.startWorker(s.getGateway(index % config.GatewayCount))
		}
		isUnconfirmed := func(w *groupWorker) bool { return !w.isConfirmed }
		joinTimeout := time.Second + time.Duration(config.GatewayCount)*50*time.Millisecond
		if !s.pollUntil(joinTimeout, func() bool { return !slices.ContainsFunc(g.workers, isUnconfirmed) }) {
			s.abortf("a join is not confirmed after %s", joinTimeout)
		}
		joinDuration := s.world.Now() - startedAt
		s.runFor(time.Second)
		g.startPublishing(func() time.Duration { return 4 * time.Millisecond })
		s.runFor(8 * time.Second)
		g.expect(100*time.Millisecond, 0)
		shards := map[wire.ShardID]bool{}
		for held := range g.tokenHolders {
			shards[held.shard] = true
		}
		if moveCount := len(g.tokenHolders) - len(shards); moveCount > 0 {
			s.abortf("%d leases moved, expected none", moveCount)
		}
		t.Logf("the joins took %s, and a message at most %s", joinDuration, g.finish())
	})
}

// This is TestGroupSurvivesTheDeathOfAGatewayWithItsWorker with a seed that puts every member on the dead gateway.
func TestGroupSurvivesTheDeathOfAGatewayWithItsWorkerAtSeed19(t *testing.T) {
	config := NewDefaultConfig(19)
	config.ShardCount = 16
	runOnRepairedCluster(t, config, func(s *Simulation) {
		g := newGroupService(s)
		for range 3 {
			g.startConfirmedWorker()
		}
		g.startPublishing(func() time.Duration { return 2 * time.Millisecond })
		s.runFor(500 * time.Millisecond)
		w := g.startConfirmedWorker(s.getGateway(0))
		s.runFor(time.Second)
		s.getGateway(0).crash(true)
		w.kill()
		s.runFor(6 * time.Second)
		g.expect(5*time.Second, 400)
	})
}

func TestGroupRemovesAGatewayThatDiedBeforeAnyOtherJoined(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		g := newGroupService(s)
		w := g.startConfirmedWorker(s.getGateway(0))
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		s.runFor(time.Second + s.world.DrawDuration(time.Second))
		s.getGateway(0).crash(true)
		w.kill()
		s.runFor(2 * time.Second)
		g.startConfirmedWorker(s.getGateway(1))
		g.expect(4*time.Second, 100)
	})
}

func TestGroupRemovesManyDeadGatewaysAtOnce(t *testing.T) {
	const gatewayCount = 12
	testScenario(t, func(config *Config) { config.ShardCount, config.GatewayCount = 16, gatewayCount }, func(s *Simulation) {
		g := newGroupService(s)
		g.maxHandlingTime = 100 * time.Microsecond
		for index := range gatewayCount {
			g.startConfirmedWorker(s.getGateway(index))
		}
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		s.runFor(time.Second)
		for index, w := range slices.Clone(g.workers[1:]) {
			s.getGateway(index + 1).crash(false)
			w.kill()
		}
		s.runFor(5 * time.Second)
		g.expect(4*time.Second, 100)
	})
}

// The pause ends near the expiry of the gateway's heartbeat, so its return races with its removal.
func TestGroupContinuesAfterAGatewayPausesForItsHeartbeatTimeout(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		g, paused := newGroupService(s), s.getGateway(0)
		w := g.startConfirmedWorker(paused)
		g.startConfirmedWorker(s.getGateway(1))
		g.startPublishing(func() time.Duration { return 10 * time.Millisecond })
		for range 4 {
			paused.process.Pause()
			s.runFor(2500*time.Millisecond + s.world.DrawDuration(time.Second))
			paused.process.Resume()
			s.runFor(3 * time.Second)
			handledCount := w.handledCount
			if s.runFor(time.Second); w.handledCount == handledCount {
				s.abortf("the worker of the paused gateway handles nothing 3 s after the pause")
			}
		}
		g.finish()
	})
}

func TestGroupCanBeDeletedAfterTheDeathOfItsOnlyGateway(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		w := newGroupService(s).startConfirmedWorker(s.getGateway(0))
		s.runFor(time.Second)
		s.getGateway(0).crash(true)
		w.kill()
		outcome, survivor := errors.New("it has not finished"), s.getGateway(1)
		survivor.process.Call(func() {
			survivor.engine.Groups.Delete(group.ComputeID("job/+", groupName), func(err error) { outcome = err })
		})
		if !s.pollUntil(4*time.Second, func() bool { return outcome == nil }) {
			s.abortf("delete the group: %v", outcome)
		}
	})
}
