package topic

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// Retained messages and filter pins are removed at multiples of coarseExpiryInterval, which bounds how often their sets
// are swept. A sweep removes only what is due, so an early one changes no result. From wire.Version7 on, reads and
// conditions find a retained message absent from its exact expiry.
const coarseExpiryInterval = time.Second

func (s *Shard) computeCoarseExpiry(lifetime time.Duration) time.Duration {
	return roundUpExpiry(s.now + lifetime)
}

func roundUpExpiry(expiresAt time.Duration) time.Duration {
	if expiresAt == stream.Never {
		return stream.Never
	}
	return (expiresAt + coarseExpiryInterval - 1).Truncate(coarseExpiryInterval)
}

// computeRetainedExpiry returns the log time at which a retained message that is stored now expires.
func (s *Shard) computeRetainedExpiry(publish *wire.PublishCommand) time.Duration {
	var content wire.Content
	if content.Decode(publish.Content) != nil {
		return stream.Never
	}
	switch lifetime, found := content.Headers.GetMessageLifetime(); {
	case !found:
		return stream.Never
	case s.version >= wire.Version7:
		return s.now + max(lifetime-time.Duration(publish.RetainedAgeMillis)*time.Millisecond, 0)
	default:
		return s.computeCoarseExpiry(lifetime)
	}
}

// expire removes up to retainedExpiryBatchCount messages. If more have expired, the deadline stays due.
func (s *retainedSet) expire(now time.Duration, version int) {
	const retainedExpiryBatchCount = 8 * sweepBatchCount
	if now < s.deadline {
		return
	}
	removedCount := 0
	s.deadline = stream.Never
	s.removeMessages(func(entry *retainedEntry) bool {
		dueAt := entry.expiresAt
		if version >= wire.Version7 {
			dueAt = roundUpExpiry(max(dueAt, 1)) // An inherited one can have expired before the log time 0.
		}
		if dueAt > now || removedCount == retainedExpiryBatchCount {
			s.deadline = min(s.deadline, dueAt)
			return false
		}
		removedCount++
		return true
	})
}

// omitExpiredRetained removes from list the messages that await their sweep, so that it agrees with findLiveRetained.
func (s *Shard) omitExpiredRetained(list *wire.RetainedList) *wire.RetainedList {
	if s.version >= wire.Version7 && s.retained.deadline <= s.now+coarseExpiryInterval {
		list.Messages = slices.DeleteFunc(list.Messages, func(message wire.RetainedMessage) bool {
			return s.findLiveRetained(message.Topic).Position.IsZero()
		})
	}
	return list
}
