package retention

import (
	"encoding/binary"
	"math/bits"

	"github.com/hivelane/hivelane/internal/wire"
)

// Offsets are cursors, so the memory of a message in the middle of a stream cannot be freed by moving the
// others. Instead it is overwritten with zeros, and each chunk that has many is replaced by a
// packed one on the heap, which omits them. A chunk of only zeros takes no memory.
// Packing is local to a replica and changes no byte of the stream.
//
// A packed chunk is a series of extents: an offset within the chunk, and AppendBytes16 of the bytes there.
const (
	// An extent ends at an aligned word of zeros.
	wordBytes = 8
	// maxPackedBytes is the size above which packing gains too little.
	maxPackedBytes = ChunkBytes * 7 / 8
	// packedOverheadBytes estimates an entry of byteStream.packed.
	packedOverheadBytes = 64
)

// appendExtents appends the packed form of chunk.
func appendExtents(buffer, chunk []byte) []byte {
	isZero := func(offset int) bool { return binary.LittleEndian.Uint64(chunk[offset:]) == 0 }
	for start := 0; start < len(chunk); start += wordBytes {
		end := start
		for end < len(chunk) && !isZero(end) {
			end += wordBytes
		}
		if end > start {
			// An erased message's header is about one word long, and usually lies in two.
			extentStart := start + bits.TrailingZeros64(binary.LittleEndian.Uint64(chunk[start:]))/8
			extentEnd := end - bits.LeadingZeros64(binary.LittleEndian.Uint64(chunk[end-wordBytes:]))/8
			buffer = wire.AppendBytes16(wire.AppendUint16(buffer, uint16(extentStart)), chunk[extentStart:extentEnd])
		}
		start = end
	}
	return buffer
}

// unpackRange fills target with the bytes of a packed chunk from start on.
func unpackRange(target, packed []byte, start int) {
	clear(target)
	for r := wire.NewReader(packed); r.HasMore(); {
		extentStart, extent := int(r.ReadUint16()), r.ReadBytes16()
		if extentStart >= start+len(target) {
			return
		}
		if extentStart+len(extent) > start {
			copy(target[max(extentStart-start, 0):], extent[max(start-extentStart, 0):])
		}
	}
}

// packRange packs the chunks that overlap a range, except the one that is being appended to.
func (s *byteStream) packRange(start, end uint64) {
	for number := max(start, s.start) / ChunkBytes; number*ChunkBytes < end && number < s.end/ChunkBytes; number++ {
		if s.getChunkID(number * ChunkBytes).isPooled() {
			s.packChunk(number)
		}
	}
}

func (s *byteStream) packChunk(number uint64) {
	pool, id := s.pool, &s.chunks[s.getChunkIndex(number*ChunkBytes)]
	pool.scratch = appendExtents(pool.scratch[:0], pool.streams.getChunk(*id))
	if len(pool.scratch) > maxPackedBytes {
		return
	}
	pool.streams.free(*id)
	if len(pool.scratch) == 0 {
		*id = zeroChunk
		return
	}
	*id = packedChunk
	if s.packed == nil {
		s.packed = make(map[uint64][]byte)
	}
	s.packed[number] = append([]byte(nil), pool.scratch...)
	pool.packedBytes += int64(cap(s.packed[number])) + packedOverheadBytes
}

// takePacked removes and returns a packed chunk, or nil if there is none.
func (s *byteStream) takePacked(number uint64) []byte {
	packed, found := s.packed[number]
	if !found {
		return nil
	}
	s.pool.packedBytes -= int64(cap(packed)) + packedOverheadBytes
	delete(s.packed, number)
	if len(s.packed) == 0 {
		s.packed = nil
	}
	return packed
}
