package host

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// collectedBlock is global so that it is allocated on the heap.
var collectedBlock []byte

func getPeakResidentBytes(t *testing.T) int64 {
	t.Helper()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Maxrss << 10
}

// checkPeakGrowth calls allocate on a heap that ends with a collected block. The test runs again in a new process,
// because the peak never falls and other tests leave used pages.
func checkPeakGrowth(t *testing.T, allocate func(), maxGrowthBytes int64) {
	t.Helper()
	if !isChildProcess(t) {
		return
	}
	// The first block leaves room for the collector's own allocations, so the second one is the end of the used heap.
	for _, blockBytes := range []int{4 << 20, 8 << 20} {
		collectedBlock = make([]byte, blockBytes)
		collectedBlock[0] = 1
		collectedBlock = nil
		runtime.GC()
	}
	peakBefore := getPeakResidentBytes(t)
	allocate()
	if growth := getPeakResidentBytes(t) - peakBefore; growth > maxGrowthBytes {
		t.Errorf("the peak resident memory grew by %d bytes, expected at most %d", growth, maxGrowthBytes)
	}
}

func TestHugePageHeapStaysUntouchedAfterACollectedBlock(t *testing.T) {
	checkPeakGrowth(t, RequestHugePageHeap, 64<<20)
}

func TestBallastStaysUntouchedAfterACollectedBlock(t *testing.T) {
	checkPeakGrowth(t, ExtendHeapHeadroom, ballastBytes/2)
}
