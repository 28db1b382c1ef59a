package host

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugePageHeapBytes covers the heap of a node with several hundred thousand topics.
const hugePageHeapBytes = 512 << 20

const hugePageBlockBytes = 8 << 20

// RequestHugePageHeap asks for transparent huge pages on the addresses that the Go heap uses next.
// Call it once, early. With many topics, a node otherwise spends a fifth of its time in page walks
// (journal/broker-cache-misses.md).
//
// The runtime has no such setting. It does reuse the addresses of a collected block, and the advice
// stays with them. A block of new pages is never touched, so it costs no memory.
func RequestHugePageHeap() {
	for _, block := range allocateBlocks(hugePageHeapBytes, hugePageBlockBytes) {
		// A kernel without transparent huge pages refuses the advice and keeps small pages.
		_ = unix.Madvise(block, unix.MADV_HUGEPAGE)
	}
	// The second cycle also resets the heap goal that the block raised.
	runtime.GC()
	runtime.GC()
}
