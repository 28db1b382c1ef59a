package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const checkpointShardCount = 8

// publishCheckpointRounds stores roundCount messages on each shard, and returns the cursors after each round.
func (c *checkpointClient) publishCheckpointRounds(roundCount int) (rounds []wire.Spans) {
	s := c.sim
	for shard, number := wire.ShardID(0), 0; shard < checkpointShardCount; number++ {
		if topic := fmt.Sprint("trip/", number); s.findShard([]byte(topic)) == shard {
			for range roundCount {
				s.mustPublish(s.clients[0], topic)
			}
			shard++
		}
	}
	ends := c.readMessageEnds()
	slices.SortStableFunc(ends, func(a, b wire.Spans) int { return int(getOnlySpan(a).Shard) - int(getOnlySpan(b).Shard) })
	rounds = make([]wire.Spans, roundCount)
	for index, end := range ends {
		rounds[index%roundCount] = append(rounds[index%roundCount], end...)
	}
	return rounds
}

func getOnlySpan(spans wire.Spans) wire.Span { return slices.Collect(spans.All())[0] }

// startForwardSave makes one attempt of a save that moves no cursor back.
func (c *checkpointClient) startForwardSave(spans wire.Spans) {
	c.results = nil
	c.process.Call(func() {
		cursor := cursors.NewFilterCursor(wire.AllShards)
		state, _ := c.core.SubscribeFilter(checkpointFilter, wire.StartEarliest, checkpointName, cursor, c)
		_ = c.core.SaveCheckpointWithFlags(state, spans, wire.ForwardSaveFlag, nil)
		c.core.Unsubscribe(state)
	})
}

func (c *checkpointClient) expectUnreadCount(when string, expectedCount int) {
	if count := len(c.readMessageEnds()); count != expectedCount {
		c.sim.abortf("%s: %d messages follow the checkpoint, expected %d", when, count, expectedCount)
	}
}

// ignoredResults is an ingress.Sink.
type ignoredResults struct{}

func (ignoredResults) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}
func (ignoredResults) ResumeProposals()                                             {}

// storeVersion5Checkpoint writes each cursor to a record on its own shard, as peer protocol 5 did.
func (s *Simulation) storeVersion5Checkpoint(spans wire.Spans) {
	noSubject := wire.AppendBytes16(nil, "")
	id := sha256.Sum256(wire.AppendBytes16(wire.AppendBytes16(noSubject, checkpointFilter), checkpointName))
	gateway := s.getGateway(0)
	for span := range spans.All() {
		write := wire.RecordCommand{
			Operation: wire.RecordPut, Key: append([]byte(wire.CheckpointPrefix), id[:]...), Value: wire.Spans(nil).Add(span),
		}
		gateway.process.Call(func() {
			gateway.engine.Ingress.Propose(ignoredResults{}, ingress.Tag{}, span.Shard, write.Append(nil))
		})
	}
	s.runFor(100 * time.Millisecond)
}

// A slower instance converts the checkpoint by its save. Its gateway, or the leader of a shard, dies at each step.
func TestCheckpointKeepsItsCursorsThroughAFaultInItsConversion(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 250 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			testScenario(t, func(config *Config) {
				config.ShardCount, config.Retention = checkpointShardCount, time.Hour
			}, func(s *Simulation) {
				c, slower := s.addCheckpointClient(s.getGateway(1)), s.addCheckpointClient(s.getGateway(0))
				rounds := c.publishCheckpointRounds(3)
				s.storeVersion5Checkpoint(rounds[1])
				c.expectUnreadCount("before the conversion", checkpointShardCount)

				victim := chooseOne(s.random, s.getGateway(0), s.findLeader(wire.ShardID(s.random.IntN(checkpointShardCount))))
				slower.startForwardSave(rounds[0])
				s.runFor(delay)
				victim.crash(false)
				s.runFor(2 * time.Second)
				victim.start()
				s.waitUntilRepaired()
				s.runFor(2 * time.Second)
				c.expectUnreadCount("after the fault", checkpointShardCount)

				for range 2 {
					slower.startForwardSave(rounds[0])
					s.runFor(100 * time.Millisecond)
				}
				if len(slower.results) != 1 || slower.results[0] != nil {
					s.abortf("results of the repeated save = %v, expected a success", slower.results)
				}
				c.expectUnreadCount("after the slower instance's save", checkpointShardCount)
				c.mustWrite(rounds[0])
				c.expectUnreadCount("after a backward save", 2*checkpointShardCount)
				c.mustWrite(wire.DeletionCursors)
				c.expectUnreadCount("after the deletion", 3*checkpointShardCount)
			})
		})
	}
}

func (s *Simulation) countRecords(prefix string) (count int) {
	for shard := range wire.ShardID(s.config.ShardCount) {
		state, _ := s.findLeader(shard).engine.Broker.FindLedState(shard)
		for range state.ListRecords(prefix) {
			count++
		}
	}
	return count
}

// Each shard has one replica, so a crash takes a home with it.
func TestCheckpointOutlivesTheLossOfAHome(t *testing.T) {
	testScenario(t, func(config *Config) {
		config.ShardCount, config.ReplicaCount, config.Retention = checkpointShardCount, 1, time.Hour
	}, func(s *Simulation) {
		c := s.addCheckpointClient(s.getGateway(0))
		c.mustWrite(c.publishCheckpointRounds(2)[0])
		if count := s.countRecords("checkpoint"); count != 3 {
			s.abortf("the checkpoint has %d records, expected 3", count)
		}
		var home *node
		for shard := wire.ShardID(0); home == nil; shard++ {
			state, _ := s.findLeader(shard).engine.Broker.FindLedState(shard)
			for range state.ListRecords(wire.CheckpointRecordPrefix) {
				home = s.findLeader(shard)
			}
		}
		expectedCount := 0
		for shard := range wire.ShardID(checkpointShardCount) {
			if s.findLeader(shard) != home {
				expectedCount++
			}
		}
		home.crash(false)
		home.start()
		s.waitUntilRepaired()
		s.runFor(time.Second)
		c.expectUnreadCount("after the loss", expectedCount)
	})
}
