package main

import (
	"os"

	"golang.org/x/sys/unix"
)

func countUnreadBytes(pipe *os.File) int64 { return queryByteCount(pipe, unix.TIOCINQ) }

// countUnsentBytes takes a socket or a terminal.
func countUnsentBytes(file *os.File) int64 { return queryByteCount(file, unix.TIOCOUTQ) }

// queryByteCount returns 0 after an error.
func queryByteCount(file *os.File, request uint) int64 {
	var byteCount uint32
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetUint32(int(descriptor), request) })
	}
	return int64(byteCount)
}
