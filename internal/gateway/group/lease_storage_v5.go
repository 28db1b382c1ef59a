package group

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// commitInterval bounds the acknowledged messages that are repeated after a gateway's death.
	commitInterval = 500 * time.Millisecond
	// maxRenewalInterval limits the time between two writes of an idle lease under a long retention window.
	maxRenewalInterval = time.Hour
	// maxPollDelay is the longest time between two reads of a lease that its holder still has. maxLentPollDelay
	// applies to a shard that another member has borrowed, as hundreds are during an outage.
	maxPollDelay     = 40 * time.Millisecond
	maxLentPollDelay = 500 * time.Millisecond
	// takeoverDelay lets the gateway of a removed member commit its last acknowledgments, if it is alive.
	takeoverDelay = 100 * time.Millisecond
)

// leaseStorage is the state of a lease's reads and writes. At most one is in flight.
type leaseStorage struct {
	version wire.RecordVersion
	// takeoverAt is the time from which the stored holder is ignored, or 0.
	takeoverAt time.Duration
	// heldSince is the start of the time that heldDuration does not include yet.
	heldSince time.Duration
	pollCount uint8
	// isCommitDue means that the lease has changed since the start of its last write.
	isWriting, isCommitDue bool
	// isTakeover means that the previous holder has not released the lease. It lasts until strandActive.
	isTakeover bool
}

func (l *lease) propose(command []byte, done func(answer result)) {
	l.member.tier.propose(l.shard, command, &l.member.isRemoved, done)
}

func (l *lease) writeRecord(done func(answer result)) {
	l.propose(l.member.buildLeaseSwap(l.version, l.getRecord()), done)
}

func (m *Member) buildLeaseSwap(expected wire.RecordVersion, record *leaseRecord) []byte {
	command := m.tier.makeSwapCommand(m.membership.leaseKey, m.request.Principal, expected, record.encode())
	command.Filter = []byte(m.request.Filter)
	return command.Append(nil)
}

// readRecord starts an attempt to acquire the lease.
func (l *lease) readRecord() {
	if l.shouldHold() {
		l.propose(buildRead(wire.RecordGetOrStart, l.member.membership.leaseKey), l.acquireIfFree)
	} else {
		l.end()
	}
}

func (l *lease) acquireIfFree(stored result) {
	m, record := l.member, decodeLease(stored.value)
	if stored.isRefused() {
		m.failForRefusal(stored)
	}
	l.wasOffered = record.holder == m.id && (record.isOffered || l.wasOffered)
	if !l.shouldHold() {
		l.end()
		return
	}
	if record.holder != l.holder || record.isOffered != l.isOffered {
		l.takeoverAt = 0
	}
	l.progress, l.leaseOwnership, l.version = record.progress, record.leaseOwnership, stored.getVersion()
	if len(stored.value) == 0 {
		l.cursor = m.tier.findOldestCursor(l.shard, stored)
		// The group's creation wrote the record, so it was evicted or lost, and acknowledged messages may repeat.
		l.isGapPending = true
		l.version = wire.RecordVersion{}
	}
	// The previous holder may have failed just now, even if this is the first read.
	l.sequenceAtFailure = m.getLastSequence()
	if !l.checkAvailability() {
		m.tier.schedule(l.computePollDelay(), l.readRecord)
		return
	}
	l.isTakeover = l.isTakeover || l.holder != 0 && !l.isOffered
	l.holder, l.revision = m.id, convertToRevision(m.membership.version)
	l.isOffered = false
	l.heldSince = m.tier.getTime()
	if l.version.IsZero() {
		l.createRecord()
	} else {
		l.writeRecord(l.finishAcquisition)
	}
}

// createRecord acquires a lease whose record is absent, unless that is because the group was deleted.
func (l *lease) createRecord() {
	m := l.member
	m.readFence(l.shard, func(fence wire.RecordVersion) {
		m.checkListing(func(isListed bool) {
			if isListed {
				m.proposeWhileListed(l.shard, m.buildLeaseSwap(fence, l.getRecord()), l.finishAcquisition)
			} else {
				m.tier.schedule(l.computePollDelay(), l.readRecord)
			}
		})
	})
}

