package retention

import "slices"

// hole is a range [start, end) of the message stream that this replica lacks.
type hole struct {
	start, end uint64
	// isAbandoned means that no replica has the range, so backfill no longer waits for it.
	isAbandoned bool
}

// replaceHoles passes each part of a hole within [start, end) to replace, which returns the hole to
// keep instead, or false.
func (s *Store) replaceHoles(start, end uint64, replace func(part hole) (hole, bool)) {
	if len(s.holes) == 0 {
		return
	}
	var holes []hole
	keep := func(part hole) {
		last := len(holes) - 1
		switch {
		case part.start >= part.end:
		case last >= 0 && holes[last].end == part.start && holes[last].isAbandoned == part.isAbandoned:
			holes[last].end = part.end
		default:
			holes = append(holes, part)
		}
	}
	for _, whole := range s.holes {
		keep(hole{whole.start, min(whole.end, start), whole.isAbandoned})
		if inside := (hole{max(whole.start, start), min(whole.end, end), whole.isAbandoned}); inside.start < inside.end {
			if replacement, isKept := replace(inside); isKept {
				keep(replacement)
			}
		}
		keep(hole{max(whole.start, end), whole.end, whole.isAbandoned})
	}
	s.holes = holes
}

// countPresentBytes returns how many consecutive bytes from offset on this replica holds.
func (s *Store) countPresentBytes(offset uint64) uint64 {
	if offset < s.messages.start || offset >= s.messages.end {
		return 0
	}
	for _, next := range s.holes {
		if next.end > offset {
			return max(next.start, offset) - offset
		}
	}
	return s.messages.end - offset
}

// HasHoleAfter reports whether a missing or abandoned byte follows offset.
func (s *Store) HasHoleAfter(offset uint64) bool {
	return len(s.holes) > 0 && s.holes[len(s.holes)-1].end > offset
}

// HasAbandonedRange reports whether the stream has a range that no replica had.
func (s *Store) HasAbandonedRange() bool {
	return slices.ContainsFunc(s.holes, func(next hole) bool { return next.isAbandoned })
}

// CountMissingBytes returns the size of the ranges that await backfill.
func (s *Store) CountMissingBytes() (missingBytes int64) {
	for _, next := range s.holes {
		if !next.isAbandoned {
			missingBytes += int64(next.end - next.start)
		}
	}
	return missingBytes
}

// FindMissingRange returns the newest range before endOffset that awaits backfill, or length 0.
func (s *Store) FindMissingRange(endOffset uint64) (offset uint64, length int64) {
	for _, next := range slices.Backward(s.holes) {
		if !next.isAbandoned && next.start < endOffset {
			return next.start, int64(min(next.end, endOffset) - next.start)
		}
	}
	return 0, 0
}

// AppendRaw appends a range of the message stream to buffer, or returns false if a byte of it is absent.
func (s *Store) AppendRaw(buffer []byte, offset uint64, length int) ([]byte, bool) {
	if length < 0 || uint64(length) > s.countPresentBytes(offset) {
		return buffer, false
	}
	return s.messages.appendRange(buffer, offset, length), true
}

// WriteRaw stores the bytes of data that are missing or abandoned, and ignores the others.
func (s *Store) WriteRaw(offset uint64, data []byte) {
	s.replaceHoles(offset, getRangeEnd(offset, int64(len(data))), func(part hole) (hole, bool) {
		s.messages.writeAt(part.start, data[part.start-offset:part.end-offset])
		return hole{}, false
	})
}

// AbandonRange stops waiting for the missing bytes of a range.
func (s *Store) AbandonRange(offset uint64, length int64) {
	s.replaceHoles(offset, getRangeEnd(offset, length), func(part hole) (hole, bool) {
		return hole{part.start, part.end, true}, true
	})
}

// RetryAbandonedRanges makes backfill wait for the abandoned ranges again.
func (s *Store) RetryAbandonedRanges() {
	s.replaceHoles(0, s.messages.end, func(part hole) (hole, bool) { return hole{part.start, part.end, false}, true })
}

// getRangeEnd treats a negative length, or a range that overflows, as empty.
func getRangeEnd(offset uint64, length int64) uint64 {
	return max(offset, offset+uint64(max(length, 0)))
}

// FindHeldRange returns the last contiguous part of a range that this replica holds, or heldLength 0.
func (s *Store) FindHeldRange(offset uint64, length int64) (heldOffset uint64, heldLength int64) {
	start, end := max(offset, s.messages.start), min(getRangeEnd(offset, length), s.messages.end)
	for _, next := range slices.Backward(s.holes) {
		if next.end < end {
			start = max(start, next.end)
			break
		}
		end = min(end, next.start)
	}
	if start >= end {
		return 0, 0
	}
	return start, int64(end - start)
}

// FindNextHeldRange returns the first range from offset on that this replica holds, of at most maxLength. Its length is
// 0 at the end of the stream and, unless skipsMissing is set, at a range that awaits backfill.
func (s *Store) FindNextHeldRange(offset uint64, maxLength int64, skipsMissing bool) (heldOffset uint64, length int64) {
	offset = max(offset, s.messages.start)
	for _, next := range s.holes {
		if next.start <= offset && offset < next.end && (next.isAbandoned || skipsMissing) {
			offset = next.end
		}
	}
	return offset, min(int64(s.countPresentBytes(offset)), maxLength)
}
