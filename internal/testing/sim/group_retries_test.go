package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

var retrySeedCount = flag.Uint64("retry-seeds", scaleDown[uint64](40),
	"number of seeds of TestGroupWithSpareCapacityKeepsUp; -run selects one to replay")

// findDeadLetter returns nil unless a replica stores the message as a dead letter.
func (g *groupService) findDeadLetter(key topicPosition) (found *wire.DeadLetter) {
	for _, n := range g.sim.nodes {
		if n.engine != nil && n.engine.Broker != nil && found == nil {
			n.engine.Broker.InspectReplica(g.sim.findShard([]byte(key.topic)), func(_ uint64, state *topic.Shard) {
				for _, letter := range state.GetDeadLetters().ListLetters(group.ComputeID("job/+", groupName)) {
					if letter.Topic == key.topic && letter.Position == key.position {
						found = letter
					}
				}
			})
		}
	}
	return found
}

func (g *groupService) isDeadLetter(key topicPosition) bool { return g.findDeadLetter(key) != nil }

// wasSavedFromExpiry reports whether the message has failed, and has become a dead letter within the manual's margin
// before its expiry: one call, and the time for the dead letter.
func (g *groupService) wasSavedFromExpiry(key topicPosition) bool {
	letter, world, retention := g.findDeadLetter(key), g.sim.world, g.sim.config.Retention
	if letter == nil || letter.AttemptCount == 0 {
		return false
	}
	givenUpAt := world.Now() - time.Duration(world.GetUnixMicro()-letter.GivenUpUnixMicro)*time.Microsecond
	margin := min(g.timeout+min(15*time.Second, retention/10), retention/2)
	return givenUpAt-g.publishedAt[key] >= retention-margin
}

// retryWorkload is one case of TestGroupWithSpareCapacityKeepsUp.
type retryWorkload struct {
	handler     groupHandler
	memberCount int
	// messageCount messages are published in duration. One in invalidInterval of the first half is invalid.
	duration                      time.Duration
	messageCount, invalidInterval int
	// event happens after a quarter of duration.
	event string
}

// drawRetryWorkload uses about a fifth of the calls for first attempts, and as many for invalid messages.
func drawRetryWorkload(s *Simulation) retryWorkload {
	const maxMessageCount, utilization = 4000, 0.2
	call := chooseOne(s.random, time.Millisecond, 20*time.Millisecond, 300*time.Millisecond, 3*time.Second,
		15*time.Second, time.Minute)
	w := retryWorkload{
		handler: groupHandler{
			minHandlingTime: call, batchSize: chooseOne(s.random, 1, 1, 10, 1000),
			concurrency: chooseOne(s.random, 1, 4, 64, 1000), requestsRetry: true, failsAtOnce: s.random.IntN(2) == 0,
			failureProbability: chooseOne(s.random, 0, 0.02, 0.2), maxFailureCount: 3,
		},
		memberCount: 1 + s.random.IntN(3), duration: max(time.Minute, 20*call),
		event: chooseOne(s.random, "none", "outage", "partial outage", "deploy", "kills"),
	}
	w.handler.usesMQTT = w.handler.batchSize == 1 && w.event != "kills" && s.random.IntN(3) == 0
	callCount := utilization * float64(w.memberCount*w.handler.concurrency) * float64(w.duration/call)
	w.messageCount = int(min(callCount*float64(w.handler.batchSize+1)/2, maxMessageCount))
	callsPerInvalid := 2*bits.Len(uint(w.handler.batchSize)) + 2*wire.DefaultMaxAttemptCount
	invalidCount := min(int(callCount)/callsPerInvalid, w.messageCount/chooseOne(s.random, 20, 1000))
	if invalidCount > 0 {
		w.invalidInterval = w.messageCount / invalidCount
	}
	return w
}

func (w *retryWorkload) startEvent(g *groupService) {
	const outageDuration = 5 * time.Second
	s := g.sim
	switch w.event {
	case "outage":
		g.isDependencyDown = true
		s.runFor(outageDuration)
		g.isDependencyDown = false
	case "partial outage":
		g.needsFailedService = func(key topicPosition) bool { return xxhash.Sum64String(key.topic)%16 == 0 }
		s.runFor(outageDuration)
		g.needsFailedService = nil
	case "deploy":
		g.replaceWorkers(time.Second)
	case "kills":
		for range 2 {
			for _, worker := range slices.Clone(g.workers) {
				worker.kill()
				g.startWorker()
			}
			s.runFor(time.Second)
		}
	}
}

