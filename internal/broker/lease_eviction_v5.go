package broker

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A consumer group has a lease record on every shard, which outlives its last member by days. Leaders evict such
// records under pressure. A group that returns without one gets a gap notice, and continues at the cursor that the
// shard has kept (wire.RecordEvictLease), or else at the oldest stored message.
const (
	// Lease records are under pressure while they take evictionLeasePercent of the memory limit, or while a shard has
	// more than evictionLeaseCount, which is half of what one principal may own.
	evictionLeasePercent = 10
	evictionLeaseCount   = 512
	// A visit takes 1/earlyEvictionDivisor of the records that evictExpired does not select, and at least one.
	earlyEvictionDivisor = 4
	// minVacancy outlasts a handover, during which a record has no holder.
	minVacancy = 2 * time.Second
	// The membership and name records of evicted groups are deleted while all such records take maxMembershipPercent.
	maxMembershipPercent = 5
	// These limit the tombstones of those groups. On overflow, the oldest is dropped.
	maxTombstonePercent    = 1
	maxShardTombstoneBytes = 16 << 10
	// minMembershipAge outlasts a creation, during which a group has no lease record.
	minMembershipAge = time.Minute
)

// evictionLevel selects lease records. Each level includes the previous ones.
type evictionLevel uint8

const (
	evictNone evictionLevel = iota
	// evictExpired selects those that have not been written for longer than the retention window. Every message before
	// their cursors has expired, so the eviction keeps no cursor.
	evictExpired
	// evictMostlyVacant selects those that have been without a holder for longer than they had one.
	evictMostlyVacant
	// evictVacant selects all without a holder.
	evictVacant
)

// evictionRequest raises the level on all shards for one sweep, so that they evict the same groups.
type evictionRequest struct {
	level  evictionLevel
	endsAt time.Duration
}

// computeEvictionTime returns the log time from which level selects record, unless it is written again.
func (s *shard) computeEvictionTime(record topic.RecordInfo, level evictionLevel) time.Duration {
	retention := s.broker.cluster.Retention
	minAge := s.getCursorLifetime()
	switch usage := wire.DecodeLeaseUsage(record.Value); {
	case level == evictExpired:
	case usage.HasHolder:
		// A live holder writes the record four times per window.
		minAge = min(minAge, retention/2+minVacancy)
	case level == evictMostlyVacant:
		minAge = min(minAge, max(usage.HeldDuration, minVacancy))
	default:
		minAge = min(minAge, minVacancy)
	}
	return record.WrittenAt + minAge
}

// requestEviction returns false if level selects no record of the shard within minVacancy.
func (s *shard) requestEviction(level evictionLevel) bool {
	b, now := s.broker, s.group.GetLogTime()
	for record := range s.state.ListRecords(wire.GroupLeasePrefix) {
		if s.computeEvictionTime(record, level) > now+minVacancy {
			continue
		}
		if b.clock.Now >= b.memory.eviction.endsAt || level > b.memory.eviction.level {
			b.memory.eviction = evictionRequest{level: level, endsAt: b.clock.Now + sweepPeriod}
		}
		return true
	}
	return false
}

func (s *shard) selectEvictionLevel() evictionLevel {
	b, pool := s.broker, s.findFullestPool()
	isMemoryScarce, areLeasesLarge := !pool.AdmitsAnyone(pool.Capacity/8), b.exceedsLeasePercent(evictionLeasePercent)
	switch {
	case b.clock.Now < b.memory.eviction.endsAt:
		return b.memory.eviction.level
	case isMemoryScarce && areLeasesLarge:
		return evictMostlyVacant
	case isMemoryScarce || areLeasesLarge || s.state.CountLeases() > evictionLeaseCount:
		return evictExpired
	}
	return evictNone
}

// computeVacancyRatio ranks a group that was used for a moment above one that is between two deploys.
func computeVacancyRatio(record topic.RecordInfo, now time.Duration) float64 {
	return (now - record.WrittenAt).Seconds() / (wire.DecodeLeaseUsage(record.Value).HeldDuration + time.Second).Seconds()
}

