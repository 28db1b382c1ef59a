package mqtt

import (
	"github.com/hivelane/hivelane/internal/wire"
)

// The key of a pin covers only a filter's first levels (filter.HasExactPinKey), so other topics would give a deeper
// filter gaps. Such a filter also has a record on each of its shards, which makes them track it by its text, as they do
// for a consumer group. The sessions with the same filter and lifetime share that record.

const (
	deepPinKeyPrefix = "mqtt/pin/"
	// deepPinOwner has all these records, so that maxDeepPinCount leaves most of a shard's records to sessions and wills.
	// Beyond it, or on a broker that is short of memory, a filter has only its pin.
	deepPinOwner    = "pin/"
	maxDeepPinCount = 8192
	// maxDeepPinProposalCount limits the unanswered proposals for one wide filter.
	maxDeepPinProposalCount = 16
)

// writeDeepPin calls done later, with false if the write should be repeated before the next renewal.
func (p *pinner) writeDeepPin(pattern []byte, done func(isComplete bool)) {
	s, lifetimeMillis := p.set.client.server, uint64(p.getFilterPinLifetime().Milliseconds())
	record := wire.RecordCommand{
		Operation: wire.RecordPut, Key: append(wire.AppendUint64([]byte(deepPinKeyPrefix), lifetimeMillis), pattern...),
		Owner: []byte(deepPinOwner), MaxOwnedCount: maxDeepPinCount, TimeToLiveMillis: lifetimeMillis, Filter: pattern,
		WillFlags: wire.RecordGrowsOptionally,
	}
	command, partition := record.Append(nil), s.gateway.Cluster.NarrowPartition(pattern, wire.AllShards)
	shardCount := partition.CountShards(s.gateway.Cluster.ShardCount)
	startedCount, finishedCount, isComplete := 0, 0, true
	var proposeNext func()
	finishShard := func(isAnswered bool) {
		isComplete = isComplete && isAnswered
		if finishedCount++; finishedCount == shardCount {
			done(isComplete)
		} else if startedCount < shardCount {
			proposeNext()
		}
	}
	proposeNext = func() {
		shard := partition.GetShard(startedCount)
		// Waiting for a shard without a leader would delay the others.
		if startedCount++; s.gateway.Routes.GetLeader(shard) == nil {
			s.schedule(0, func() { finishShard(false) })
		} else {
			s.propose(shard, command, func(answer result) { finishShard(!answer.isOutage()) })
		}
	}
	for range min(shardCount, maxDeepPinProposalCount) {
		proposeNext()
	}
}
