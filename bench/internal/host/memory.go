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

// MemoryReserve is resident memory that is handed back to the kernel just before the servers need it.
//
// A hypervisor backs a page of a virtual machine when it is first written, and may take it back seconds after
// it is freed. A fault on such a huge page stalls the writer for about 5 ms instead of 0.1 ms, so a result would
// depend on what ran before. The kernel reuses the most recently freed pages first.
type MemoryReserve struct {
	mapping       []byte
	releasedBytes int
}

// ReserveMemory makes sizeBytes resident, or half of what is available if that is less.
func ReserveMemory(sizeBytes uint64) (*MemoryReserve, error) {
	availableBytes, err := ReadAvailableMemory()
	if err != nil {
		return nil, err
	}
	pageBytes := os.Getpagesize()
	pageCount := max(int(min(sizeBytes, availableBytes/2))/pageBytes, 1)
	memory, err := unix.Mmap(-1, 0, pageCount*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d pages: %w", pageCount, err)
	}
	// Starting a server would otherwise copy the page tables.
	_ = unix.Madvise(memory, unix.MADV_DONTFORK)
	var writers sync.WaitGroup
	for part := range slices.Chunk(memory, (pageCount/runtime.GOMAXPROCS(0)+1)*pageBytes) {
		writers.Go(func() { TouchHugePages(part) })
	}
	writers.Wait()
	return &MemoryReserve{mapping: memory}, nil
}

// Release frees the reserve up to fraction of its size.
func (r *MemoryReserve) Release(fraction float64) {
	const hugePageBytes = 2 << 20
	if end := min(int(fraction*float64(len(r.mapping)))/hugePageBytes*hugePageBytes, len(r.mapping)); end > r.releasedBytes {
		_ = unix.Madvise(r.mapping[r.releasedBytes:end], unix.MADV_DONTNEED) // Close frees what this leaves.
		r.releasedBytes = end
	}
}

// Close frees the rest. The reserve is unusable afterwards.
func (r *MemoryReserve) Close() { _ = unix.Munmap(r.mapping) }

// TouchHugePages is TouchPages for a large block that starts at a page boundary.
func TouchHugePages(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Without huge pages, it only takes longer.
	TouchPages(memory)
}

// TouchPages makes memory resident by overwriting a byte of each page.
func TouchPages(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
}
