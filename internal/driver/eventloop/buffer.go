package eventloop

import (
	"math/bits"
	"sync"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// Chunks come in powers of two from 512 B to 4 MiB, which holds the largest frame.
	minChunkShift = 9
	maxChunkShift = 22
	// maxGrowthBytes is where a growing queue stops doubling the size of its chunks.
	maxGrowthBytes = 128 << 10
)

// chunk is a pooled buffer whose bytes from offset on are still needed.
type chunk struct {
	data   []byte
	offset int
	next   *chunk
	// shared is set if data is not the chunk's own.
	shared *sharedPayload
}

var chunkPools [maxChunkShift + 1]sync.Pool

// acquireChunk returns an empty chunk with room for at least capacity bytes.
func acquireChunk(capacity int) *chunk {
	shift := max(minChunkShift, bits.Len(uint(max(capacity, 1)-1)))
	if shift <= maxChunkShift {
		if pooled, ok := chunkPools[shift].Get().(*chunk); ok {
			return pooled
		}
	}
	return &chunk{data: make([]byte, 0, 1<<shift)}
}

func releaseChunk(c *chunk) {
	// The shift rounds down because append may have replaced data with a slice of any capacity.
	if shift := bits.Len(uint(cap(c.data))) - 1; shift >= minChunkShift && shift <= maxChunkShift {
		*c = chunk{data: c.data[:0]}
		chunkPools[shift].Put(c)
	}
}

func (c *chunk) getBytes() []byte { return c.data[c.offset:] }

// appendToChunk returns a chunk that holds the bytes of c, which may be nil, followed by data.
// Capacity doubles, so a frame that arrives in many pieces is copied a constant number of times.
func appendToChunk(c *chunk, data []byte) *chunk {
	if c == nil {
		c = acquireChunk(len(data))
	} else if cap(c.data)-len(c.data) < len(data) {
		larger := acquireChunk(len(c.getBytes()) + len(data))
		larger.data = append(larger.data, c.getBytes()...)
		releaseChunk(c)
		c = larger
	}
	c.data = append(c.data, data...)
	return c
}

// sendQueue is a list of chunks. Queued bytes never move, and an empty queue holds no memory.
type sendQueue struct {
	head, tail *chunk
	byteCount  int
	// discardedBytes is the total that has left the queue.
	discardedBytes uint64
	// expectedBytes is the size of the last write. A chunk with twice that room usually holds the whole
	// next one, which makes its system call cheaper.
	expectedBytes int
	// owner is charged for the chunks, unless it is nil.
	owner stream.BufferOwner
}

func (q *sendQueue) charge(heldBytes, allocatedBytes int) {
	if q.owner != nil {
		q.owner.ChargeBuffers(heldBytes, allocatedBytes)
	}
}

// setOwner charges owner, which may be nil, for a queue that has no owner and no shared payload yet.
func (q *sendQueue) setOwner(owner stream.BufferOwner) {
	q.owner = owner
	for c := q.head; c != nil; c = c.next {
		q.charge(cap(c.data), cap(c.data))
	}
}

// removeOwner reverses setOwner for a queue that has no shared payload.
func (q *sendQueue) removeOwner() {
	for c := q.head; c != nil; c = c.next {
		q.charge(-cap(c.data), -cap(c.data))
	}
	q.owner = nil
}

func (q *sendQueue) hasCapacity(size int) bool {
	return q.tail != nil && cap(q.tail.data)-len(q.tail.data) >= size
}

// reserve returns the last chunk's data, with room for at least size more bytes.
func (q *sendQueue) reserve(size int) []byte {
	if !q.hasCapacity(size) {
		q.appendChunk(acquireChunk(max(size+2*q.expectedBytes, min(3*q.byteCount, maxGrowthBytes))))
	}
	return q.tail.data
}

func (q *sendQueue) appendChunk(added *chunk) {
	q.linkChunk(added)
	q.charge(cap(added.data), cap(added.data))
}

func (q *sendQueue) linkChunk(added *chunk) {
	if q.tail == nil {
		q.head = added
	} else {
		q.tail.next = added
	}
	q.tail = added
}

// commit queues what the caller appended to the result of reserve.
func (q *sendQueue) commit(buffer []byte) {
	q.byteCount += len(buffer) - len(q.tail.data)
	if growth := cap(buffer) - cap(q.tail.data); growth != 0 {
		q.charge(growth, growth)
	}
	q.tail.data = buffer
}

func (q *sendQueue) push(data []byte) { q.commit(append(q.reserve(len(data)), data...)) }

// gather appends the first queued bytes to vectors, up to its capacity and up to maxBytes, and
// returns it with their count.
func (q *sendQueue) gather(vectors [][]byte, maxBytes int) (gathered [][]byte, byteCount int) {
	for c := q.head; c != nil && len(vectors) < cap(vectors) && byteCount < maxBytes; c = c.next {
		if data := c.getBytes(); len(data) > 0 {
			data = data[:min(len(data), maxBytes-byteCount)]
			vectors = append(vectors, data)
			byteCount += len(data)
		}
	}
	return vectors, byteCount
}

// discard removes the first byteCount bytes, and any chunk that is empty then.
func (q *sendQueue) discard(byteCount int) {
	q.byteCount -= byteCount
	q.discardedBytes += uint64(byteCount)
	for q.head != nil {
		first := q.head
		size := len(first.getBytes())
		if byteCount < size {
			first.offset += byteCount
			return
		}
		byteCount -= size
		q.head = first.next
		q.freeChunk(first)
	}
	q.tail = nil
}

func (q *sendQueue) freeChunk(c *chunk) {
	if c.shared != nil {
		q.charge(-cap(c.data), -c.shared.removeReference())
		return
	}
	q.charge(-cap(c.data), -cap(c.data))
	releaseChunk(c)
}

func (q *sendQueue) clear() { q.discard(q.byteCount) }
