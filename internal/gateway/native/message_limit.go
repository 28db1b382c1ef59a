package native

import (
	"maps"
	"slices"
)

// countLimitedMessage reports whether the client wants another message of the subscription. Egress cannot end one
// during a delivery, so the next drain does.
func (c *connection) countLimitedMessage(id uint32) bool {
	count, isLimited := c.remainingCounts[id]
	if !isLimited || count == 0 {
		return !isLimited
	}
	if c.remainingCounts[id] = count - 1; count == 1 {
		c.hasCompletedSubscription = true
		c.Conn.NotifyWhenDrained()
	}
	return true
}

func (c *connection) removeMessageLimit(id uint32) {
	if delete(c.remainingCounts, id); len(c.remainingCounts) == 0 {
		c.remainingCounts = nil
	}
}

// endCompletedSubscriptions ends those that have sent their wire.Subscribe.MaxMessageCount.
func (c *connection) endCompletedSubscriptions() {
	if !c.hasCompletedSubscription {
		return
	}
	c.hasCompletedSubscription = false
	for _, id := range slices.Sorted(maps.Keys(c.remainingCounts)) {
		if c.remainingCounts[id] == 0 {
			c.unsubscribeTopic(id)
		}
	}
}
