package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A purge has a replicated part and a local one. Apply adds a rule, from which on every replica reports the
// matching messages as a gap. Each replica then erases their contents at its own pace, in ContinueErasure.
const (
	// maxPurgeRuleCount limits a shard's purges within one retention window.
	maxPurgeRuleCount = 256
	// purgeBatchCount is the number of topic records that one command visits.
	purgeBatchCount = 8192
)

// purgeRule removes the messages before endOffset whose topic matches filter.
type purgeRule struct {
	filter    string
	endOffset uint64
}

type purgeSet struct {
	// rules is in order of endOffset. A rule ends when its messages have expired.
	rules []*purgeRule
	trie  filter.Trie[*purgeRule]
	// appliedCount is the number of rules added, and of advances of retention rules, in this generation.
	appliedCount uint32
	// erasedOffset is how far this replica has erased.
	erasedOffset uint64
	// hasBackfilled means that removed messages may have arrived behind an erasedOffset.
	hasBackfilled bool
	// matches is scratch space.
	matches []*purgeRule
}

func (s *purgeSet) add(rule *purgeRule) {
	s.rules = append(s.rules, rule)
	s.trie.Add(rule.filter, rule)
}

func (s *purgeSet) removeRules(predicate func(rule *purgeRule) bool) {
	s.rules = slices.DeleteFunc(s.rules, func(rule *purgeRule) bool {
		isRemoved := predicate(rule)
		if isRemoved {
			s.trie.Remove(rule.filter, rule)
		}
		return isRemoved
	})
}

// getEndOffset returns the offset from which no message is purged.
func (s *purgeSet) getEndOffset() uint64 {
	if len(s.rules) == 0 {
		return 0
	}
	return s.rules[len(s.rules)-1].endOffset
}

// findPurgedOffset returns the offset before which a topic's messages are purged.
func (s *purgeSet) findPurgedOffset(name []byte) (purgedOffset uint64) {
	if len(s.rules) == 0 {
		return 0
	}
	s.matches = s.trie.AppendMatches(s.matches[:0], name)
	for _, rule := range s.matches {
		purgedOffset = max(purgedOffset, rule.endOffset)
	}
	return purgedOffset
}

// CountPurges returns a number that grows with each purge and each advance of a retention rule. Raw ranges may have erased contents, so they
// must not be copied to a replica with a lower count, which would serve them.
func (s *Shard) CountPurges() uint32 { return s.purges.appliedCount }

func (s *Shard) applyPurge(encoded []byte) (wire.Status, wire.PurgeResult) {
	var command wire.PurgeCommand
	if !s.isUpgraded || command.Decode(encoded) != nil || filter.Validate(string(command.Filter)) != nil {
		return wire.StatusInvalid, wire.PurgeResult{}
	}
	var result wire.PurgeResult
	if command.FirstSlot == 0 {
		if !s.addPurgeRule(command.Filter) {
			return wire.StatusTopicQuota, result
		}
		result.PurgedBytes = s.releaseStreamCharges(func(charge streamCharge) bool { return filter.Match(command.Filter, s.findChargedTopic(charge)) })
		result.PurgedBytes += s.retained.removeMessages(func(entry *retainedEntry) bool { return filter.Match(command.Filter, entry.Topic) })
	}
	result.NextSlot = s.shortenIdleTopics(command.Filter, int(command.FirstSlot))
	return wire.StatusAcknowledged, result
}

// addPurgeRule returns false if the shard has too many.
func (s *Shard) addPurgeRule(pattern []byte) bool {
	if s.StartOffset() == s.EndOffset() {
		return true
	}
	set := &s.purges
	set.removeRules(func(rule *purgeRule) bool { return filter.Match(pattern, []byte(rule.filter)) })
	if len(set.rules) == maxPurgeRuleCount {
		return false
	}
	set.add(&purgeRule{filter: string(pattern), endOffset: s.EndOffset()})
	set.appliedCount++
	set.erasedOffset = 0
	return true
}

// shortenIdleTopics lets the matching topics without a message in the stream expire after one refresh
// interval. Within that time a topic with subscribers is touched again, so that they get no needless gap.
func (s *Shard) shortenIdleTopics(pattern []byte, firstSlot int) (nextSlot uint32) {
	expiresAt := s.now + GetRefreshInterval(s.config.Retention)
	slot := s.topics.used.FindNext(firstSlot)
	for count := 0; slot >= 0 && count < purgeBatchCount; count++ {
		record := s.topics.get(slot)
		isIdle := record.chain.Sequence == 0 || record.chain.GetHeadOffset() < s.StartOffset()
		if isIdle && record.expiresAt > expiresAt && filter.Match(pattern, s.topics.getName(slot, record)) {
			record.expiresAt = expiresAt
			s.topics.sweep.noteEarlierExpiry(expiresAt)
		}
		slot = s.topics.used.FindNext(slot + 1)
	}
	s.updateDeadline()
	return uint32(max(slot, 0))
}

var purgeSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(wire.AppendUint32(buffer, s.purges.appliedCount), uint32(len(s.purges.rules)))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.purges.appliedCount = r.ReadUint32()
		return readEntryCount(s, r)
	},
	findEntry: func(s *Shard, index int) int { return findBelow(index, len(s.purges.rules)) },
	appendEntry: func(s *Shard, buffer []byte, index int) []byte {
		rule := s.purges.rules[index]
		return wire.AppendUint64(wire.AppendBytes16(buffer, rule.filter), rule.endOffset)
	},
	readEntry: func(s *Shard, r *wire.Reader) error {
		rule := &purgeRule{filter: r.ReadString(), endOffset: r.ReadUint64()}
		isInOrder := s.purges.getEndOffset() <= rule.endOffset && rule.endOffset <= s.EndOffset()
		if isTruncated(r) || !isInOrder || len(s.purges.rules) == maxPurgeRuleCount || filter.Validate(rule.filter) != nil {
			return newSnapshotError("purge of %q before offset %d is invalid or out of order", rule.filter, rule.endOffset)
		}
		s.purges.add(rule)
		return nil
	},
}
