package group

import "math"

// All members of a gateway read ahead into its clients' buffers, where an excess closes connections. Below
// unrestrictedEighths of that capacity, only each member's own limits apply. Above, a member reads only within an equal
// share of sharedEighths, and at the capacity not at all. The share does not apply to a member with empty queues or a
// starved call, so no call waits for the memory of another member.
const (
	unrestrictedEighths = 5
	sharedEighths       = 2
	unlimitedBytes      = math.MaxInt32
)

// readAheadBudget is the part of Groups that limits the memory of all members.
type readAheadBudget struct {
	capacityBytes int64
	// usedBytes is the sum of Member.chargedBytes over the chargedMemberCount members for which that is not 0.
	usedBytes, chargedMemberCount int64
}

// LimitReadAhead sets the capacity of the buffers that the members share with other clients.
func (t *Groups) LimitReadAhead(capacityBytes int64) { t.readAhead.capacityBytes = capacityBytes }

func (b *readAheadBudget) isRestricted() bool {
	return b.usedBytes >= b.capacityBytes/8*unrestrictedEighths
}

// computeShare returns unlimitedBytes unless the budget is restricted.
func (b *readAheadBudget) computeShare() int {
	switch {
	case !b.isRestricted():
		return unlimitedBytes
	case b.usedBytes >= b.capacityBytes:
		return 0
	}
	return int(min(b.capacityBytes/8*sharedEighths/max(b.chargedMemberCount, 1), unlimitedBytes))
}

// chargeReadAhead precedes each use of the budget, since Sink.UpdateUsage is too rare for the start of a backlog.
func (m *Member) chargeReadAhead() {
	budget, byteCount := &m.tier.readAhead, 0
	if budget.isRestricted() {
		m.spareQueues, m.spareStrands = queuePool{}, nil
	}
	if m.state < memberClosed {
		byteCount = m.CountBufferedBytes()
	}
	budget.usedBytes += int64(byteCount - m.chargedBytes)
	budget.chargedMemberCount += int64(min(byteCount, 1) - min(m.chargedBytes, 1))
	m.chargedBytes = byteCount
}

// hasQueueRoom reports whether the member's queues hold less than 1/divisor of both maxQueuedBytes and its share.
// Deliveries, reserves and stalled queues do not count, since they must not stop the member's other topics.
func (m *Member) hasQueueRoom(divisor int) bool {
	m.chargeReadAhead()
	queuedBytes, waitingCount := m.countUnreservedBytes()-m.stalledBytes, m.turns[laneOrdinary].count
	if queuedBytes*divisor >= maxQueuedBytes {
		return false
	}
	hasStarvedCall := m.busyStrandCount < m.credit.concurrency && waitingCount == 0
	return queuedBytes <= 0 || hasStarvedCall ||
		(queuedBytes+waitingCount*strandBytes)*divisor < m.tier.readAhead.computeShare()
}
