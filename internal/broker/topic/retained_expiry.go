package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Retained messages and filter pins expire at multiples of coarseExpiryInterval, which bounds how often
// their sets are swept. A sweep removes only what has expired, so an early one changes no result.
const coarseExpiryInterval = time.Second

func (s *Shard) computeCoarseExpiry(lifetime time.Duration) time.Duration {
	return (s.now + lifetime + coarseExpiryInterval - 1).Truncate(coarseExpiryInterval)
}

// computeRetainedExpiry returns the log time at which a retained message that is stored now is removed.
func (s *Shard) computeRetainedExpiry(encodedContent []byte) time.Duration {
	var content wire.Content
	if content.Decode(encodedContent) != nil {
		return stream.Never
	}
	if lifetime, found := content.Headers.GetMessageLifetime(); found {
		return s.computeCoarseExpiry(lifetime)
	}
	return stream.Never
}

// expire removes up to retainedExpiryBatchCount messages. If more have expired, the deadline stays due.
func (s *retainedSet) expire(now time.Duration) {
	const retainedExpiryBatchCount = 8 * sweepBatchCount
	if now < s.deadline {
		return
	}
	removedCount := 0
	s.deadline = stream.Never
	s.removeMessages(func(entry *retainedEntry) bool {
		if entry.expiresAt > now || removedCount == retainedExpiryBatchCount {
			s.deadline = min(s.deadline, entry.expiresAt)
			return false
		}
		removedCount++
		return true
	})
}
