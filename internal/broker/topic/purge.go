package topic

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// maxPurgeRuleCount limits a shard's purges within one retention window.
	maxPurgeRuleCount = 256
)

func (s *Shard) applyPurge(encoded []byte) (wire.Status, wire.PurgeResult) {
	var command wire.PurgeCommand
	if command.Decode(encoded) != nil || filter.Validate(string(command.Filter)) != nil {
		return wire.StatusInvalid, wire.PurgeResult{}
	}
	var result wire.PurgeResult
	if command.FirstSlot == 0 {
		if !s.lacksNotifications(command.Filter) && !s.addPurgeRule(command.Filter, maxPurgeRuleCount) {
			return wire.StatusTopicQuota, result
		}
		result.PurgedBytes = s.releasePurged(command.Filter)
	}
	return wire.StatusAcknowledged, result
}

// lacksNotifications reports whether pattern is below "dead-letter/" and matches no stored message. Every purge is
// followed by such a one on all shards, which must not use up their rules.
func (s *Shard) lacksNotifications(pattern []byte) bool {
	if s.version < wire.Version7 || !bytes.HasPrefix(pattern, []byte(wire.FormatDeadLetterTopic(""))) {
		return false
	}
	// The index is local to a replica, so the result must not depend on whether it was enough.
	selector := Selector{Filter: pattern, coversAllGroups: true}
	slots, isComplete := s.listMatchingSlots(selector, s.GetStartOffset())
	if slots == nil && !isComplete {
		slots = s.walkMatchingSlots(selector, s.GetStartOffset(), 0)
	}
	return len(slots) == 0
}

// releasePurged removes the charges, the retained messages, the dead letters and the wills of the topics that match
// pattern.
func (s *Shard) releasePurged(pattern []byte) (purgedBytes int64) {
	purgedBytes = s.releaseStreamCharges(func(charge streamCharge) bool { return filter.Match(pattern, s.findChargedTopic(charge)) })
	purgedBytes += s.deadLetters.Purge(pattern) + s.purgeWills(pattern)
	s.retained.tombstones.removeMatches(pattern)
	return purgedBytes + s.retained.removeMessages(func(entry *retainedEntry) bool { return filter.Match(pattern, entry.Topic) })
}

// addPurgeRule returns false if the shard has maxRuleCount of them.
func (s *Shard) addPurgeRule(pattern []byte, maxRuleCount int) bool {
	if s.GetStartOffset() == s.GetEndOffset() {
		return true
	}
	set := &s.removals
	set.deleteRules(func(rule *removalRule) bool {
		return rule.reason == wire.GapPurged && filter.Match(pattern, []byte(rule.filter))
	})
	if set.countRules(wire.GapPurged) >= maxRuleCount {
		return false
	}
	rule := &removalRule{filter: string(pattern), reason: wire.GapPurged}
	set.add(rule)
	set.advance(rule, s.GetEndOffset())
	return true
}

// ListPurges is an iterator over the filters and the end offsets of the purges whose messages have yet to expire.
func (s *Shard) ListPurges(yield func(pattern string, endOffset uint64) bool) {
	for _, rule := range s.removals.rules {
		if rule.reason == wire.GapPurged && !yield(rule.filter, rule.endOffset) {
			return
		}
	}
}

var purgeSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(wire.AppendUint32(buffer, s.removals.advanceCount), uint32(s.removals.countRules(wire.GapPurged)))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.removals.advanceCount = r.ReadUint32()
		return readEntryCount(s, r)
	},
	findEntry: func(s *Shard, index int) int { return s.removals.findNextRule(wire.GapPurged, index) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		rule := s.removals.rules[index]
		return wire.AppendUint64(wire.AppendBytes16(buffer, rule.filter), rule.endOffset)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		rule := &removalRule{filter: r.ReadString(), reason: wire.GapPurged, endOffset: r.ReadUint64()}
		isInOrder := s.removals.endOffset <= rule.endOffset && rule.endOffset <= s.GetEndOffset()
		// maxPurgeRuleCount does not apply, since an archive also has the purges of later generations.
		if isTruncated(r) || !isInOrder || filter.Validate(rule.filter) != nil {
			return newSnapshotError("purge of %q before offset %d is invalid or out of order", rule.filter, rule.endOffset)
		}
		s.removals.add(rule)
		return nil
	},
}
