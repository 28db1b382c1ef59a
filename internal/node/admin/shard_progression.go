package admin

import "github.com/hivelane/hivelane/internal/wire"

// ShardProgression is the smallest wire.Partition that contains some shards. The zero value is empty.
type ShardProgression struct {
	HasMember bool         `json:"has_member"`
	Member    wire.ShardID `json:"member"`
	// Stride is 0 for a single shard.
	Stride int `json:"stride"`
}

func (p ShardProgression) computeDistance(shard wire.ShardID) int {
	return int(max(p.Member, shard) - min(p.Member, shard))
}

// Merge returns the progression of the shards of both.
func (p ShardProgression) Merge(other ShardProgression) ShardProgression {
	if !p.HasMember {
		return other
	}
	if other.HasMember {
		p.Stride = computeGreatestCommonDivisor(p.computeDistance(other.Member), computeGreatestCommonDivisor(p.Stride, other.Stride))
	}
	return p
}

// Contains reports whether every partition with the merged shards has shard too.
func (p ShardProgression) Contains(shard wire.ShardID) bool {
	return p == p.Merge(ShardProgression{HasMember: true, Member: shard})
}

func computeGreatestCommonDivisor(a, b int) int {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
