package tcpack

import "syscall"

// DelayAcknowledgments lets the first acknowledgments wait for the answer that follows them, as later ones do. Call it
// before connect, or after listen. If it fails, a connection only takes more packets.
func DelayAcknowledgments(descriptor int) {
	_ = syscall.SetsockoptInt(descriptor, syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
}
