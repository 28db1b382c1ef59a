package topic

import (
	"unsafe"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// EstimateHeirBytes returns what an heir of version adds to the shard's charges after a stop. headBytes is the charge
// for inherited heads, and tableBytes all else. The archive keeps its own topic records meanwhile.
func (s *Shard) EstimateHeirBytes(version int) (tableBytes, headBytes int64) {
	topicCount := int64(s.CountTopics())
	tableBytes = max(s.producers.getMemoryBytes()-int64(s.producers.used.Count())*producerChargeBytes, 0)
	if version < wire.Version7 {
		return tableBytes + s.topics.getMemoryBytes() + s.topics.longNameBytes + topicCount*restartMarkBytes, 0
	}
	// The heads' hash index is as large as that of the records and of the earlier heads. Their last page is not full.
	headBytes = topicCount * inheritedHeadBytes
	heirBytes := topicCount*int64(unsafe.Sizeof(inheritedHead{})) + s.topics.countBucketBytes() +
		s.earlierHeads.getMemoryBytes() + min(topicCount, 1)*retention.ChunkBytes
	return tableBytes + max(heirBytes-headBytes-s.countHeadBytes(), 0), headBytes
}

// CountChargedBytes returns the shard's part of the Ledger apart from the inherited heads. It includes the messages
// that the shard has yet to load.
func (s *Shard) CountChargedBytes() int64 {
	return s.CountChargedTableBytes() + s.streamChargeBytes - s.countHeadBytes()
}

// CountInheritableBytes returns the part of CountChargedBytes that ReleaseInheritance frees.
func (s *Shard) CountInheritableBytes() int64 {
	return s.records.total.bytes + s.retained.total.bytes + s.deadLetters.CountBytes() + s.groups.CountChargedBytes() +
		int64(s.producers.used.Count())*producerChargeBytes
}