// evictAbandonedLeases deletes some of the records that the pressure selects, unless a member writes them first.
func (s *shard) evictAbandonedLeases() {
	if !s.group.IsLeader() {
		return
	}
	s.deleteEvictedGroup()
	if s.state.CountLeases() == 0 {
		return
	}
	level, now := s.selectEvictionLevel(), s.group.GetLogTime()
	if level == evictNone || level == evictExpired && now < s.nextEvictionAt {
		return
	}
	for _, record := range s.selectEvictedLeases(level, now) {
		eviction := wire.RecordCommand{
			Operation: wire.RecordEvictLease, Key: []byte(record.Key), Expected: record.Version,
			TimeToLiveMillis: uint64(max(record.WrittenAt+s.getCursorLifetime()-now, 0).Milliseconds()),
		}
		s.proposeControl(0, eviction.Append(nil))
	}
}

// selectEvictedLeases also updates nextEvictionAt. It returns records within the window only if there are no others.
func (s *shard) selectEvictedLeases(level evictionLevel, now time.Duration) []topic.RecordInfo {
	var expired, vacant []topic.RecordInfo
	s.nextEvictionAt = now + s.broker.cluster.Retention
	for record := range s.state.ListRecords(wire.GroupLeasePrefix) {
		expiresAt := s.computeEvictionTime(record, evictExpired)
		s.nextEvictionAt = min(s.nextEvictionAt, expiresAt)
		if expiresAt <= now {
			expired = append(expired, record)
		} else if s.computeEvictionTime(record, level) <= now {
			vacant = append(vacant, record)
		}
	}
	if len(expired) > 0 || len(vacant) == 0 {
		slices.SortFunc(expired, func(a, b topic.RecordInfo) int { return cmp.Compare(a.WrittenAt, b.WrittenAt) })
		return expired[:min(len(expired), maxEvictionsPerVisit)]
	}
	slices.SortFunc(vacant, func(a, b topic.RecordInfo) int {
		return cmp.Compare(computeVacancyRatio(b, now), computeVacancyRatio(a, now))
	})
	return vacant[:min(max(len(vacant)/earlyEvictionDivisor, 1), maxEvictionsPerVisit)]
}

// deleteEvictedGroup leaves only a tombstone of the oldest group that has no lease record on its membership's shard.
func (s *shard) deleteEvictedGroup() {
	b := s.broker
	if b.memory.ledger.MembershipBytes <= b.config.MemoryLimitBytes/100*maxMembershipPercent {
		return
	}
	oldest, oldestID := topic.RecordInfo{WrittenAt: s.group.GetLogTime() - minMembershipAge}, ""
	for record := range s.state.ListRecords(wire.GroupMembersPrefix) {
		id := strings.TrimPrefix(record.Key, wire.GroupMembersPrefix)
		if record.WrittenAt < oldest.WrittenAt && s.state.GetRecordValue(wire.GroupLeasePrefix+id) == nil {
			oldest, oldestID = record, id
		}
	}
	if len(oldestID) != wire.GroupIDBytes {
		return
	}
	limitBytes := min(int(b.config.MemoryLimitBytes/100*maxTombstonePercent)/b.cluster.ShardCount, maxShardTombstoneBytes)
	tombstones := wire.GroupTombstones(s.state.GetRecordValue(wire.GroupTombstonesKey)).Add(oldestID, limitBytes)
	s.proposeControl(0, tombstones.BuildWrite().Append(nil))
	s.proposeDeletion(oldest.Key, oldest.Version)
	s.proposeDeletion(wire.GroupNamePrefix+oldestID, wire.RecordVersion{})
}

func (s *shard) proposeDeletion(key string, expected wire.RecordVersion) {
	s.proposeControl(0, (&wire.RecordCommand{Operation: wire.RecordDelete, Expected: expected, Key: []byte(key)}).Append(nil))
}
