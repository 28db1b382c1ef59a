package gateway

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/wire"
)

// SetBannedSubjects replaces the bans by a sorted list, which it retains, and closes the banned connections.
func (g *Gateway) SetBannedSubjects(subjects []string) {
	g.bannedSubjects = subjects
	g.endTokens((*Client).IsBanned)
}

func (g *Gateway) checkBan(subject string) error {
	if _, isBanned := slices.BinarySearch(g.bannedSubjects, subject); isBanned {
		return fmt.Errorf("subject %q is banned", subject)
	}
	return nil
}

// IsBanned reports whether the client's subject is banned.
func (c *Client) IsBanned() bool {
	return c.identity != nil && c.gateway.checkBan(c.identity.Subject) != nil
}

// LeaveQuota stops counting the connection against the limits of its token, until RejoinQuota.
func (c *Client) LeaveQuota() {
	if c.quota != nil {
		c.quota.RemoveConnection()
		c.quota = nil
	}
}

// RejoinQuota counts the connection again, as a new one. Reads pause meanwhile. It calls done unless the
// connection closes, as it does at the token's limit.
func (c *Client) RejoinQuota(done func()) {
	if c.identity == nil || c.identity.Limits == (auth.Limits{}) {
		done()
		return
	}
	c.pauseReads(pausedForToken)
	c.addToQuota(c.identity.Limits.Connections, func() {
		done()
		c.resumeReads(pausedForToken)
	})
}

// joinQuota counts the connection against the limits of its token, and then calls done, unless it has closed
// the connection. A connection that is open already is not refused for a new token's limit.
func (c *Client) joinQuota(done func()) {
	switch limits := c.identity.Limits; {
	case limits == (auth.Limits{}):
		c.LeaveQuota()
		done()
	case c.quota != nil:
		done()
	case c.isActive:
		c.addToQuota(0, done)
	default:
		c.addToQuota(limits.Connections, done)
	}
}

// addToQuota closes the connection if its subject has maxConnectionCount others; 0 is unlimited.
func (c *Client) addToQuota(maxConnectionCount int, done func()) {
	joined := c.gateway.Quotas.Open(c.identity.Subject)
	joined.AddConnection(maxConnectionCount, func(isAdmitted bool) {
		switch {
		case !isAdmitted:
			c.ReportRefusal("token connections", "is refused further connections by its token's limit")
			// The status is transient, since the limit may be used up by a connection that is about to time out.
			c.Disconnect(wire.StatusBusy, fmt.Sprintf("subject %q is at its token's limit of %d connections", c.identity.Subject, maxConnectionCount))
		case c.isClosed:
			joined.RemoveConnection()
		default:
			c.quota = joined
			done()
		}
	})
}

// HasTokenRate reports whether the token limits the subject's publishes or bytes per second.
func (c *Client) HasTokenRate() bool {
	return c.quota != nil && (c.identity.Limits.PublishesPerSecond > 0 || c.identity.Limits.BytesPerSecond > 0)
}

// reportTokenRate makes it a problem of this node that the subject is above the rates of its token.
func (c *Client) reportTokenRate() {
	c.ReportRefusal("token rate", "is above its token's limit of publishes or bytes per second")
}

func (c *Client) refuseTokenRate() *Refusal {
	c.reportTokenRate()
	limits := c.identity.Limits
	return c.gateway.refuse(wire.StatusRateLimit, "subject %q is above its token's limits (publishes_per_second=%d, bytes_per_second=%d; 0 is unlimited)",
		c.identity.Subject, limits.PublishesPerSecond, limits.BytesPerSecond)
}
