package topic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A list that omitted a removed redelivery would hide its loss. No list at all only causes a gap notice.
func TestRemovedHeadsHaveEveryRemovedRedeliveryOrNone(t *testing.T) {
	const retention, rememberedCount = time.Minute, 128
	selector := topic.Selector{Filter: []byte("#"), GroupID: []byte(deadLetterGroupID), Key: wire.WholeShardKey}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(t, topic.Config{Retention: retention})
		f.renewGroup(time.Hour)
		var heads []wire.RemovedHead
		var additions [][]byte
		for range 1 + random.IntN(2*rememberedCount) {
			name := []byte(fmt.Sprint("job/", random.IntN(3)))
			additions = append(additions, f.publishFailingMessage(string(name)))
			original, _ := f.Lookup(name)
			heads = append(heads, wire.RemovedHead{
				Key: wire.ComputeTopicKey(name), Digest: wire.ComputeMessageDigest(name, original.Head),
			})
		}
		var offsets []uint64
		snapshotIndex := random.IntN(2 * len(heads))
		firstKnownIndex := len(heads) - rememberedCount
		for index, addition := range additions {
			if index == snapshotIndex {
				checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
				firstKnownIndex = max(firstKnownIndex, index)
			}
			offsets = append(offsets, f.GetEndOffset())
			f.applyExpecting(addition, wire.StatusAcknowledged)
			f.applyExpecting(buildDeadLetterRemoval(wire.DeadLetterRedeliver), wire.StatusAcknowledged)
		}
		// The second step makes the shard forget the topics.
		for _, delay := range []time.Duration{retention + 5*time.Second, 3 * retention} {
			f.advance(delay)
			for index, offset := range offsets {
				listed, expected := f.ListRemovedHeads(selector, offset, len(heads)), heads[index:]
				isExact := len(listed) == len(expected) &&
					!slices.ContainsFunc(expected, func(head wire.RemovedHead) bool { return !slices.Contains(listed, head) })
				if !isExact && (listed != nil || index >= firstKnownIndex) {
					t.Fatalf("seed %d, delay %v, index %d: listed %d heads, expected the last %d redeliveries",
						seed, delay, index, len(listed), len(expected))
				}
			}
		}
	}
}
