package eventloop

// ReadAhead implements stream.ReadAhead.
func (c *conn) ReadAhead(maxBytes int) (unconsumed []byte) {
	buffer := c.loop.reader.buffer[:maxClientReadBytes]
	for readBytes := 0; c.paused && !c.closing; {
		if c.unconsumed != nil {
			unconsumed = c.unconsumed.getBytes()
		}
		// readBytes also counts the frames that have no payload.
		if max(len(unconsumed), readBytes) >= maxBytes || !c.readable {
			return unconsumed
		}
		// readable stays set, so ReadOnce meets the end of the stream again.
		byteCount, err := c.readBytes(buffer)
		if err != nil || byteCount == 0 {
			return unconsumed
		}
		c.receive(buffer[:byteCount])
		readBytes += byteCount
	}
	return nil
}
