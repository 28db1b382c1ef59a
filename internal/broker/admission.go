package broker

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// Free memory and the sums of the ledger are local, so they decide before the append and never in Apply.
const (
	// A principal that holds at most 1/reserveShareDivisor of what is free up to the memory limit may still
	// subscribe and write records, so that light clients can connect and resume while publishes are refused.
	reserveShareDivisor = 16
	// MQTT connections may exceed their principal's share while 1/connectionMarginDivisor of the pool is free, so that it can
	// remove its retained messages. A will becomes a message without admission, so only the pool can bound that excess.
	connectionMarginDivisor = 16
	// The entries that a broker's leaders have appended and not applied may take 1/pendingDivisor of the
	// memory limit. Each is also in the send queues and in the logs of the followers.
	pendingDivisor          = 32
	minPendingCapacityBytes = 2 << 20
	// A command of up to maxLightCommandBytes from a light principal does not wait for what others have in flight.
	maxLightCommandBytes = 4 << 10
)

// refusal is the answer to a request that is not admitted. detail is valid until the next refusal.
type refusal struct {
	status wire.Status
	detail []byte
}

// admitCommand decides whether the leader appends a publish or a record command. Its status is
// StatusAcknowledged if so.
func (s *shard) admitCommand(command []byte, kind wire.CommandKind) refusal {
	b, commandBytes, isPublish := s.broker, int64(len(command)), kind == wire.CommandPublish
	switch {
	case kind == wire.CommandDeadLetter:
		if refused := s.admitDeadLetter(command); refused.status != wire.StatusAcknowledged {
			return refused
		}
	case kind == wire.CommandGroup:
		if refused := s.admitGroupCommand(command); refused.status != wire.StatusAcknowledged {
			return refused
		}
	case isPublish && s.hasBackloggedMember():
		return refusal{status: wire.StatusBusy}
	}
	pending := fairshare.Pool{Capacity: max(b.config.MemoryLimitBytes/pendingDivisor, minPendingCapacityBytes), Used: b.memory.pendingBytes}
	// The leaders of the other shards on these brokers may have as much pending, and a retained message is stored twice.
	pool, unseenBytes := s.findFullestPool(), pending.Used*int64(2*b.cluster.ReplicaCount-1)
	isReserveLow := b.getMemoryBytes() >= b.config.MemoryLimitBytes/100*busyPercent
	if !isReserveLow && pending.AdmitsAnyone(commandBytes) && pool.AdmitsAnyone(unseenBytes+commandBytes) {
		return refusal{}
	}
	demand := s.state.EstimateDemand(command)
	heldBytes := s.estimateHeldBytes(demand.Principal)
	if isReserveLow && pool.IsHeavy(heldBytes) {
		demand.ByteCount += demand.ExemptBytes
	}
	mayUseReserve := kind == wire.CommandRecord || kind == wire.CommandGroup || demand.IsTakeoverNotice ||
		demand.IsConnectionState
	if refused := b.admitDemand(pool, demand, heldBytes, mayUseReserve); refused.status != wire.StatusAcknowledged {
		return refused
	}
	// In a broker that stays full, a command that adds no message, such as a deletion or a session, must not wait.
	addsMessage := isPublish && demand.ByteCount > 0 && !demand.IsConnectionState
	mustWait := addsMessage && b.isReserveExhausted()
	// A group's member would be replaced while its heartbeats wait. Their size is bounded by wire.GroupPageBytes.
	isHeartbeat := kind == wire.CommandGroup && demand.ByteCount == 0
	if isLight := commandBytes <= maxLightCommandBytes && !pool.IsHeavy(heldBytes); !isLight && !isHeartbeat {
		pool.Used += unseenBytes
		mustWait = !pending.Admits(s.pendingBytes, commandBytes) || addsMessage && (isReserveLow || !pool.Admits(heldBytes, demand.ByteCount))
	}
	if mustWait || demand.ByteCount == 0 && !s.state.ReserveRemoval(command, b.clock.Now) {
		return refusal{status: wire.StatusBusy}
	}
	return refusal{}
}

// admitSubscribe decides whether a feed may create its topic's record.
func (s *shard) admitSubscribe(request *wire.OpenFeed) refusal {
	if len(request.Principal) == 0 {
		return refusal{}
	}
	demand := s.state.EstimateTouchDemand(request.Topic, fairshare.DecodePrincipal(request.Principal))
	return s.broker.admitDemand(s.findFullestPool(), demand, s.estimateHeldBytes(demand.Principal), true)
}

// findFilterAccount keeps a principal's filter feeds apart from what it stores, so that a service that has
// published its share can still read.
func findFilterAccount(principal []byte) fairshare.Key {
	return ^fairshare.DecodePrincipal(principal).Key
}

// chargeFilterFeed takes a negative byteCount for a release.
func (b *Broker) chargeFilterFeed(f *filterFeed, byteCount int64) {
	b.memory.ledger.ChargeTable(fairshare.Principal{Key: f.account}, byteCount)
}

