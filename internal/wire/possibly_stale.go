package wire

// A generation that starts after a loss beyond f may lack the last writes of its predecessor. These marks tell the
// readers of what it has inherited. A record has InheritedVersionFlag.

// MarkPossiblyStale sets Content.IsPossiblyStale in the valid encoded content of a retained message, whose replacement
// or removal may have been acknowledged and lost.
func MarkPossiblyStale(encoded []byte) {
	const flagsOffset = 8
	encoded[flagsOffset] |= contentIsPossiblyStale
}

// IncompleteDeduplication is the Value of the Result for an acknowledged or conflicting publish with
// PublishFingerprint, if the shard may have lost the record of an earlier copy.
const IncompleteDeduplication = "incomplete"
