package group

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// Each eviction copies the remaining digests.
func TestDigestsWithDistinctTokensCauseFewEvictions(t *testing.T) {
	late := newLateDigests()
	for number := range uint64(maxDigestCount) {
		late.addDigest(number, 1, wire.Position{Sequence: number + 1})
	}
	for range 2 {
		late.makeRoom(maxDigestCount, wire.Position{Epoch: 1})
	}
	if evictedCount := maxDigestCount - len(late.unread); evictedCount != maxEvictionCount {
		t.Errorf("evictedCount=%d, expected %d", evictedCount, maxEvictionCount)
	}
}

func TestRepeatedDigestAddsOneTopic(t *testing.T) {
	late := newLateDigests()
	for index, key := range []wire.TopicKey{anyTopicKey, 1, 3, listedTopicKey, 5} {
		late.addDigest(7, key, wire.Position{Sequence: uint64(index + 1)})
	}
	if len(late.topicTokens) != 1 || !late.canPass(1, 7) {
		t.Errorf("topicTokens=%v and unread=%v, expected only the key 1", late.topicTokens, late.unread)
	}
}
