package tcpstate

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Describe returns the lengths of a socket's queues. macOS has no TCP_INFO.
func Describe(descriptor, _ int) string {
	unreadBytes := CountUnreadBytes(descriptor)
	sendQueueBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
	return fmt.Sprintf("inq=%d outq=%d", unreadBytes, sendQueueBytes)
}

// CountUnreadBytes returns the size of a socket's receive queue, or 0 after an error.
func CountUnreadBytes(descriptor int) int {
	byteCount, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
	return byteCount
}
