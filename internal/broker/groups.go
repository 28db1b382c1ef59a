package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A consumer group outlives its last member by days. So groups take at most maxGroupPercent of the memory limit, and
// under pressure a leader evicts those whose cursors are all behind the retention window. Such a group returns with a
// gap notice at the oldest stored message, none of which it has acknowledged.
const (
	maxGroupPercent = 40
	// heavyOwnerGroupPercent is the limit for a principal that holds 1/heavyOwnerDivisor of that memory.
	heavyOwnerGroupPercent = 32
	// Groups are under pressure while they take evictionGroupPercent, or a shard has more than evictionGroupCount.
	evictionGroupPercent = 10
	evictionGroupCount   = 512
	heavyOwnerDivisor    = 8
	// maxEvictionsPerVisit spreads the evictions over the sweeps.
	maxEvictionsPerVisit = 16
)

func (b *Broker) exceedsGroupPercent(percent int64) bool {
	return b.memory.ledger.GroupBytes > b.config.MemoryLimitBytes/100*percent
}

// admitGroupCommand refuses only a new group.
func (s *shard) admitGroupCommand(command []byte) refusal {
	b, demand := s.broker, s.state.EstimateDemand(command)
	if demand.ByteCount == 0 {
		return refusal{}
	}
	status, limitPercent := wire.StatusMemoryLimit, int64(maxGroupPercent)
	if s.estimateHeldBytes(demand.Principal) > b.memory.ledger.GroupBytes/heavyOwnerDivisor {
		status, limitPercent = wire.StatusSubjectQuota, heavyOwnerGroupPercent
	}
	if !b.exceedsGroupPercent(limitPercent) {
		return refusal{}
	}
	return b.refuseGroup(demand.Principal, status, limitPercent)
}

func (b *Broker) refuseGroup(principal fairshare.Principal, status wire.Status, limitPercent int64) refusal {
	b.recordRefusal(principal, status, false)
	b.memory.detail = fmt.Appendf(b.memory.detail[:0], "consumer groups hold %d%% of a broker's --memory-limit; "+
		"see `hivelane groups` and `hivelane group delete`", limitPercent)
	return refusal{status: status, detail: b.memory.detail}
}

// evictAbandonedGroups proposes the eviction of some groups under pressure, the longest unused first.
func (s *shard) evictAbandonedGroups() {
	groups := s.state.GetGroups()
	if groups.CountGroups() == 0 || !s.group.IsLeader() || s.state.IsInheriting() {
		return
	}
	pool := s.findFullestPool()
	isMemoryScarce := !pool.AdmitsAnyone(pool.Capacity/8) || s.broker.exceedsGroupPercent(evictionGroupPercent)
	limitCount := min(groups.CountGroups()-evictionGroupCount, maxEvictionsPerVisit)
	if isMemoryScarce {
		limitCount = maxEvictionsPerVisit
	}
	var abandoned []coordinator.GroupInfo
	for index := 0; limitCount > 0 && index < groups.CountGroups(); index++ {
		if info := groups.DescribeGroup(index); s.getArchiveClock()-info.UsedAt > s.getCursorLifetime() {
			abandoned = append(abandoned, info)
		}
	}
	slices.SortStableFunc(abandoned, func(a, b coordinator.GroupInfo) int { return cmp.Compare(a.UsedAt, b.UsedAt) })
	for _, info := range abandoned[:min(len(abandoned), max(limitCount, 0))] {
		eviction := wire.GroupCommand{Operation: wire.GroupEvict, GroupID: info.ID, Timeout: s.getCursorLifetime()}
		s.propose(s.broker.self, 0, eviction.Append(nil), false)
	}
}

// FindLedState returns the state of a shard that this broker leads, or nil. The caller only reads it.
func (b *Broker) FindLedState(id wire.ShardID) (*topic.Shard, wire.Generation) {
	if s := b.shards[id]; s != nil && s.group.IsLeader() {
		return &s.state, s.generation
	}
	return nil, 0
}

// CreateReadBarrier returns a function that reports whether the shards that this broker leads have applied the entries
// that they have now. A follower can acknowledge an entry before its leader learns of the commit.
func (b *Broker) CreateReadBarrier() (isPassed func() bool) {
	var pending []func() bool
	for _, id := range b.ListLedShards() {
		s := b.shards[id]
		if lastIndex := s.group.GetLastIndex(); s.group.GetCommitIndex() < lastIndex {
			pending = append(pending, func() bool {
				return b.shards[id] != s || !s.group.IsLeader() || s.group.GetCommitIndex() >= lastIndex
			})
		}
	}
	return func() bool {
		pending = slices.DeleteFunc(pending, func(isApplied func() bool) bool { return isApplied() })
		return len(pending) == 0
	}
}

// getCursorLifetime returns the time after which all messages before a cursor have expired. The margin covers those
// that outlive the window by a step of the expiry.
func (s *shard) getCursorLifetime() time.Duration { return s.broker.cluster.Retention * 5 / 4 }
