package retention

import (
	"math"
	"slices"
)

// These entries of byteStream.chunks name no chunk of the pool.
const (
	// zeroChunk has only zeros, or has not been written.
	zeroChunk ChunkID = 0
	// packedChunk is in byteStream.packed.
	packedChunk ChunkID = math.MaxUint32
)

func (id ChunkID) isPooled() bool { return id != zeroChunk && id != packedChunk }

// byteStream holds the bytes [start, end) of an append-only sequence in pooled chunks.
type byteStream struct {
	// tail is the unwritten rest of the last chunk; it may be empty although that chunk has room.
	tail       []byte
	start, end uint64
	pool       *Pool
	// chunks[0] holds the byte at start. The entries that are absent at the end count as zeroChunk.
	chunks []ChunkID
	// packed has the packed chunks, by offset divided by ChunkBytes.
	packed map[uint64][]byte
}

func (s *byteStream) append(data []byte) {
	for {
		copiedBytes := copy(s.tail, data)
		s.tail, s.end, data = s.tail[copiedBytes:], s.end+uint64(copiedBytes), data[copiedBytes:]
		if len(data) == 0 {
			return
		}
		s.tail = s.getWritable(s.end)
	}
}

// writeAt overwrites bytes within [start, end).
func (s *byteStream) writeAt(offset uint64, data []byte) {
	for len(data) > 0 {
		copiedBytes := copy(s.getWritable(offset), data)
		offset, data = offset+uint64(copiedBytes), data[copiedBytes:]
	}
}

// getWritable returns the bytes from offset to the end of its chunk, which it allocates if necessary.
func (s *byteStream) getWritable(offset uint64) []byte {
	index := s.getChunkIndex(offset)
	if index >= len(s.chunks) {
		s.chunks = append(s.chunks, make([]ChunkID, index+1-len(s.chunks))...)
	}
	if !s.chunks[index].isPooled() {
		s.chunks[index] = s.pool.streams.allocate()
		// A chunk that an append begins has no earlier bytes.
		if number := offset / ChunkBytes; number*ChunkBytes < s.end {
			unpackRange(s.pool.streams.getChunk(s.chunks[index]), s.takePacked(number), 0)
		}
	}
	return s.getContiguous(offset)
}

func (s *byteStream) getChunkIndex(offset uint64) int {
	return int(offset/ChunkBytes - s.start/ChunkBytes)
}

func (s *byteStream) getChunkID(offset uint64) ChunkID {
	if index := s.getChunkIndex(offset); index < len(s.chunks) {
		return s.chunks[index]
	}
	return zeroChunk
}

// getContiguous returns the bytes from offset to the end of its chunk, which is pooled.
func (s *byteStream) getContiguous(offset uint64) []byte {
	return s.pool.streams.getChunk(s.chunks[s.getChunkIndex(offset)])[offset%ChunkBytes:]
}

// appendRange appends written bytes to buffer.
func (s *byteStream) appendRange(buffer []byte, offset uint64, length int) []byte {
	buffer = slices.Grow(buffer, length)
	for length > 0 {
		part := buffer[len(buffer):][:min(ChunkBytes-int(offset%ChunkBytes), length)]
		if !s.getChunkID(offset).isPooled() {
			unpackRange(part, s.packed[offset/ChunkBytes], int(offset%ChunkBytes))
		} else {
			copy(part, s.getContiguous(offset))
		}
		buffer, offset, length = buffer[:len(buffer)+len(part)], offset+uint64(len(part)), length-len(part)
	}
	return buffer
}

// viewRange returns written bytes. It copies them to the end of scratch only if they cross a chunk
// boundary or are packed, and returns the extended scratch.
func (s *byteStream) viewRange(scratch []byte, offset uint64, length int) (view, extended []byte) {
	if length > 0 && offset%ChunkBytes+uint64(length) <= ChunkBytes && s.getChunkID(offset).isPooled() {
		return s.getContiguous(offset)[:length:length], scratch
	}
	extended = s.appendRange(scratch, offset, length)
	return extended[len(scratch):len(extended):len(extended)], extended
}

// discardBefore advances start, and end if necessary, to offset. An empty stream holds no chunk.
func (s *byteStream) discardBefore(offset uint64) {
	if offset < s.start {
		return
	}
	chunkCount := min(s.getChunkIndex(offset), len(s.chunks))
	if offset >= s.end {
		chunkCount, s.end, s.tail = len(s.chunks), offset, nil
	}
	for index, id := range s.chunks[:chunkCount] {
		if id.isPooled() {
			s.pool.streams.free(id)
		} else if id == packedChunk {
			s.takePacked(s.start/ChunkBytes + uint64(index))
		}
	}
	s.start, s.chunks = offset, slices.Delete(s.chunks, 0, chunkCount)
	if len(s.chunks) < cap(s.chunks)/4 || len(s.chunks) == 0 {
		s.chunks = append([]ChunkID(nil), s.chunks...)
	}
}
