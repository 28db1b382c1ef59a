package wire

import "slices"

const (
	// GroupTombstonesKey names the GroupTombstones of the groups whose membership records were on the shard.
	GroupTombstonesKey = "group/tombstones"
	// A tombstone is a prefix of a group's ID. A collision only gives a new group a needless notice.
	groupTombstoneBytes = 8
)

// GroupTombstones tells the groups whose records were all evicted from new ones. The oldest comes first.
type GroupTombstones []byte

// Contains reports whether the group with the ID id has a tombstone.
func (t GroupTombstones) Contains(id string) bool { return len(t.Remove(id)) < len(t) }

// Remove returns a copy without the tombstone of id.
func (t GroupTombstones) Remove(id string) (kept GroupTombstones) {
	for tombstone := range slices.Chunk(t, groupTombstoneBytes) {
		if string(tombstone) != id[:groupTombstoneBytes] {
			kept = append(kept, tombstone...)
		}
	}
	return kept
}

// BuildWrite returns the command that stores t.
func (t GroupTombstones) BuildWrite() *RecordCommand {
	return &RecordCommand{
		Operation: RecordPut, Key: []byte(GroupTombstonesKey), Value: t, TimeToLiveMillis: uint64(GroupRecordLifetime.Milliseconds()),
	}
}
