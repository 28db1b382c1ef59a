package node

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A group's progress is in its home shard, and its backlog on the others. So the listing passes a summary of the
// progress from the home's leader to all brokers, as admin.Consumer.Progress.

// maxSummaryTopicCount keeps a summary within one request. A shard with further blocked topics counts from the oldest
// of them, and so includes finished messages.
const maxSummaryTopicCount = 8192

// shardSummary has the cursor of one shard, and those of its blocked topics.
type shardSummary struct {
	id     wire.ShardID
	cursor wire.ShardCursor
	topics map[wire.TopicKey]wire.ShardCursor
}

func encodeProgressSummary(shards iter.Seq2[wire.ShardID, wire.ShardProgress]) string {
	// The first byte tells a group without shards from one that has no coordinator.
	encoded, topicCount := []byte{0}, 0
	var previous wire.Generation
	appendCursor := func(cursor wire.ShardCursor) {
		// Most shards have the same generation.
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(cursor.Generation^previous)), cursor.Offset)
		previous = cursor.Generation
	}
	for id, progress := range shards {
		var topics []wire.BlockedTopic
		for topic := range progress.Topics.All {
			if topicCount++; topicCount <= maxSummaryTopicCount {
				topics = append(topics, topic)
			} else if topic.Cursor.Compare(progress.Cursor) < 0 {
				progress.Cursor = topic.Cursor
			}
		}
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(id)), uint64(len(topics)))
		appendCursor(progress.Cursor)
		for _, topic := range topics {
			encoded = wire.AppendUint64(encoded, uint64(topic.Key))
			appendCursor(topic.Cursor)
		}
	}
	return base64.StdEncoding.EncodeToString(encoded)
}

// progressSummary is sorted by shard. Each broker decodes one for each group every few seconds, so it is no map.
type progressSummary []shardSummary

// findShard returns the zero value for a shard without a summary.
func (p progressSummary) findShard(id wire.ShardID) (summary shardSummary, found bool) {
	if int(id) < len(p) && p[id].id == id {
		return p[id], true // Most summaries have every shard.
	}
	index, found := slices.BinarySearchFunc(p, shardSummary{id: id}, compareShardSummaries)
	if found {
		summary = p[index]
	}
	return summary, found
}

func compareShardSummaries(a, b shardSummary) int { return cmp.Compare(a.id, b.id) }

// decodeProgressSummary returns nil for an empty or malformed text.
func decodeProgressSummary(text string, shardCount int) progressSummary {
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(encoded) == 0 {
		return nil
	}
	r, shards := wire.NewReader(encoded[1:]), make(progressSummary, 0, min(len(encoded), shardCount))
	var generation wire.Generation
	readCursor := func() wire.ShardCursor {
		generation ^= wire.Generation(r.ReadUvarint())
		return wire.ShardCursor{Generation: generation, Offset: r.ReadUvarint()}
	}
	for r.HasMore() {
		id, topicCount := wire.ShardID(r.ReadUvarint()), r.ReadUvarint()
		summary := shardSummary{id: id, cursor: readCursor()}
		if topicCount > 0 {
			summary.topics = make(map[wire.TopicKey]wire.ShardCursor)
		}
		for ; topicCount > 0 && r.HasMore(); topicCount-- {
			key := wire.TopicKey(r.ReadUint64())
			summary.topics[key] = readCursor()
		}
		shards = append(shards, summary)
	}
	slices.SortFunc(shards, compareShardSummaries)
	return shards
}
