package ingress

import (
	"encoding/binary"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// shardPrefetchBytes covers what a proposal and its result need of a shardState.
const shardPrefetchBytes = unsafe.Offsetof(shardState{}.abandonedCookie)

// PrefetchShard starts to load the state that a proposal for shard needs.
func (i *Ingress) PrefetchShard(shard wire.ShardID) {
	prefetch.Prefix(&i.shards[shard], shardPrefetchBytes)
}

// prefetchResults is the link.Prefetcher of results. It loads their pending entries, and then their shards.
func (i *Ingress) prefetchResults(stage int, frames []wire.RawFrame) (hasNextStage bool) {
	for _, frame := range frames {
		if frame.Type != wire.TypeResult || len(frame.Body) < 8 {
			continue
		}
		slot := binary.LittleEndian.Uint64(frame.Body) & slotMask
		switch {
		case slot >= uint64(len(i.pending.entries)):
		case stage == 0:
			prefetch.Value(&i.pending.entries[slot])
			hasNextStage = true
		default:
			i.PrefetchShard(i.pending.entries[slot].shard)
		}
	}
	return hasNextStage
}
