package topic

// inheritedTopicBytes is what an heir stores for each topic of a stopped shard, apart from a long name.
const inheritedTopicBytes = topicChargeBytes + restartMarkBytes

// EstimateHeadBytes returns the memory that an heir needs for the shard's topics after a stop. The archive keeps its
// own table meanwhile.
func (s *Shard) EstimateHeadBytes() int64 {
	return int64(s.CountTopics())*inheritedTopicBytes + s.topics.longNameBytes
}

// CountChargedBytes returns the shard's part of the Ledger, which includes the messages that it has yet to load.
func (s *Shard) CountChargedBytes() int64 { return s.CountChargedTableBytes() + s.streamChargeBytes }

// CountInheritableBytes returns the part of CountChargedBytes that ReleaseInheritance frees.
func (s *Shard) CountInheritableBytes() int64 {
	return s.records.total.bytes + s.retained.total.bytes + s.deadLetters.CountBytes() + s.groups.CountChargedBytes() +
		int64(s.producers.used.Count())*producerChargeBytes
}
