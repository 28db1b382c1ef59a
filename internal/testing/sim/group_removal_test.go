package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// removalModel judges a group's gaps exactly, in a scenario whose only losses are a retention rule and purges:
//
//   - A message is skipped only if it can have been removed, and if a worker has acknowledged a notice for its shard
//     since. That precedes the topic's next message.
//   - A notice needs such a message that no worker has handled, and whose topic has not continued.
type removalModel struct {
	// ruleRetentions and purges are indexed by topic.
	ruleRetentions map[string]time.Duration
	purges         map[string][]*purgeInterval
	// noticedAt has the end of the last call that has acknowledged a notice.
	noticedAt map[wire.ShardID]time.Duration
	// skipped has the messages whose topics have continued without them.
	skipped map[topicPosition]bool
}

type purgeInterval struct{ startedAt, endedAt time.Duration }

func (g *groupService) checkGapsExactly() {
	g.removals = &removalModel{
		ruleRetentions: make(map[string]time.Duration), purges: make(map[string][]*purgeInterval),
		noticedAt: make(map[wire.ShardID]time.Duration), skipped: make(map[topicPosition]bool),
	}
}

func (g *groupService) setRule(topic string) {
	s := g.sim
	change, err := s.catalog.state.SetRetention(wire.RetentionRule{Filter: topic, Retention: wire.MinRuleRetention}, 0)
	if err != nil {
		s.abortf("set the retention rule of %q: %v", topic, err)
	}
	s.catalog.commit(change)
	g.removals.ruleRetentions[topic] = wire.MinRuleRetention
}

func (g *groupService) purge(topic string) {
	s, shard := g.sim, g.sim.findShard([]byte(topic))
	leader, interval := s.findLeader(shard), &purgeInterval{s.world.Now(), stream.Never}
	g.removals.purges[topic] = append(g.removals.purges[topic], interval)
	leader.process.Call(func() {
		leader.engine.Broker.ProposePurge(shard, &wire.PurgeCommand{Filter: []byte(topic)},
			func(wire.Status, wire.PurgeResult) { interval.endedAt = s.world.Now() })
	})
}

// findRemovalTime returns the earliest time at which a message can have been removed, or stream.Never.
func (g *groupService) findRemovalTime(key topicPosition) time.Duration {
	// The publisher of a message that is removed at once may not have had its acknowledgment.
	publishedAt, removedAt := g.publishedAt[key], stream.Never
	if retention := g.removals.ruleRetentions[key.topic]; retention > 0 {
		removedAt = publishedAt + retention
	}
	for _, interval := range g.removals.purges[key.topic] {
		if interval.endedAt >= publishedAt {
			removedAt = min(removedAt, max(interval.startedAt, publishedAt))
		}
	}
	return removedAt
}

// isLossNoticed reports whether the group may continue without a message.
func (g *groupService) isLossNoticed(key topicPosition) bool {
	shard := g.sim.findShard([]byte(key.topic))
	if g.removals == nil {
		return g.gapCounts[shard] > 0
	}
	noticedAt, found := g.removals.noticedAt[shard]
	return found && noticedAt >= g.findRemovalTime(key)
}

func (g *groupService) checkNoticeCause(notice *wire.GroupMessage) {
	s := g.sim
	if g.removals == nil {
		if !s.mayHaveGap(notice.Gap) {
			s.failf("the group got a gap (%s) on shard %d without a cause", notice.Gap, notice.Shard)
		}
		return
	}
	hasLoss := make(map[wire.ShardID]bool)
	for _, key := range g.acknowledged {
		_, isFinished := g.finishedAt[key]
		if !isFinished && !g.removals.skipped[key] && g.findRemovalTime(key) <= s.world.Now() {
			hasLoss[s.findShard([]byte(key.topic))] = true
		}
	}
	for shard := range notice.GetGapShards().All {
		// The notice of an MQTT member has no token, and names no shard.
		if !hasLoss[shard] && (!notice.Token.IsZero() || len(hasLoss) == 0) {
			s.failf("the group got a gap (%s) on shard %d, where it has missed no message", notice.Gap, shard)
		}
	}
}

