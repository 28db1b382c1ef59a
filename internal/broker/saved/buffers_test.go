package saved

import "testing"

func TestTakenBufferIsEmptyAndLargeEnough(t *testing.T) {
	for byteCount := range 300 {
		releaseBuffers([]record{{data: [][]byte{make([]byte, byteCount), nil}}})
	}
	for byteCount := range 300 {
		if buffer := TakeBuffer(byteCount); len(buffer) != 0 || cap(buffer) < byteCount {
			t.Errorf("TakeBuffer(%d) has length %d and capacity %d", byteCount, len(buffer), cap(buffer))
		}
	}
}
