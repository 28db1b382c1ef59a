package eventloop

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/tcpstate"
)

// GetRequestAge implements stream.RequestAgeReporter.
func (c *conn) GetRequestAge() time.Duration {
	if c.closed || c.ring != nil {
		return 0
	}
	var handshakeAge time.Duration
	if c.handshakeStartedAt != 0 {
		handshakeAge = c.loop.clock.Now - c.handshakeStartedAt
	}
	return measureRequestAge(c.descriptor, handshakeAge)
}

// HasPeerClosed implements stream.RequestAgeReporter.
func (c *conn) HasPeerClosed() bool {
	return c.closing || c.codec != nil && c.codec.inputErr != nil || c.ring == nil && !isEstablished(c.descriptor)
}

// IsHandshakeAgeUnknown implements stream.IsHandshakeAgeUnknown.
func (c *conn) IsHandshakeAgeUnknown() bool {
	return !c.closed && c.ring == nil && isHandshakeAgeUnknown(c.descriptor)
}

// MayHidePeerClose implements stream.MayHidePeerClose.
func (c *conn) MayHidePeerClose() bool {
	const halfDefaultWindowBytes = 32 << 10
	return !c.closed && c.ring == nil && tcpstate.CountUnreadBytes(c.descriptor) >= halfDefaultWindowBytes
}
