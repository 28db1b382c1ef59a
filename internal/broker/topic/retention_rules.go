package topic

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// SamplesPerRetention makes a message live for 100% to 110% of its rule's retention.
	SamplesPerRetention = 10
	// erasedMessageBytes is a factor of streamCharge.erasedBytes.
	erasedMessageBytes = 14
)

// streamSample says that the messages before endOffset were appended no later than takenAt.
type streamSample struct {
	takenAt   time.Duration
	endOffset uint64
}

// retentionSchedule advances a removalRule with log time. A publish does no work for it: the rule samples the
// end of the stream periodically, and a sample's messages expire one retention later.
type retentionSchedule struct {
	// retention is 0 once the rule is unset. Its expired messages remain a gap, since they are erased.
	retention time.Duration
	// expiredAge is a lower bound of the age of the messages that the rule has removed.
	expiredAge time.Duration
	// isLatestOnly is wire.RetentionRule.IsMQTTLatestOnly.
	isLatestOnly bool
	// samples is ascending and after the rule's endOffset. Every later message was appended before nextSampleAt.
	samples      []streamSample
	nextSampleAt time.Duration
}

// scheduleSample aligns the samples, so that rules share their ticks.
func (s *retentionSchedule) scheduleSample(now time.Duration) {
	if interval := s.retention / SamplesPerRetention; interval > 0 {
		s.nextSampleAt = now.Truncate(interval) + interval
	}
}

// getSampleDeadline returns the log time of the next sample, if the stream has retainedBytes.
func (s *retentionSchedule) getSampleDeadline(retainedBytes int64) time.Duration {
	if s.retention == 0 || retainedBytes == 0 {
		return stream.Never
	}
	return s.nextSampleAt
}

// getExpiryDeadline returns the log time at which the messages of the first sample expire.
func (s *retentionSchedule) getExpiryDeadline() time.Duration {
	if len(s.samples) == 0 {
		return stream.Never
	}
	return s.samples[0].takenAt + s.retention
}

func (r *removalRule) addSample(takenAt time.Duration, endOffset uint64) {
	sampledOffset := r.endOffset
	if samples := r.schedule.samples; len(samples) > 0 {
		sampledOffset = samples[len(samples)-1].endOffset
	}
	if endOffset > sampledOffset {
		r.schedule.samples = append(r.schedule.samples, streamSample{takenAt, endOffset})
	}
}

func (s *removalSet) findRetentionRule(pattern string) *removalRule {
	for _, rule := range s.rules {
		if rule.reason == wire.GapExpired && rule.filter == pattern {
			return rule
		}
	}
	return nil
}

// GetRetentionVersion returns the version of the last wire.RetentionPolicy that the shard has applied.
func (s *Shard) GetRetentionVersion() uint64 { return s.removals.policyVersion }

// FindEarliestOffset returns the offset before which every match of pattern has expired. If a rule has
// moved it past StartOffset, all those matches are older than minAge, which is otherwise 0.
func (s *Shard) FindEarliestOffset(pattern []byte) (offset uint64, minAge time.Duration) {
	offset = s.GetStartOffset()
	for _, rule := range s.removals.rules {
		if rule.reason == wire.GapExpired && rule.endOffset > offset && filter.Match([]byte(rule.filter), pattern) {
			offset, minAge = rule.endOffset, rule.schedule.expiredAge
		}
	}
	return offset, minAge
}

// isLatestOnly reports whether a rule makes the topic name latest-only for MQTT.
func (s *removalSet) isLatestOnly(name []byte) bool {
	s.matches = s.trie.AppendMatches(s.matches[:0], name)
	return slices.ContainsFunc(s.matches, func(rule *removalRule) bool { return rule.schedule.isLatestOnly })
}

func (s *Shard) isInvalidRule(rule wire.RetentionRule) bool {
	if rule.Retention < wire.MinRuleRetention || rule.Retention > s.config.Retention {
		return true
	}
	// Every shard applies the whole policy for each change, so only a new filter is parsed.
	return s.removals.findRetentionRule(rule.Filter) == nil && filter.Validate(rule.Filter) != nil
}

