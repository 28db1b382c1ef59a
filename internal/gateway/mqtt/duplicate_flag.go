package mqtt

// A session sets the DUP flag on each message whose timestamp is at most the highest that it may have sent. Without a
// final save, it has only an upper bound of that. A publisher's wall clock can have any error, so the bound relies on
// cluster time and on this invariant: when a message is sent at QoS 1, its timestamp exceeds the cluster time by at
// most the saved timestampLead plus leadTolerance, or is at most the saved sentUntilUnixMicro.
//
// The lead starts as that of the gateway's own wall clock, so no delivery waits while the wall clocks agree.

// leadTolerance leaves the other half of maxClockOffset for the error of the next gateway's cluster time.
const leadTolerance = maxClockOffset / 2

// measureTimestampLead returns how far unixMicro is ahead of the cluster time, in microseconds.
func (s *Server) measureTimestampLead(unixMicro int64) int64 {
	return unixMicro - s.clock.GetClusterTime().UnixMicro()
}

// computeSentUntil returns an upper bound of the timestamps that the session of stored has sent at QoS 1.
func (s *Server) computeSentUntil(stored *sessionRecord) (unixMicro int64) {
	if stored.owner == 0 {
		return stored.sentUntilUnixMicro
	}
	// Only the wall clock spans a stop of all nodes, or serves a record from before version 6.
	unixMicro = s.clock.UnixMicro
	if now := s.clock.GetClusterTime(); now.Epoch == stored.clusterEpoch {
		unixMicro = now.UnixMicro() + stored.timestampLeadMicro
	}
	return max(stored.sentUntilUnixMicro, unixMicro+maxClockOffset.Microseconds())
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
	switch next.kind {
	case kindLive:
		return unixMicro <= source.sentUntilUnixMicro
	case kindRetained:
		return unixMicro <= source.sentUntilUnixMicro && !source.hasRetainedRequest
	case kindGapNotice:
		return c.outbox.lacksFinalSave && source.sentUntilUnixMicro != 0 && c.getAge() < reservationLifetime
	default:
		return false
	}
}
