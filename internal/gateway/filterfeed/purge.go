package filterfeed

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// purgeLinger batches the announcements of a purge, which has one for each replica of each shard.
const purgeLinger = 10 * time.Millisecond

// Purge describes the messages that a purge has removed.
type Purge struct {
	Filter []byte
	// Ends has, by shard, the cursor after the last of them.
	Ends map[wire.ShardID]wire.ShardCursor
}

// PurgeSink is a Sink that holds messages for an unlimited time.
type PurgeSink interface {
	// DropPurgedMessages may close the subscription.
	DropPurgedMessages(purge *Purge)
}

// HandlePurged passes the body of a wire.Purged to the latest-only subscriptions with a PurgeSink.
func (feeds *Feeds) HandlePurged(body []byte) error {
	var purged wire.Purged
	if err := purged.Decode(body); err != nil {
		return err
	}
	if feeds.purges == nil {
		feeds.purges = make(map[string]*Purge)
		feeds.schedule(purgeLinger, feeds.applyPurges)
	}
	purge := feeds.purges[string(purged.Filter)]
	if purge == nil {
		purge = &Purge{Filter: slices.Clone(purged.Filter), Ends: make(map[wire.ShardID]wire.ShardCursor)}
		feeds.purges[string(purged.Filter)] = purge
	}
	if purge.Ends[purged.Shard].Compare(purged.End) < 0 {
		purge.Ends[purged.Shard] = purged.End
	}
	return nil
}

func (feeds *Feeds) applyPurges() {
	purges, patterns := feeds.purges, slices.Sorted(maps.Keys(feeds.purges))
	feeds.purges = nil
	var holders []*Subscription
	for _, id := range slices.Sorted(maps.Keys(feeds.feedsByID)) {
		for _, s := range feeds.feedsByID[id].subscriptions {
			if s.latest != nil {
				holders = append(holders, s)
			}
		}
	}
	for _, s := range holders {
		for _, pattern := range patterns {
			sink, isHolder := s.sink.(PurgeSink)
			if isHolder && filter.Overlap([]byte(s.feed.filter), purges[pattern].Filter) {
				sink.DropPurgedMessages(purges[pattern])
			}
		}
	}
}
