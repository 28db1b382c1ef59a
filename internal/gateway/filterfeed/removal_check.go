package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// removalCheck carries a wire.RemovalCheck from one scan of a shard to the next, so that the removed matches
// cause one notice and one search of the shard's topics, not one of each per result.
type removalCheck struct {
	wire.RemovalCheck
	// cursor is where the result left the shard. The check is obsolete once a live span has moved the cursor.
	cursor wire.ShardCursor
}

func (s *Subscription) getRemovalCheck(index int) wire.RemovalCheck {
	if check := s.removalChecks[index]; check.cursor == s.cursors[index].get() {
		return check.RemovalCheck
	}
	return wire.RemovalCheck{}
}

// setRemovalCheck follows the delivery of a result, or of its first part.
func (s *Subscription) setRemovalCheck(index int, check wire.RemovalCheck) {
	if s.isClosed || check.IsZero() || !s.isBehind(index) && !s.cursors[index].isHeld {
		delete(s.removalChecks, index)
		return
	}
	if s.removalChecks == nil {
		s.removalChecks = map[int]removalCheck{}
	}
	s.removalChecks[index] = removalCheck{check, s.cursors[index].get()}
}
