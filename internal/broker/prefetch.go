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
	b.links.AddPrefetcher(func(stage int, frames []wire.RawFrame) bool {
		hasTopicStep := p.topics.Step()
		return b.groups.Prefetch(stage, frames, p) || hasTopicStep
	})
}

// PrefetchShard implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchShard(id wire.ShardID, willApply bool) {
	sizeBytes := unsafe.Offsetof(shard{}.state)
	if willApply {
		sizeBytes += topic.HotBytes
	}
	prefetch.Prefix(p.broker.shards[id], sizeBytes)
}

// PrefetchCommand implements replica.MachinePrefetcher.
func (p *prefetcher) PrefetchCommand(id wire.ShardID, command []byte) {
	// Taking the field's address would read the shard, as a nil check, before it has arrived.
	p.topics.Add((*topic.Shard)(unsafe.Add(unsafe.Pointer(p.broker.shards[id]), unsafe.Offsetof(shard{}.state))), command)
}
