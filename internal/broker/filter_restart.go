package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// After a restart, readers return while some shards still inherit. Such a shard cannot tell yet that a reader has
// missed nothing, and each reader that learned its head would scan it repeatedly until it can. So the broker defers
// the answer for that shard until the inheritance ends, or at the latest until the feed's next watermark.

// shouldDeferFeed takes the cursor that a request has stated.
func (s *shard) shouldDeferFeed(cursor wire.ShardCursor) bool {
	return s.state.AwaitsRestartHistory() && cursor.Generation == s.state.GetStoppedGeneration()
}

func (s *shard) deferFilterShard(entry *filterShard, cursor wire.ShardCursor) {
	table := &s.broker.filters
	s.broker.removeFilterShard(entry)
	entry.epoch, entry.sentOffset, entry.isDeferred = table.epochs[s.id], cursor.Offset, true
	if !s.hasDeferredFeeds {
		s.hasDeferredFeeds, table.deferringShards = true, append(table.deferringShards, s)
	}
}

// checkDeferringShards starts a pass over the feeds if a shard can answer those that it has deferred.
func (b *Broker) checkDeferringShards() {
	table := &b.filters
	table.deferringShards = slices.DeleteFunc(table.deferringShards, func(s *shard) bool {
		if s.hasDeferredFeeds = b.shards[s.id] == s && s.state.AwaitsRestartHistory(); !s.hasDeferredFeeds {
			b.scheduleFeedPass()
		}
		return !s.hasDeferredFeeds
	})
}

// answerDeferredShards opens or refuses the feed's deferred shards. With mayDefer, it skips those that still inherit.
func (b *Broker) answerDeferredShards(f *filterFeed, mayDefer bool) {
	var stated wire.Spans
	for index := range f.shards {
		entry := &f.shards[index]
		if !entry.isDeferred {
			continue
		}
		var cursor wire.ShardCursor
		if s := b.shards[entry.id]; s != nil {
			cursor = wire.ShardCursor{Generation: s.state.GetStoppedGeneration(), Offset: entry.sentOffset}
			if mayDefer && s.shouldDeferFeed(cursor) {
				continue
			}
		}
		b.removeFilterShard(entry)
		stated = stated.Add(wire.MakeEmptySpan(entry.id, cursor))
	}
	if len(stated) > 0 {
		b.addFilterShards(f, stated, false)
		b.compactFilterFeed(f)
	}
}
