package broker

import (
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Lease records take at most maxLeasePercent of the memory limit. For an owner that has 1/heavyOwnerDivisor of
	// a shard's, the limit is heavyOwnerLeasePercent, which leaves room for the others.
	maxLeasePercent        = 40
	heavyOwnerLeasePercent = 32
)

func (b *Broker) exceedsLeasePercent(percent int64) bool {
	return b.memory.ledger.LeaseBytes > b.config.MemoryLimitBytes/100*percent
}

// admitGroupState refuses a record command that would take the state of consumer groups past its limits. A new
// lease record waits instead if an eviction can make room for it.
func (s *shard) admitGroupState(command []byte) refusal {
	b, demand := s.broker, s.state.EstimateDemand(command)
	status, limitPercent, level := wire.StatusMemoryLimit, int64(maxLeasePercent), evictVacant
	if demand.OwnedLeaseCount > s.state.CountLeases()/heavyOwnerDivisor {
		// This owner must not displace a group that is between two deploys.
		status, limitPercent, level = wire.StatusSubjectQuota, heavyOwnerLeasePercent, evictMostlyVacant
	}
	if !demand.IsNewLease || !b.exceedsLeasePercent(limitPercent) {
		return refusal{}
	}
	if s.requestEviction(level) {
		return refusal{status: wire.StatusBusy}
	}
	return b.refuseGroup(demand.Principal, status, limitPercent)
}