func (s *Shard) applySetRetention(command []byte) wire.Status {
	var policy wire.RetentionPolicy
	if policy.Decode(command) != nil || len(policy.Rules) > wire.MaxRetentionRuleCount ||
		slices.ContainsFunc(policy.Rules, s.isInvalidRule) {
		return wire.StatusInvalid
	}
	set := &s.removals
	if policy.Version <= set.policyVersion {
		return wire.StatusAcknowledged
	}
	for _, rule := range set.rules {
		if !slices.ContainsFunc(policy.Rules, func(other wire.RetentionRule) bool { return other.Filter == rule.filter }) {
			rule.schedule = retentionSchedule{expiredAge: rule.schedule.expiredAge}
		}
	}
	set.deleteEndedRules(s.GetStartOffset())
	// A rule that is not set completely leaves the version unchanged, so the leader proposes the policy again.
	isComplete := true
	for _, requested := range policy.Rules {
		isComplete = s.setRule(requested) && isComplete
	}
	if isComplete {
		set.policyVersion = policy.Version
	}
	s.updateDeadline()
	return wire.StatusAcknowledged
}

// setRule returns false if the shard has too many rules. Under a new rule, the age of existing messages counts
// from now.
func (s *Shard) setRule(requested wire.RetentionRule) bool {
	set := &s.removals
	rule := set.findRetentionRule(requested.Filter)
	if rule == nil {
		if s.IsAtRuleLimit() {
			return false
		}
		rule = &removalRule{filter: requested.Filter, reason: wire.GapExpired}
		set.add(rule)
	}
	rule.schedule.isLatestOnly = requested.IsMQTTLatestOnly
	if rule.schedule.retention != requested.Retention {
		rule.schedule.retention = requested.Retention
		rule.addSample(s.now, s.GetEndOffset())
		rule.schedule.scheduleSample(s.now)
	}
	return true
}

// restartSampling follows the first append to an empty stream, which took no samples.
func (s *Shard) restartSampling() {
	for _, rule := range s.removals.rules {
		rule.schedule.scheduleSample(s.now)
	}
	s.deadline = min(s.deadline, s.getRuleDeadline())
}

func (s *Shard) getRuleDeadline() time.Duration {
	deadline := stream.Never
	for _, rule := range s.removals.rules {
		deadline = min(deadline, rule.schedule.getSampleDeadline(s.CountStreamBytes()), s.getRuleExpiryDeadline(rule))
	}
	return deadline
}

// advanceRules runs before the first command at or after getRuleDeadline, and does nothing earlier.
func (s *Shard) advanceRules() {
	for _, rule := range s.removals.rules {
		schedule := &rule.schedule
		if schedule.getSampleDeadline(s.CountStreamBytes()) <= s.now {
			rule.addSample(schedule.nextSampleAt, s.GetEndOffset())
			schedule.scheduleSample(s.now)
			// The samples whose expiry is delayed all expire together, so a long load needs only the last of them.
			overdueAt := s.now - schedule.retention
			for s.IsExpiryPaused() && len(schedule.samples) > 1 && schedule.samples[1].takenAt <= overdueAt {
				schedule.samples = schedule.samples[1:]
			}
		}
		for s.getRuleExpiryDeadline(rule) <= s.now {
			s.advanceRule(rule, schedule.samples[0].endOffset)
		}
	}
}

// advanceRule expires the matches of a retention rule that precede endOffset.
func (s *Shard) advanceRule(rule *removalRule, endOffset uint64) {
	s.releaseExpiredCharges(rule.filter, rule.endOffset, endOffset)
	s.removals.advance(rule, endOffset)
	rule.schedule.expiredAge = rule.schedule.retention
	rule.schedule.samples = slices.DeleteFunc(rule.schedule.samples, func(sample streamSample) bool { return sample.endOffset <= endOffset })
}

