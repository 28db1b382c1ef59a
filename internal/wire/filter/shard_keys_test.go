package filter

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestEveryMatchOfAFilterIsInItsNarrowedPartition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawName := func(levels ...string) string {
		name := make([]string, 1+random.IntN(4))
		for index := range name {
			name[index] = levels[random.IntN(len(levels))]
		}
		return strings.Join(name, "/")
	}
	confinedMatchCount := 0
	for range 500_000 {
		keys, err := wire.ParseShardKeys(drawName("a", "ab", "+"), drawName("a", "ab", "", "+"))
		pattern, topic := drawName("a", "ab", "", "+", "#"), []byte(drawName("a", "ab", ""))
		if err != nil || Validate(pattern) != nil || len(topic) == 0 || !Match([]byte(pattern), topic) {
			continue
		}
		cluster := wire.Cluster{ShardCount: 1024, ShardKeys: keys}
		shard, requested := cluster.FindShard(topic), wire.Partition{Index: random.Uint32N(2), Count: 2}
		narrowed := cluster.NarrowPartition([]byte(pattern), requested)
		if narrowed.Contains(shard) != requested.Contains(shard) || !CanMatchShard(pattern, shard, &cluster) {
			t.Fatalf("with the keys %s, %q reads %+v of %+v, and %q is on shard %d",
				keys, pattern, narrowed, requested, topic, shard)
		}
		if narrowed.CountShards(cluster.ShardCount) == 1 && HasWildcard(pattern) {
			confinedMatchCount++
		}
	}
	if confinedMatchCount < 100 {
		t.Errorf("only %d matches were of a confined wildcard, expected at least 100", confinedMatchCount)
	}
}
