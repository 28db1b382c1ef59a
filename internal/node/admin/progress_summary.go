package admin

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// A group's progress is in its home shard, and its backlog on the others. So the listing passes a summary of the
// progress from the home's leader to the brokers of those shards, as Consumer.Progress.

const (
	// These keep the summary of one shard within maxSummaryPartBytes. An owner has at most half as many blocked topics,
	// and a quarter as many late successes. Further topics count from the oldest of them, and further successes as
	// unfinished.
	maxSummaryTopicCount  = 8192
	maxSummaryDigestCount = 32768
	// maxSummaryPartBytes limits the topics and digests of one request, which has them in base 64.
	maxSummaryPartBytes = 448 << 10
	maxTopicBytes       = 8 + binary.MaxVarintLen32 + binary.MaxVarintLen64
)

// minShardBytes is the shortest encoding of a shard: its ID, topic count, generation, offset and digest count.
const minShardBytes = 5

// ShardSummary has the cursor of one shard, and those of its blocked topics.
type ShardSummary struct {
	id     wire.ShardID
	Cursor wire.ShardCursor
	Topics map[wire.TopicKey]wire.ShardCursor
	// Digests names the messages after those cursors whose success a worker has reported late.
	Digests []uint64
}

// summaryEncoder builds the text that DecodeProgressSummary reads.
type summaryEncoder struct {
	encoded    []byte
	generation wire.Generation
}

// newSummaryEncoder writes a first byte, which tells a group without shards from one that has no coordinator.
func newSummaryEncoder() *summaryEncoder { return &summaryEncoder{encoded: []byte{0}} }

// startShard must be followed by topicCount calls of appendTopic.
func (e *summaryEncoder) startShard(id wire.ShardID, cursor wire.ShardCursor, digests []uint64, topicCount int) {
	e.encoded = binary.AppendUvarint(binary.AppendUvarint(e.encoded, uint64(id)), uint64(topicCount))
	e.appendCursor(cursor)
	e.encoded = binary.AppendUvarint(e.encoded, uint64(len(digests)))
	for _, digest := range digests {
		e.encoded = wire.AppendUint64(e.encoded, digest)
	}
}

func (e *summaryEncoder) appendTopic(key wire.TopicKey, cursor wire.ShardCursor) {
	e.encoded = wire.AppendUint64(e.encoded, uint64(key))
	e.appendCursor(cursor)
}

func (e *summaryEncoder) appendCursor(cursor wire.ShardCursor) {
	// Most shards have the same generation.
	e.encoded = binary.AppendUvarint(e.encoded, uint64(cursor.Generation^e.generation))
	e.encoded, e.generation = binary.AppendUvarint(e.encoded, cursor.Offset), cursor.Generation
}

func (e *summaryEncoder) getText() string { return base64.StdEncoding.EncodeToString(e.encoded) }

// EncodeProgressSummary returns a value for Consumer.Progress. It includes the results that wait for a shard's owner,
// since a group without members has none.
func EncodeProgressSummary(
	shards iter.Seq2[wire.ShardID, wire.ShardProgress], resultsByShard map[wire.ShardID][]wire.RevisedResult,
) string {
	encoder := newSummaryEncoder()
	for id, progress := range shards {
		digests := group.ListStoredDigests(progress.Digests)
		finishedCursors := make(map[wire.TopicKey]wire.ShardCursor)
		for _, result := range resultsByShard[id] {
			for r := wire.NewReader(result.Digests); r.HasMore() && len(digests) < maxSummaryDigestCount; {
				digests = append(digests, r.ReadUint64())
			}
			for topic := range result.Topics.All {
				finishedCursors[topic.Key] = topic.Cursor
			}
		}
		var topics []wire.BlockedTopic
		for topic := range progress.Topics.All {
			if topic.IsRecentDeadLetter() {
				continue
			}
			if cursor := finishedCursors[topic.Key]; cursor.Compare(topic.Cursor) > 0 {
				topic.Cursor = cursor
			}
			if len(topics) < maxSummaryTopicCount {
				topics = append(topics, topic)
			} else if topic.Cursor.Compare(progress.Cursor) < 0 {
				progress.Cursor = topic.Cursor
			}
		}
		encoder.startShard(id, progress.Cursor, digests, len(topics))
		for _, topic := range topics {
			encoder.appendTopic(topic.Key, topic.Cursor)
		}
	}
	return encoder.getText()
}

