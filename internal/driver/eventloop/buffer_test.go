package eventloop

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestSendQueueMatchesByteSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	source := []byte(generateBytes(4, 1<<16))
	var queue sendQueue
	var expected []byte
	for step := range 5000 {
		if random.IntN(3) > 0 {
			start := random.IntN(len(source) / 2)
			data := source[start : start+random.IntN(1<<random.IntN(15))]
			// A size hint that is too small makes append move the chunk.
			queue.commit(append(queue.reserve(random.IntN(2*len(data)+1)), data...))
			expected = append(expected, data...)
			continue
		}
		vectors, byteCount := queue.gather(make([][]byte, 0, 4), 1+random.IntN(1<<16))
		if gathered := bytes.Join(vectors, nil); !bytes.Equal(gathered, expected[:byteCount]) || (byteCount == 0) != (len(expected) == 0) {
			t.Fatalf("step %d: gathered %d bytes that are not the first of %d queued", step, len(gathered), len(expected))
		}
		byteCount = min(byteCount, random.IntN(2*byteCount+1))
		queue.discard(byteCount)
		if expected = expected[byteCount:]; queue.byteCount != len(expected) {
			t.Fatalf("step %d: byteCount = %d, expected %d", step, queue.byteCount, len(expected))
		}
	}
	if queue.clear(); queue != (sendQueue{discardedBytes: queue.discardedBytes}) {
		t.Errorf("cleared queue = %+v, expected no chunk and no byte", queue)
	}
}

func TestAppendToChunkMovesBytesLogarithmicallyOften(t *testing.T) {
	var current *chunk
	moveCount := 0
	for range 1 << 14 {
		previous := current
		if current = appendToChunk(current, make([]byte, 64)); current != previous {
			moveCount++
		}
	}
	if moveCount > 12 || len(current.getBytes()) != 1<<20 {
		t.Errorf("%d moves for %d bytes, expected at most 12 for 1 MiB", moveCount, len(current.getBytes()))
	}
}