// Each message is handled or, if it is invalid, a dead letter. None waits for long, least of all in a topic without a
// failure.
func TestGroupWithSpareCapacityKeepsUp(t *testing.T) {
	t.Parallel()
	for seed := range *retrySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			configure := func(config *Config) {
				config.ShardCount, config.BrokerCount, config.ReplicaCount, config.Retention = 6, 1, 1, time.Hour
				config.ClientCount = 1
			}
			testScenarioSeeds(t, seed+1, seed+1, configure, func(s *Simulation) {
				w := drawRetryWorkload(s)
				t.Logf("%+v", w)
				w.run(s)
			})
		})
	}
}

func (w *retryWorkload) run(s *Simulation) {
	g, call := newGroupService(s), w.handler.minHandlingTime
	g.handler, g.timeout, g.maxHandlingTime = w.handler, max(wire.DefaultGroupTimeout, 2*call), call/10
	g.invalidTopics = make(map[string]bool)
	for range w.memberCount {
		g.startConfirmedWorker()
	}
	// A topic has two messages.
	for index := range w.messageCount {
		name := fmt.Sprint("job/", index/2)
		if w.invalidInterval > 0 && index%w.invalidInterval == 0 && index < w.messageCount/2 {
			g.invalidTopics[name] = true
		}
		s.world.Schedule(w.duration/time.Duration(w.messageCount)*time.Duration(index), func() { g.publish(name) })
	}
	s.runFor(w.duration / 4)
	w.startEvent(g)
	s.runFor(w.duration * 3 / 4)

	// A failed message takes the rounds of a bisection, and may wait for an invalid one of its topic.
	maxDelay := 8*call + 3*time.Second
	maxRetryDelay := wire.MinGroupFailureDuration + 10*time.Second + 20*call
	isResolved := func(key topicPosition) bool {
		_, isFinished := g.finishedAt[key]
		return isFinished || (g.isPoison(key) && g.isDeadLetter(key))
	}
	for deadline := s.world.Now() + maxRetryDelay; s.world.Now() < deadline; s.runFor(maxRetryDelay / 50) {
		if !slices.ContainsFunc(g.acknowledged, func(key topicPosition) bool { return !isResolved(key) }) {
			break
		}
	}
	if len(g.acknowledged) != w.messageCount || len(g.gapCounts) > 0 {
		s.abortf("%d of %d publishes are acknowledged, and %d shards have a gap",
			len(g.acknowledged), w.messageCount, len(g.gapCounts))
	}
	for _, key := range g.acknowledged {
		limit := maxDelay
		if g.failedTopics[key.topic] || w.event == "kills" {
			limit = maxRetryDelay
		}
		if delay := cmp.Or(g.finishedAt[key], s.world.Now()) - g.publishedAt[key]; !isResolved(key) {
			s.abortf("%v is not handled after %s; isInvalid=%t, isDeadLetter=%t",
				key, delay, g.isPoison(key), g.isDeadLetter(key))
		} else if !g.isPoison(key) && delay > limit {
			s.abortf("%v has taken %s, expected at most %s", key, delay, limit)
		}
	}
}

// Each member has 40 calls for each invalid message.
func TestFewInvalidMessagesDelayNoBatchConsumer(t *testing.T) {
	const callDuration, interval, duration = 300 * time.Millisecond, 5 * time.Millisecond, time.Minute
	configure := func(config *Config) { config.ShardCount, config.Retention = 16, 30*time.Second }
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		w := retryWorkload{
			handler:     groupHandler{batchSize: 10_000, minHandlingTime: callDuration, requestsRetry: true},
			memberCount: 2, duration: duration, messageCount: int(duration / interval),
			invalidInterval: int(6 * time.Second / interval),
		}
		w.run(s)
	})
}

func TestShortOutageOfOneServiceMakesNoDeadLetter(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		w := retryWorkload{
			handler:     groupHandler{batchSize: 1, minHandlingTime: time.Millisecond, requestsRetry: true},
			memberCount: 2, duration: 20 * time.Second, messageCount: 400, event: "partial outage",
		}
		w.run(s)
	})
}

func TestLastAttemptOfABatchHandlerStopsNoTopicBehindASlowCall(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		const slowCallDuration = 29 * time.Second
		g := newGroupService(s)
		g.timeout, g.poisonTopic = wire.DefaultGroupTimeout, "job/poison"
		g.handler = groupHandler{batchSize: 100, concurrency: 4, minHandlingTime: slowCallDuration, requestsRetry: true}
		w := g.startConfirmedWorker()
		g.publish("job/slow")
		s.runFor(time.Second)
		w.minHandlingTime, g.acknowledged = 100*time.Millisecond, nil
		g.startTrips()
		s.runFor(time.Second)
		g.publish(g.poisonTopic)
		s.runFor(slowCallDuration)
		g.expect(2*time.Second, 1000)
	})
}
