package wire

// GapReceipt identifies the removals of a shard that a gap notice has covered, or is 0. It is the RuleDigest of a
// complete RemovalCheck. The removed messages can lie between the surviving ones that follow the notice, so a reader
// that resumes among those gets the notice again unless it presents the receipt. Losing one is therefore safe.
//
// A receipt is valid with the cursor of its notice and with any later one. It travels in the StartOffset of a cursor's span.
type GapReceipt uint64

// gapReceiptFlag is set in every GapReceipt, and in no offset.
const gapReceiptFlag = 1 << 62

// MakeCursorSpan returns the span that states a cursor and its receipt.
func MakeCursorSpan(shard ShardID, cursor ShardCursor, receipt GapReceipt) Span {
	span := MakeEmptySpan(shard, cursor)
	if receipt != 0 {
		span.StartOffset = uint64(receipt)
	}
	return span
}

// GetGapReceipt returns the receipt of a span that states a cursor. Any other span leaves the reader's receipt valid.
func (s Span) GetGapReceipt() (receipt GapReceipt, isCursor bool) {
	if s.StartOffset&gapReceiptFlag != 0 {
		return GapReceipt(s.StartOffset), true
	}
	return 0, s.StartOffset == s.EndOffset
}

// ConvertToCheck returns the check of a reader that has the receipt.
func (r GapReceipt) ConvertToCheck() RemovalCheck {
	if r == 0 {
		return RemovalCheck{}
	}
	return RemovalCheck{RuleDigest: uint64(r), NextSlot: NoRemainingSlot}
}

// GetReceipt returns 0 unless the check is complete.
func (c RemovalCheck) GetReceipt() GapReceipt {
	if !c.IsComplete() {
		return 0
	}
	return GapReceipt(c.RuleDigest)
}

// MakeGapReceipt converts a hash of a shard's removals.
func MakeGapReceipt(hash uint64) GapReceipt {
	return GapReceipt(hash&^provisionalFlag | gapReceiptFlag)
}

// DecodeStart parses the result of a RecordGetOrStart on shard. isAbsent is false if value is the record's.
func DecodeStart(shard ShardID, status Status, position Position, value []byte) (start Span, isAbsent bool) {
	if status != StatusUnknown && len(value) > 0 {
		return Span{}, false
	}
	r := NewReader(value)
	return MakeCursorSpan(shard, ConvertToShardCursor(position), GapReceipt(r.ReadUint64())), true
}

// EncodeResolvedStart returns the value of a RecordGetOrStart with StatusUnknown whose position accounts for the
// archives of earlier generations. It needs Version7.
func EncodeResolvedStart(receipt GapReceipt) []byte {
	return AppendBool(AppendUint64(nil, uint64(receipt)), true)
}

// IsResolvedStart reports whether value is from EncodeResolvedStart.
func IsResolvedStart(value []byte) bool {
	r := NewReader(value)
	r.ReadUint64()
	return r.ReadBool()
}
