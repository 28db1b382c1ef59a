package subscription

import (
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// FilterCursor tracks a subscription to a filter: one cursor for each shard of its partition that
// has reported one.
type FilterCursor struct {
	partition wire.Partition
	// shards is indexed by wire.Partition.GetShardIndex, and grows on demand.
	shards []wire.ShardCursor
	// receipts has no zero value.
	receipts map[wire.ShardID]wire.GapReceipt
}

// NewFilterCursor returns a FilterCursor without any shard's cursor.
func NewFilterCursor(partition wire.Partition) *FilterCursor {
	return &FilterCursor{partition: partition, receipts: make(map[wire.ShardID]wire.GapReceipt)}
}

// GetPartition returns the partition whose shards the cursor tracks.
func (c *FilterCursor) GetPartition() wire.Partition { return c.partition }

// Clone returns an independent copy.
func (c *FilterCursor) Clone() *FilterCursor {
	return &FilterCursor{partition: c.partition, shards: slices.Clone(c.shards), receipts: maps.Clone(c.receipts)}
}

func (c *FilterCursor) get(shard wire.ShardID) wire.ShardCursor {
	if index := c.partition.GetShardIndex(shard); index < len(c.shards) {
		return c.shards[index]
	}
	return wire.ShardCursor{}
}

// HasShard reports whether shard, which must be in the partition, has a cursor.
func (c *FilterCursor) HasShard(shard wire.ShardID) bool { return c.get(shard).Generation != 0 }

// HasPassed reports whether the cursor of span's shard is at or after its end.
func (c *FilterCursor) HasPassed(span wire.Span) bool { return c.Check(span, true) == Duplicate }

// Check classifies a span. Only a gap notice, or a shard's first span, may start after the cursor.
func (c *FilterCursor) Check(span wire.Span, isGap bool) Verdict {
	switch cursor := c.get(span.Shard); {
	case !c.partition.Contains(span.Shard) || span.Generation == 0:
		return Jump
	case span.GetEnd().Compare(cursor) <= 0:
		return Duplicate
	case !isGap && cursor.Generation != 0 && span.GetStart().Compare(cursor) > 0:
		return Jump
	}
	return Accepted
}

// Advance moves a shard's cursor to the end of span, unless it is further or in another partition.
func (c *FilterCursor) Advance(span wire.Span) {
	if verdict := c.Check(span, true); verdict == Jump || verdict == Duplicate && span.GetEnd() != c.get(span.Shard) {
		return
	}
	if receipt, isCursor := span.GetGapReceipt(); receipt != 0 {
		c.receipts[span.Shard] = receipt
	} else if isCursor {
		delete(c.receipts, span.Shard)
	}
	index := c.partition.GetShardIndex(span.Shard)
	if index >= len(c.shards) {
		c.shards = append(c.shards, make([]wire.ShardCursor, index+1-len(c.shards))...)
	}
	c.shards[index] = span.GetEnd()
}

// AdvanceAll calls Advance for each span.
func (c *FilterCursor) AdvanceAll(spans wire.Spans) {
	for span := range spans.All() {
		c.Advance(span)
	}
}

// ListCursors returns, in shard order, the cursors that differ from those of baseline, which may be nil.
func (c *FilterCursor) ListCursors(baseline *FilterCursor) (cursors wire.Spans) {
	for index, cursor := range c.shards {
		if shard := c.partition.GetShard(index); cursor.Generation != 0 && (baseline == nil || baseline.get(shard) != cursor) {
			cursors = cursors.Add(wire.MakeCursorSpan(shard, cursor, c.receipts[shard]))
		}
	}
	return cursors
}
