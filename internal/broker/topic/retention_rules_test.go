package topic_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// ruleFixture applies each command to a second replica too, and knows each message's earliest and latest expiry.
type ruleFixture struct {
	*fixture
	replica     *topic.Shard
	policy      wire.RetentionPolicy
	policySetAt time.Duration
	publishedAt []time.Duration
}

func (f *ruleFixture) applyToBoth(command []byte) {
	status, _, _ := f.Apply(f.now, command)
	checkEqual(f.t, "status", status, wire.StatusAcknowledged)
	f.replica.Apply(f.now, command)
}

func (f *ruleFixture) findRetention(name []byte) time.Duration {
	shortest := 2 * testRetention
	for _, rule := range f.policy.Rules {
		if filter.Match([]byte(rule.Filter), name) {
			shortest = min(shortest, rule.Retention)
		}
	}
	return shortest
}

// checkRemovals follows a tick. It copies each removal to f.messages, once it has checked its time.
func (f *ruleFixture) checkRemovals() {
	index := 0
	f.Scan(f.GetStartOffset(), 1<<30, false, func(stored *topic.Message) {
		for ; index < len(f.messages) && f.messages[index].Offset < stored.EndOffset; index++ {
			if f.messages[index].Offset >= stored.Offset {
				f.checkRemoval(index, stored.IsErasedRange() || stored.Removal == wire.GapExpired)
			}
		}
	})
}

func (f *ruleFixture) checkRemoval(index int, isRemoved bool) {
	message, publishedAt := &f.messages[index], f.publishedAt[index]
	lifetime, wasRemoved := f.findRetention(message.Topic), message.Removal != wire.GapNone
	isEarly := isRemoved && !wasRemoved && f.now < publishedAt+lifetime
	isLate := !isRemoved && (wasRemoved || f.now > max(publishedAt+lifetime/10, f.policySetAt)+lifetime)
	if isEarly || isLate {
		f.t.Fatalf("at %s, the message of %s from %s has isRemoved=%t under %+v", f.now, message.Topic, publishedAt, isRemoved, f.policy)
	}
	if isRemoved {
		message.Removal = wire.GapExpired
	}
}

func TestRetentionRulesExpireExactlyTheirMatchesOnEveryReplica(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := &ruleFixture{fixture: newFixture(t, topic.Config{})}
		f.replica = copyShard(t, f.Shard, topic.Config{Pool: f.pool})
		for step := range uint64(800) {
			switch choice := random.IntN(200); {
			case choice < 3 || step == 0:
				f.policy, f.policySetAt = wire.RetentionPolicy{Version: step + 1}, f.now
				for _, pattern := range []string{"+/1", "a/#", "b/0"} {
					if random.IntN(2) == 0 {
						f.policy.Rules = append(f.policy.Rules, wire.RetentionRule{Filter: pattern, Retention: wire.MinRuleRetention + time.Duration(random.Int64N(int64(testRetention/4)))})
					}
				}
				f.applyToBoth(f.policy.Append(nil))
				f.applyToBoth((&wire.RetentionPolicy{Version: step}).Append(nil))
			case choice < 4:
				f.now += 2 * testRetention
				f.applyToBoth(wire.TickCommand)
			case choice < 30:
				f.ContinueErasure(topic.ErasureStepBytes)
			case choice < 70:
				f.now += time.Duration(random.Int64N(int64(testRetention / 25)))
				f.applyToBoth(wire.TickCommand)
				f.checkRemovals()
			default:
				name := fmt.Append(nil, []string{"a/", "b/"}[random.IntN(2)], random.IntN(2))
				command := wire.PublishCommand{Producer: 1, PublishHeader: wire.PublishHeader{Counter: step + 1}, Topic: name}
				f.applyToBoth(append(command.Append(nil), encodeContent(strings.Repeat("x", random.IntN(1<<random.IntN(16))))...))
				f.publishedAt = append(f.publishedAt, f.now)
			}
			if step%100 == 99 {
				f.checkRemovals()
				checkEqual(t, "snapshots are equal", bytes.Equal(f.replica.AppendSnapshot(nil), f.AppendSnapshot(nil)), true)
				checkPurgedShard(t, f.Shard, f.messages)
				checkPurgedShard(t, f.replica, f.messages)
				f.replica.Release()
				f.replica = copyShard(t, f.Shard, topic.Config{Pool: f.pool})
				eraseAll(f.replica)
			}
		}
		f.replica.Release()
		f.advance(time.Hour)
		checkEqual(t, "CountUsedBytes()", f.pool.CountUsedBytes(), 0)
	}
}

func TestRetentionRuleFreesInterleavedMessagesAndTheQuota(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.Apply(0, wire.AppendSetQuotaCommand(nil, 3<<20))
	f.Apply(0, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{{Filter: "location/#", Retention: 5 * time.Second}}}).Append(nil))
	location, trip := encodeContent(strings.Repeat("x", 600)), encodeContent(strings.Repeat("y", 60))
	for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged; status, _ = f.tryPublish("location/1", 0, location) {
		f.publish("trip", trip)
	}
	previousBytes, previousCount := f.pool.CountUsedBytes(), f.CountRemovals()
	f.advance(5500 * time.Millisecond)
	eraseAll(f.Shard)
	replicaPool := retention.NewPool(false)
	copyShard(t, f.Shard, topic.Config{Pool: replicaPool})
	var chargedBytes int64
	f.VisitUsage(func(sample topic.UsageSample) { chargedBytes += sample.ByteCount })
	if usedBytes := max(f.pool.CountUsedBytes(), replicaPool.CountUsedBytes(), chargedBytes); usedBytes > previousBytes/4 {
		t.Fatalf("%d of %d bytes are in use or charged after the expiry, expected at most a quarter", usedBytes, previousBytes)
	}
	checkEqual(t, "the expiry holds back a backfill to a lagging replica", f.CountRemovals() > previousCount, true)
	checkEqual(t, "start of a covered filter", fmt.Sprint(f.FindEarliestOffset([]byte("location/+"))), fmt.Sprint(f.GetEndOffset(), 5*time.Second))
	checkEqual(t, "start of a wider filter", fmt.Sprint(f.FindEarliestOffset([]byte("#"))), "0 0s")
	f.publish("location/1", location)
}

func TestRulesAreInTheMemoryAccount(t *testing.T) {
	var patterns []string
	for index := range wire.MaxRetentionRuleCount {
		patterns = append(patterns, fmt.Sprint("city/", index, strings.Repeat("/+", 400), "/#"))
	}
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	fixtures := make([]*fixture, 64)
	for index := range fixtures {
		fixtures[index] = newFixture(t, topic.Config{})
	}
	heapBytes, accountedBytes := -measureHeap(), int64(0)
	for _, f := range fixtures {
		f.setRules(wire.MinRuleRetention, patterns...)
		accountedBytes += f.CountMemoryBytes()
	}
	heapBytes += measureHeap()
	runtime.KeepAlive(fixtures)
	if accountedBytes < heapBytes || accountedBytes > 3*heapBytes {
		t.Errorf("the rules take %d bytes, and MemoryBytes counts %d", heapBytes, accountedBytes)
	}
}
