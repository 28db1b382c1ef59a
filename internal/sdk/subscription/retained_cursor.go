package subscription

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// RetainedCursor tracks a filter's retained messages until their end marker. It holds each shard's last
// topic or key, or at least wire.AfterAllTopics once the shard's live messages have begun.
type RetainedCursor map[wire.ShardID]string

// AdvanceToRetained processes a retained message, by its topic or its wire.MakeMessageKey.
func (c RetainedCursor) AdvanceToRetained(shard wire.ShardID, topic []byte) Verdict {
	if string(topic) <= c[shard] {
		return Duplicate
	}
	c[shard] = string(topic)
	return Accepted
}

// AdvanceToLive processes a live message, which follows all of its shard's retained messages.
// It accepts a nil receiver.
func (c RetainedCursor) AdvanceToLive(shard wire.ShardID) {
	if c != nil {
		c[shard] = max(c[shard], wire.AfterAllTopics)
	}
}

// FinishShards processes a wire.ProgressRetainedShardEnd. It accepts a nil receiver.
func (c RetainedCursor) FinishShards(ends wire.Spans) {
	for span := range ends.All() {
		if c != nil {
			c[span.Shard] = wire.MakeShardEndKey(span.GetEnd())
		}
	}
}

// EncodeProgress cuts the names if they exceed maxBytes together. A cut name precedes the whole one, so it causes duplicates.
func (c RetainedCursor) EncodeProgress(maxBytes int) (progress wire.RetainedProgress) {
	totalBytes, maxNameBytes := 0, maxBytes
	for _, name := range c {
		totalBytes += wire.RetainedProgressOverheadBytes + len(name)
	}
	if totalBytes > maxBytes {
		maxNameBytes = max(maxBytes/len(c)-wire.RetainedProgressOverheadBytes, 0)
	}
	for _, shard := range slices.Sorted(maps.Keys(c)) {
		progress = progress.Add(shard, wire.CutRetainedKey(c[shard], maxNameBytes))
	}
	return progress
}
