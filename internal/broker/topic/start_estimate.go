package topic

// inheritedTopicBytes is what an heir stores for each topic of a stopped shard, apart from a long name.
const inheritedTopicBytes = topicChargeBytes + restartMarkBytes

// EstimateHeadBytes returns the memory that an heir needs for the shard's topics after a stop. The archive keeps its
// own table meanwhile.
func (s *Shard) EstimateHeadBytes() int64 {
	return int64(s.CountTopics())*inheritedTopicBytes + s.topics.longNameBytes
}
