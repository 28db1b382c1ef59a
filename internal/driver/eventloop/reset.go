package eventloop

import (
	"errors"

	"golang.org/x/sys/unix"
)

func isConnectionReset(err error) bool {
	return errors.Is(err, unix.ECONNRESET) || errors.Is(err, unix.EPIPE)
}

// hasPendingInput reports whether there are received bytes that the handler has not consumed.
func (c *conn) hasPendingInput() bool {
	if c.unconsumed != nil {
		return true
	}
	return hasSocketInput(c.descriptor)
}

func hasSocketInput(descriptor int) bool {
	var first [1]byte
	byteCount, _, _ := unix.Recvfrom(descriptor, first[:], unix.MSG_PEEK)
	return byteCount > 0
}

// handleReset leaves the close to the read that reaches the end of the input. A client that closes
// with unread deliveries resets the connection, and its last requests may still be in the socket.
func (c *conn) handleReset() {
	c.isReset, c.flow.IsBlocked = true, false
	c.discardOutput()
	c.handleEvents(eventReadable | eventHangUp)
}

func (c *conn) discardOutput() {
	c.abandonedBytes += c.CountQueuedBytes()
	c.queue.clear()
	if c.codec != nil {
		c.codec.encoded.clear()
	}
}

// ResetOnClose implements stream.Resetter.
func (c *conn) ResetOnClose() {
	if !c.closed && c.ring == nil {
		c.resetsOnClose = true
		c.updateLinger()
	}
}

// SetResetOnCrash implements stream.CrashResetter.
func (c *conn) SetResetOnCrash(isEnabled bool) {
	if isEnabled != c.resetsOnCrash && !c.closed && c.codec != nil && c.codec.tls != nil && c.codec.websocket == nil {
		c.resetsOnCrash = isEnabled
		c.updateLinger()
	}
}

func (c *conn) updateLinger() {
	var linger unix.Linger
	if c.resetsOnClose || c.resetsOnCrash {
		linger.Onoff = 1
	}
	// If this fails, the connection ends in the usual way.
	setLinger(c.descriptor, &linger)
}
