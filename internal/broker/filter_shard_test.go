package broker

import (
	"math/rand/v2"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFindFilterShardInUnevenLists(t *testing.T) {
	const shardCount = 100
	random := rand.New(rand.NewPCG(1, 0))
	for range 500 {
		start, end, stride := random.IntN(shardCount), random.IntN(shardCount+1), 1+random.IntN(8)
		var shards []filterShard
		var isListed [shardCount]bool
		for id := start; id < end; id += 1 + random.IntN(stride) {
			shards, isListed[id] = append(shards, filterShard{id: wire.ShardID(id)}), true
		}
		for id, expected := range isListed {
			entry := findFilterShard(shards, wire.ShardID(id), shardCount)
			if (entry != nil) != expected || (expected && int(entry.id) != id) {
				t.Fatalf("findFilterShard(%v, %d) = %v, expected found=%t", shards, id, entry, expected)
			}
		}
	}
}
