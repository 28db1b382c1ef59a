package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	joinPhoneCount = 6
	maxJoinerCount = 10
	// Purges and the rule of setLocationRule remove only topics with this suffix.
	removableSuffix = "/location"
)

// joiner is a filter that subscribes at a random time, and then goes offline and resumes at random times.
type joiner struct {
	filterService
	// firstRequired is the index of the first publish that started after the confirmation, or -1 before it.
	firstRequired int
	isOffline     bool
	// hasLoss has the shards with a gap that can cover any message, and not only removed ones.
	hasLoss map[wire.ShardID]bool
}

// joinScenario runs narrow and wide filters beside purges and a retention rule.
type joinScenario struct {
	*Simulation
	joiners []*joiner
	// published is in order of the calls. A position is zero unless its publish was acknowledged.
	published    []topicPosition
	pendingCount int
}

func (s *joinScenario) addJoiner() {
	phone := s.random.IntN(joinPhoneCount)
	// The last filter matches nothing.
	pattern := chooseOne(s.random, "city/%d/#", "city/%d/#", "city/%d/+", "+/%d/+", "city/%d/trip/#", "town/%d/#")
	if pattern = fmt.Sprintf(pattern, phone); s.random.IntN(5) == 0 {
		pattern = chooseOne(s.random, "city/#", "city/+/trip")
	}
	j := &joiner{firstRequired: -1, hasLoss: make(map[wire.ShardID]bool)}
	j.filterService = filterService{
		sim: s.Simulation, filter: pattern, cursor: cursors.NewFilterCursor(wire.AllShards), checkGap: j.checkGap,
		mayBeRefused: true,
		delivered:    make(map[topicPosition]history.MessageID), gapCounts: make(map[wire.ShardID]int),
	}
	j.deployInstances(1, wire.StartNext)
	s.joiners = append(s.joiners, j)
}

// checkGap accepts the gap of a purge or a rule only in a shard in which the filter has a removable topic.
func (j *joiner) checkGap(shard wire.ShardID, reason wire.GapReason) {
	s := j.sim
	// A gateway without any route confirms a subscription with a guess of the generation, whose scan reports a loss.
	for cursor := range j.cursor.ListCursors(nil).All() {
		if cursor.Shard == shard && cursor.Generation == 1 && reason == wire.GapLost {
			return
		}
	}
	// One notice can stand for purged and expired messages.
	j.hasLoss[shard] = j.hasLoss[shard] || s.mayHaveGap(reason)
	if reason != wire.GapPurged && s.mayHaveGap(reason) {
		return
	}
	for phone := range joinPhoneCount {
		topic := fmt.Append(nil, "city/", phone, removableSuffix)
		if reason != wire.GapLost && filter.Match([]byte(j.filter), topic) && j.findShard(string(topic)) == shard {
			return
		}
	}
	s.failf("filter %q got the gap %v in shard %d, where it has missed nothing", j.filter, reason, shard)
}

func (j *joiner) findShard(topic string) wire.ShardID {
	return j.sim.findShard([]byte(topic))
}

func (s *joinScenario) runAction() {
	for _, j := range s.joiners {
		if j.firstRequired < 0 && j.instances[0].isConfirmed {
			j.firstRequired = len(s.published)
		}
	}
	switch choice := s.random.IntN(40); {
	case len(s.joiners) == 0 || (choice == 0 && len(s.joiners) < maxJoinerCount):
		s.addJoiner()
	case choice == 1:
		s.purgeLocation()
	case choice < 6:
		s.interruptJoiner(chooseOne(s.random, s.joiners...))
	}
	for range 1 + s.random.IntN(4) {
		suffix := chooseOne(s.random, removableSuffix, "/trip", "/trip/fare", "")
		index, topic := len(s.published), fmt.Sprint("city/", s.random.IntN(joinPhoneCount), suffix)
		s.published = append(s.published, topicPosition{topic: topic})
		s.pendingCount++
		publisher, payloadBytes := chooseOne(s.random, s.clients...), s.random.IntN(s.config.MaxPayloadBytes)
		publisher.publish(topic, payloadBytes, func(position wire.Position, err error) {
			if s.pendingCount--; err == nil {
				s.published[index].position = position
			}
		})
	}
}

func (s *joinScenario) purgeLocation() {
	topic := fmt.Append(nil, "city/", s.random.IntN(joinPhoneCount), removableSuffix)
	shard := s.joiners[0].findShard(string(topic))
	if leader := s.findLeader(shard); leader != nil {
		leader.process.Call(func() {
			leader.engine.Broker.ProposePurge(shard, &wire.PurgeCommand{Filter: topic}, func(wire.Status, wire.PurgeResult) {})
		})
	}
}

func (s *joinScenario) interruptJoiner(j *joiner) {
	if j.firstRequired < 0 || j.isOffline {
		return
	}
	j.isOffline = true
	j.deployInstances(0, wire.StartEarliest)
	s.world.Schedule(s.world.DrawDuration(3*time.Second), func() {
		j.isOffline = false
		j.deploy(wire.StartEarliest)
	})
}

// findMissing returns an acknowledged match that was neither delivered nor covered by a notice.
func (s *joinScenario) findMissing(j *joiner) (missing topicPosition, found bool) {
	for _, message := range s.published[max(j.firstRequired, 0):] {
		_, isDelivered := j.delivered[message]
		shard := j.findShard(message.topic)
		isCovered := j.hasLoss[shard] || (strings.HasSuffix(message.topic, removableSuffix) && j.gapCounts[shard] > 0)
		if !isDelivered && !isCovered && !message.position.IsZero() && filter.Match([]byte(j.filter), []byte(message.topic)) {
			return message, true
		}
	}
	return missing, false
}

func runJoinScenario(simulation *Simulation) {
	s := &joinScenario{Simulation: simulation}
	s.waitUntilRepaired()
	s.publishUntilAcknowledged(s.clients[0], "city/0/trip")
	if s.config.Retention > wire.MinRuleRetention && s.random.IntN(2) == 0 {
		s.setLocationRule()
	}
	isRunning := true
	var repeatAction func()
	repeatAction = func() {
		if isRunning {
			s.world.Schedule(s.drawActionInterval(), repeatAction)
			s.runAction()
		}
	}
	s.world.Schedule(0, repeatAction)
	s.runFaults()
	isRunning = false
	s.waitUntilRepaired()
	s.pollUntil(3*wire.MaxRetryAge, func() bool { return s.pendingCount == 0 })
	for _, j := range slices.DeleteFunc(s.joiners, func(j *joiner) bool { return j.firstRequired < 0 }) {
		if !s.pollUntil(livenessTimeout, func() bool { _, found := s.findMissing(j); return !found }) {
			missing, _ := s.findMissing(j)
			s.abortf("filter %q missed %v without a gap notice", j.filter, missing)
		}
	}
}

func TestFiltersJoinAndResumeUnderFaultsAndRemovals(t *testing.T) {
	for seed := range *filterSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := DrawConfig(seed)
			config.FaultsDuringStart = false
			if _, err := runScenario(config, nil, runJoinScenario); err != nil {
				t.Error(err)
			}
		})
	}
}
