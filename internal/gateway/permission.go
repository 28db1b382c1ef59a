package gateway

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// MaxFilterCount limits a connection's filter subscriptions, each of which has a cursor per shard.
const MaxFilterCount = 10_000

// CanPublish reports whether the client's token permits publishing to topic. Unlike CheckPublish, it counts nothing.
func (c *Client) CanPublish(topic []byte) bool { return c.identity.CanPublish(topic) }

// GetPublishDelay returns the time until CheckPublish no longer refuses a publish for a rate limit. The caller has
// a publish that waits for that time.
func (c *Client) GetPublishDelay() time.Duration {
	delay := max(c.publishTokensFullAt+c.gateway.publishInterval-c.gateway.Clock.Now-time.Second, 0)
	if c.quota == nil {
		return delay
	}
	if quotaDelay := c.quota.GetDelay() - c.gateway.computePermittedDebt(c.throttledAt); quotaDelay > delay {
		c.reportTokenRate()
		c.throttledAt = cmp.Or(c.throttledAt, c.gateway.Clock.Now)
		return quotaDelay
	}
	return delay
}

// GetWillDelay returns the time until CheckWill no longer refuses a will for the rates of the token.
func (c *Client) GetWillDelay() time.Duration {
	if c.quota == nil {
		return 0
	}
	return max(c.quota.GetDelay()-c.getPermittedWillDebt(), 0)
}

// computePermittedDebt returns how long before its subject's next publish is due one may pass that waits since waitingSince, or not
// at all if that is 0. That grows toward maxWillDebt, so the subject's connections on all gateways publish in about the order of their waits.
func (g *Gateway) computePermittedDebt(waitingSince time.Duration) time.Duration {
	const halfDebtWait = 5 * time.Second
	if waitingSince == 0 {
		return 0
	}
	wait := g.Clock.Now - waitingSince
	return time.Duration(float64(maxWillDebt) * float64(wait) / float64(wait+halfDebtWait))
}

// CheckFilter returns nil if a client that has filterCount filters among subscriptionCount
// subscriptions may add one to pattern.
func (c *Client) CheckFilter(pattern []byte, filterCount, subscriptionCount int) *Refusal {
	switch err := filter.Validate(string(pattern)); {
	case err != nil:
		return c.gateway.refuse(wire.StatusInvalid, "%v", err)
	case !c.identity.CanFilter(pattern):
		return c.gateway.refuse(wire.StatusForbidden, "the token of subject %q does not permit the filter %q", c.identity.Subject, string(pattern))
	case filterCount >= MaxFilterCount:
		return c.gateway.refuse(wire.StatusRateLimit, "the connection is at its limit of %d filters", MaxFilterCount)
	}
	c.noteDeadLetterReader(pattern)
	return c.CheckSubscriptionLimit(subscriptionCount)
}
