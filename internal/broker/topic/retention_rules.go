package topic

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A retention rule is a purge whose offset advances with log time. A publish does no work for it: the rule
// samples the end of the stream periodically, and a sample's messages expire one retention later.
const (
	// samplesPerRetention makes a message live for 100% to 110% of its rule's retention.
	samplesPerRetention = 10
	// maxStoredRuleCount includes the unset rules whose expired messages are still in the stream.
	maxStoredRuleCount = 8 * wire.MaxRetentionRuleCount
	// erasedMessageBytes estimates what packing leaves of a message: its header and an extent's.
	erasedMessageBytes = 14
)

// streamSample says that the messages before endOffset were appended no later than takenAt.
type streamSample struct {
	takenAt   time.Duration
	endOffset uint64
}

type retentionRule struct {
	filter string
	// retention is 0 once the rule is unset. Its expired messages remain a gap, since they are erased.
	retention time.Duration
	// expiredOffset is the offset before which the matching messages have expired. They were all older than expiredAge.
	expiredOffset uint64
	expiredAge    time.Duration
	// samples is ascending and after expiredOffset. Every message after the last was appended before nextSampleAt.
	samples      []streamSample
	nextSampleAt time.Duration
	// erasedOffset is local: how far this replica has erased.
	erasedOffset uint64
}

type retentionRuleSet struct {
	version uint64
	rules   []*retentionRule
	trie    filter.Trie[*retentionRule]
	// endOffset is the highest expiredOffset.
	endOffset uint64
	// matches is scratch space.
	matches []*retentionRule
}

func (s *retentionRuleSet) add(rule *retentionRule) {
	s.rules = append(s.rules, rule)
	s.trie.Add(rule.filter, rule)
	s.endOffset = max(s.endOffset, rule.expiredOffset)
}

func (s *retentionRuleSet) find(pattern string) *retentionRule {
	if index := slices.IndexFunc(s.rules, func(rule *retentionRule) bool { return rule.filter == pattern }); index >= 0 {
		return s.rules[index]
	}
	return nil
}

// findExpiredOffset returns the offset before which a rule has expired a topic's messages.
func (s *retentionRuleSet) findExpiredOffset(name []byte) (expiredOffset uint64) {
	if len(s.rules) == 0 {
		return 0
	}
	s.matches = s.trie.AppendMatches(s.matches[:0], name)
	for _, rule := range s.matches {
		expiredOffset = max(expiredOffset, rule.expiredOffset)
	}
	return expiredOffset
}

// findUnerased returns a rule whose expired messages this replica has yet to erase, or nil.
func (s *retentionRuleSet) findUnerased() *retentionRule {
	for _, rule := range s.rules {
		if rule.erasedOffset < rule.expiredOffset {
			return rule
		}
	}
	return nil
}

// scheduleSample aligns the samples, so that rules share their ticks.
func (r *retentionRule) scheduleSample(now time.Duration) {
	if interval := r.retention / samplesPerRetention; interval > 0 {
		r.nextSampleAt = now.Truncate(interval) + interval
	}
}

func (r *retentionRule) addSample(takenAt time.Duration, endOffset uint64) {
	sampledOffset := r.expiredOffset
	if len(r.samples) > 0 {
		sampledOffset = r.samples[len(r.samples)-1].endOffset
	}
	if endOffset > sampledOffset {
		r.samples = append(r.samples, streamSample{takenAt, endOffset})
	}
}

// GetRetentionVersion returns the version of the last wire.RetentionPolicy that the shard has applied.
func (s *Shard) GetRetentionVersion() uint64 { return s.retentionRules.version }

// FindEarliestOffset returns the offset before which every match of pattern has expired. If a rule has
// moved it past StartOffset, all those matches are older than minAge, which is otherwise 0.
func (s *Shard) FindEarliestOffset(pattern []byte) (offset uint64, minAge time.Duration) {
	offset = s.StartOffset()
	for _, rule := range s.retentionRules.rules {
		if rule.expiredOffset > offset && filter.Match([]byte(rule.filter), pattern) {
			offset, minAge = rule.expiredOffset, rule.expiredAge
		}
	}
	return offset, minAge
}

func (s *Shard) applySetRetention(command []byte) wire.Status {
	var policy wire.RetentionPolicy
	isInvalid := func(rule wire.RetentionRule) bool {
		return filter.Validate(rule.Filter) != nil || rule.Retention < wire.MinRuleRetention || rule.Retention > s.config.Retention
	}
	if !s.isUpgraded || policy.Decode(command) != nil || len(policy.Rules) > wire.MaxRetentionRuleCount || slices.ContainsFunc(policy.Rules, isInvalid) {
		return wire.StatusInvalid
	}
	set := &s.retentionRules
	if policy.Version <= set.version {
		return wire.StatusAcknowledged
	}
	// A rule that finds no room leaves the version unchanged, so the leader proposes the policy again.
	isComplete := true
	for _, rule := range set.rules {
		if !slices.ContainsFunc(policy.Rules, func(other wire.RetentionRule) bool { return other.Filter == rule.filter }) {
			rule.retention, rule.samples, rule.nextSampleAt = 0, nil, 0
		}
	}
	s.removeEndedRules()
	for _, requested := range policy.Rules {
		isComplete = s.setRule(requested) && isComplete
	}
	if isComplete {
		set.version = policy.Version
	}
	s.updateDeadline()
	return wire.StatusAcknowledged
}

