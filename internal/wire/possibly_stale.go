package wire

import "bytes"

// A generation that starts after a loss beyond f may lack the last writes of its predecessor. These marks tell the
// readers of what it has inherited. A record has InheritedVersionFlag.

// MarkPossiblyStale sets Content.IsPossiblyStale in the valid encoded content of a retained message, whose replacement
// or removal may have been acknowledged and lost.
func MarkPossiblyStale(encoded []byte) {
	const flagsOffset = 8
	encoded[flagsOffset] |= contentIsPossiblyStale
}

// The Value of a publish's Result, or that of a RecordReadRetained without a message, lists such marks with commas.
const (
	// IncompleteDeduplication marks an acknowledged or conflicting publish with PublishFingerprint, if the shard may have
	// lost the record of an earlier copy.
	IncompleteDeduplication = "incomplete"
	// PossiblyStaleState marks a read of an absent message, or an acknowledged conditional publish, if the shard may have
	// lost a retained message that would have changed the answer. It needs Version7.
	PossiblyStaleState = "possibly_stale"
)

// AddMark appends mark to a list.
func AddMark(marks []byte, mark string) []byte {
	if len(marks) > 0 {
		marks = append(marks, ',')
	}
	return append(marks, mark...)
}

// HasMark reports whether a list has mark.
func HasMark(marks []byte, mark string) bool { return bytes.Contains(marks, []byte(mark)) }

// lackingListMarker starts a RetainedList with MayLackMessages. No ContinueAfter has that length.
const lackingListMarker = "\xfe\xff"

// MarkLackingList returns a copy of an encoded RetainedList with MayLackMessages.
func MarkLackingList(encoded []byte) []byte { return append([]byte(lackingListMarker), encoded...) }
