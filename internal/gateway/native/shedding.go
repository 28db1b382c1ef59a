package native

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxRejectedCount bounds connection.rejected. On overflow it is emptied, which only wastes proposals.
	maxRejectedCount = 16 << 10
	// rejectedCounterBytes is the memory of one entry.
	rejectedCounterBytes = 24
)

var predecessorMissing = gateway.Refusal{Status: wire.StatusPredecessorMissing}

// shedPublish returns nil unless a publish is rejected before the cluster spends work on it.
func (c *connection) shedPublish(frame *wire.Publish, transitAge time.Duration) (refusal *gateway.Refusal) {
	switch {
	case c.rejected != nil && c.followsRejectedPublish(frame):
		// The shard would give the same answer, after it has replicated the publish.
		refusal = &predecessorMissing
	case c.HasTokenRate() && c.checkStaleness(frame, transitAge):
		refusal = &stalePublish
	case frame.RetryAgeMillis == 0:
		// A retry is exempt, since only its shard can tell whether the first copy had an effect.
		// "Busy" shrinks the producer's window for the topic and loses nothing, but no window is below one publish.
		refusal = c.ShedPublish(transitAge, frame.PreviousCounter != 0)
	}
	return refusal
}

// recordRejection lets shedPublish reject the successors of frame, which are in flight, without charging their rate.
func (c *connection) recordRejection(frame *wire.Publish) {
	// A PreviousCounter of 0 means that there is none, so that invalid counter must not be remembered.
	if frame.Counter == 0 {
		return
	}
	if c.rejected == nil || len(c.rejected) == maxRejectedCount {
		c.rejected = make(map[uint64]struct{})
	}
	c.rejected[frame.Counter], c.lastRejectedCounter = struct{}{}, max(c.lastRejectedCounter, frame.Counter)
	c.UpdateUsage()
}

// followsRejectedPublish also forgets the counters that frame makes obsolete.
func (c *connection) followsRejectedPublish(frame *wire.Publish) bool {
	_, isFound := c.rejected[frame.PreviousCounter]
	delete(c.rejected, frame.PreviousCounter)
	delete(c.rejected, frame.Counter)
	if frame.LowestCounter > c.lastRejectedCounter {
		c.rejected = nil
		c.UpdateUsage()
	}
	return isFound
}
