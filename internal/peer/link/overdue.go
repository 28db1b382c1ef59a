package link

import "time"

// overdueIntervalCount flush intervals are the mean wait of a message's first two hops.
const overdueIntervalCount = 1

// ExpediteIfOverdue lets the frames queued for session pass the pacer if the last one's message has age.
func (m *Manager) ExpediteIfOverdue(session Session, age time.Duration) {
	if !m.IsPacing() || age < overdueIntervalCount*m.pacer.interval+2*m.queueing.delay {
		return
	}
	if tunnel, isTunnel := session.(*Peer).tunnel.(interface{ Expedite() }); isTunnel {
		tunnel.Expedite()
	}
}

// Expedite makes the held bytes due now.
func (q *PacedQueue) Expedite() {
	q.flushAt = q.manager.clock.Now
	q.scheduleFlush()
}
