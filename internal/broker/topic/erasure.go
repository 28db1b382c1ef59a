package topic

import "github.com/hivelane/hivelane/internal/wire"

// Purges and retention rules remove messages from the middle of the stream. Apply only records which, and each
// replica then erases their contents at its own pace. One step of that ends at either limit, after about 300 µs.
const (
	erasureStepBytes = 1 << 20
	erasureStepCount = 2048
)

// getRemovalEndOffset returns the offset from which no message is removed.
func (s *Shard) getRemovalEndOffset() uint64 {
	return max(s.purges.getEndOffset(), s.retentionRules.endOffset)
}

// findRemovedOffset returns the offset before which a topic's messages are removed, and the reason for the last of them.
func (s *Shard) findRemovedOffset(name []byte) (removedOffset uint64, reason wire.GapReason) {
	purgedOffset, expiredOffset := s.purges.findPurgedOffset(name), s.retentionRules.findExpiredOffset(name)
	if purgedOffset > expiredOffset {
		return purgedOffset, wire.GapPurged
	}
	return expiredOffset, wire.GapExpired
}

// NeedsErasure reports whether ContinueErasure has work. A backfill needs a second pass once it is complete.
func (s *Shard) NeedsErasure() bool {
	return s.purges.erasedOffset < s.purges.getEndOffset() || s.retentionRules.findUnerased() != nil || s.purges.hasBackfilled && s.MissingBytes() == 0
}

// ContinueErasure frees the memory of some removed messages. It changes no result.
func (s *Shard) ContinueErasure() {
	if s.purges.hasBackfilled && s.MissingBytes() == 0 {
		s.purges.erasedOffset, s.purges.hasBackfilled = 0, false
		for _, rule := range s.retentionRules.rules {
			rule.erasedOffset = 0
		}
	}
	if rule := s.retentionRules.findUnerased(); rule != nil {
		rule.erasedOffset = s.eraseRange(rule.erasedOffset, rule.expiredOffset)
	} else {
		s.purges.erasedOffset = s.eraseRange(s.purges.erasedOffset, s.purges.getEndOffset())
	}
}

// eraseRange returns the offset at which the next step starts.
func (s *Shard) eraseRange(startOffset, endOffset uint64) (nextOffset uint64) {
	startOffset = max(startOffset, s.StartOffset())
	offset, hasErased := startOffset, false
	var message Message
	for count := 0; offset < endOffset && offset-startOffset < erasureStepBytes && count < erasureStepCount; count++ {
		stored, record := s.locateMessage(offset, &message)
		if record == nil {
			offset = min(s.store.FindNextBoundary(offset), endOffset)
			continue
		}
		if message.Removal != wire.GapNone {
			s.store.EraseContent(&stored)
			hasErased = true
		}
		offset = message.EndOffset
	}
	if hasErased {
		s.store.PackRange(startOffset, offset)
	}
	return offset
}
