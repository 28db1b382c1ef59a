package group

import (
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// With hundreds of members, a gateway has too many shards and strands for the processor's cache, and waiting for them
// takes more of a message's time than anything else.

// maxPrefetchedStrandCount is about the number of cache misses that can overlap.
const maxPrefetchedStrandCount = 16

func (a *attachment) prefetchReader(stage int, shard wire.ShardID) {
	if stage == 0 {
		prefetch.Value(&a.shards[shard])
		return
	}
	switch o := a.shards[shard]; {
	case o == nil:
	case stage == 1:
		prefetch.Value(o)
	default:
		if cap(o.strands) > 0 {
			prefetch.Slice(o.strands[:1])
		}
		if spare := a.member.spareStrands; len(spare) > 0 {
			prefetch.Value(spare[len(spare)-1])
		}
	}
}

// prefetchStrands starts to load the strands of a result's first deliveries, and then their shards.
func (m *Member) prefetchStrands(firstSequence, lastSequence uint64) {
	firstSequence, lastSequence = max(firstSequence, m.retiredCount+1), min(lastSequence, m.getLastSequence())
	if firstSequence > lastSequence {
		return
	}
	lastSequence = min(lastSequence, firstSequence+maxPrefetchedStrandCount-1)
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		if s := m.getDelivery(sequence).strand; s != nil {
			prefetch.Value(s)
		}
	}
	for sequence := firstSequence; sequence <= lastSequence; sequence++ {
		if s := m.getDelivery(sequence).strand; s != nil {
			if o, isOwned := s.source.(*ownedShard); isOwned {
				prefetch.Value(o)
			}
		}
	}
}
