package generator

import (
	"math"
	"runtime/debug"
	"testing"
)

var garbageSink []byte

func TestSuspendedCollectorRunsOnlyAtTheLimit(t *testing.T) {
	const limitBytes, blockBytes = 64 << 20, 1 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	defer debug.SetMemoryLimit(math.MaxInt64)
	debug.FreeOSMemory()
	suspendCollector(limitBytes/2, limitBytes)
	countAtStart := countCollections()
	allocateGarbage := func(sizeBytes int) (collectionCount int64) {
		for range sizeBytes / blockBytes {
			garbageSink = make([]byte, blockBytes)
		}
		return countCollections() - countAtStart
	}
	if count := allocateGarbage(limitBytes / 2); count != 0 {
		t.Errorf("%d collections at half of the limit, expected 0", count)
	}
	if allocateGarbage(8*limitBytes) == 0 {
		t.Error("no collection at several times the limit")
	}
}
