package retention

import "bytes"

// An erased message is a range of zeros. No header starts with a zero (see Store.Append), so the
// next message starts at the first byte that is not zero. Every replica has either erased a message as a whole,
// or has its header.

// zeroCutset is the argument with which package bytes trims zeros.
const zeroCutset = "\x00"

// getChunkEnd returns the end of the chunk that has the byte at offset.
func getChunkEnd(offset uint64) uint64 { return (offset/ChunkBytes + 1) * ChunkBytes }

// clearRange overwrites those of the bytes [start, end) with zeros that are within the stream.
func (s *byteStream) clearRange(start, end uint64) {
	start, end = max(start, s.start), min(end, s.end)
	for ; start < end; start = getChunkEnd(start) {
		if s.getChunkID(start) != zeroChunk {
			clear(s.getWritable(start)[:min(getChunkEnd(start), end)-start])
		}
	}
}

// viewPart returns bytes that are valid until the next call on any store of the pool.
func (s *byteStream) viewPart(start, end uint64) (part []byte) {
	part, s.pool.scratch = s.viewRange(s.pool.scratch[:0], start, int(end-start))
	return part
}

// countLeadingZeros returns the number of zeros with which the bytes [start, end) begin.
func (s *byteStream) countLeadingZeros(start, end uint64) uint64 {
	for offset := start; offset < end; offset = getChunkEnd(offset) {
		if s.getChunkID(offset) == zeroChunk {
			continue
		}
		partEnd := min(getChunkEnd(offset), end)
		if rest := bytes.TrimLeft(s.viewPart(offset, partEnd), zeroCutset); len(rest) > 0 {
			return partEnd - uint64(len(rest)) - start
		}
	}
	return end - start
}

// countTrailingZeros returns the number of zeros with which the bytes [start, end) end.
func (s *byteStream) countTrailingZeros(start, end uint64) uint64 {
	for partEnd := end; partEnd > start; {
		offset := max(getChunkEnd(partEnd-1)-ChunkBytes, start)
		if s.getChunkID(offset) != zeroChunk {
			if rest := bytes.TrimRight(s.viewPart(offset, partEnd), zeroCutset); len(rest) > 0 {
				return end - offset - uint64(len(rest))
			}
		}
		partEnd = offset
	}
	return end - start
}

// EraseMessage overwrites a message with zeros, which PackRange then frees. The caller makes sure that nobody
// reads it again.
func (s *Store) EraseMessage(message *Message) {
	s.messages.clearRange(message.offset, message.EndOffset)
}

// PackRange frees the memory of the erased messages in a range of the message stream.
func (s *Store) PackRange(start, end uint64) { s.messages.packRange(start, end) }

// CountZerosAfter returns the number of consecutive zeros that this replica holds from offset on.
func (s *Store) CountZerosAfter(offset uint64) uint64 {
	presentBytes := s.countPresentBytes(offset)
	// At the start of a message, one byte avoids unpacking the rest of its chunk.
	if presentBytes == 0 || s.messages.viewPart(offset, offset+1)[0] != 0 {
		return 0
	}
	return s.messages.countLeadingZeros(offset, offset+presentBytes)
}

// CountZerosBefore returns the number of consecutive zeros that this replica holds before the byte at offset,
// which it holds too.
func (s *Store) CountZerosBefore(offset uint64) uint64 {
	heldOffset, _ := s.FindHeldRange(0, int64(offset+1))
	return s.messages.countTrailingZeros(heldOffset, offset)
}

// WriteZeros stores zeros that another replica holds in [start, end). They replace this replica's own bytes,
// which then belong to a message that the other one has erased.
func (s *Store) WriteZeros(start, end uint64) {
	if start < end {
		s.messages.clearRange(start, end)
		s.replaceHoles(start, end, func(hole) (hole, bool) { return hole{}, false })
	}
}

// MergeZeros clears those of this replica's bytes that are zero in data, the bytes at offset on another replica.
func (s *Store) MergeZeros(offset uint64, data []byte) {
	if _, heldLength := s.FindHeldRange(offset, int64(len(data))); heldLength == 0 {
		return
	}
	end := offset + uint64(len(data))
	for index := bytes.IndexByte(data, 0); index >= 0; index = bytes.IndexByte(data, 0) {
		start := end - uint64(len(data)-index)
		data = bytes.TrimLeft(data[index:], zeroCutset)
		s.messages.clearRange(start, end-uint64(len(data)))
	}
}

// EraseIndexEntries erases a topic's entries whose messages precede removedOffset, so that they read as expired.
// That changes later entries and snapshots, so every replica must call it at the same log entry.
func (s *Store) EraseIndexEntries(chain *Chain, removedOffset uint64) {
	address := chain.headEntry
	if oldest, found := s.findIndexEntry(chain, 0, removedOffset); found {
		address = oldest.previous
	}
	for entry, found := s.loadIndexEntry(address); found; entry, found = s.loadIndexEntry(address) {
		s.index.clearRange(address, address+indexEntryBytes)
		s.erasedEntries = append(s.erasedEntries, address)
		address = entry.previous
	}
}

// NeedsIndexPacking reports whether PackErasedEntry has work.
func (s *Store) NeedsIndexPacking() bool { return len(s.erasedEntries) > 0 }

// PackErasedEntry frees the memory of one erased index entry, and of the others in its chunks.
func (s *Store) PackErasedEntry() {
	s.index.packRange(s.erasedEntries[0], s.erasedEntries[0]+indexEntryBytes)
	s.erasedEntries = s.erasedEntries[1:]
}
