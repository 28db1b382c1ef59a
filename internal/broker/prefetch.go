package broker

import (
	"unsafe"

	"github.com/hivelane/hivelane/internal/prefetch"
	"github.com/hivelane/hivelane/internal/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// registerPrefetcher overlaps the cache misses of the frames of one read, which otherwise take most
// of a broker's time (journal/broker-cache-misses.md).
func (b *Broker) registerPrefetcher() {
	topics := &topic.Prefetcher{PrefetchTag: func(tag uint32) { prefetch.Value(b.feeds.get(tag)) }}
	prefetchShard := func(id wire.ShardID) { prefetch.Value((*[64]byte)(unsafe.Pointer(b.shards[id]))) }
	visit := func(id wire.ShardID, command []byte) {
		topics.Add(b.shards[id].state, command)
	}
	b.links.AddPrefetcher(func(frames []byte) {
		b.groups.Prefetch(frames, prefetchShard, visit)
		topics.Flush()
	})
}
