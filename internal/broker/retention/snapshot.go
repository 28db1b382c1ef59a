package retention

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxStreamBytes bounds the chunk directory that a snapshot can make a replica allocate.
	maxStreamBytes = 1 << 43
	// maxOffset leaves room for every later append below the overflow of an offset.
	maxOffset = 1 << 62
)

// Append appends the chain for a snapshot.
func (c *Chain) Append(buffer []byte) []byte {
	for _, field := range [...]uint64{c.Sequence, c.headOffset, c.headEntry, c.totalBytes, c.expiredBytes} {
		buffer = wire.AppendUint64(buffer, field)
	}
	return wire.AppendUint32(wire.AppendUint32(buffer, c.spanBytes), c.spanCount)
}

// ReadChain parses the result of Chain.Append.
func ReadChain(r *wire.Reader) Chain {
	return Chain{r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint32(), r.ReadUint32()}
}

// A store's snapshot has everything but the bytes of the message stream: a header, the index entries
// and the time marks. A Read method has no effect if its input is truncated. After another error, the
// caller releases the store.

// AppendSnapshotHeader appends the first part of a snapshot.
func (s *Store) AppendSnapshotHeader(buffer []byte) []byte {
	for _, field := range [...]uint64{s.quotaBytes, uint64(s.markEndsAt), s.messages.start, s.messages.end, s.index.start, uint64(s.CountIndexBytes())} {
		buffer = wire.AppendUint64(buffer, field)
	}
	return buffer
}

// ReadSnapshotHeader starts to fill a new store, with all of its messages missing.
func (s *Store) ReadSnapshotHeader(r *wire.Reader) (indexEntryCount uint64, err error) {
	quotaBytes, markEndsAt := r.ReadUint64(), time.Duration(r.ReadUint64())
	start, end, indexStart, indexBytes := r.ReadUint64(), r.ReadUint64(), r.ReadUint64(), r.ReadUint64()
	if err := r.Finish("snapshot"); err != nil {
		return 0, err
	}
	if start > end || end > maxOffset || end-start > maxStreamBytes || indexStart < indexEntryBytes || indexStart > maxOffset ||
		indexBytes > maxStreamBytes || indexBytes%indexEntryBytes != 0 {
		return 0, fmt.Errorf("%w snapshot: messages span offsets %d to %d and the index has %d bytes from offset %d", wire.ErrMalformed, start, end, indexBytes, indexStart)
	}
	s.SetQuota(quotaBytes)
	s.markEndsAt = markEndsAt
	s.discardBefore(start, indexStart)
	s.messages.end, s.index.end = end, indexStart+indexBytes
	if start < end {
		s.holes, s.restoredEnds = []hole{{start: start, end: end}}, []uint64{end}
	}
	return indexBytes / indexEntryBytes, nil
}

// CountIndexEntries returns the number of unexpired index entries.
func (s *Store) CountIndexEntries() int { return int(s.CountIndexBytes() / indexEntryBytes) }

// AppendIndexEntry appends an index entry for a snapshot. The oldest has the ordinal 0.
func (s *Store) AppendIndexEntry(buffer []byte, ordinal int) []byte {
	return s.index.appendRange(buffer, s.index.start+uint64(ordinal)*indexEntryBytes, indexEntryBytes)
}

// ReadIndexEntry stores the entry of ordinal. Those between it and the previous one are erased.
func (s *Store) ReadIndexEntry(r *wire.Reader, ordinal int) error {
	encoded := r.ReadBytes(indexEntryBytes)
	if encoded == nil || ordinal < s.restoredEntryCount || ordinal >= s.CountIndexEntries() {
		return fmt.Errorf("%w snapshot: index entry %d of %d follows %d entries",
			wire.ErrMalformed, ordinal, s.CountIndexEntries(), s.restoredEntryCount)
	}
	address := s.index.start + uint64(ordinal)*indexEntryBytes
	s.index.writeAt(address, encoded)
	if erasedBytes := uint64(ordinal-s.restoredEntryCount) * indexEntryBytes; erasedBytes > 0 {
		// Later entries can still be written to the chunk of address.
		s.index.packRange(address-erasedBytes, address/ChunkBytes*ChunkBytes)
		s.erasedEntries = append(s.erasedEntries, address-indexEntryBytes)
	}
	s.restoredEntryCount = ordinal + 1
	return nil
}

// FindIndexEntry returns the first ordinal from ordinal on whose entry is not erased, or -1.
func (s *Store) FindIndexEntry(ordinal int) int {
	address := s.index.start + uint64(ordinal)*indexEntryBytes
	if _, found := s.loadIndexEntry(address); !found {
		ordinal += int(s.index.countLeadingZeros(address, s.index.end) / indexEntryBytes)
	}
	if ordinal >= s.CountIndexEntries() {
		return -1
	}
	return ordinal
}

// AppendTimeMarks appends the last part of a snapshot.
func (s *Store) AppendTimeMarks(buffer []byte) []byte {
	buffer = wire.AppendUint32(buffer, uint32(len(s.marks)))
	for _, mark := range s.marks {
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, uint64(mark.expiresAt)), mark.messageOffset), mark.indexOffset)
	}
	return buffer
}

// ReadTimeMarks completes the store.
func (s *Store) ReadTimeMarks(r *wire.Reader) error {
	var marks []timeMark
	previous := timeMark{messageOffset: s.messages.start, indexOffset: s.index.start}
	for count := r.ReadUint32(); count > 0; count-- {
		mark := timeMark{time.Duration(r.ReadUint64()), r.ReadUint64(), r.ReadUint64()}
		if mark.expiresAt <= previous.expiresAt || mark.messageOffset < previous.messageOffset || mark.messageOffset >= s.messages.end ||
			mark.indexOffset < previous.indexOffset || mark.indexOffset > s.index.end {
			return fmt.Errorf("%w snapshot: time mark %+v is out of order or out of range after %+v", wire.ErrMalformed, mark, previous)
		}
		marks, previous = append(marks, mark), mark
	}
	s.marks = marks
	return nil
}

// ContinuesTimeMarks reports whether the store has each time mark of older that has not expired in between.
func (s *Store) ContinuesTimeMarks(older *Store) bool {
	return !slices.ContainsFunc(older.marks, func(mark timeMark) bool {
		return mark.messageOffset >= s.messages.start && !slices.Contains(s.marks, mark)
	})
}

// TakeMessages moves the message bytes of older, an earlier state of the same log, to a store that
// has just read a snapshot.
func (s *Store) TakeMessages(older *Store) {
	start, end := s.messages.start, s.messages.end
	older.discardBefore(start, older.index.start)
	if older.messages.start != start || older.messages.end > end {
		return // older is in fact the later state, and backfill restores its bytes.
	}
	s.holes = older.holes
	if older.messages.end < end {
		s.holes = append(s.holes, hole{start: older.messages.end, end: end})
	}
	s.restoredEnds = append(s.restoredEnds, older.restoredEnds...)
	s.messages.chunks, older.messages.chunks, older.holes = older.messages.chunks, nil, nil
	s.messages.packed, older.messages.packed = older.messages.packed, nil
}
