package mqtt

import "github.com/hivelane/hivelane/internal/base/failover"

// A session sets the DUP flag on each message whose timestamp is at most the highest that it may have sent. Without a
// final save, it has only an upper bound of that. A publisher's wall clock can have any error, so the bound relies on
// cluster time and on this invariant: when a message is sent at QoS 1, its timestamp exceeds the cluster time by at
// most the saved timestampLead plus leadTolerance, or is at most the saved sentUntilUnixMicro.
//
// The lead starts as that of the gateway's own wall clock, so no delivery waits while the wall clocks agree.
//
// A record from before version 6, or from before a stop of all nodes, has no such bound. Its session flags every
// message until it has caught up, on this connection or a later one.

// leadTolerance leaves the other half of maxClockOffset for the error of the next gateway's cluster time.
const leadTolerance = maxClockOffset / 2

// measureTimestampLead returns how far unixMicro is ahead of the cluster time, in microseconds.
func (s *Server) measureTimestampLead(unixMicro int64) int64 {
	return unixMicro - s.clock.GetClusterTime().UnixMicro()
}

// computeSentUntil returns an upper bound of the timestamps that the session of stored has sent at QoS 1. With
// isEstimate, it holds only if the wall clocks agree.
func (s *Server) computeSentUntil(stored *sessionRecord) (unixMicro int64, isEstimate bool) {
	if stored.owner == 0 {
		return stored.sentUntilUnixMicro, stored.isSentUntilEstimated
	}
	unixMicro, isEstimate = s.clock.UnixMicro, true
	if now := s.clock.GetClusterTime(); now.Epoch == stored.clusterEpoch {
		unixMicro, isEstimate = now.UnixMicro()+stored.timestampLeadMicro, stored.isSentUntilEstimated
	}
	return max(stored.sentUntilUnixMicro, unixMicro+maxClockOffset.Microseconds()), isEstimate
}

// awaitRepetitions clears isSentUntilEstimated once no message has waited at two checks that are a failover apart.
// The repetitions have then been sent, and have raised sentUntilUnixMicro.
func (c *connection) awaitRepetitions(wasCaughtUp bool) {
	c.server.schedule(failover.MaxPause, func() {
		switch isCaughtUp := !c.mayRepetitionsFollow(); {
		case c.IsClosed():
		case isCaughtUp && wasCaughtUp:
			c.outbox.isSentUntilEstimated = false
			c.session.changeCount++
		default:
			c.awaitRepetitions(isCaughtUp)
		}
	})
}

// mayRepetitionsFollow reports whether messages wait for the client, or may wait on a shard without a leader.
func (c *connection) mayRepetitionsFollow() bool {
	return c.outbox.isBlocked || c.outbox.hasBacklog() || c.outbox.backlog.getWithheldBytes() > 0 ||
		c.server.gateway.Routes.GetStatistics().LeaderlessShardCount > 0
}

// awaitsTimestampLead reports whether a delivery at QoS 1 with the timestamp unixMicro must wait for the save of a
// higher lead. If so, resumeDeliveries follows.
func (c *connection) awaitsTimestampLead(next *delivery, unixMicro int64) bool {
	o := &c.outbox
	if !c.isPersistent() || (next.kind != kindLive && next.kind != kindRetained) ||
		unixMicro <= next.subscription.sentUntilUnixMicro {
		return false
	}
	leadMicro := c.server.measureTimestampLead(unixMicro)
	if !o.isSavingLead && leadMicro > o.timestampLeadMicro+leadTolerance.Microseconds() && c.writesVersion6() {
		o.timestampLeadMicro, o.isSavingLead = leadMicro, true
		c.saveTimestampLead()
	}
	return o.isSavingLead
}

// saveTimestampLead repeats its save until that succeeds or the connection closes.
func (c *connection) saveTimestampLead() {
	if c.IsClosed() {
		return
	}
	c.saveSession(func(isSaved bool) {
		if !isSaved {
			c.server.schedule(maxRetryDelay, c.saveTimestampLead)
			return
		}
		c.outbox.isSavingLead = false
		c.server.schedule(0, c.resumeDeliveries)
	})
}

// mayHaveBeenSent reports whether a delivery without a reserved packet identifier needs the DUP flag.
func (c *connection) mayHaveBeenSent(next *delivery, unixMicro int64) bool {
	source := next.subscription
	isWithinBound := unixMicro <= source.sentUntilUnixMicro ||
		(c.outbox.isSentUntilEstimated && source.sentUntilUnixMicro != 0)
	switch next.kind {
	case kindLive:
		return isWithinBound
	case kindRetained:
		return isWithinBound && !source.hasRetainedRequest
	case kindGapNotice:
		return c.outbox.lacksFinalSave && source.sentUntilUnixMicro != 0 && c.getAge() < reservationLifetime
	default:
		return false
	}
}
