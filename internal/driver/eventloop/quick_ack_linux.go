package eventloop

import "golang.org/x/sys/unix"

// AcknowledgeInput implements stream.InputAcknowledger.
func (c *conn) AcknowledgeInput() {
	if !c.closed && c.ring == nil {
		// If this fails, the kernel's timer sends the acknowledgment.
		_ = unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	}
}
