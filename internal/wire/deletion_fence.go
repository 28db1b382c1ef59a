package wire

// An absent record has the zero version both before its creation and after its deletion, so that version cannot keep a
// delayed creation from undoing the deletion. A fence is a RecordVersion that names a point in a shard's log instead.
// It is valid for a key until a RecordDeleteFenced of that key follows it. A RecordSwap with a fence needs a valid one and
// no record, and a RecordPut only a valid one.
//
// A shard remembers a limited number of deletions, and none of another generation. Older fences are invalid for every key.

// fenceFlag is set in the Sequence of a fence.
const fenceFlag = 1 << 62

// IsFence reports whether v is a fence rather than the version of a record.
func (v RecordVersion) IsFence() bool { return v.Sequence&fenceFlag != 0 }

// IsAbsent reports whether v, as the result of a read, means that there is no record.
func (v RecordVersion) IsAbsent() bool { return v.IsZero() || v.IsFence() }

// ConvertToFence returns the fence that directly follows the write of v, for any key of its shard.
func (v RecordVersion) ConvertToFence() RecordVersion {
	return RecordVersion{Epoch: v.Epoch, Sequence: v.Sequence | fenceFlag}
}
