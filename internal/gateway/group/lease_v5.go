package group

import "github.com/hivelane/hivelane/internal/wire"

// Until a cluster is finalized at wire.Version6, a group has no coordinator. Its state is in keyed records, which
// gateways change by compare-and-swap. The files that end in _v5 have that mechanism:
//
//   - One membership record lists the members (membership_v5.go). Each gateway derives the same assignment of
//     shards from it, and renews a heartbeat record for its own members (heartbeat_v5.go).
//   - One lease record on each shard names its holder and has the committed cursor. A lease ends when its holder
//     releases it or is no longer in the membership record.

// lease is a member's hold on one shard, all of whose messages form one strand. In strandStarting, it reads and writes
// the record until the member is its holder (lease_storage_v5.go).
type lease struct {
	strand
	leaseOwnership
	leaseStorage
	// wasOffered implements isBorrowed. The shard then need not be assigned to this member.
	wasOffered bool
}

// getRecord returns the current state, which the next commit stores.
func (l *lease) getRecord() *leaseRecord { return &leaseRecord{l.progress, l.leaseOwnership} }

// shouldHold reports whether the member should have the lease.
func (l *lease) shouldHold() bool {
	return l.member.isAssigned(l.shard) || (l.wasOffered && !l.member.isLeaving())
}

func (l *lease) openStream(_ *strand, isContinuation bool) {
	if isContinuation {
		l.member.subscription.ContinueShard(l.shard, l.receivedEnd)
		return
	}
	l.member.subscription.OpenShard(l.shard, l.receivedEnd, l.gapReceipt)
	if l.isGapPending {
		l.addGap(wire.GapNoCheckpoint, l.cursor, l.gapReceipt)
	}
}

func (l *lease) closeStream(*strand) { l.member.subscription.CloseShard(l.shard) }

func (l *lease) waitBeforeStart(_ *strand, start func()) {
	switch t, interruptedToken := l.member.tier, l.getInterruptedToken(); {
	case !interruptedToken.IsZero() && interruptedToken != takeoverToken:
		l.waitForInterruptedCall(t.getTime(), t.getTime()+max(l.computeRemainingDelay(), minInterruptionWait), start)
	case l.isTakeover || interruptedToken == takeoverToken:
		l.waitForPreviousWorker(l.issueTicket(), func() { t.schedule(l.computeRemainingDelay(), start) })
	default:
		t.schedule(l.computeRemainingDelay(), start)
	}
}

func (l *lease) prepareActivation(*strand) (mayActivate bool) {
	if !l.shouldHold() {
		l.revoke()
		return false
	}
	l.isTakeover = false
	return true
}

func (l *lease) canSend(*strand, wire.ShardCursor) bool { return true }
func (l *lease) hasAcknowledgedEntries() bool           { return false }
func (l *lease) needsRecall(*strand) bool               { return true }
func (l *lease) handleStop(*strand)                     { l.dropLateRecord() }
func (l *lease) handleQueueChange(*strand)              {}
func (l *lease) countInFlight(int)                      {}
func (l *lease) handleDelay(*strand)                    { l.scheduleCommit() }
func (l *lease) isBorrowed() bool                       { return l.wasOffered }

func (l *lease) handlePass(*strand) {
	l.isGapPending, l.isUnused = false, false
	l.scheduleCommit()
}

func (l *lease) handleIdle(*strand) {
	switch l.state {
	case strandActive:
		if l.queue != nil {
			return
		}
		l.moveCursor(l.receivedEnd)
		if l.failure == nil {
			l.returnIfBorrowed()
		}
	case strandRewinding:
		if !l.returnIfBorrowed() {
			l.startAfterDelay()
		}
	case strandRevoked:
		l.release()
	case strandLost:
		l.end()
	case strandStarting, strandDelayed, strandEnded:
	}
}

func (l *lease) lose() {
	l.setState(strandLost)
	l.continueIfIdle()
}

// end forgets the lease, and acquires it again if the shard is still assigned to the member.
func (l *lease) end() {
	m := l.member
	l.setState(strandEnded)
	m.leases[l.shard] = nil
	m.leaseCount--
	m.reconcileLease(l.shard)
	m.removeIfReleased()
}

// receiveMessage takes the next message of an active lease.
func (l *lease) receiveMessage(message *wire.FilterMessage) {
	if l.addMessage(message) && l.queue != nil && l.queue.gapCount == 0 && l.isQueueFull() {
		l.closeFeed()
	}
}

// skipTo passes a part of the stream that has no message for the group.
func (l *lease) skipTo(end wire.ShardCursor) {
	l.receivedEnd = end
	l.continueIfIdle()
}

func (l *lease) receiveGap(reason wire.GapReason, span wire.Span) {
	receipt, _ := span.GetGapReceipt()
	l.addGap(reason, span.GetEnd(), receipt)
}
