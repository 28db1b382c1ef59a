package replica

// CountOutgoingSnapshotBytes returns the size of the snapshot parts that are encoded and not sent yet.
func (s *Set) CountOutgoingSnapshotBytes() (byteCount int64) {
	for _, item := range s.catchUps.items {
		if snapshot := item.follower.snapshot; snapshot != nil {
			byteCount += int64(item.follower.snapshotBytes) - int64(snapshot.sentBytes)
		}
	}
	return byteCount
}
