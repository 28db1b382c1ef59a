package saved

import (
	"math/bits"
	"sync"
)

// A broker encodes its whole state once per interval, and that garbage would start a collection every few seconds
// (journal/real-phones.md). So the data of written records is reused. The states of shards differ widely in size, and
// buffers of one size would waste most of their space.

// spareBuffers has a pool of *[]byte for each power of two, whose buffers have at least that capacity.
var spareBuffers [bits.UintSize]sync.Pool

// TakeBuffer returns an empty buffer with room for byteCount bytes, for the data of AppendState or AppendMessages.
func TakeBuffer(byteCount int) []byte {
	shift := bits.Len(uint(max(byteCount, 1) - 1))
	if buffer, found := spareBuffers[shift].Get().(*[]byte); found {
		return (*buffer)[:0]
	}
	return make([]byte, 0, 1<<shift)
}

func releaseBuffers(written []record) {
	for _, next := range written {
		for _, buffer := range next.data {
			if cap(buffer) > 0 {
				spareBuffers[bits.Len(uint(cap(buffer)))-1].Put(&buffer)
			}
		}
	}
}
