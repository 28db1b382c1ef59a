package topic

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A reader gets a generation's messages only after those of its archives, so it cannot read them during a load. They
// therefore count as appended no earlier than Shard.expiryStartAt, which has three states:
//
//   - stream.Never from the end of an inheritance, while the archive clock stands still.
//   - The time of the wire.CommandStartArchives.
//   - 0 without an inheritance, and once the delay would get a publish refused: at a topic's quota, or after the
//     wire.CommandCancelExpiryDelay that the leader appends when memory is short.

// delayExpiry takes the log time at which messages would expire after retention, and applies the delay.
func (s *Shard) delayExpiry(deadline, retention time.Duration) time.Duration {
	return max(deadline, shiftExpiry(s.expiryStartAt, retention))
}

// getWindowDeadline returns the log time at which the window next discards messages.
func (s *Shard) getWindowDeadline() time.Duration {
	return s.delayExpiry(s.store.GetNextDeadline(), s.config.Retention)
}

func (s *Shard) expireWindow() {
	if s.now >= s.getWindowDeadline() {
		s.store.Expire(s.now)
	}
}

// getRuleExpiryDeadline returns the log time at which rule next removes messages.
func (s *Shard) getRuleExpiryDeadline(rule *removalRule) time.Duration {
	return s.delayExpiry(rule.schedule.getExpiryDeadline(), rule.schedule.retention)
}

// findAgeStart returns a lower bound of the log time from which the stored message at offset ages.
func (s *Shard) findAgeStart(offset uint64) time.Duration {
	return max(s.store.FindEarliestTime(offset), min(s.expiryStartAt, s.now))
}

// IsExpiryPaused reports whether no message ages.
func (s *Shard) IsExpiryPaused() bool { return s.expiryStartAt == stream.Never }

// HasDelayedExpiry reports whether a wire.CommandCancelExpiryDelay at logTime would remove messages.
func (s *Shard) HasDelayedExpiry(logTime time.Duration) bool {
	for _, rule := range s.removals.rules {
		if rule.schedule.getExpiryDeadline() <= logTime && logTime < s.getRuleExpiryDeadline(rule) {
			return true
		}
	}
	return s.store.GetNextDeadline() <= logTime && logTime < s.getWindowDeadline()
}

func (s *Shard) cancelExpiryDelay() wire.Status {
	s.expiryStartAt = 0
	s.expireMessages()
	s.updateDeadline()
	return wire.StatusAcknowledged
}
