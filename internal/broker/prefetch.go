package broker

import (
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// prefetcher overlaps the cache misses of the frames of one read, which otherwise take most of a
// broker's time (journal/broker-cache-misses.md).
type prefetcher struct {
	broker *Broker
	topics topic.Prefetcher
}

func (b *Broker) registerPrefetcher() {
	p := &prefetcher{broker: b, topics: topic.Prefetcher{PrefetchTag: func(tag uint32) { prefetch.Value(b.feeds.get(tag)) }}}
	b.groups.SetMachinePrefetcher(p)
	b.links.AddPrefetcher(b.groups.Prefetch)
}

// getState does not take the field's address, which would read the shard as a nil check before it has arrived.
func (p *prefetcher) getState(id wire.ShardID) *topic.Shard {
	return (*topic.Shard)(unsafe.Add(unsafe.Pointer(p.broker.shards[id]), unsafe.Offsetof(shard{}.state)))
}

// PrefetchForProposal implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchForProposal(id wire.ShardID) {
	prefetch.Prefix(p.broker.shards[id], unsafe.Offsetof(shard{}.state))
	topic.PrefetchForProposal(p.getState(id))
}

// PrefetchLookup implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchLookup(id wire.ShardID, lookup uint64) {
	if s := p.broker.shards[id]; s != nil {
		s.state.PrefetchBuckets(topic.RecordHashes(lookup))
	}
}

// PrefetchForApply implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchForApply(id wire.ShardID) {
	prefetch.Prefix(p.broker.shards[id], unsafe.Offsetof(shard{}.state)+topic.HotBytes)
}

// PrefetchCommand implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchCommand(id wire.ShardID, hint uint64, command []byte) {
	p.topics.Add(p.getState(id), topic.Hint(hint), command)
}

// FinishPrefetch implements replica.MachinePrefetcher.
func (p *prefetcher) FinishPrefetch() { p.topics.Run() }

// prefetchSweptFeeds starts to load the feeds and the records of the next topics that maintainFeeds visits.
func (s *shard) prefetchSweptFeeds(topicCount int) {
	const maxTopicCount = 256
	end := min(s.sweepIndex, len(s.feedTags))
	if end <= 0 {
		end = len(s.feedTags)
	}
	tags := s.feedTags[max(end-min(topicCount, maxTopicCount), 0):end]
	for _, tag := range tags {
		prefetch.Value(s.broker.feeds.get(tag))
	}
	for _, tag := range tags {
		s.state.PrefetchSlot(int(s.broker.feeds.get(tag).slot))
	}
}
