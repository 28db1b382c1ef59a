package control

import (
	"iter"
	"runtime"

	"github.com/hivelane/hivelane/internal/wire"
)

// yieldShardCount shards take up to about 0.3 ms to examine.
const yieldShardCount = 64

// iterateShardIDs returns the IDs of the state's shards. It yields the processor after every yieldShardCount
// of them, because a broker's event loop shares it and the runtime would preempt only after 10 ms.
func (s *State) iterateShardIDs() iter.Seq[wire.ShardID] {
	return func(visit func(wire.ShardID) bool) {
		for index := range s.Shards {
			if index > 0 && index%yieldShardCount == 0 {
				runtime.Gosched()
			}
			if !visit(wire.ShardID(index)) {
				return
			}
		}
	}
}