// Half of the topics have a rule that is shorter than some retries, and purges strike all. Those of topics without a
// retry remove only handled messages.
func TestGroupGetsExactNoticesForRetriesBesideRulesAndPurges(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount, config.Retention = 4, 10*time.Minute }, func(s *Simulation) {
		g := newGroupService(s)
		g.timeout, g.maxHandlingTime = wire.DefaultGroupTimeout, 5*time.Millisecond
		g.checkGapsExactly()
		for index := range groupTopicCount / 2 {
			g.setRule(fmt.Sprint("job/", index))
		}
		g.drawHandler = func() groupHandler {
			return groupHandler{
				usesMQTT: s.random.IntN(3) == 0, batchSize: chooseOne(s.random, 1, 5), concurrency: chooseOne(s.random, 1, 8),
				requestsRetry: true, failureProbability: 0.01,
				retryDelay: chooseOne(s.random, 0, time.Second, wire.MinRuleRetention+2*time.Second),
			}
		}
		g.startWorkerWithHandler(groupHandler{})
		s.runFor(time.Second)
		g.startConfirmedWorker()
		g.startPublishing(func() time.Duration { return 5 * time.Millisecond })
		for delay := time.Duration(0); delay < 12*time.Second; delay += 150 * time.Millisecond {
			s.world.Schedule(delay, func() { g.purge(fmt.Sprint("job/", s.random.IntN(groupTopicCount))) })
		}
		for startedAt := s.world.Now(); s.world.Now() < startedAt+15*time.Second; {
			g.replaceWorkers(2 * time.Second)
		}
		if g.finish(); g.repeatedSuccessCount > 0 {
			s.abortf("%d messages have succeeded again, expected none", g.repeatedSuccessCount)
		}
	})
}

// Each round starts calls that outlast their messages, and kills a gateway before they end. The workers survive. In
// some rounds, calls fail or topics have a second message, which are real losses.
func TestGroupGetsExactNoticesForLongCallsOfFailedGateways(t *testing.T) {
	const retention, roundCount, topicCount = wire.MinRuleRetention, 6, 24
	first, last := *firstScenarioSeed, *firstScenarioSeed+4*(*scenarioSeedCount)-1
	testScenarioSeeds(t, first, last, func(config *Config) {
		// With an even seed, rules remove the messages instead of the window.
		if config.ShardCount = 4; config.Seed%2 == 1 {
			config.Retention = retention
		}
	}, func(s *Simulation) {
		g := newGroupService(s)
		// A call of 20 s also outlasts its topic's record.
		callDuration := chooseOne(s.random, retention+2*time.Second, 20*time.Second)
		g.timeout, g.maxHandlingTime = time.Minute, time.Second
		g.handler = groupHandler{
			concurrency: 64, batchSize: chooseOne(s.random, 1, 5), minHandlingTime: callDuration, requestsRetry: true,
		}
		g.checkGapsExactly()
		if s.config.Seed%4 == 0 {
			// Most failures then strike a call that has used half of its timeout.
			g.timeout = callDuration + 3*time.Second
		}
		for index := range topicCount {
			if topic := fmt.Sprint("job/", index); s.config.Retention == retention {
				g.removals.ruleRetentions[topic] = retention
			} else {
				g.setRule(topic)
			}
		}
		for range 1 + s.random.IntN(3) {
			g.startConfirmedWorker()
		}
		for range roundCount {
			s.runFor(3 * time.Second)
			failureProbability := chooseOne(s.random, 0, 0, 0.2)
			for _, w := range g.workers {
				w.failureProbability = failureProbability
			}
			for _, index := range s.random.Perm(topicCount)[:8] {
				g.publish(fmt.Sprint("job/", index))
			}
			for range chooseOne(s.random, 0, 0, 2) {
				s.world.Schedule(s.world.DrawDuration(callDuration), func() {
					g.publish(fmt.Sprint("job/", s.random.IntN(topicCount)))
				})
			}
			failedAt := s.world.DrawDuration(callDuration + g.maxHandlingTime)
			s.runFor(failedAt)
			gateway := chooseOne(s.random, s.selectNodes(wire.RoleEgress)...)
			gateway.crash(s.random.IntN(2) == 0)
			s.runFor(2 * time.Second)
			gateway.start()
			s.runFor(callDuration - failedAt)
			for _, w := range g.workers {
				w.failureProbability = 0
			}
			g.finishRound()
		}
	})
}

// finishRound waits until all calls have ended, and then requires a loss on each shard that has had a notice. No
// message or notice so far counts in the next round.
func (g *groupService) finishRound() {
	s := g.sim
	for busyAt := s.world.Now(); s.world.Now() < busyAt+5*time.Second; s.runFor(100 * time.Millisecond) {
		if slices.ContainsFunc(g.workers, func(w *groupWorker) bool { return w.runningCount > 0 }) {
			busyAt = s.world.Now()
		}
	}
	g.finish()
	for _, key := range g.acknowledged {
		if _, isFinished := g.finishedAt[key]; !isFinished {
			g.removals.skipped[key] = true
			delete(g.gapCounts, s.findShard([]byte(key.topic)))
		}
	}
	if len(g.gapCounts) > 0 {
		s.abortf("the notices by shard are %v, where the group has missed no message", g.gapCounts)
	}
	g.acknowledged = nil
}
