package tcpstate

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Describe returns the lengths of a socket's queues. macOS has no TCP_INFO.
func Describe(descriptor, _ int) string {
	unreadBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NREAD)
	sendQueueBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
	return fmt.Sprintf("inq=%d outq=%d", unreadBytes, sendQueueBytes)
}