func (b *Broker) admitFilterFeed(f *filterFeed, request *wire.ChargedFilterFeed) refusal {
	pool, heldBytes := b.getClientPool(), b.memory.ledger.Estimate(f.account)
	if !b.filters.costs.CanAdd(f.account, f.filter) {
		principal := fairshare.DecodePrincipal(request.Principal)
		b.recordRefusal(principal, wire.StatusSubjectQuota, false)
		b.memory.detail = fmt.Appendf(b.memory.detail[:0], "%s has too many patterns of \"+\" in filters of more than %d levels: they may have %d levels in total",
			principal, filter.MaxFreeLevelCount, filter.MaxCostLevelCount)
		return refusal{status: wire.StatusSubjectQuota, detail: b.memory.detail}
	}
	// A failover ends only the feeds of a principal that causes the shortage.
	if len(request.Principal) == 0 || !request.IsNew && !pool.IsHeavy(heldBytes) {
		return refusal{}
	}
	// An encoded span is about as large as filterShardBytes.
	demand := topic.Demand{Principal: fairshare.DecodePrincipal(request.Principal), ByteCount: f.countBytes() + int64(len(request.Update.Added))}
	return b.admitDemand(pool, demand, heldBytes, true)
}

func (s *shard) estimateHeldBytes(principal fairshare.Principal) int64 {
	return s.broker.memory.ledger.Estimate(principal.Key)
}

func (b *Broker) admitDemand(pool fairshare.Pool, demand topic.Demand, heldBytes int64, mayUseReserve bool) refusal {
	if demand.IsOptional && demand.ByteCount > 0 && !pool.AdmitsAnyone(demand.ByteCount) {
		// The writer loses nothing by it, so this refusal is not reported.
		return refusal{status: wire.StatusMemoryLimit}
	}
	if b.isReserveExhausted() {
		demand.ByteCount += demand.RestoredBytes
	}
	reserveShareBytes := b.countFreeReserveBytes() / reserveShareDivisor
	isWithinMargin := demand.IsConnectionState && pool.Capacity-pool.Used > pool.Capacity/connectionMarginDivisor
	if demand.ByteCount == 0 || isWithinMargin || pool.Admits(heldBytes, demand.ByteCount) || mayUseReserve && heldBytes+demand.ByteCount <= reserveShareBytes {
		return refusal{}
	}
	if demand.FollowsUnappliedWrite {
		// The write may not enlarge the record at all, and must then never be refused.
		return refusal{status: wire.StatusBusy}
	}
	status, detail := wire.StatusMemoryLimit, b.memory.detail[:0]
	if pool.IsHeavy(heldBytes) {
		status = wire.StatusSubjectQuota
		detail = fmt.Appendf(detail, "%s holds %d KiB on a broker, and its share of --memory-limit is now %d KiB",
			demand.Principal, heldBytes>>10, pool.ComputeThreshold()>>10)
	} else {
		detail = fmt.Appendf(detail, "%d KiB are free for clients under --memory-limit", max(pool.Capacity-pool.Used, 0)>>10)
	}
	b.memory.detail = detail
	b.recordRefusal(demand.Principal, status, status == wire.StatusSubjectQuota)
	if demand.IsRetry {
		// The first copy may be in a log, so "never delivered" could be false.
		return refusal{status: wire.StatusBusy}
	}
	return refusal{status: status, detail: detail}
}

// recordRefusal reports a principal that is above its share of the memory, or was refused with status for another reason.
func (b *Broker) recordRefusal(principal fairshare.Principal, status wire.Status, isAboveShare bool) {
	limit := status.String()
	if isAboveShare {
		limit = "it holds its share of the brokers' memory; see `hivelane usage` and `hivelane purge`"
	}
	b.memory.refusals.Record(b.clock.Now, principal.Key, limit, func() string {
		b.logger.Warn("client refused", "principal", principal.String(), "cause", limit, "held_bytes", b.memory.ledger.Estimate(principal.Key),
			"memory_bytes", b.getMemoryBytes(), "memory_limit_bytes", b.config.MemoryLimitBytes)
		return fmt.Sprintf("refusing %s: %s", principal, limit)
	})
}

// recordApplyRefusal reports the limits of a topic or a shard, which are replicated state.
func (s *shard) recordApplyRefusal(command []byte, status wire.Status) {
	switch {
	case status != wire.StatusTopicQuota && status != wire.StatusSubjectQuota && status != wire.StatusMemoryLimit:
	case wire.CommandKind(command[0]) == wire.CommandDeadLetter:
		s.recordDeadLetterQuota(command)
	default:
		s.broker.recordRefusal(s.state.EstimateDemand(command).Principal, status, false)
	}
}

// ListProblems describes the broker's memory pressure and the refusals of the last minute.
func (b *Broker) ListProblems() []problem.Problem {
	problems := slices.Concat(b.listAbsentProblems(), b.listShardKeyProblems(), b.listSaveProblems(),
		b.listSkippedProblems())
	switch {
	case b.memory.isExhausted:
		problems = append(problems, problem.New(problem.BrokerMemoryFull,
			"memory is at %d%% of --memory-limit, so every publish to its shards is refused; see `hivelane usage`", refusalPercent))
	case b.memory.announcedBytes != 0:
		problems = append(problems, problem.New(problem.MemoryHigh,
			"memory is near the part of --memory-limit at which the heaviest clients are refused; see `hivelane usage`"))
	}
	if b.exceedsGroupPercent(heavyOwnerGroupPercent) {
		problems = append(problems, problem.New(problem.MemoryHigh,
			"consumer groups hold so much memory that new ones evict those without members, or are refused; "+
				"see `hivelane groups` and `hivelane group delete`"))
	}
	return append(problems, problem.NewList(problem.PublishesRefused, b.memory.refusals.List(b.clock.Now))...)
}

// addPendingBytes counts an appended command, or with a negative byteCount one that was applied or given up.
func (s *shard) addPendingBytes(byteCount int64) {
	byteCount = max(byteCount, -s.pendingBytes)
	s.pendingBytes += byteCount
	s.broker.memory.pendingBytes += byteCount
}
