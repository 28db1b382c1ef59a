package topic_test

import (
	"bytes"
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

func (f *fixture) purge(pattern string) (purgedBytes int64) {
	f.t.Helper()
	status, position, _ := f.Apply(f.now, (&wire.PurgeCommand{Filter: []byte(pattern)}).Append(nil))
	checkEqual(f.t, "purge status", status, wire.StatusAcknowledged)
	return wire.ConvertToPurgeResult(position).PurgedBytes
}

func eraseAll(shard *topic.Shard) {
	for shard.NeedsErasure() {
		shard.ContinueErasure(topic.ErasureStepBytes)
	}
}

func copyRange(source, replica *topic.Shard, offset uint64, length int64) {
	data, _ := source.AppendRaw(nil, offset, int(length))
	zeroBytesBefore, zeroBytesAfter := source.CountAdjoiningZeros(offset, length)
	replica.WriteRaw(offset, data, zeroBytesBefore, zeroBytesAfter)
}

// copyShard builds a replica from a snapshot and a backfill, newest range first.
func copyShard(t *testing.T, source *topic.Shard, config topic.Config) *topic.Shard {
	config.Generation, config.Retention = testGeneration, testRetention
	replica := topic.New(config)
	checkEqual(t, "Restore error", replica.Restore(source.AppendSnapshot(nil)), nil)
	for replica.CountMissingBytes() > 0 {
		offset, length := replica.FindMissingRange(replica.GetEndOffset())
		partBytes := min(length, 20_000)
		copyRange(source, replica, offset+uint64(length-partBytes), partBytes)
	}
	return replica
}

// checkPurgedShard compares every read with expected, in which the purged messages have their Removal.
func checkPurgedShard(t *testing.T, shard *topic.Shard, expected []topic.Message) {
	t.Helper()
	expected = slices.DeleteFunc(slices.Clone(expected), func(message topic.Message) bool { return message.Offset < shard.GetStartOffset() })
	index := 0
	shard.Scan(shard.GetStartOffset(), 1<<30, false, func(message *topic.Message) {
		checkEqual(t, "Offset", message.Offset, expected[index].Offset)
		if message.IsErasedRange() {
			for ; index < len(expected) && expected[index].Offset < message.EndOffset; index++ {
				checkEqual(t, "an erased message is removed", expected[index].Removal != wire.GapNone, true)
			}
			return
		}
		checkEqual(t, "Removal", message.Removal, expected[index].Removal)
		checkEqual(t, "content is intact", message.Removal != wire.GapNone || bytes.Equal(message.Content, expected[index].Content), true)
		index++
	})
	checkEqual(t, "scanned message count", index, len(expected))
	for _, message := range expected {
		after := wire.Position{Epoch: message.Position.Epoch, Sequence: message.Position.Sequence - 1}
		result := shard.Read(message.Topic, after, 1, false, nil)
		if message.Removal == wire.GapNone {
			checkEqual(t, "gap", result.Gap, wire.GapNone)
			checkEqual(t, "content is intact", bytes.Equal(result.Contents[0], message.Content), true)
			continue
		}
		checkEqual(t, "gap", result.Gap, message.Removal)
		lastPurged := message.Position
		for _, other := range expected {
			if other.Removal != wire.GapNone && bytes.Equal(other.Topic, message.Topic) {
				lastPurged = other.Position
			}
		}
		checkEqual(t, "cursor after the gap", result.Cursor, lastPurged)
	}
}

func TestPurgeRemovesExactlyItsMatchesOnEveryReplica(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		f := newFixture(t, topic.Config{})
		for step := range 600 {
			switch choice := random.IntN(100); {
			case choice < 2:
				f.purgeAndMark([]string{"a/#", "+/1", "b/0", "#"}[random.IntN(4)])
			case choice < 6 && f.NeedsErasure():
				f.ContinueErasure(topic.ErasureStepBytes)
			case choice < 9:
				f.advance(time.Duration(random.Int64N(int64(testRetention / 5))))
			default:
				payload := strings.Repeat(string(rune('A'+step%26)), random.IntN(1<<random.IntN(17)))
				f.publish(fmt.Sprint([]string{"a/", "b/"}[random.IntN(2)], random.IntN(2)), encodeContent(payload))
			}
			if step%100 == 99 {
				checkPurgedShard(t, f.Shard, f.messages)
				replica := copyShard(t, f.Shard, topic.Config{Pool: f.pool})
				eraseAll(replica)
				checkPurgedShard(t, replica, f.messages)
				checkEqual(t, "snapshots are equal", bytes.Equal(replica.AppendSnapshot(nil), f.AppendSnapshot(nil)), true)
				replica.Release()
			}
		}
		f.advance(time.Hour)
		checkEqual(t, "CountUsedBytes()", f.pool.CountUsedBytes(), 0)
	}
}

func TestPurgeFreesInterleavedMessagesRetainedMessagesAndTheQuota(t *testing.T) {
	f := newFixture(t, topic.Config{})
	f.Apply(0, wire.AppendSetQuotaCommand(nil, 3<<20))
	flood, kept := encodeContent(strings.Repeat("x", 600)), encodeContent(strings.Repeat("y", 60))
	for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged; status, _ = f.tryPublish("flood/1", wire.PublishRetain, flood) {
		f.publish("trip", kept)
	}
	f.retain("trip", "")
	previousBytes := f.pool.CountUsedBytes()
	purgedBytes := f.purge("flood/#")
	eraseAll(f.Shard)
	replicaPool := retention.NewPool(false)
	copyShard(t, f.Shard, topic.Config{Pool: replicaPool})
	if usedBytes := max(f.pool.CountUsedBytes(), replicaPool.CountUsedBytes()); usedBytes > previousBytes/4 || purgedBytes < previousBytes*3/4 {
		t.Fatalf("%d of %d bytes are in use after a purge of %d, expected at most a quarter", usedBytes, previousBytes, purgedBytes)
	}
	f.checkRetained("[trip]")
	f.publish("flood/1", flood)
}

func TestPurgeKeepsTheEpochAndThePinOfTopicsWithoutMessages(t *testing.T) {
	f := newFixture(t, topic.Config{})
	for _, name := range []string{"offers/subscribed", "offers/pinned"} {
		f.Apply(0, wire.AppendTouchCommand(nil, []byte(name)))
	}
	f.Apply(0, wire.PinCommand{Filter: []byte("offers/pinned"), Lifetime: time.Hour}.Append(nil))
	f.purge("offers/#")
	f.advance(testRetention)
	checkEqual(t, "CountTopics() after the window", f.CountTopics(), 2)
	f.advance(time.Hour - 2*testRetention)
	checkEqual(t, "CountTopics() before the pin ends", f.CountTopics(), 1)
}

// purgeAndMark also sets the Removal of the matches in f.messages.
func (f *fixture) purgeAndMark(pattern string) {
	f.purge(pattern)
	for index := range f.messages {
		message := &f.messages[index]
		if filter.Match([]byte(pattern), message.Topic) {
			message.Removal = wire.GapPurged
		}
	}
}
