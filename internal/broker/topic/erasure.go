package topic

import (
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

// Apply only records which messages are removed, and each replica then erases them at its own pace. The cost of
// that is counted in bytes of content.
const (
	// ErasureStepBytes is the budget that takes about 300 µs.
	ErasureStepBytes = 1 << 20
	// minErasureCostBytes is the cost of visiting a small message.
	minErasureCostBytes = 512
)

// eraseIndexEntries follows each new index entry of a topic. The index is replicated state, so Apply erases it.
func (s *Shard) eraseIndexEntries(name []byte, record *topicRecord) {
	if removedOffset, _ := s.removals.findRemovedOffset(name); removedOffset > s.GetStartOffset() {
		s.store.EraseIndexEntries(&record.chain, removedOffset)
	}
}

// findUnerasedRule returns a rule whose messages this replica has yet to erase, or nil.
func (s *removalSet) findUnerasedRule() *removalRule {
	for _, rule := range s.rules {
		if rule.erasedOffset < rule.endOffset {
			return rule
		}
	}
	return nil
}

// markErased follows the erasure of all removed messages in a range, which thereby serves every rule.
func (s *removalSet) markErased(startOffset, endOffset uint64) {
	for _, rule := range s.rules {
		if rule.erasedOffset >= startOffset {
			rule.erasedOffset = max(rule.erasedOffset, min(endOffset, rule.endOffset))
		}
	}
}

func (s *removalSet) restartErasure() {
	s.hasBackfilled = false
	for _, rule := range s.rules {
		rule.erasedOffset = 0
	}
}

// needsSecondPass reports whether a backfill that may have copied removed messages is complete.
func (s *Shard) needsSecondPass() bool { return s.removals.hasBackfilled && s.CountMissingBytes() == 0 }

// StartSecondPass does not wait for the end of the backfill, which may need the memory of the removed messages.
func (s *Shard) StartSecondPass() {
	if set := &s.removals; set.hasBackfilled && set.findUnerasedRule() == nil {
		set.restartErasure()
	}
}

// NeedsErasure reports whether ContinueErasure has work.
func (s *Shard) NeedsErasure() bool {
	return s.removals.findUnerasedRule() != nil || s.needsSecondPass() || s.store.NeedsIndexPacking()
}

// ContinueErasure frees the memory of removed messages until none is left or it has spent budgetBytes, of which
// it returns the rest. It changes no result of Apply.
func (s *Shard) ContinueErasure(budgetBytes int) (remainingBytes int) {
	set := &s.removals
	if s.needsSecondPass() {
		set.restartErasure()
	}
	set.markErased(0, s.GetStartOffset())
	for rule := set.findUnerasedRule(); rule != nil && budgetBytes > 0; rule = set.findUnerasedRule() {
		budgetBytes = s.eraseRange(rule.erasedOffset, rule.endOffset, budgetBytes)
	}
	for ; budgetBytes > 0 && s.store.NeedsIndexPacking(); budgetBytes -= retention.ChunkBytes {
		s.store.PackErasedEntry()
	}
	return budgetBytes
}

func (s *Shard) eraseRange(startOffset, endOffset uint64, budgetBytes int) (remainingBytes int) {
	offset := startOffset
	for offset < endOffset && budgetBytes > 0 {
		nextOffset, costBytes := s.eraseMessage(offset)
		offset = min(nextOffset, endOffset)
		budgetBytes -= max(costBytes, minErasureCostBytes)
	}
	s.store.PackRange(startOffset, offset)
	s.removals.markErased(startOffset, offset)
	return budgetBytes
}

// eraseMessage erases the message at offset if it is removed.
func (s *Shard) eraseMessage(offset uint64) (nextOffset uint64, costBytes int) {
	if nextOffset = s.skipErased(offset); nextOffset > offset {
		return nextOffset, estimateSkipCost(nextOffset - offset)
	}
	var message Message
	stored, record := s.locateMessage(offset, &message)
	if record == nil {
		return s.store.FindNextBoundary(offset), 0
	}
	if message.Removal != wire.GapNone {
		s.removals.rewindSearches(&message, int(stored.TopicSlot))
		s.store.EraseMessage(&stored)
	}
	return message.EndOffset, int(message.EndOffset - offset)
}

// EraseLoaded erases the removed messages of a state whose stream is being filled in order, and has reached endOffset.
// offset is 0 or the last result. A file can have many times more of them than the memory holds.
func (s *Shard) EraseLoaded(offset, endOffset uint64) (nextOffset uint64) {
	startOffset := max(offset, s.GetStartOffset())
	for offset = startOffset; offset < min(endOffset, s.removals.endOffset); offset, _ = s.eraseMessage(offset) {
		// The rest of a message is yet to come, unless a later one has started.
		_, isComplete := s.store.ReadMessage(offset)
		if !isComplete && s.skipErased(offset) == offset && s.store.FindNextBoundary(offset) >= endOffset {
			break
		}
	}
	s.store.PackRange(startOffset, offset)
	return offset
}
