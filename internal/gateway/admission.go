package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

// Reading a request costs a third of writing its answer. In a reconnect storm the answers would
// therefore pile up in the driver's write queue, ahead of the deliveries to connected clients.
const (
	// A connection's opening requests wait while maxAdmissionWriteCount connections wait for a write.
	maxAdmissionWriteCount = 32
	admissionsPerPoll      = 8
	// After admissionTimeout, one Poll admits requests regardless of the pending writes.
	admissionTimeout = 500 * time.Microsecond
)

// admissionQueue has each waiting connection once.
type admissionQueue struct {
	clients    fifo.Queue[*Client]
	lastTurnAt time.Duration
}

// AdmitRequest reports whether an opening request may run now. Otherwise it is offered again later.
func (c *Client) AdmitRequest() bool {
	g := c.gateway
	if c.isAdmitted || g.admissions.clients.Len() == 0 && g.Network.PendingWriteCount() < maxAdmissionWriteCount {
		c.isAdmitted = false
		return true
	}
	c.pauseReads(pausedForAdmission)
	g.admissions.clients.Push(c)
	return false
}

// admitClients returns the next deadline.
func (g *Gateway) admitClients() time.Duration {
	queue, now := &g.admissions, g.Clock.Now
	if queue.clients.Len() == 0 {
		return stream.Never
	}
	if now-queue.lastTurnAt >= admissionTimeout || g.Network.PendingWriteCount()+admissionsPerPoll < maxAdmissionWriteCount {
		queue.lastTurnAt = now
		for range min(queue.clients.Len(), admissionsPerPoll) {
			c := queue.clients.Pop()
			c.isAdmitted = true
			c.resumeReads(pausedForAdmission)
		}
	}
	return now
}
