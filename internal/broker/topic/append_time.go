package topic

import (
	"slices"
	"time"
)

// FindAppendTime returns a log time by which the stored message at offset was appended. The same time holds for the
// messages up to endOffset. The samples of retention rules make it precise enough for their shorter retentions.
func (s *Shard) FindAppendTime(offset uint64) (appendedBy time.Duration, endOffset uint64) {
	appendedBy, endOffset = s.store.FindAppendTime(offset)
	for _, rule := range s.removals.rules {
		schedule := &rule.schedule
		if schedule.retention == 0 {
			continue
		}
		sample := streamSample{takenAt: schedule.nextSampleAt, endOffset: s.GetEndOffset()}
		if offset < rule.endOffset {
			sample = streamSample{takenAt: s.now - schedule.expiredAge, endOffset: rule.endOffset}
		} else if index := slices.IndexFunc(schedule.samples, func(later streamSample) bool { return later.endOffset > offset }); index >= 0 {
			sample = schedule.samples[index]
		}
		appendedBy, endOffset = min(appendedBy, sample.takenAt), min(endOffset, sample.endOffset)
	}
	return appendedBy, endOffset
}

// ComputeWindowAge returns an upper bound of the age at logTime of the stored message at offset. isKnown is false if
// its topic name has a retention rule, which also counts the time without a leader.
func (s *Shard) ComputeWindowAge(name []byte, offset uint64, logTime time.Duration) (age time.Duration, isKnown bool) {
	return max(logTime, s.now) - s.findAgeStart(offset), s.findRetention(name) == s.config.Retention
}
