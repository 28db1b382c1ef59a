package gateway

import "github.com/hivelane/hivelane/internal/wire"

// CheckRetainedRead returns nil if the client may read the retained message of topic.
func (c *Client) CheckRetainedRead(topic []byte) *Refusal {
	c.gateway.statistics.RetainedReadCount++
	return c.checkRead(topic, "one retained message")
}

// CheckHistoryRead returns nil if the client may read the history of topic.
func (c *Client) CheckHistoryRead(topic []byte) *Refusal {
	c.gateway.statistics.HistoryReadCount++
	return c.checkRead(topic, "a topic's history")
}

// CheckEventStream returns nil if the client may follow topic by Server-Sent Events. Such a client tries no other
// gateway while its subscription waits, so an isolated one refuses it.
func (c *Client) CheckEventStream(topic []byte) *Refusal {
	g := c.gateway
	g.statistics.EventStreamCount++
	if refusal := c.CheckSubscribe(topic, 0); refusal != nil || !g.IsIsolated() {
		return refusal
	}
	return &Refusal{Status: wire.StatusBusy, Detail: g.mover.detail}
}

// RefundRead follows a read that its shard could not answer, and that the client repeats by itself.
func (c *Client) RefundRead() {
	if c.quota != nil {
		c.quota.RefundPublish(c.identity.Limits.PublishesPerSecond)
	}
}

// checkRead requires the permission to subscribe. A read is a log entry, so it counts as a publish without payload in
// the rate of the token.
func (c *Client) checkRead(topic []byte, description string) *Refusal {
	g := c.gateway
	if refusal := c.CheckSubscribe(topic, 0); refusal != nil {
		return refusal
	}
	switch {
	case c.quota == nil:
	case c.quota.GetDelay() > g.computePermittedDebt(0):
		return c.refuseTokenRate()
	default:
		c.quota.ChargePublish(0, c.identity.Limits.PublishesPerSecond, c.identity.Limits.BytesPerSecond)
	}
	return nil
}