// encodeShards returns a value for Consumer.Progress that has only the shards in ids.
func (p ProgressSummary) encodeShards(ids []wire.ShardID) string {
	if p == nil {
		return ""
	}
	encoder := newSummaryEncoder()
	encoder.encoded = slices.Grow(encoder.encoded, 2*minShardBytes*min(len(ids), len(p)))
	for _, id := range ids {
		if summary, found := p.FindShard(id); found {
			encoder.startShard(id, summary.Cursor, summary.Digests, len(summary.Topics))
			for key, cursor := range summary.Topics {
				encoder.appendTopic(key, cursor)
			}
		}
	}
	return encoder.getText()
}

// splitProgress divides a Consumer.Progress into values that each fit into a request, and whose backlogs add up to its
// own. Each has some of the shards, and the others with a cursor after all messages.
func splitProgress(text string) (parts []string) {
	if len(text) <= maxSummaryPartBytes {
		return []string{text}
	}
	whole := DecodeProgressSummary(text)
	ids, finished := make([]wire.ShardID, len(whole)), make(ProgressSummary, len(whole))
	for index, summary := range whole {
		ids[index] = summary.id
		finished[index] = ShardSummary{id: summary.id, Cursor: wire.ShardCursor{Generation: math.MaxUint32}}
	}
	part, partBytes := slices.Clone(finished), 0
	for index, summary := range whole {
		shardBytes := maxTopicBytes*len(summary.Topics) + wire.MessageDigestBytes*len(summary.Digests)
		if partBytes += shardBytes; partBytes > maxSummaryPartBytes {
			parts, part, partBytes = append(parts, part.encodeShards(ids)), slices.Clone(finished), shardBytes
		}
		part[index] = summary
	}
	return append(parts, part.encodeShards(ids))
}

// ProgressSummary is sorted by shard. Each broker decodes one for each group every few seconds, so it is no map.
type ProgressSummary []ShardSummary

// FindShard returns the zero value for a shard without a summary.
func (p ProgressSummary) FindShard(id wire.ShardID) (summary ShardSummary, found bool) {
	if int(id) < len(p) && p[id].id == id {
		return p[id], true // Most summaries have every shard.
	}
	index, found := slices.BinarySearchFunc(p, ShardSummary{id: id}, compareShardSummaries)
	if found {
		summary = p[index]
	}
	return summary, found
}

func compareShardSummaries(a, b ShardSummary) int { return cmp.Compare(a.id, b.id) }

// DecodeProgressSummary returns nil for an empty or malformed text.
func DecodeProgressSummary(text string) ProgressSummary {
	return decodeProgressSummary(text, control.MaxShardCount, func(wire.ShardID) bool { return true })
}

// DecodeProgressOfShards is DecodeProgressSummary for only the shards in ids, which is sorted.
func DecodeProgressOfShards(text string, ids []wire.ShardID) ProgressSummary {
	return decodeProgressSummary(text, len(ids), func(id wire.ShardID) bool {
		_, found := slices.BinarySearch(ids, id)
		return found
	})
}

func decodeProgressSummary(text string, maxShardCount int, isSelected func(wire.ShardID) bool) ProgressSummary {
	encoded, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(encoded) == 0 {
		return nil
	}
	r := wire.NewReader(encoded[1:])
	shards := make(ProgressSummary, 0, min(len(encoded)/minShardBytes, maxShardCount))
	var generation wire.Generation
	readCursor := func() wire.ShardCursor {
		generation ^= wire.Generation(r.ReadUvarint())
		return wire.ShardCursor{Generation: generation, Offset: r.ReadUvarint()}
	}
	for r.HasMore() {
		id, topicCount := wire.ShardID(r.ReadUvarint()), r.ReadUvarint()
		summary := ShardSummary{id: id, Cursor: readCursor()}
		for digestCount := r.ReadUvarint(); digestCount > 0 && r.HasMore(); digestCount-- {
			summary.Digests = append(summary.Digests, r.ReadUint64())
		}
		if topicCount > 0 {
			summary.Topics = make(map[wire.TopicKey]wire.ShardCursor)
		}
		for ; topicCount > 0 && r.HasMore(); topicCount-- {
			key := wire.TopicKey(r.ReadUint64())
			summary.Topics[key] = readCursor()
		}
		if isSelected(id) {
			shards = append(shards, summary)
		}
	}
	slices.SortFunc(shards, compareShardSummaries)
	return shards
}
