package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A wire.RemovalCheck is obsolete once a rule or the window advances, since a visited topic may have lost a match. A
// search that takes longer than one advance would never end. So a replica also records the progress of the searches
// that need several steps, and corrects it when it erases a match or lets one expire.

// maxSearchCount bounds the filters that an erasure tests each message against. Further searches wait for an entry.
const maxSearchCount = 16

// searchProgress says that the topics before nextSlot have no erased or expired match of selector from offset on.
type searchProgress struct {
	selector Selector
	offset   uint64
	nextSlot int
	// matchOffset is at most the offset of those topics' first match, so the entry is invalid once that has expired.
	matchOffset uint64
	// isFinished entries stay until the next expiry, because a scan's FindRemovedMatch repeats its FindExpiredMatch.
	isFinished bool
}

// continueSearch is searchTopics, and skips the topics that this replica's earlier steps have ruled out.
func (s *Shard) continueSearch(selector Selector, offset uint64, firstSlot int, finalReason wire.GapReason) (reason wire.GapReason, nextSlot uint32) {
	if slots, isComplete := s.listMatchingSlots(selector, offset); isComplete {
		return s.searchMatchingSlots(slots, selector, offset), wire.NoRemainingSlot
	}
	set := &s.removals
	known, ownIndex := searchProgress{matchOffset: s.GetEndOffset()}, -1
	for index, search := range set.searches {
		if search.offset > offset || !search.selector.equals(selector) {
			continue
		}
		if search.offset == offset {
			ownIndex = index
		}
		if search.nextSlot > known.nextSlot {
			known = search
		}
	}
	// Only then is every removed match an erased one.
	if set.findUnerasedRule() == nil && !set.hasBackfilled {
		firstSlot = max(firstSlot, known.nextSlot)
	}
	reason, nextSlot, matchOffset := s.searchTopics(selector, offset, firstSlot, finalReason)
	switch {
	case nextSlot == wire.NoRemainingSlot && ownIndex >= 0:
		set.searches[ownIndex].isFinished = true
	case nextSlot == wire.NoRemainingSlot || firstSlot > known.nextSlot || int(nextSlot) <= known.nextSlot:
	case s.CountMissingBytes() > 0 || s.HasLostMessages():
		// This replica does not see the erasure of what it lacks.
	default:
		selector = selector.clone()
		progress := searchProgress{
			selector: selector, offset: offset, nextSlot: int(nextSlot), matchOffset: min(matchOffset, known.matchOffset),
		}
		if ownIndex >= 0 {
			set.searches[ownIndex] = progress
		} else if len(set.searches) < maxSearchCount {
			set.searches = append(set.searches, progress)
		}
	}
	return reason, nextSlot
}

// rewindSearches precedes the erasure of a message of the topic in slot.
func (s *removalSet) rewindSearches(message *Message, slot int) {
	for index := range s.searches {
		if search := &s.searches[index]; slot < search.nextSlot && message.Offset >= search.offset && search.selector.Matches(message.Topic) {
			search.nextSlot = slot
		}
	}
}

func (s *removalSet) deleteEndedSearches(startOffset uint64) {
	s.searches = slices.DeleteFunc(s.searches, func(search searchProgress) bool { return search.isFinished || search.matchOffset < startOffset })
}
