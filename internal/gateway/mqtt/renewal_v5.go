package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Until a cluster is finalized at peer protocol 6, its shards have no holds, and each connection renews its session and
// its will. The first renewal afterwards writes a hold. It is conditional on the record's version like any other, so
// the record has either its lease or the hold at all times.

// A will is renewed at half the keepalive, within these limits.
const (
	minWillRenewalInterval = time.Second
	maxWillRenewalInterval = 10 * time.Second
)

func computeWillRenewalInterval(keepAlive time.Duration) time.Duration {
	if keepAlive == 0 {
		return maxWillRenewalInterval
	}
	return min(max(keepAlive/2, minWillRenewalInterval), maxWillRenewalInterval)
}

// isSessionRenewalDue takes a session without a hold.
func (c *connection) isSessionRenewalDue() bool {
	s, routes := c.server, c.server.gateway.Routes
	// Without notices, only a save finds out about a takeover.
	mayMissNotices := routes.GetLeader(s.gateway.Ingress.FindShard(formatNoticeTopic(s.gateway.Self.ID))) == nil
	return s.canHold() || s.clock.Now-c.session.writtenAt >= s.getFollowUpDelay() ||
		(mayMissNotices && routes.GetLeader(c.session.shard) != nil)
}

// getRenewedWillLease returns the time to live of a will without a hold.
func (c *connection) getRenewedWillLease() time.Duration {
	return c.will.renewalInterval + willLeaseSlack + c.getWillDelay()
}

func (c *connection) scheduleWillRenewal() {
	if c.will.isPending && c.will.hold == nil && !c.IsClosed() {
		c.server.schedulePeriodic(c.will.renewalInterval, c.bindWeakly((*connection).renewWill))
	}
}

func (c *connection) renewWill() {
	if c.IsClosed() || c.will.isDiscarded {
		return
	}
	if c.will.hold == nil {
		c.will.hold = c.requestHold(c.will.shard)
	}
	renewal := willRenewal{
		server: c.server, shard: c.will.shard, token: c.session.token, timeToLive: c.getWillTimeToLive(),
		hold: c.will.hold.getID(), isObsolete: c.IsClosed,
	}
	startedAt := c.server.clock.Now
	renewal.send(c.will.version, func(answer result) {
		switch {
		case answer.isAcknowledged():
			c.will.version = answer.getVersion()
			c.will.hold.recordWrite(startedAt)
			c.scheduleWillRenewal()
		case answer.status == wire.StatusConflict:
			c.handleEndedWill()
		default:
			c.server.schedule(maxRetryDelay, c.renewWill)
		}
	})
}
