package retention

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// These calls are only advice: a kernel that refuses them uses small pages and faults each on its first write.

func requestHugePages(mapping []byte, isHuge bool) {
	advice := uintptr(unix.MADV_NOHUGEPAGE)
	if isHuge {
		advice = unix.MADV_HUGEPAGE
	}
	adviseKernel(mapping, advice)
}

func populatePages(memory []byte) { adviseKernel(memory, unix.MADV_POPULATE_WRITE) }

// discardPages skips a system whose pages are larger than a chunk, where it would also zero the neighbors.
func discardPages(memory []byte) {
	if unix.Getpagesize() <= ChunkBytes {
		adviseKernel(memory, unix.MADV_DONTNEED)
	}
}

// adviseKernel makes a raw call, since an ordinary one wakes the runtime's monitor thread (journal/io-model.md).
func adviseKernel(memory []byte, advice uintptr) {
	_, _, _ = unix.RawSyscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), advice)
}
