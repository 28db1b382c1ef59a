package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns 0 after an error.
func countUnreadBytes(pipe *os.File) int64 {
	byteCount, _ := unix.IoctlGetUint32(int(pipe.Fd()), unix.TIOCINQ)
	return int64(byteCount)
}
