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

func (w *will) getRenewalInterval() time.Duration {
	keepAlive := w.session.client.getKeepAlive()
	if keepAlive == 0 {
		return maxWillRenewalInterval
	}
	return min(max(keepAlive/2, minWillRenewalInterval), maxWillRenewalInterval)
}

// isRenewalDue takes a session without a hold.
func (s *session) isRenewalDue() bool {
	server, routes := s.client.server, s.client.server.gateway.Routes
	// Without notices, only a save finds out about a takeover.
	mayMissNotices := routes.GetLeader(server.gateway.Ingress.FindShard(formatNoticeTopic(server.gateway.Self.ID))) == nil
	return server.canHold() || server.clock.Now-s.writtenAt >= server.getFollowUpDelay() ||
		(mayMissNotices && routes.GetLeader(s.shard) != nil)
}

// getRenewedLease returns the time to live of a will without a hold.
func (w *will) getRenewedLease() time.Duration {
	return w.getRenewalInterval() + willLeaseSlack + w.getDelay()
}

func (w *will) scheduleRenewal() {
	if c := w.session.client; w.isPending() && w.hold == nil && !c.IsClosed() {
		c.server.schedulePeriodic(w.getRenewalInterval(), c.bindWeakly(func(owner *connection) { owner.will.renew() }))
	}
}

func (w *will) renew() {
	c := w.session.client
	if c.IsClosed() || w.isDiscarded() {
		return
	}
	if w.hold == nil {
		w.hold = c.requestHold(w.shard)
	}
	renewal := willRenewal{
		server: c.server, shard: w.shard, token: c.token, timeToLive: w.getTimeToLive(),
		hold: w.hold.getID(), isObsolete: c.IsClosed,
	}
	startedAt := c.server.clock.Now
	renewal.send(w.version, func(answer result) {
		switch {
		case answer.isAcknowledged():
			w.version = answer.getVersion()
			w.hold.recordWrite(startedAt)
			w.scheduleRenewal()
		case answer.status == wire.StatusConflict:
			w.handleEnd()
		default:
			c.server.schedule(maxRetryDelay, w.renew)
		}
	})
}
