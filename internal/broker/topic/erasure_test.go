package topic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func (f *fixture) setRules(lifetime time.Duration, patterns ...string) {
	policy := wire.RetentionPolicy{Version: f.GetRetentionVersion() + 1}
	for _, pattern := range patterns {
		policy.Rules = append(policy.Rules, wire.RetentionRule{Filter: pattern, Retention: lifetime})
	}
	status, _, _ := f.Apply(f.now, policy.Append(nil))
	checkEqual(f.t, "status of the policy", status, wire.StatusAcknowledged)
}

func TestExpiredMessagesLeaveNoMemoryBehind(t *testing.T) {
	const messageCount, maxRemainingBytes = 400_000, 64 << 10
	var ledger topic.Ledger
	f := newFixture(t, topic.Config{Ledger: &ledger, Retention: 24 * time.Hour})
	f.setRules(wire.MinRuleRetention, "location/+")
	content := encodeContent("48.2,16.4")
	f.publish("trip", content)
	for index := range messageCount {
		if index%1000 == 0 {
			f.advance(time.Second)
			eraseAll(f.Shard)
			f.messages = nil
		}
		f.publish(fmt.Sprint("location/", index%10), content)
	}
	f.advance(2 * wire.MinRuleRetention)
	eraseAll(f.Shard)
	replicaPool := retention.NewPool(false)
	replica := copyShard(t, f.Shard, topic.Config{Pool: replicaPool})
	eraseAll(replica)
	if max(f.pool.CountUsedBytes(), replicaPool.CountUsedBytes(), ledger.GetTotal(), int64(len(f.AppendSnapshot(nil)))) > maxRemainingBytes {
		t.Errorf("%d bytes are in use, %d on a copy, %d charged and %d in a snapshot, expected at most %d",
			f.pool.CountUsedBytes(), replicaPool.CountUsedBytes(), ledger.GetTotal(), len(f.AppendSnapshot(nil)), maxRemainingBytes)
	}
	checkEqual(t, "messages of another topic", len(replica.Read([]byte("trip"), wire.Position{}, 1, false, nil).Contents), 1)
}

func TestOneErasurePassServesAllRules(t *testing.T) {
	measureCost := func(patterns ...string) int {
		f := newFixture(t, topic.Config{})
		f.setRules(wire.MinRuleRetention, patterns...)
		for index := range 200 {
			f.publish(fmt.Sprint("city/", index%wire.MaxRetentionRuleCount), encodeContent("location"))
			f.publish("trip", encodeContent("status"))
		}
		f.advance(2 * wire.MinRuleRetention)
		return topic.ErasureStepBytes - f.ContinueErasure(topic.ErasureStepBytes)
	}
	var patterns []string
	for index := range wire.MaxRetentionRuleCount {
		patterns = append(patterns, fmt.Sprint("city/", index))
	}
	checkEqual(t, "cost with one rule per topic", measureCost(patterns...), measureCost("city/+"))
}

// publishAndPurge leaves removed and remaining messages interleaved, none of them erased. Some contents are zeros.
func (f *fixture) publishAndPurge(random *rand.Rand) {
	for step := range 900 {
		payload := strings.Repeat(drawValue(random, "x", "\x00", "\x01\x00"), random.IntN(1<<random.IntN(14)))
		f.publish(drawValue(random, "a/0", "a/0", "a/0", "a/1", "b/0", fmt.Sprint("b/", 1+step/100)), encodeContent(payload))
		if step%250 == 249 {
			f.purgeAndMark(drawValue(random, "a/#", "+/0", "b/+", "b/1"))
		}
	}
}

// Each source erases while it is being copied, and the ranges overlap, arrive in any order and end within messages.
func TestBackfillFromSourcesThatEraseAtDifferentPaces(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 2))
		f := newFixture(t, topic.Config{})
		f.publishAndPurge(random)
		shards := []*topic.Shard{f.Shard, copyShard(t, f.Shard, topic.Config{Pool: f.pool})}
		for range 2 {
			replica := topic.New(topic.Config{Generation: testGeneration, Retention: testRetention, Pool: f.pool})
			checkEqual(t, "Restore error", replica.Restore(f.AppendSnapshot(nil)), nil)
			shards = append(shards, replica)
		}
		for shards[2].CountMissingBytes()+shards[3].CountMissingBytes() > 0 {
			drawValue(random, shards[1:]...).ContinueErasure(random.IntN(20_000))
			source, replica := drawValue(random, shards...), drawValue(random, shards[2:]...)
			missingOffset, missingLength := replica.FindMissingRange(1 + random.Uint64N(2*f.GetEndOffset()))
			offset := max(int64(missingOffset)+random.Int64N(missingLength+1)-random.Int64N(2000), 0)
			if heldOffset, heldLength := source.FindHeldRange(uint64(offset), 1+random.Int64N(10_000)); heldLength > 0 {
				copyRange(source, replica, heldOffset, heldLength)
			}
			status := replica.Scan(drawValue(random, f.messages...).Offset, 1, false, func(*topic.Message) {}).Status
			checkEqual(t, "a valid cursor is refused", status == topic.ReadInvalid, false)
		}
		for _, replica := range shards[2:] {
			checkPurgedShard(t, replica, f.messages)
			eraseAll(replica)
			checkPurgedShard(t, replica, f.messages)
		}
	}
}

func TestEveryCursorIsServedAndKnowsItsRemovedMatchesAfterTheErasure(t *testing.T) {
	for seed := range uint64(5) {
		f := newFixture(t, topic.Config{})
		f.publishAndPurge(rand.New(rand.NewPCG(seed, 3)))
		eraseAll(f.Shard)
		for _, pattern := range []string{"#", "a/+", "+/1", "b/2", "b/8", "c/#"} {
			expected := wire.GapNone
			for _, message := range slices.Backward(f.messages) {
				if filter.Match([]byte(pattern), message.Topic) {
					expected = expected.Merge(message.Removal)
				}
				reason, _ := f.FindRemovedMatch(topic.Selector{Filter: []byte(pattern)}, message.Offset, 0)
				checkEqual(t, "FindRemovedMatch("+pattern+")", reason, expected)
				checkEqual(t, "Scan status", f.Scan(message.Offset, 1, false, func(*topic.Message) {}).Status, topic.ReadServed)
			}
		}
	}
}

// The zeros of one reply fill a part of another's range, whose start expires before that reply arrives.
func TestBackfillOfARangeThatHasPartlyExpired(t *testing.T) {
	f := newFixture(t, topic.Config{})
	content := encodeContent(strings.Repeat("x", 3*retention.ChunkBytes))
	f.publish("a/0", content)
	f.advance(testRetention / 2)
	f.publish("a/0", content)
	f.purgeAndMark("a/0")
	eraseAll(f.Shard)
	replica := topic.New(topic.Config{Generation: testGeneration, Retention: testRetention, Pool: f.pool})
	checkEqual(t, "Restore error", replica.Restore(f.AppendSnapshot(nil)), nil)

	copyRange(f.Shard, replica, f.GetEndOffset()-1, 1)
	replica.Apply(f.now+testRetention*3/4, wire.TickCommand)
	copyRange(f.Shard, replica, 0, int64(f.GetEndOffset()-1))
	checkEqual(t, "the first message has expired", replica.GetStartOffset() > 0, true)
	checkEqual(t, "CountMissingBytes()", replica.CountMissingBytes(), 0)
}
