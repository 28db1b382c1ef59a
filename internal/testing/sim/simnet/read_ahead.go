package simnet

// ReadAhead implements stream.ReadAhead.
func (c *conn) ReadAhead(maxBytes int) (unconsumed []byte) {
	if !c.isReadPaused || c.isClosed {
		return nil
	}
	return c.input[:max(c.offeredBytes, min(c.arrivedBytes, maxBytes))]
}
