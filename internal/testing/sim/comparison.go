package sim

import (
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// hashReplica covers a replica's snapshot and every message that it serves. It does not use the product's digest.
func hashReplica(state *topic.Shard) uint64 {
	hash := xxhash.New()
	snapshot, _ := state.NewSnapshotWriter().AppendPart(nil, math.MaxInt32)
	_, _ = hash.Write(snapshot) // It never fails.
	state.Scan(state.GetStartOffset(), math.MaxInt32, false, func(message *topic.Message) {
		if message.Content != nil {
			fmt.Fprintln(hash, message.Offset, message.Position, xxhash.Sum64(message.Topic), xxhash.Sum64(message.Content))
		}
	})
	return hash.Sum64()
}

// compareReplicas fails if two complete replicas of a shard differ after the same log entry.
func (s *Simulation) compareReplicas() {
	for id := range wire.ShardID(s.config.ShardCount) {
		var indexes, hashes []uint64
		isAtSameIndex := func() bool {
			indexes = indexes[:0]
			s.visitReplicas(id, func(n *node, _ *assignment.ReplicaReport) {
				n.engine.Broker.InspectReplica(id, func(index uint64, _ *topic.Shard) { indexes = append(indexes, index) })
			})
			return len(slices.Compact(indexes)) == 1 && s.catalog.oracle.isRepaired(id)
		}
		if !s.pollUntil(livenessTimeout, isAtSameIndex) {
			s.abortf("liveness: the replicas of shard %d do not reach the same log index: %s", id, s.catalog.describe())
		}
		s.visitReplicas(id, func(n *node, _ *assignment.ReplicaReport) {
			n.engine.Broker.InspectReplica(id, func(_ uint64, state *topic.Shard) { hashes = append(hashes, hashReplica(state)) })
		})
		// Beyond f, each replica may have given up another range of messages.
		if len(slices.Compact(hashes)) > 1 && !s.catalog.oracle.shards[id].isLossPermitted {
			s.abortf("invariant: the replicas of shard %d differ at log index %d: %s", id, indexes[0], s.catalog.describe())
		}
	}
}
