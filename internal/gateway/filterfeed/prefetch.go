package filterfeed

import (
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// sinkPrefetchStageCount is the number of calls of a ShardPrefetcher for one message.
const sinkPrefetchStageCount = 3

// ShardPrefetcher is a Sink with state for each shard.
type ShardPrefetcher interface {
	// PrefetchShard starts to load what a message of shard needs. Each stage, from 0, follows the pointers that the
	// previous one has loaded.
	PrefetchShard(stage int, shard wire.ShardID)
}

type upcomingMessage struct {
	sink  ShardPrefetcher
	shard wire.ShardID
}

// prefetchMessages is the link.Prefetcher of live messages. With hundreds of wide feeds, each of a message's entries
// for its shard is a cache miss. It leaves out the subscriptions of a shared feed.
func (feeds *Feeds) prefetchMessages(stage int, frames []wire.RawFrame) (hasNextStage bool) {
	if stage == 0 {
		feeds.listUpcomingMessages(frames)
	}
	for _, upcoming := range feeds.upcoming {
		upcoming.sink.PrefetchShard(stage, upcoming.shard)
	}
	if stage == sinkPrefetchStageCount-1 {
		clear(feeds.upcoming)
		feeds.upcoming = feeds.upcoming[:0]
	}
	return len(feeds.upcoming) > 0
}

func (feeds *Feeds) listUpcomingMessages(frames []wire.RawFrame) {
	for _, frame := range frames {
		if frame.Type != wire.TypeFilterMessage {
			continue
		}
		id, shard := wire.PeekFilterMessage(frame.Body)
		f := feeds.feedsByID[id]
		if f == nil || int(shard) >= feeds.shardCount || !f.partition.Contains(shard) {
			continue
		}
		index := f.partition.GetShardIndex(shard)
		prefetch.Value(&f.shards[index])
		if len(f.subscriptions) != 1 || f.subscriptions[0].isClosed {
			continue
		}
		s := f.subscriptions[0]
		prefetch.Value(&s.cursors[index])
		if sink, hasShardState := s.sink.(ShardPrefetcher); hasShardState {
			feeds.upcoming = append(feeds.upcoming, upcomingMessage{sink, shard})
		}
	}
}