// releaseExpiredCharges releases the charges for the matches of pattern in a range of the stream.
func (s *Shard) releaseExpiredCharges(pattern string, startOffset, endOffset uint64) {
	patternBytes := []byte(pattern)
	compareOffset := func(charge streamCharge, offset uint64) int { return cmp.Compare(charge.offset, offset) }
	startIndex, _ := slices.BinarySearchFunc(s.streamCharges, startOffset, compareOffset)
	endIndex, _ := slices.BinarySearchFunc(s.streamCharges, endOffset, compareOffset)
	kept := s.streamCharges[:startIndex]
	for _, charge := range s.streamCharges[startIndex:endIndex] {
		if filter.Match(patternBytes, s.findChargedTopic(charge)) {
			s.releaseStreamBytes(charge.principal, charge.byteCount)
		} else {
			kept = append(kept, charge)
		}
	}
	s.streamCharges = slices.Delete(s.streamCharges, len(kept), endIndex)
}

var retentionRuleSnapshotSection = snapshotSection{
	appendHeader: func(s *Shard, buffer []byte) []byte {
		buffer = wire.AppendUint64(buffer, s.removals.policyVersion)
		return wire.AppendUint32(buffer, uint32(s.removals.countRules(wire.GapExpired)))
	},
	readHeader: func(s *Shard, r *wire.Reader) (uint64, error) {
		s.removals.policyVersion = r.ReadUint64()
		return readEntryCount(s, r)
	},
	findEntry:   func(s *Shard, index int) int { return s.removals.findNextRule(wire.GapExpired, index) },
	appendEntry: (*Shard).appendRetentionRule, readEntry: (*Shard).readRetentionRule,
}

// encodedSampleBytes is the size of an encoded streamSample.
const encodedSampleBytes = 16

func (s *Shard) appendRetentionRule(buffer []byte, index int) []byte {
	rule := s.removals.rules[index]
	schedule := &rule.schedule
	buffer = wire.AppendBytes16(buffer, rule.filter)
	buffer = appendTime(appendTime(appendTime(buffer, schedule.retention), schedule.nextSampleAt), schedule.expiredAge)
	buffer = wire.AppendUint32(wire.AppendUint64(buffer, rule.endOffset), uint32(len(schedule.samples)))
	for _, sample := range schedule.samples {
		buffer = wire.AppendUint64(appendTime(buffer, sample.takenAt), sample.endOffset)
	}
	return wire.AppendBool(buffer, schedule.isLatestOnly)
}

func (s *Shard) readRetentionRule(r *wire.Reader) error {
	rule := &removalRule{filter: r.ReadString(), reason: wire.GapExpired}
	rule.schedule = retentionSchedule{retention: readTime(r), nextSampleAt: readTime(r), expiredAge: readTime(r)}
	rule.endOffset = r.ReadUint64()
	lastOffset, isInOrder := rule.endOffset, true
	for samples := wire.NewReader(r.ReadBytes(int(r.ReadUint32()) * encodedSampleBytes)); samples.HasMore(); {
		sample := streamSample{readTime(&samples), samples.ReadUint64()}
		lastOffset, isInOrder = sample.endOffset, isInOrder && sample.endOffset > lastOffset
		rule.schedule.samples = append(rule.schedule.samples, sample)
	}
	rule.schedule.isLatestOnly = r.ReadBool()
	set := &s.removals
	// wire.MaxStoredRuleCount does not apply, since an archive also has the rules of its sources.
	isNew := set.findRetentionRule(rule.filter) == nil
	if isTruncated(r) || !isInOrder || lastOffset > s.GetEndOffset() || !isNew || filter.Validate(rule.filter) != nil {
		return newSnapshotError("retention rule %q with endOffset=%d is invalid, a duplicate or out of order",
			rule.filter, rule.endOffset)
	}
	set.add(rule)
	return nil
}
