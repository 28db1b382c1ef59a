package gateway

import "github.com/hivelane/hivelane/internal/wire"

// CheckRetainedRead returns nil if the client may read the retained message of topic. That takes the permission to
// subscribe. A read is a log entry, so it counts as a publish without payload in the rate of the token.
func (c *Client) CheckRetainedRead(topic []byte) *Refusal {
	g := c.gateway
	g.statistics.RetainedReadCount++
	if refusal := c.CheckSubscribe(topic, 0); refusal != nil {
		return refusal
	}
	switch {
	case !g.Filters.CanReadRetained():
		return g.refuse(wire.StatusInvalid, "a read of one retained message needs `hivelane upgrade finalize`")
	case c.quota == nil:
	case c.quota.GetDelay() > g.computePermittedDebt(0):
		return c.refuseTokenRate()
	default:
		c.quota.ChargePublish(0, c.identity.Limits.PublishesPerSecond, c.identity.Limits.BytesPerSecond)
	}
	return nil
}
