package retention

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugePageBytes is the size of an off-heap slab.
	hugePageBytes = 2 << 20
	// heapSlabBytes is small because a simulation creates many pools that hold little.
	heapSlabBytes = 64 << 10

	// A fault on a huge page takes 0.1 ms, but 5 to 10 ms if a hypervisor must first back the page. After one that
	// exceeds maxHugeFaultDuration, the next slowFaultSlabCount slabs for messages have small pages (journal/page-faults.md).
	maxHugeFaultDuration = time.Millisecond
	slowFaultSlabCount   = 1024
	// An arena uses huge pages for messages while it has minHugeSlabCount to maxHugeSlabCount slabs. A smaller one would
	// only waste memory. Each such slab is a mapping of its own, and Linux allows a process 65,530.
	minHugeSlabCount, maxHugeSlabCount = 8, 16 << 10
)

func allocateHeapSlab() slab {
	return slab{memory: make([]byte, heapSlabBytes), populatedCount: heapSlabBytes / ChunkBytes}
}

// mapHugeSlab maps twice a slab's size and uses the aligned part; the rest is never touched and costs
// only address space.
func mapHugeSlab() slab {
	mapping := mapMemory(2 * hugePageBytes)
	requestHugePages(mapping, true)
	padding := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	return slab{memory: mapping[padding:][:hugePageBytes], mapping: mapping, populatedCount: hugePageBytes / ChunkBytes}
}

func mapSmallSlab() slab {
	mapping := mapMemory(hugePageBytes)
	requestHugePages(mapping, false)
	return slab{memory: mapping, mapping: mapping}
}

// pageSizeSelector chooses the page size of an arena's slabs for messages.
type pageSizeSelector struct {
	arena *arena
	// faultPage makes the first page of memory resident, and returns how long that took.
	faultPage func(memory []byte) time.Duration
	// smallSlabCount more slabs have small pages.
	smallSlabCount int
}

func (s *pageSizeSelector) mapSlab() slab {
	if slabCount := s.arena.mapped.Count(); s.smallSlabCount > 0 || slabCount < minHugeSlabCount || slabCount >= maxHugeSlabCount {
		s.smallSlabCount = max(s.smallSlabCount-1, 0)
		return mapSmallSlab()
	}
	mapped := mapHugeSlab()
	if s.faultPage(mapped.memory) > maxHugeFaultDuration {
		s.smallSlabCount = slowFaultSlabCount
	}
	// The kernel would otherwise make discarded chunks resident again.
	requestHugePages(mapped.mapping, false)
	mapped.populatedCount = 0 // The kernel may have had no huge page.
	return mapped
}

func faultPage(memory []byte) time.Duration {
	start := time.Now()
	memory[0] = 1
	return time.Since(start)
}

// mapMemory stops the process when no memory is left, as the Go allocator does.
func mapMemory(sizeBytes int) []byte {
	mapping, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for stored messages: %w", sizeBytes, err))
	}
	return mapping
}

// unmapSlab does nothing for a heap slab, which has no mapping.
func unmapSlab(mapping []byte) {
	if mapping == nil {
		return
	}
	if err := unix.Munmap(mapping); err != nil {
		panic(fmt.Errorf("unmap %d bytes of stored messages: %w", len(mapping), err))
	}
}
