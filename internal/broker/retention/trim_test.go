package retention

import "testing"

func TestTrimReturnsFreeChunksBetweenUsedOnes(t *testing.T) {
	const chunkCount, keptStride = 4096, 100
	pool := NewPool(true)
	defer pool.Close()
	ids := make([]ChunkID, chunkCount)
	for index := range ids {
		ids[index] = pool.streams.allocate()
		pool.streams.getChunk(ids[index])[0] = 1
	}
	for index, id := range ids {
		if index%keptStride != 0 {
			pool.streams.free(id)
		}
	}
	for range 2 {
		pool.TrimFreeChunks(0)
	}
	if pool.CountResidentBytes() != pool.CountUsedBytes() {
		t.Fatalf("CountResidentBytes() = %d, expected CountUsedBytes() = %d", pool.CountResidentBytes(), pool.CountUsedBytes())
	}
	for index := 0; index < chunkCount; index += keptStride {
		if pool.streams.getChunk(ids[index])[0] != 1 {
			t.Fatalf("chunk %d is in use and was discarded", index)
		}
	}
	pool.streams.allocate()
	if pool.CountResidentBytes() != pool.CountUsedBytes() {
		t.Fatalf("CountResidentBytes() = %d after an allocation, expected %d", pool.CountResidentBytes(), pool.CountUsedBytes())
	}
}
