package eventloop

import "time"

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
