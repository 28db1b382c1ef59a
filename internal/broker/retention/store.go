// Package retention stores the messages of one shard for the retention window.
//
// A Store is one append-only byte stream of messages in commit order. Its contents depend only on
// the committed commands, so a message has the same offset on every replica, and backfill copies raw
// bytes. Each message links to the previous one of its topic, and a second stream holds a sparse
// index over those links. Both expire from the front, by time marks, without being read.
//
// After a snapshot, ranges of the message stream can be missing. Whatever decides the result of a
// command (the index, the time marks, each topic's Chain) is part of the snapshot and never missing.
//
// A Pool and all of its Stores belong to one goroutine.
package retention

import (
	"encoding/binary"
	"slices"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// maxHeaderBytes bounds a message's header: four unsigned varints, in the order of header's fields.
const maxHeaderBytes = 2*binary.MaxVarintLen32 + 2*binary.MaxVarintLen64

// varintContinuation is a byte of a varint that adds nothing to its value.
const varintContinuation = 0x80

type header struct {
	contentBytes uint64
	topicSlot    uint64
	sequence     uint64
	// backDistance leads to the offset of the topic's previous message.
	backDistance uint64
}

// Chain is one topic's state in a Store. It holds no pointer, and the zero value has no messages.
type Chain struct {
	// Sequence is the number of messages appended so far.
	Sequence   uint64
	headOffset uint64
	// headEntry is the address of the topic's newest index entry.
	headEntry uint64
	// totalBytes counts all content ever appended, and expiredBytes a lower bound of what has expired.
	totalBytes, expiredBytes uint64
	// spanBytes and spanCount cover the messages after headEntry.
	spanBytes, spanCount uint32
}

// timeMark says when the messages from its offsets up to the next mark's expire.
type timeMark struct {
	expiresAt                  time.Duration
	messageOffset, indexOffset uint64
}

// Store holds one shard's messages.
type Store struct {
	// markEndsAt is the log time from which a message needs a new time mark.
	markEndsAt time.Duration
	// quotaBytes limits one topic's stored content, or is 0.
	quotaBytes uint64
	// spanLimitBytes is the size of content after which a topic gets an index entry.
	spanLimitBytes uint32
	messages       byteStream
	index          byteStream
	window         time.Duration
	marks          []timeMark
	// holes are the sorted, disjoint ranges of messages that this replica lacks.
	holes []hole
	// restoredEnds are message boundaries at which Scan can continue after a hole.
	restoredEnds []uint64
	// erasedEntries are the addresses of the erased index entries that have yet to be packed.
	erasedEntries []uint64
	// restoredEntryCount is the progress of reading a snapshot's index.
	restoredEntryCount int
}

// NewStore returns an empty store that keeps each message for 101% to 105% of window.
func NewStore(pool *Pool, window time.Duration) Store {
	return Store{
		spanLimitBytes: maxSpanBytes,
		messages:       byteStream{pool: pool},
		// The index starts above 0, so that the address 0 reads as expired.
		index:  byteStream{pool: pool, start: indexEntryBytes, end: indexEntryBytes},
		window: window,
	}
}

// Release returns all chunks to the pool and leaves the store without messages.
func (s *Store) Release() {
	s.marks, s.markEndsAt, s.erasedEntries = nil, 0, nil
	s.discardBefore(s.messages.end, s.index.end)
}

// GetStartOffset returns the offset of the oldest message that has not expired, or EndOffset.
func (s *Store) GetStartOffset() uint64 { return s.messages.start }

// GetEndOffset returns the offset that the next message will have.
func (s *Store) GetEndOffset() uint64 { return s.messages.end }

// CountIndexBytes returns the size of the unexpired index.
func (s *Store) CountIndexBytes() int64 { return int64(s.index.end - s.index.start) }

// CountDirectoryBytes returns the heap memory that locates the store's chunks.
func (s *Store) CountDirectoryBytes() int64 {
	return 4 * int64(cap(s.messages.chunks)+cap(s.index.chunks))
}

// HotBytes is the size of the first fields of a Store, which each Append uses.
const HotBytes = unsafe.Offsetof(Store{}.messages) + unsafe.Offsetof(byteStream{}.pool)

// HasRoomInChunk reports whether a message of messageBytes fits into the last chunk.
func (s *Store) HasRoomInChunk(messageBytes int) bool { return len(s.messages.tail) >= messageBytes }

// PrefetchChunkList precedes PrefetchTail for a message that does not fit into the last chunk.
func (s *Store) PrefetchChunkList() { prefetch.Value(&s.messages.chunks) }

// PrefetchTail starts to load the first cache lines that an Append will write, given the size of its message. The
// processor detects a longer copy by itself.
func (s *Store) PrefetchTail(messageBytes int) {
	prefetch.Slice(s.messages.tail[:min(len(s.messages.tail), messageBytes, 512)])
	if !s.HasRoomInChunk(messageBytes) {
		chunks := s.messages.chunks
		prefetch.Slice(chunks[len(chunks):min(len(chunks)+1, cap(chunks))])
	}
}

// UpdateTimeMark precedes each Append. A new mark is up to a quarter shorter, by a hash of now.
// Shards that got their first messages together would otherwise expire each later mark together, and stall the broker.
func (s *Store) UpdateTimeMark(now time.Duration) {
	if now >= s.markEndsAt {
		s.addTimeMark(now)
	}
}

func (s *Store) addTimeMark(now time.Duration) {
	length := s.window/25 + 1
	length -= time.Duration(rendezvous.MixBits(uint64(now)) % uint64(length/4+1))
	s.markEndsAt = now + length
	s.marks = append(s.marks, timeMark{s.markEndsAt + s.window + s.window/100, s.messages.end, s.index.end})
}

// Append stores the next message of the topic in topicSlot and returns its offset.
func (s *Store) Append(chain *Chain, topicSlot int, content []byte) (offset uint64) {
	offset = s.messages.end
	if len(content) == 0 {
		// The size takes two bytes, since EraseMessage needs that no header starts with a zero.
		s.messages.append([]byte{varintContinuation})
	}
	chain.Sequence++
	next := header{uint64(len(content)), uint64(topicSlot), chain.Sequence, offset - chain.headOffset}
	if tail := s.messages.tail; len(tail) >= maxHeaderBytes+len(content) {
		messageBytes := next.put(tail)
		messageBytes += copy(tail[messageBytes:], content)
		s.messages.tail, s.messages.end = tail[messageBytes:], s.messages.end+uint64(messageBytes)
	} else {
		var encoded [maxHeaderBytes]byte
		s.messages.append(encoded[:next.put(encoded[:])])
		s.messages.append(content)
	}
	chain.headOffset = offset
	chain.totalBytes += uint64(len(content))
	chain.spanBytes += uint32(len(content))
	chain.spanCount++
	if chain.spanCount >= maxSpanCount || chain.spanBytes >= s.spanLimitBytes {
		s.appendIndexEntry(chain)
	}
	return offset
}

func (h *header) put(buffer []byte) (headerBytes int) {
	headerBytes = binary.PutUvarint(buffer, h.contentBytes)
	headerBytes += binary.PutUvarint(buffer[headerBytes:], h.topicSlot)
	headerBytes += binary.PutUvarint(buffer[headerBytes:], h.sequence)
	return headerBytes + binary.PutUvarint(buffer[headerBytes:], h.backDistance)
}

// decode returns the size of the header at the start of data, or 0 if it is incomplete.
func (h *header) decode(data []byte) (headerBytes int) {
	for _, field := range [...]*uint64{&h.contentBytes, &h.topicSlot, &h.sequence, &h.backDistance} {
		value, fieldBytes := binary.Uvarint(data[headerBytes:])
		if fieldBytes <= 0 {
			return 0
		}
		*field, headerBytes = value, headerBytes+fieldBytes
	}
	return headerBytes
}

// GetNextDeadline returns the log time at which Expire next discards messages.
func (s *Store) GetNextDeadline() time.Duration {
	if len(s.marks) == 0 {
		return stream.Never
	}
	return s.marks[0].expiresAt
}

// Expire discards the messages whose time mark has expired by now.
func (s *Store) Expire(now time.Duration) {
	switch index := slices.IndexFunc(s.marks, func(mark timeMark) bool { return mark.expiresAt > now }); {
	case index < 0:
		s.Release()
	case index > 0:
		s.marks = slices.Delete(s.marks, 0, index)
		s.discardBefore(s.marks[0].messageOffset, s.marks[0].indexOffset)
	}
}

// ExpireBefore discards the messages of the time marks that end by offset, whatever their time.
func (s *Store) ExpireBefore(offset uint64) {
	endOffset := s.messages.end
	for _, mark := range slices.Backward(s.marks) {
		if endOffset <= offset {
			s.Expire(mark.expiresAt)
			return
		}
		endOffset = mark.messageOffset
	}
}

func (s *Store) discardBefore(messageOffset, indexOffset uint64) {
	s.messages.discardBefore(messageOffset)
	s.index.discardBefore(indexOffset)
	s.replaceHoles(0, messageOffset, func(hole) (hole, bool) { return hole{}, false })
	s.restoredEnds = slices.DeleteFunc(s.restoredEnds, func(offset uint64) bool { return offset <= messageOffset })
}

// GetQuotaBytes returns the limit on one topic's stored content, or 0 if there is none.
func (s *Store) GetQuotaBytes() uint64 { return s.quotaBytes }

// SetQuota sets the limit that HasQuota checks.
func (s *Store) SetQuota(quotaBytes uint64) {
	s.quotaBytes, s.spanLimitBytes = quotaBytes, maxSpanBytes
	if quotaBytes != 0 {
		s.spanLimitBytes = uint32(min(maxSpanBytes, quotaBytes/16))
	}
}

// HasQuota reports whether the topic may retain contentBytes more. Expired bytes are subtracted one
// index span at a time, so a topic can be refused up to a sixteenth of the quota early, never late.
func (s *Store) HasQuota(chain *Chain, contentBytes int) bool {
	return s.quotaBytes == 0 || s.isWithinQuota(chain, contentBytes) || s.RecountQuota(chain, contentBytes, 0)
}

func (s *Store) isWithinQuota(chain *Chain, contentBytes int) bool {
	return chain.totalBytes-chain.expiredBytes+uint64(contentBytes) <= s.quotaBytes
}

// CountStoredBytes returns an upper bound of a topic's content from purgedOffset on.
func (s *Store) CountStoredBytes(chain *Chain, purgedOffset uint64) uint64 {
	expiredBytes := chain.totalBytes
	if oldest, found := s.findIndexEntry(chain, 0, purgedOffset); found {
		expiredBytes = oldest.bytesBefore
	} else if chain.headOffset >= max(s.messages.start, purgedOffset) {
		expiredBytes -= uint64(chain.spanBytes)
	}
	return chain.totalBytes - max(chain.expiredBytes, expiredBytes)
}

// RecountQuota is HasQuota for a topic whose messages before purgedOffset no longer count.
func (s *Store) RecountQuota(chain *Chain, contentBytes int, purgedOffset uint64) bool {
	chain.expiredBytes = chain.totalBytes - s.CountStoredBytes(chain, purgedOffset)
	return s.isWithinQuota(chain, contentBytes)
}
