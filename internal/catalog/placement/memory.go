package placement

import "slices"

// Memory describes the room for new replicas. A replica that moves frees nothing, because its old broker keeps
// it until the copy is complete.
type Memory struct {
	// ShardBytes is the size of a complete replica, by shard.
	ShardBytes []int64
	// FreeBytes is what each broker may take in addition to the replicas that Holders gives it. It can be negative.
	FreeBytes []int64
	// Holders lists, for each shard, the brokers whose FreeBytes already allow for a replica of it.
	Holders [][]int
	// HeldBytes is the part of ShardBytes that a broker has without a replica. It may be nil.
	HeldBytes map[Replica]int64

	// HasRefused is a result: Compute sets it if a broker lacked the room for a replica, so that more room could change the placement.
	HasRefused bool
}

// Replica has the indexes of a shard and of a broker.
type Replica struct{ Shard, Broker int }

// getRequiredBytes returns how much of the broker's free memory a replica of shard takes.
func (p *planner) getRequiredBytes(shard, broker int) int64 {
	if p.Memory == nil || slices.Contains(p.Memory.Holders[shard], broker) {
		return 0
	}
	return max(p.Memory.ShardBytes[shard]-p.Memory.HeldBytes[Replica{shard, broker}], 0)
}

func (p *planner) hasRoom(shard, broker int) bool {
	requiredBytes := p.getRequiredBytes(shard, broker)
	if requiredBytes == 0 || p.addedBytes[broker]+requiredBytes <= p.Memory.FreeBytes[broker] {
		return true
	}
	p.Memory.HasRefused = true
	return false
}
