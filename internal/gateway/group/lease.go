package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

type leaseState uint8

const (
	// leaseAcquiring reads and writes the record until the member is its holder (lease_storage.go).
	leaseAcquiring leaseState = iota
	// leaseDelayed waits before it reads the shard from the cursor.
	leaseDelayed
	// leaseActive is the only state that has queued entries and starts deliveries.
	leaseActive
	// leaseRewinding follows a delivery without success, and waits for the results of the others.
	leaseRewinding
	// leaseRevoked waits for the results too, and then releases the record.
	leaseRevoked
	// leaseLost is leaseRevoked for a record that the member can no longer write.
	leaseLost
	leaseEnded
)

// leaseTransitions has the states that may follow each state.
var leaseTransitions = [...][]leaseState{
	leaseAcquiring: {leaseDelayed, leaseRevoked, leaseEnded},
	leaseDelayed:   {leaseActive, leaseRevoked, leaseLost},
	leaseActive:    {leaseRewinding, leaseRevoked, leaseLost},
	leaseRewinding: {leaseDelayed, leaseRevoked, leaseLost},
	leaseRevoked:   {leaseLost, leaseEnded},
	leaseLost:      {leaseEnded},
	leaseEnded:     {},
}

// lease is a member's hold on one shard.
type lease struct {
	member *Member
	// leaseRecord is the current state, which the next commit stores.
	leaseRecord
	leaseStorage
	token wire.Position

	// queue is nil while no entry waits. receivedEnd follows everything that the feed has passed.
	queue       *entryQueue
	receivedEnd wire.ShardCursor
	// The inFlightCount deliveries from oldestSequence to newestSequence are linked by delivery.nextSequence.
	oldestSequence, newestSequence uint64
	// sequenceAtFailure is the member's last delivery that may have started before the first failure.
	sequenceAtFailure uint64
	inFlightBytes     int
	inFlightCount     int32
	// epoch invalidates the lease's tickets.
	epoch uint32

	shard wire.ShardID
	state leaseState
	head  headState
	feed  feedState
	// isCursorHeld is set by a delivery without success. The later ones are repeated, whatever their results.
	isCursorHeld bool
	// isBorrowed means that another member has offered the shard (offer.go), so it need not be assigned to this one.
	isBorrowed bool
}

// ticket refers to a lease from a queue or a callback. It is valid until the lease changes its state.
type ticket struct {
	*lease
	issuedEpoch uint32
}

func (l *lease) issueTicket() ticket { return ticket{l, l.epoch} }

func (t ticket) isValid() bool { return t.epoch == t.issuedEpoch }

func (l *lease) setState(next leaseState) {
	if !slices.Contains(leaseTransitions[l.state], next) {
		invariant.Panicf("lease of shard %d: state %d cannot follow state %d", l.shard, next, l.state)
	}
	if l.inFlightCount > 0 && (next == leaseDelayed || next == leaseEnded) {
		invariant.Panicf("lease of shard %d: inFlightCount=%d on entering state %d", l.shard, l.inFlightCount, next)
	}
	if l.state == leaseActive {
		l.closeFeed()
		l.discardQueue()
		l.recallDeliveries()
	}
	if next != leaseActive {
		l.dropLateRecord()
	}
	l.state = next
	l.epoch++
}

// shouldHold reports whether the member should have the lease.
func (l *lease) shouldHold() bool {
	return l.member.isAssigned(l.shard) || l.isBorrowed && !l.member.isLeaving()
}

// startAfterDelay reads the shard from the cursor once the backoff has passed.
func (l *lease) startAfterDelay() {
	l.setState(leaseDelayed)
	waiting := l.issueTicket()
	start := func() {
		switch {
		case !waiting.isValid():
		case l.needsPermit():
			l.requestPermit(l.activate)
		default:
			l.activate()
		}
	}
	switch t, interruptedToken := l.member.tier, l.getInterruptedToken(); {
	case !interruptedToken.IsZero() && interruptedToken != takeoverToken:
		l.waitForInterruptedCall(t.getTime(), t.getTime()+max(l.computeRemainingDelay(), minInterruptionWait), start)
	case l.isTakeover || interruptedToken == takeoverToken:
		l.waitForPreviousWorker(waiting, func() { t.schedule(l.computeRemainingDelay(), start) })
	default:
		t.schedule(l.computeRemainingDelay(), start)
	}
}

func (l *lease) activate() {
	if !l.shouldHold() {
		l.revoke()
		return
	}
	l.setState(leaseActive)
	l.isCursorHeld, l.isTakeover = false, false
	l.receivedEnd = l.cursor
	// After a failure, the worker returns the shard's deliveries until it gets the recall.
	l.member.sendRecalls()
	l.openFeed()
	if l.isGapPending {
		l.addGap(wire.GapNoCheckpoint, l.cursor, l.gapReceipt)
	}
}

// rewind repeats everything after the cursor.
func (l *lease) rewind() {
	l.isCursorHeld = true
	if l.state == leaseActive {
		l.setState(leaseRewinding)
	}
}

func (l *lease) revoke() {
	if l.state < leaseRevoked {
		l.setState(leaseRevoked)
		l.continueIfIdle()
	}
}

func (l *lease) lose() {
	l.setState(leaseLost)
	l.continueIfIdle()
}

// continueIfIdle makes the transitions that wait for the last result.
func (l *lease) continueIfIdle() {
	if l.inFlightCount > 0 || l.head == headInNotice {
		return
	}
	switch l.state {
	case leaseActive:
		if l.queue != nil {
			return
		}
		l.moveCursor(l.receivedEnd)
		if l.failure == nil {
			l.returnIfBorrowed()
		}
	case leaseRewinding:
		if !l.returnIfBorrowed() {
			l.startAfterDelay()
		}
	case leaseRevoked:
		l.release()
	case leaseLost:
		l.end()
	case leaseAcquiring, leaseDelayed, leaseEnded:
	}
}

// end forgets the lease, and acquires it again if the shard is still assigned to the member.
func (l *lease) end() {
	m := l.member
	l.setState(leaseEnded)
	m.leases[l.shard] = nil
	m.leaseCount--
	m.reconcileLease(l.shard)
	m.removeIfReleased()
}

// passEntry follows the acknowledgment of the first entry after the cursor.
func (l *lease) passEntry(end wire.ShardCursor) {
	if end != l.cursor {
		l.resetFailure()
	}
	l.isGapPending, l.isUnused = false, false
	l.moveCursor(end)
	l.scheduleCommit()
}

func (l *lease) moveCursor(end wire.ShardCursor) {
	if l.isCursorHeld {
		invariant.Panicf("lease of shard %d: the cursor moves from %v to %v past an unacknowledged message", l.shard, l.cursor, end)
	}
	l.cursor = end
	if l.failure == nil || end.Compare(l.failure.retryEnd) < 0 {
		return
	}
	l.failure = nil
	if l.head == headSerialRetry {
		// The head is no retry, so it need not wait behind those of other shards.
		l.head = headUnlisted
		l.epoch++
	}
}
