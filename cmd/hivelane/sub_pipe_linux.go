package main

import (
	"os"

	"golang.org/x/sys/unix"
)

// countUnreadBytes returns 0 after an error.
func countUnreadBytes(pipe *os.File) int64 {
	var byteCount uint32
	if raw, err := pipe.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetUint32(int(descriptor), unix.TIOCINQ) })
	}
	return int64(byteCount)
}
