package saved

import "testing"

func TestSpareBuffersAreReusedUpToTheirLimit(t *testing.T) {
	const bufferBytes = 1 << 20
	var store Store
	for range 2 * maxSpareBytes / bufferBytes {
		store.spareBuffers.addRecords([]record{{data: [][]byte{make([]byte, 1, bufferBytes), nil}}})
	}
	byteCount := 0
	for buffer := store.TakeBuffer(); buffer != nil; buffer = store.TakeBuffer() {
		if len(buffer) != 0 {
			t.Errorf("a spare buffer has %d bytes, expected none", len(buffer))
		}
		byteCount += cap(buffer)
	}
	if byteCount != maxSpareBytes {
		t.Errorf("the spare buffers have a capacity of %d bytes, expected %d", byteCount, maxSpareBytes)
	}
}
