package mqtt

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// Each QoS 2 delivery in flight enlarges its session's record, and a refusal of that save closes the connection. The next
// connection would attempt the same save. So for a while, it gets one such delivery at a time from this gateway.

const (
	refusedSaveLifetime = time.Minute
	// maxRefusedSaveCount bounds Server.refusedSaves. On overflow, a session keeps its window.
	maxRefusedSaveCount = 65_536
)

// recordRefusedSave takes the answer to each save.
func (c *connection) recordRefusedSave(answer result) {
	if c.outbox.exactlyOnce == nil || answer.status != wire.StatusSubjectQuota && answer.status != wire.StatusMemoryLimit {
		return
	}
	s, keyHash := c.server, xxhash.Sum64(c.session.key)
	if s.refusedSaves[keyHash] || len(s.refusedSaves) == maxRefusedSaveCount {
		return
	}
	if s.refusedSaves == nil {
		s.refusedSaves = make(map[uint64]bool)
	}
	s.refusedSaves[keyHash] = true
	s.schedule(refusedSaveLifetime, func() { delete(s.refusedSaves, keyHash) })
}

// updateExactlyOnceLimit precedes the first delivery, and is repeated at each save interval.
func (c *connection) updateExactlyOnceLimit() {
	c.outbox.isExactlyOnceLimited = c.server.refusedSaves[xxhash.Sum64(c.session.key)]
}

// getExactlyOnceWindow returns the limit of unreleased deliveries. Repetitions need no more room in the record.
func (o *outbox) getExactlyOnceWindow() int {
	if o.isExactlyOnceLimited && len(o.reservedIDs) == 0 {
		return 1
	}
	return max(int(o.receiveMaximum)/exactlyOnceWindowDivisor, 1)
}
