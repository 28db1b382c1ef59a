package retention

// GetHeadOffset returns the offset of the topic's latest message, even if that has expired. The chain
// must have a message.
func (c *Chain) GetHeadOffset() uint64 { return c.headOffset }

// IsHeadIndexed reports whether the topic's latest message has got an index entry.
func (c *Chain) IsHeadIndexed() bool { return c.spanCount == 0 }
