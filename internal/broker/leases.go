package broker

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A consumer group has a lease record on every shard, which outlives its last member by days. The holder of a lease
// writes it several times per retention window. So a record that has not been written for longer than the window is
// abandoned, and every message before its cursor has expired. Evicting it neither repeats nor skips a message:
// a group without the record starts at the oldest retained message, after a gap notice.
const (
	// New lease records are refused while they take maxLeasePercent of the memory limit. An owner that has
	// 1/heavyOwnerDivisor of a shard's is refused from heavyOwnerLeasePercent on, which leaves room for the others.
	maxLeasePercent        = 40
	heavyOwnerLeasePercent = 32
	heavyOwnerDivisor      = 8
	// New pins of groups are refused while they take maxGroupPinPercent.
	maxGroupPinPercent = 5
	// Leaders evict abandoned records while they take evictionLeasePercent, while a shard has more than
	// evictionLeaseCount, which is half of what one principal may own, or while memory is scarce.
	evictionLeasePercent = 10
	evictionLeaseCount   = 512
	// evictionsPerVisit spreads the evictions over the sweeps.
	evictionsPerVisit = 16
)

// FindLedState returns the state of a shard that this broker leads, or nil. The caller only reads it.
func (b *Broker) FindLedState(id wire.ShardID) (*topic.Shard, wire.Generation) {
	if s := b.shards[id]; s != nil && s.group.IsLeader() {
		return &s.state, s.generation
	}
	return nil, 0
}

func (b *Broker) exceedsLeasePercent(percent int64) bool {
	return b.memory.ledger.LeaseBytes > b.config.MemoryLimitBytes/100*percent
}

// admitGroupState refuses a record command that would take the state of consumer groups past its limits.
func (s *shard) admitGroupState(command []byte) refusal {
	b, demand := s.broker, s.state.EstimateDemand(command)
	hasPinMemory := b.memory.ledger.GroupPinBytes < b.config.MemoryLimitBytes/100*maxGroupPinPercent
	if demand.IsNewGroupPin && (!hasPinMemory || !s.state.HasSparePins()) {
		// A group works without its pin, so the status is not one that alerts an operator.
		return refusal{status: wire.StatusConflict}
	}
	status, limitPercent := wire.StatusMemoryLimit, int64(maxLeasePercent)
	if demand.OwnedLeaseCount > s.state.CountLeases()/heavyOwnerDivisor {
		status, limitPercent = wire.StatusSubjectQuota, heavyOwnerLeasePercent
	}
	if !demand.IsNewLease || !b.exceedsLeasePercent(limitPercent) {
		return refusal{}
	}
	b.recordRefusal(demand.Principal, status, false)
	b.memory.detail = fmt.Appendf(b.memory.detail[:0], "consumer groups hold %d%% of a broker's --memory-limit; "+
		"see `hivelane groups` and `hivelane group delete`", limitPercent)
	return refusal{status: status, detail: b.memory.detail}
}

func (s *shard) needsLeaseEviction() bool {
	if s.state.CountLeases() == 0 || !s.group.IsLeader() || s.state.GetVersion() < wire.VersionLeaseEviction {
		return false
	}
	pool := s.findFullestPool()
	isMemoryScarce := !pool.AdmitsAnyone(pool.Capacity / 8)
	return isMemoryScarce || s.state.CountLeases() > evictionLeaseCount || s.broker.exceedsLeasePercent(evictionLeasePercent)
}

// evictAbandonedLeases deletes the oldest abandoned lease records, unless a member writes them first.
func (s *shard) evictAbandonedLeases() {
	if !s.needsLeaseEviction() || s.group.GetLogTime() < s.nextEvictionAt {
		return
	}
	// The margin covers the messages that outlive the window by a step of the expiry.
	now, minAge := s.group.GetLogTime(), s.broker.cluster.Retention*5/4
	s.nextEvictionAt = now + minAge
	var abandoned []topic.RecordInfo
	for record := range s.state.ListRecords(wire.GroupLeasePrefix) {
		s.nextEvictionAt = min(s.nextEvictionAt, record.WrittenAt+minAge)
		if now-record.WrittenAt >= minAge {
			abandoned = append(abandoned, record)
		}
	}
	slices.SortFunc(abandoned, func(a, b topic.RecordInfo) int { return cmp.Compare(a.WrittenAt, b.WrittenAt) })
	for _, record := range abandoned[:min(len(abandoned), evictionsPerVisit)] {
		command := wire.RecordCommand{Operation: wire.RecordDelete, Expected: record.Version, Key: []byte(record.Key)}
		s.proposeControl(0, command.Append(nil))
	}
}
