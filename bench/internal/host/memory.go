package host

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadAvailableMemory returns MemAvailable in bytes.
func ReadAvailableMemory() (uint64, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	information, err := filesystem.Meminfo()
	if err != nil {
		return 0, err
	}
	return *information.MemAvailableBytes, nil
}

// TouchMemory writes to sizeBytes of memory, or to half of what is available if that is less, and frees it.
//
// A hypervisor backs a page of a virtual machine when it is first written. That stalls the writer, and only
// in the first runs after a boot, so the target that happened to run first would pay for the others.
func TouchMemory(sizeBytes uint64) error {
	availableBytes, err := ReadAvailableMemory()
	pageBytes := os.Getpagesize()
	pageCount := int(min(sizeBytes, availableBytes/2)) / pageBytes
	if err != nil || pageCount == 0 {
		return err
	}
	memory, err := unix.Mmap(-1, 0, pageCount*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("map %d pages: %w", pageCount, err)
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages, it only takes longer.
	var writers sync.WaitGroup
	for part := range slices.Chunk(memory, (pageCount/runtime.GOMAXPROCS(0)+1)*pageBytes) {
		writers.Go(func() { TouchPages(part) })
	}
	writers.Wait()
	return unix.Munmap(memory)
}

// TouchPages makes memory resident by overwriting a byte of each page.
func TouchPages(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
}
