package eventloop

import "time"

// GetRequestAge implements stream.RequestAgeReporter.
func (c *conn) GetRequestAge() time.Duration {
	if c.closed || c.ring != nil {
		return 0
	}
	return measureRequestAge(c.descriptor)
}

// HasPeerClosed implements stream.RequestAgeReporter.
func (c *conn) HasPeerClosed() bool {
	return c.closing || c.codec != nil && c.codec.inputErr != nil || c.ring == nil && !isEstablished(c.descriptor)
}
