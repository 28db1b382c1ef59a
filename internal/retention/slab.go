package retention

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapSlab maps twice a slab's size and uses the aligned part; the rest is never touched and costs
// only address space. Like the Go allocator, it stops the process when no memory is left.
func mapSlab() slab {
	mapping, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		panic(fmt.Errorf("map %d bytes for retained messages: %w", 2*hugePageBytes, err))
	}
	requestHugePages(mapping)
	padding := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageBytes
	return slab{memory: mapping[padding:][:hugePageBytes], mapping: mapping}
}

// unmapSlab does nothing for a heap slab, which has no mapping.
func unmapSlab(mapping []byte) {
	if mapping == nil {
		return
	}
	if err := unix.Munmap(mapping); err != nil {
		panic(fmt.Errorf("unmap %d bytes of retained messages: %w", len(mapping), err))
	}
}

func touchPages(memory []byte) {
	for offset := 0; offset < len(memory); offset += os.Getpagesize() {
		memory[offset] = 0
	}
}
