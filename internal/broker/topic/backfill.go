package topic

// CountMissingBytes returns the size of the ranges that await backfill.
func (s *Shard) CountMissingBytes() int64 { return s.store.CountMissingBytes() }

// FindMissingRange returns the newest range before endOffset that awaits backfill, or length 0. Reads follow
// back links, so filling a range from its end makes messages readable soonest.
func (s *Shard) FindMissingRange(endOffset uint64) (offset uint64, length int64) {
	return s.store.FindMissingRange(endOffset)
}

// AppendRaw appends a range of the message stream to buffer. It returns false if a byte of the range
// is missing, expired or past the end.
func (s *Shard) AppendRaw(buffer []byte, offset uint64, length int) ([]byte, bool) {
	return s.store.AppendRaw(buffer, offset, length)
}

// MayBeErased reports whether a range from offset on may contain or adjoin erased messages.
func (s *Shard) MayBeErased(offset uint64) bool { return offset <= s.removals.endOffset }

// CountAdjoiningZeros returns the lengths of the zeros on either side of a range that AppendRaw can serve, if they
// may be erased messages.
func (s *Shard) CountAdjoiningZeros(offset uint64, length int64) (zeroBytesBefore, zeroBytesAfter uint64) {
	if !s.MayBeErased(offset) {
		return 0, 0
	}
	return s.store.CountZerosBefore(offset), s.store.CountZerosAfter(offset + uint64(length))
}

// WriteRaw stores the results of AppendRaw and CountAdjoiningZeros on another replica. Of the bytes that are not
// missing, it changes only those that the source has erased.
//
// A range can end within a message, whose rest comes from a source that has erased more or less. The adjoining
// zeros make the erasure cover the whole message: a scan would otherwise take a part of its content for a header.
func (s *Shard) WriteRaw(offset uint64, data []byte, zeroBytesBefore, zeroBytesAfter uint64) {
	startOffset, dataEndOffset := offset-zeroBytesBefore, offset+uint64(len(data))
	if startOffset >= s.removals.endOffset {
		s.store.WriteRaw(offset, data)
		return
	}
	s.store.MergeZeros(offset, data)
	s.store.WriteRaw(offset, data)
	s.store.WriteZeros(startOffset, offset)
	s.store.WriteZeros(dataEndOffset, dataEndOffset+zeroBytesAfter)
	// This replica may have no room for the zeros either.
	s.store.PackRange(startOffset, dataEndOffset+zeroBytesAfter)
	s.removals.hasBackfilled = true
}

// AbandonRange stops counting a range that no replica has as missing. Reads still report it.
func (s *Shard) AbandonRange(offset uint64, length int64) { s.store.AbandonRange(offset, length) }

// HasLostMessages reports whether a range of AbandonRange has yet to expire.
func (s *Shard) HasLostMessages() bool { return s.store.HasAbandonedRange() }

// FindHeldRange returns the last contiguous part of a range that AppendRaw can serve, or heldLength 0.
func (s *Shard) FindHeldRange(offset uint64, length int64) (heldOffset uint64, heldLength int64) {
	return s.store.FindHeldRange(offset, length)
}

// FindNextHeldRange is retention.Store.FindNextHeldRange.
func (s *Shard) FindNextHeldRange(offset uint64, maxLength int64, skipsMissing bool) (heldOffset uint64, length int64) {
	return s.store.FindNextHeldRange(offset, maxLength, skipsMissing)
}
