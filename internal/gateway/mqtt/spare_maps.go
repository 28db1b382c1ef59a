package mqtt

const (
	// maxSmallMapEntryCount is the capacity of a map's first allocation, which is about 600 bytes.
	maxSmallMapEntryCount = 8
	// maxSpareMapCount covers a hot topic's message to all phones of a gateway. Further maps become garbage.
	maxSpareMapCount = 16 << 10
)

// spareMaps holds empty maps for outbox.inFlight. A phone has a delivery in flight for one round trip at a
// time, so a map of its own would be idle memory, a cache miss per delivery, or garbage.
type spareMaps []map[uint16]sentDelivery

func (s *spareMaps) takeMap() map[uint16]sentDelivery {
	last := len(*s) - 1
	if last < 0 {
		return make(map[uint16]sentDelivery)
	}
	taken := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return taken
}

// releaseInFlightMap makes outbox.inFlight a spare if it is empty. A map that has grown stays until trimInFlight.
func (c *connection) releaseInFlightMap() {
	o, spares := &c.outbox, &c.server.spareMaps
	if len(o.inFlight) > 0 || !o.isInFlightMapSmall || o.getHeldBytes() > 0 || len(*spares) == maxSpareMapCount {
		return
	}
	*spares = append(*spares, o.inFlight)
	o.inFlight, o.isInFlightMapSmall = nil, false
}
