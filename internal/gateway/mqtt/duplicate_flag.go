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
func (w *window) awaitRepetitions(wasCaughtUp bool) {
	w.client.server.schedule(failover.MaxPause, func() {
		switch isCaughtUp := !w.mayRepetitionsFollow(); {
		case w.client.IsClosed():
		case isCaughtUp && wasCaughtUp:
			w.isSentUntilEstimated = false
			w.session.changeCount++
		default:
			w.awaitRepetitions(isCaughtUp)
		}
	})
}

// mayRepetitionsFollow reports whether messages wait for the client, or may wait on a shard without a leader.
func (w *window) mayRepetitionsFollow() bool {
	return w.sink.hasWaitingMessages() || w.client.server.gateway.Routes.GetStatistics().LeaderlessShardCount > 0
}

// awaitsTimestampLead reports whether a delivery at QoS 1 with the timestamp unixMicro must wait for the save of a
// higher lead. If so, resumeDeliveries follows.
func (w *window) awaitsTimestampLead(next *delivery, unixMicro int64) bool {
	if !w.session.isPersistent() || (next.kind != kindLive && next.kind != kindRetained) ||
		unixMicro <= next.subscription.sentUntilUnixMicro {
		return false
	}
	leadMicro := w.client.server.measureTimestampLead(unixMicro)
	if !w.isSavingLead && leadMicro > w.timestampLeadMicro+leadTolerance.Microseconds() {
		w.timestampLeadMicro, w.isSavingLead = leadMicro, true
		w.saveTimestampLead()
	}
	return w.isSavingLead
}

// saveTimestampLead repeats its save until that succeeds or the connection closes.
func (w *window) saveTimestampLead() {
	if w.client.IsClosed() {
		return
	}
	w.session.save(func(isSaved bool) {
		if !isSaved {
			w.client.server.schedule(maxRetryDelay, w.saveTimestampLead)
			return
		}
		w.isSavingLead = false
		w.client.server.schedule(0, w.sink.resumeDeliveries)
	})
}

// mayHaveBeenSent reports whether a delivery without a reserved packet identifier needs the DUP flag.
func (w *window) mayHaveBeenSent(next *delivery, unixMicro int64) bool {
	source := next.subscription
	isWithinBound := unixMicro <= source.sentUntilUnixMicro ||
		(w.isSentUntilEstimated && source.sentUntilUnixMicro != 0)
	switch next.kind {
	case kindLive:
		return isWithinBound
	case kindRetained:
		return isWithinBound && source.retainedRequest != requestOwn
	case kindGapNotice:
		return w.lacksFinalSave && source.sentUntilUnixMicro != 0 && w.client.getAge() < reservationLifetime
	default:
		return false
	}
}
