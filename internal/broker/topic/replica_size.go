package topic

// EstimateReplicaBytes returns the memory of a complete replica of the shard, whatever this one is missing.
func (s *Shard) EstimateReplicaBytes() int64 {
	replicaBytes, stride := s.MemoryBytes(), 1+len(s.streamCharges)/maxUsageSampleCount
	for index := stride / 2; index < len(s.streamCharges); index += stride {
		replicaBytes += int64(s.streamCharges[index].byteCount) * int64(stride)
	}
	return replicaBytes
}