// setRule returns false if the shard has too many rules. Under a new rule, the age of existing messages counts from now.
func (s *Shard) setRule(requested wire.RetentionRule) bool {
	set := &s.retentionRules
	rule := set.find(requested.Filter)
	if rule == nil {
		if len(set.rules) == maxStoredRuleCount {
			return false
		}
		rule = &retentionRule{filter: requested.Filter}
		set.add(rule)
	}
	if rule.retention != requested.Retention {
		rule.retention = requested.Retention
		rule.addSample(s.now, s.EndOffset())
		rule.scheduleSample(s.now)
	}
	return true
}

func (s *Shard) removeEndedRules() {
	set := &s.retentionRules
	set.rules = slices.DeleteFunc(set.rules, func(rule *retentionRule) bool {
		hasEnded := rule.retention == 0 && rule.expiredOffset <= s.StartOffset()
		if hasEnded {
			set.trie.Remove(rule.filter, rule)
		}
		return hasEnded
	})
}

// restartSampling follows the first append to an empty stream, which took no samples.
func (s *Shard) restartSampling() {
	for _, rule := range s.retentionRules.rules {
		rule.scheduleSample(s.now)
	}
	s.deadline = min(s.deadline, s.getRuleDeadline())
}

func (s *Shard) getRuleDeadline() time.Duration {
	deadline := stream.Never
	for _, rule := range s.retentionRules.rules {
		if rule.retention > 0 && s.RetainedBytes() > 0 {
			deadline = min(deadline, rule.nextSampleAt)
		}
		if len(rule.samples) > 0 {
			deadline = min(deadline, rule.samples[0].takenAt+rule.retention)
		}
	}
	return deadline
}

// advanceRules runs before the first command at or after getRuleDeadline, and does nothing earlier.
func (s *Shard) advanceRules() {
	s.removeEndedRules()
	for _, rule := range s.retentionRules.rules {
		if rule.retention > 0 && s.RetainedBytes() > 0 && s.now >= rule.nextSampleAt {
			rule.addSample(rule.nextSampleAt, s.EndOffset())
			rule.scheduleSample(s.now)
		}
		for len(rule.samples) > 0 && rule.samples[0].takenAt+rule.retention <= s.now {
			s.expireMatches(rule, rule.samples[0].endOffset)
			rule.samples = slices.Delete(rule.samples, 0, 1)
		}
	}
}

// expireMatches advances a rule. Its publishers stay charged for what the erasure cannot free.
func (s *Shard) expireMatches(rule *retentionRule, endOffset uint64) {
	pattern := []byte(rule.filter)
	index, _ := slices.BinarySearchFunc(s.streamCharges, rule.expiredOffset, func(charge streamCharge, offset uint64) int { return cmp.Compare(charge.offset, offset) })
	for ; index < len(s.streamCharges) && s.streamCharges[index].offset < endOffset; index++ {
		charge := &s.streamCharges[index]
		if charge.byteCount > charge.erasedBytes && filter.Match(pattern, s.findChargedTopic(*charge)) {
			s.config.Ledger.Release(charge.principal, int64(charge.byteCount-charge.erasedBytes))
			charge.byteCount = charge.erasedBytes
		}
	}
	rule.expiredOffset, rule.expiredAge = endOffset, rule.retention
	s.retentionRules.endOffset = max(s.retentionRules.endOffset, endOffset)
	s.purges.appliedCount++
}

var retentionRuleSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		return wire.AppendUint32(wire.AppendUint64(buffer, s.retentionRules.version), uint32(len(s.retentionRules.rules)))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.retentionRules.version = r.ReadUint64()
		return readEntryCount(s, r)
	},
	findEntry:   func(s *Shard, index int) int { return findBelow(index, len(s.retentionRules.rules)) },
	appendEntry: (*Shard).appendRetentionRule, readEntry: (*Shard).readRetentionRule,
}

// encodedSampleBytes is the size of an encoded streamSample.
const encodedSampleBytes = 16

func (s *Shard) appendRetentionRule(buffer []byte, index int) []byte {
	rule := s.retentionRules.rules[index]
	buffer = appendTime(appendTime(wire.AppendBytes16(buffer, rule.filter), rule.retention), rule.nextSampleAt)
	buffer = wire.AppendUint32(wire.AppendUint64(appendTime(buffer, rule.expiredAge), rule.expiredOffset), uint32(len(rule.samples)))
	for _, sample := range rule.samples {
		buffer = wire.AppendUint64(appendTime(buffer, sample.takenAt), sample.endOffset)
	}
	return buffer
}

func (s *Shard) readRetentionRule(r *wire.Reader) error {
	rule := &retentionRule{filter: r.ReadString(), retention: readTime(r), nextSampleAt: readTime(r), expiredAge: readTime(r), expiredOffset: r.ReadUint64()}
	lastOffset, isInOrder := rule.expiredOffset, true
	for samples := wire.NewReader(r.ReadBytes(int(r.ReadUint32()) * encodedSampleBytes)); samples.HasMore(); {
		sample := streamSample{readTime(&samples), samples.ReadUint64()}
		lastOffset, isInOrder = sample.endOffset, isInOrder && sample.endOffset > lastOffset
		rule.samples = append(rule.samples, sample)
	}
	set := &s.retentionRules
	if isTruncated(r) || !isInOrder || lastOffset > s.EndOffset() || len(set.rules) == maxStoredRuleCount || filter.Validate(rule.filter) != nil || set.find(rule.filter) != nil {
		return newSnapshotError("retention rule %q with expiredOffset=%d is invalid, a duplicate or out of order", rule.filter, rule.expiredOffset)
	}
	set.add(rule)
	return nil
}
