package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// failingHandlers are the ways in which a handler can fail.
var failingHandlers = map[string]groupHandler{
	"crash":            {restartDelay: 100 * time.Millisecond},
	"batch crash":      {batchSize: 1000, minHandlingTime: 5 * time.Millisecond, restartDelay: 100 * time.Millisecond},
	"retry":            {requestsRetry: true},
	"batch retry":      {batchSize: 1000, minHandlingTime: 5 * time.Millisecond, requestsRetry: true},
	"concurrent retry": {concurrency: 4, requestsRetry: true},
}

func testFailingHandlers(t *testing.T, scenario func(s *Simulation, g *groupService)) {
	t.Parallel()
	for name, handler := range failingHandlers {
		t.Run(name, func(t *testing.T) { testGroupWithHandler(t, nil, handler, scenario) })
	}
}

func TestGroupHasNoDeadLetterAfterAnOutageOfItsDependency(t *testing.T) {
	testFailingHandlers(t, func(s *Simulation, g *groupService) {
		const outageDuration = 10 * time.Second
		g.isDependencyDown = true
		s.runFor(time.Second)
		g.isPublishing = false
		s.runFor(outageDuration - time.Second)
		g.isDependencyDown = false
		// A dead letter would stay unhandled.
		g.expect(outageDuration+3*time.Second, math.MaxInt)
	})
}

func TestGroupHandlesEverythingBesideABrokenWorker(t *testing.T) {
	testFailingHandlers(t, func(s *Simulation, g *groupService) {
		g.workers[0].failureProbability, g.workers[0].restartDelay = 1, 0
		s.runFor(3 * time.Second)
		g.expect(1500*time.Millisecond, math.MaxInt)
	})
}

func TestGroupContinuesAfterAMessageThatFailsEverywhere(t *testing.T) {
	testFailingHandlers(t, func(s *Simulation, g *groupService) {
		topics := g.recordDeadLetters()
		g.poisonTopic = "job/poison"
		for range 3 {
			g.publish(g.poisonTopic)
		}
		s.runFor(3 * time.Second)
		if g.finish(); fmt.Sprint(*topics) != "[dead-letter/dispatch/job/poison]" {
			s.abortf("the dead letters have the topics %q, expected one for job/poison", *topics)
		}
	})
}

func TestGroupRepeatsNothingWhenAGatewayDrainsUnderASlowHandler(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		const handlingTime = 3 * time.Second
		g, drained := newGroupService(s), s.getGateway(0)
		g.handler.minHandlingTime, g.timeout = handlingTime, wire.DefaultGroupTimeout
		g.startConfirmedWorker(drained)
		g.startConfirmedWorker(s.getGateway(1))
		for index := range 10 {
			g.publish(fmt.Sprint("job/", index))
		}
		s.runFor(300 * time.Millisecond)
		drained.process.Call(func() { drained.engine.Gateway.Drain(0) })
		s.runFor(handlingTime)
		if drained.engine.Groups.HasGroups() {
			s.abortf("the gateway still has the group %s after the start of its drain", handlingTime)
		}
		drained.crash(false)
		g.expect(10*handlingTime, 0)
	})
}

func TestGroupKeepsBatchesFullAfterAKill(t *testing.T) {
	const handlingTime = 200 * time.Millisecond
	testGroupWithHandler(t, nil, groupHandler{batchSize: 1000, minHandlingTime: handlingTime}, func(s *Simulation, g *groupService) {
		g.workers[0].kill()
		s.runFor(2 * time.Second)
		// A message waits for one call and takes another, first in the killed worker and then in a survivor.
		g.expect(4*handlingTime+100*time.Millisecond, 100)
	})
}

func TestGroupRunsShardsConcurrently(t *testing.T) {
	// Three serial workers would handle 400 of the 500 messages per second. The busiest shard has about 100.
	testGroupWithHandler(t, nil, groupHandler{concurrency: 8, minHandlingTime: 7 * time.Millisecond}, func(s *Simulation, g *groupService) {
		g.startWorker()
		s.runFor(2 * time.Second)
		g.expect(200*time.Millisecond, 0)
	})
}

func TestGroupGivesANewWorkerItsShareOfASlowWorkersBacklog(t *testing.T) {
	testGroup(t, nil, func(s *Simulation, g *groupService) {
		const handlingTime = 100 * time.Millisecond
		for _, w := range g.workers {
			w.minHandlingTime = handlingTime
		}
		s.runFor(time.Second)
		g.isPublishing = false
		joined := g.startWorker()
		s.runFor(handlingTime + 200*time.Millisecond)
		earlyCount := joined.handledCount
		if g.expect(time.Minute, 0); earlyCount == 0 || earlyCount != joined.handledCount {
			s.abortf("the new worker handled %d of its %d messages at once, expected all", earlyCount, joined.handledCount)
		}
	})
}
