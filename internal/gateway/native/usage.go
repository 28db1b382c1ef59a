package native

import "github.com/hivelane/hivelane/internal/gateway"

// MeasureUsage implements gateway.Protocol.
func (c *connection) MeasureUsage() gateway.Usage {
	usage := gateway.Usage{SubscriptionCount: c.subscriber.CountSubscriptions() + len(c.headLookups), SubscriptionBytes: c.nameBytes}
	if !c.IsClosed() {
		usage.MessageBytes = len(c.rejected) * rejectedCounterBytes
	}
	if c.filters != nil {
		usage.SubscriptionCount += len(c.filters.byID)
		usage.CursorCount = c.filters.cursorCount
		usage.SubscriptionBytes += c.filters.saves.CountBytes()
		usage.MessageBytes += c.filters.memberBytes + c.filters.windowBytes + c.filters.heldBytes
	}
	return usage
}

// GetProducerID implements gateway.Protocol.
func (c *connection) GetProducerID() uint64 { return c.producer }

// GetProtocolName implements gateway.Protocol.
func (c *connection) GetProtocolName() string { return "native" }
