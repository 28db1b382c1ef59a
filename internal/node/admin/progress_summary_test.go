package admin

import (
	"maps"
	"reflect"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestProgressSummaryIncludesTheResultsThatWaitForAnOwner(t *testing.T) {
	newCursor := func(offset uint64) wire.ShardCursor { return wire.ShardCursor{Generation: 1, Offset: offset} }
	encodeTopics := func(first, second uint64) wire.BlockedTopics {
		topics := wire.BlockedTopics{}.Add(&wire.BlockedTopic{Key: 1, Cursor: newCursor(first)})
		return topics.Add(&wire.BlockedTopic{Key: 3, Cursor: newCursor(second)})
	}
	progress := map[wire.ShardID]wire.ShardProgress{0: {Cursor: newCursor(90), Topics: encodeTopics(10, 20)}}
	results := map[wire.ShardID][]wire.RevisedResult{0: {
		{CallResult: wire.CallResult{Topics: encodeTopics(50, 5)}},
		{CallResult: wire.CallResult{Digests: wire.AppendUint64(wire.AppendUint64(nil, 7), 8)}},
	}}
	expected := ProgressSummary{{
		Cursor: newCursor(90), Topics: map[wire.TopicKey]wire.ShardCursor{1: newCursor(50), 3: newCursor(20)},
		Digests: []uint64{7, 8},
	}}
	summary := DecodeProgressSummary(EncodeProgressSummary(maps.All(progress), results))
	if !reflect.DeepEqual(summary, expected) {
		t.Errorf("summary = %+v, expected %+v", summary, expected)
	}

	results[0][1].Digests = make([]byte, 2*maxSummaryDigestCount*wire.MessageDigestBytes)
	summary = DecodeProgressSummary(EncodeProgressSummary(maps.All(progress), results))
	if count := len(summary[0].Digests); count != maxSummaryDigestCount {
		t.Errorf("the summary has %d digests, expected the limit of %d", count, maxSummaryDigestCount)
	}
}

func TestProgressSummaryIncludesTheStoredDigests(t *testing.T) {
	// The section of one fencing token has one digest with its topic's key, and no entry for a topic.
	const digest, topicKey = 7, 3
	stored := wire.AppendUint32(wire.AppendPosition(nil, wire.Position{Epoch: 1, Sequence: 1}), 1)
	stored = wire.AppendUint32(wire.AppendUint64(wire.AppendUint64(stored, digest), topicKey), 0)
	progress := map[wire.ShardID]wire.ShardProgress{0: {Digests: stored}}
	summary := DecodeProgressSummary(EncodeProgressSummary(maps.All(progress), nil))
	if expected := (ProgressSummary{{Digests: []uint64{digest}}}); !reflect.DeepEqual(summary, expected) {
		t.Errorf("summary = %+v, expected %+v", summary, expected)
	}
}
