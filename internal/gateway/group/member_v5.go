package group

import (
	"github.com/hivelane/hivelane/internal/wire"
)

// leaseHolder is the coordination of a member by leases.
type leaseHolder struct {
	member     *Member
	membership *membership
	// id is new for each join.
	id uint64
	// leases is indexed by shard, and has nil for those that the member neither holds nor acquires.
	leases     []*lease
	leaseCount int
	// changedLeases wait for their commit.
	changedLeases []*lease
	cancelRenewal func()
	lateAcknowledgments
	// isAdmitted is set once the membership record lists the member, and isInitializing once it creates lease records.
	isAdmitted, isInitializing bool
	// isReconciliationQueued is set while a pass of reconcileLeases has not reached its first shard.
	isReconciliationQueued bool
}

func (m *Member) joinByLeases() {
	t, g := m.tier, m.tier.findOrCreateMembership(m.request.Filter, m.request.Name)
	m.leaseHolder = &leaseHolder{member: m, membership: g, id: t.drawID(), leases: make([]*lease, t.shardCount)}
	m.coordination, m.group = m.leaseHolder, &g.localGroup
	g.members, g.principal = append(g.members, m), m.request.Principal
	g.requestWrite()
	m.scheduleRenewal()
}

// endLeaseMembers follows the finalization. Each member finishes its deliveries as at a restart, and its client joins
// again. The group is converted once it has no such member left.
func (t *Groups) endLeaseMembers() {
	for _, m := range t.listMembers() {
		end := func() { m.fail(Left, wire.StatusRetry, "the cluster was upgraded, so the member must join again") }
		switch {
		case m.leaseHolder == nil || m.isLeaving():
		case m.pendingCount == 0:
			end()
		default:
			m.FinishDeliveries(end)
		}
	}
}

func (h *leaseHolder) isValid() bool { return h.member.tier.getTime() < h.membership.validUntil }

// isListed reports whether the membership record lists the member, and no missing heartbeat can have changed that.
func (h *leaseHolder) isListed() bool { return h.isValid() && h.membership.record.hasMember(h.id) }

func (h *leaseHolder) countOtherMembers() int                      { return len(h.member.listOtherMembers()) }
func (h *leaseHolder) countShards() int                            { return h.leaseCount }
func (h *leaseHolder) prepareClose(reason CloseReason) CloseReason { return reason }
func (h *leaseHolder) handleRecall(wire.ShardID)                   {}
func (h *leaseHolder) handleFullQueues()                           {}

func (h *leaseHolder) announceLeave() {
	m := h.member
	h.membership.requestWrite()
	m.reconcileLeases()
	if m.state == memberClosed {
		// The timeout starts after the pass that releases the leases, which may wait for those of other members.
		m.tier.visitShards(m.request.Principal, func(wire.ShardID) {}, func() { m.tier.schedule(releaseTimeout, m.remove) })
	}
}

func (h *leaseHolder) handleRemoval() {
	h.cancelRenewal()
	h.membership.requestWrite()
}

func (h *leaseHolder) findReader(shard wire.ShardID) shardReader {
	if l := h.leases[shard]; l != nil && l.feed == feedOpen {
		return l
	}
	return nil
}

func (h *leaseHolder) listStrands(yield func(*strand) bool) {
	for _, l := range h.leases {
		if l != nil && l.state != strandStarting && !yield(&l.strand) {
			return
		}
	}
}

func (h *leaseHolder) listCursors(yield func(wire.ShardID, wire.ShardCursor) bool) {
	for s := range h.listStrands {
		if !yield(s.shard, s.cursor) {
			return
		}
	}
}

func (h *leaseHolder) mayFindGap() bool {
	m := h.member
	for shard, l := range m.leases {
		isAcquiring := l != nil && l.state == strandStarting && (l.pollCount == 0 || l.holder == m.id)
		if isAcquiring || (l == nil && m.isAssigned(wire.ShardID(shard))) {
			return true
		}
	}
	return false
}

// applyMembership follows a change of the members.
func (m *Member) applyMembership() {
	record := &m.membership.record
	if !record.hasMember(m.id) {
		if m.isAdmitted {
			m.failForRemoval()
		}
		return
	}
	m.isAdmitted = true
	switch {
	case m.isLeaving():
	case !record.isInitialized:
		m.createLeaseRecords()
	case m.state == memberJoining:
		m.activate()
	}
	m.reconcileLeases()
}

func (m *Member) isAssigned(shard wire.ShardID) bool {
	return m.state == memberActive && m.membership.assignment != nil && m.membership.assignment[shard] == m.id
}

// reconcileLeases acquires and revokes leases until they match the assignment.
func (m *Member) reconcileLeases() {
	m.removeIfReleased()
	if m.isReconciliationQueued || m.state == memberJoining || m.state == memberRemoved {
		return
	}
	m.isReconciliationQueued = true
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		if shard == 0 {
			m.isReconciliationQueued = false
		}
		m.reconcileLease(shard)
	}, nil)
}

func (m *Member) reconcileLease(shard wire.ShardID) {
	switch l := m.leases[shard]; {
	case m.isAssigned(shard) && l == nil:
		m.addLease(shard).readRecord()
	case l != nil && l.state != strandStarting && !l.shouldHold():
		l.revoke()
	}
}

func (m *Member) addLease(shard wire.ShardID) *lease {
	l := &lease{strand: strand{member: m, shard: shard, sequenceAtFailure: m.getLastSequence()}}
	l.source = l
	m.leases[shard] = l
	m.leaseCount++
	return l
}

func (m *Member) removeIfReleased() {
	if m.isLeaving() && m.leaseCount == 0 && m.lateReportBytes == 0 {
		m.remove()
	}
}
