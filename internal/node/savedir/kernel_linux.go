package savedir

import (
	"os"

	"golang.org/x/sys/unix"
)

func yieldCPU() { _, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

// dropCachedPages lets the next write reuse the pages of a synced file, and makes its next read reach the device.
func dropCachedPages(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