// checkAvailability reports whether the stored holder permits an acquisition.
func (l *lease) checkAvailability() bool {
	m, g, delay := l.member, l.member.membership, takeoverDelay
	switch {
	case l.holder == 0 || l.holder == m.id:
		return true
	case convertToRevision(g.version).Before(l.revision):
		// This gateway's view is too old to show whether the holder is a member.
		g.requestRead()
		return false
	case !g.record.hasMember(l.holder):
	case l.version.IsInherited():
		// An inherited record may have missed its release.
	case l.isOffered:
		delay = offerTimeout
	default:
		return false
	}
	if l.takeoverAt == 0 {
		l.takeoverAt = m.tier.getTime() + delay
	}
	return m.tier.getTime() >= l.takeoverAt
}

func (l *lease) computePollDelay() time.Duration {
	const maxPollCount = 20
	t, limit := l.member.tier, maxPollDelay
	if f := l.failure; f != nil && f.count > 0 && f.count == f.countAtOffer {
		limit = maxLentPollDelay
	}
	l.pollCount = min(l.pollCount+1, maxPollCount)
	delay := t.computeBackoff(limit, int(l.pollCount))
	if remaining := l.takeoverAt - t.getTime(); remaining > 0 {
		return min(delay, remaining)
	}
	return delay
}

func (l *lease) finishAcquisition(answer result) {
	switch answer.status {
	case wire.StatusAcknowledged:
		l.version, l.token = answer.getVersion(), convertToRevision(answer.getVersion())
		if l.shouldHold() {
			l.startAfterDelay()
		} else {
			l.revoke()
		}
	case wire.StatusConflict:
		l.readRecord()
	default:
		l.member.failForRefusal(answer)
		l.end()
	}
}

// scheduleCommit stores the lease within commitInterval.
func (l *lease) scheduleCommit() {
	if l.isCommitDue {
		return
	}
	m := l.member
	l.isCommitDue = true
	if len(m.changedLeases) == 0 {
		m.tier.schedule(commitInterval, m.commitChangedLeases)
	}
	m.changedLeases = append(m.changedLeases, l)
}

func (m *Member) commitChangedLeases() {
	changed := m.changedLeases
	m.changedLeases = nil
	for _, l := range changed {
		if !l.isCommitDue {
			continue
		}
		l.isCommitDue = false
		if l.isWriting {
			l.scheduleCommit()
		} else {
			l.commitIfHeld()
		}
	}
}

// scheduleRenewal writes each lease once per quarter of the retention window. An idle lease's stored cursor would
// otherwise leave the window, and its record could be evicted.
func (m *Member) scheduleRenewal() {
	t := m.tier
	// The timer outlives a member by minutes, so remove clears its reference to the member.
	renew := new(func() {
		m.renewLeases()
		m.scheduleRenewal()
	})
	m.cancelRenewal = func() { *renew = func() {} }
	t.schedule(min(t.config.Routes.GetCluster().Retention/4, maxRenewalInterval), func() { (*renew)() })
}

func (m *Member) renewLeases() {
	m.tier.visitShards(m.request.Principal, func(shard wire.ShardID) {
		if l := m.leases[shard]; l != nil {
			l.commitIfHeld()
		}
	}, nil)
}

func (l *lease) commitIfHeld() {
	if strandStarting < l.state && l.state < strandLost && !l.isWriting {
		l.commit(l.continueIfIdle)
	}
}

// release gives up the record, unless a write is in flight, whose answer leads here again.
func (l *lease) release() {
	if l.isWriting {
		return
	}
	if !l.isOffered {
		l.holder = 0
	}
	if l.isTakeover && l.getInterruptedToken().IsZero() {
		l.ensureFailure(l.cursor).interrupted.token = takeoverToken
	}
	l.commit(func() {
		if l.isOffered {
			l.announceOffer()
		}
		l.end()
	})
}

func (l *lease) commit(done func()) {
	if l.isWriting {
		invariant.Panicf("lease of shard %d: a second write starts in state %d", l.shard, l.state)
	}
	m, expected := l.member, l.version
	l.isWriting, l.isCommitDue = true, false
	l.heldDuration += m.tier.getTime() - l.heldSince
	l.heldSince = m.tier.getTime()
	l.writeRecord(func(answer result) {
		l.isWriting, l.version = false, answer.getVersion()
		switch {
		case answer.isRefused():
			l.setState(strandLost)
			m.failForRefusal(answer)
			l.continueIfIdle()
		case answer.status != wire.StatusConflict:
			done()
		case len(answer.value) == 0 && m.tier.wasRecreatedSince(l.shard, expected), decodeLease(answer.value).holder == m.id:
			// A re-created shard has lost the record, or inherited it under another version.
			l.commit(done)
		default:
			l.lose()
		}
	})
}
