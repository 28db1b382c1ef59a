package retention

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxStreamBytes bounds the chunk directory that a snapshot can make a replica allocate.
	maxStreamBytes = 1 << 39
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

// AppendSnapshot appends everything but the bytes of the message stream.
func (s *Store) AppendSnapshot(buffer []byte) []byte {
	indexBytes := uint64(s.IndexBytes())
	for _, field := range [...]uint64{s.quotaBytes, uint64(s.markEndsAt), s.messages.start, s.messages.end, s.index.start, indexBytes} {
		buffer = wire.AppendUint64(buffer, field)
	}
	buffer = wire.AppendUint32(s.index.appendRange(buffer, s.index.start, int(indexBytes)), uint32(len(s.marks)))
	for _, mark := range s.marks {
		buffer = wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(buffer, uint64(mark.expiresAt)), mark.messageOffset), mark.indexOffset)
	}
	return buffer
}

// ReadSnapshot fills a new store, with all of its messages missing. After an error, the caller
// releases the store.
func (s *Store) ReadSnapshot(r *wire.Reader) error {
	s.SetQuota(r.ReadUint64())
	s.markEndsAt = time.Duration(r.ReadUint64())
	start, end, indexStart := r.ReadUint64(), r.ReadUint64(), r.ReadUint64()
	if start > end || end > maxOffset || end-start > maxStreamBytes || indexStart < indexEntryBytes || indexStart > maxOffset {
		return fmt.Errorf("%w snapshot: messages span offsets %d to %d and the index starts at %d", wire.ErrMalformed, start, end, indexStart)
	}
	s.discardBefore(start, indexStart)
	s.index.append(r.ReadBytes(int(r.ReadUint64())))
	if s.messages.end = end; start < end {
		s.holes, s.restoredEnds = []hole{{start: start, end: end}}, []uint64{end}
	}
	previous := timeMark{messageOffset: start, indexOffset: indexStart}
	for count := r.ReadUint32(); count > 0; count-- {
		mark := timeMark{time.Duration(r.ReadUint64()), r.ReadUint64(), r.ReadUint64()}
		if mark.expiresAt <= previous.expiresAt || mark.messageOffset < previous.messageOffset || mark.messageOffset >= end ||
			mark.indexOffset < previous.indexOffset || mark.indexOffset > s.index.end {
			return fmt.Errorf("%w snapshot: time mark %+v is out of order or out of range after %+v", wire.ErrMalformed, mark, previous)
		}
		s.marks, previous = append(s.marks, mark), mark
	}
	return nil
}

// TakeMessages moves the message bytes of older, an earlier state of the same log, to a store that
// ReadSnapshot has just filled.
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
}
