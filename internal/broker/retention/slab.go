package retention

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// hugePageBytes is the size of an off-heap slab.
	hugePageBytes = 2 << 20
	// heapSlabBytes is small because a simulation creates many pools that hold little.
	heapSlabBytes = 64 << 10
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
