package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// commitInterval bounds the acknowledged messages that are repeated after a gateway's death.
	commitInterval = 500 * time.Millisecond
	// maxIdleCommitInterval applies to a cursor that has only passed other topics' messages.
	maxIdleCommitInterval = 30 * time.Second
	// renewalInterval keeps the record of an idle shard from expiring.
	renewalInterval = time.Hour
	// maxPollDelay is the longest time between two reads of a lease that its holder still has.
	maxPollDelay = 40 * time.Millisecond
	// takeoverDelay lets the gateway of a removed member commit its last acknowledgments, if it is alive.
	takeoverDelay = 100 * time.Millisecond
)

type leaseState uint8

const (
	leaseAcquiring leaseState = iota
	leaseActive
	// leaseRevoked starts no delivery, and is released after the last acknowledgment.
	leaseRevoked
	leaseEnded
)

// lease is a member's hold on one shard. It has one proposal in flight at most.
type lease struct {
	member *Member
	shard  wire.ShardID
	state  leaseState
	// leaseRecord is the current state, which the next commit stores.
	leaseRecord
	version, token wire.Position
	// receivedEnd follows everything that the feed has passed. It becomes the cursor once pendingCount is 0.
	receivedEnd wire.ShardCursor
	// pendingCount counts the unacknowledged entries, and inFlightCount those of them that were sent.
	pendingCount, inFlightCount int

	committedCursor wire.ShardCursor
	committedAt     time.Duration
	pollCount       int
	// overdueHolder is the removed member for which takeoverDelay has been spent.
	overdueHolder                 uint64
	isWriting, hasAcknowledgments bool
}

func (l *lease) propose(command []byte, done func(answer result)) {
	l.member.tier.propose(l.shard, command, &l.member.isRemoved, done)
}

func (l *lease) writeRecord(record leaseRecord, done func(answer result)) {
	m := l.member
	l.propose(m.tier.buildSwap(m.group.leaseKey, m.request.Principal, l.version, record.encode()), done)
}

// readRecord starts an attempt to acquire the lease.
func (l *lease) readRecord() {
	if l.member.isAssigned(l.shard) {
		l.propose(buildRead(wire.RecordGetOrStart, l.member.group.leaseKey), l.acquireIfFree)
	} else {
		l.end()
	}
}

func (l *lease) acquireIfFree(stored result) {
	m, g := l.member, l.member.group
	if stored.isRefused() {
		m.failForRefusal(stored)
	}
	if !m.isAssigned(l.shard) {
		l.end()
		return
	}
	l.leaseRecord, l.version = decodeLease(stored.value), stored.position
	if len(stored.value) == 0 {
		l.cursor, l.isGapPending, l.version = wire.ConvertToShardCursor(stored.position), stored.status == wire.StatusUnknown, wire.Position{}
	}
	if delay := l.computeAcquisitionDelay(); delay > 0 {
		m.tier.schedule(delay, l.readRecord)
		return
	}
	l.holder, l.revision = m.id, convertToRevision(g.version)
	l.writeRecord(l.leaseRecord, func(answer result) {
		switch answer.status {
		case wire.StatusAcknowledged:
			l.activate(answer.position)
		case wire.StatusConflict:
			l.readRecord()
		default:
			m.failForRefusal(answer)
			l.end()
		}
	})
}

// computeAcquisitionDelay returns 0 if the stored holder does not prevent an acquisition.
func (l *lease) computeAcquisitionDelay() time.Duration {
	m, g := l.member, l.member.group
	switch {
	case l.holder == 0 || l.holder == m.id:
		return 0
	case convertToRevision(g.version).Before(l.revision):
		// This gateway's view is too old to show whether the holder is a member.
		g.requestRead()
	case g.record.hasMember(l.holder) && l.version.Sequence&wire.InheritedVersionFlag == 0:
		// An inherited record may have missed its release, so it does not wait for one.
	case l.overdueHolder == l.holder:
		return 0
	default:
		l.overdueHolder = l.holder
		return takeoverDelay
	}
	l.pollCount++
	return m.tier.computeBackoff(maxPollDelay, l.pollCount)
}

func (l *lease) activate(version wire.Position) {
	m := l.member
	l.state, l.version, l.token = leaseActive, version, convertToRevision(version)
	l.receivedEnd, l.committedCursor, l.committedAt = l.cursor, l.cursor, m.tier.getTime()
	if !m.isAssigned(l.shard) {
		l.revoke()
		return
	}
	m.subscription.OpenShard(l.shard, l.cursor)
	if l.isGapPending {
		m.addEntry(entry{lease: l, end: l.cursor, gap: wire.GapNoCheckpoint}, nil, nil)
	}
}

func (l *lease) revoke() {
	l.state = leaseRevoked
	l.member.subscription.CloseShard(l.shard)
	l.releaseIfIdle()
}

func (l *lease) releaseIfIdle() {
	if l.state == leaseRevoked && l.inFlightCount == 0 && !l.isWriting {
		l.holder = 0
		l.commit()
	}
}

func (l *lease) commitIfDue() {
	t, interval := l.member.tier, renewalInterval
	if l.hasAcknowledgments {
		interval = commitInterval
	} else if l.cursor != l.committedCursor {
		interval = min(t.config.Routes.GetCluster().Retention/4, maxIdleCommitInterval)
	}
	if l.state != leaseAcquiring && !l.isWriting && t.getTime()-l.committedAt >= interval {
		l.commit()
	}
}

// commit stores the state, and so releases the lease if holder is 0.
func (l *lease) commit() {
	m := l.member
	l.isWriting, l.hasAcknowledgments = true, false
	l.committedCursor, l.committedAt = l.cursor, m.tier.getTime()
	l.writeRecord(l.leaseRecord, func(answer result) {
		l.isWriting, l.version = false, answer.position
		switch {
		case answer.isRefused():
			m.failForRefusal(answer)
			l.end()
		case answer.status == wire.StatusConflict && (len(answer.value) == 0 || decodeLease(answer.value).holder == m.id):
			// A re-created shard has lost the record, or inherited it under another version.
			l.commit()
		case answer.status == wire.StatusConflict || l.holder == 0:
			l.end()
		default:
			l.releaseIfIdle()
		}
	})
}

// end forgets the lease, and acquires it again if the shard is still assigned to the member.
func (l *lease) end() {
	if l.state == leaseEnded {
		return
	}
	m := l.member
	l.state, m.leases[l.shard] = leaseEnded, nil
	m.leaseCount--
	m.subscription.CloseShard(l.shard)
	m.reconcileLease(l.shard)
	m.removeIfReleased()
}

// advanceCursor follows the acknowledgment of the lease's oldest entry.
func (l *lease) advanceCursor(acknowledged *entry) {
	l.pendingCount--
	l.inFlightCount--
	l.cursor, l.hasAcknowledgments, l.isGapPending = acknowledged.end, true, false
	if l.pendingCount == 0 {
		l.cursor = l.receivedEnd
	}
	if acknowledged.gap != wire.GapNoCheckpoint && l.failureCount > 0 {
		// The remaining suspects were in flight at the first failure only.
		l.failureCount = 1
		if l.cursor.Compare(l.suspectEnd) >= 0 {
			l.failureCount = 0
		}
	}
	l.releaseIfIdle()
}

func (l *lease) isSuspect(e *entry) bool {
	return l.failureCount > 0 && e.end.Compare(l.suspectEnd) <= 0
}
