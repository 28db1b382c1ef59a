package group

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// noticeDelay lets the other shards find their gaps, which usually have the same cause.
	noticeDelay = 50 * time.Millisecond
	// maxNoticeDelay limits the further wait for shards whose leases or scans are slow.
	maxNoticeDelay = 3 * time.Second
	// noticeRetryDelay follows a handler's failure on a notice, unless it requests another delay.
	noticeRetryDelay = time.Second
)

type noticeState uint8

const (
	noticeIdle noticeState = iota
	noticeDelayed
	// noticeDue waits for credit or for the sink.
	noticeDue
	noticeInFlight
)

// notices merges a member's gaps. One notice is in flight at a time, and covers all leases whose next entry is a gap
// of its reason. Those have no message in flight, and send none until the notice is acknowledged.
type notices struct {
	notice noticeState
	// waitingGaps are in headAwaitsNotice, and notifiedLeases in headInNotice.
	waitingGaps    []ticket
	notifiedLeases []notifiedLease
}

type notifiedLease struct {
	*lease
	// gapEnd is the cursor after the gap.
	gapEnd  wire.ShardCursor
	receipt wire.GapReceipt
}

func (m *Member) addWaitingGap(l *lease) {
	l.head = headAwaitsNotice
	m.waitingGaps = append(m.waitingGaps, l.issueTicket())
	if m.notice == noticeIdle {
		m.delayNotice(noticeDelay)
	}
}

func (m *Member) delayNotice(delay time.Duration) {
	m.notice = noticeDelayed
	m.scheduleNotice(delay, m.tier.getTime()+maxNoticeDelay)
}

// mayFindGap reports whether a shard that waits for no other member has yet to be read.
func (m *Member) mayFindGap() bool {
	for shard, l := range m.leases {
		if l == nil && m.isAssigned(wire.ShardID(shard)) || l != nil && l.state == leaseAcquiring && (l.pollCount == 0 || l.holder == m.id) {
			return true
		}
	}
	return m.subscription.IsCollectingGaps()
}

func (m *Member) scheduleNotice(delay, deadline time.Duration) {
	m.tier.schedule(delay, func() {
		if m.tier.getTime() < deadline && len(m.waitingGaps) > 0 && m.mayFindGap() {
			m.scheduleNotice(noticeDelay, deadline)
			return
		}
		m.notice = noticeDue
		m.Resume()
	})
}

// sendNotice returns false if the sink is full.
func (m *Member) sendNotice() bool {
	m.waitingGaps = slices.DeleteFunc(m.waitingGaps, func(waiting ticket) bool { return !waiting.isValid() })
	if len(m.waitingGaps) == 0 {
		m.notices = notices{}
		return true
	}
	slices.SortFunc(m.waitingGaps, func(a, b ticket) int { return int(a.shard) - int(b.shard) })
	first := m.waitingGaps[0]
	reason := first.queue.getHead().gap
	isCovered := func(waiting ticket) bool {
		return waiting == first || !m.request.NeedsNoticePerShard && waiting.queue.getHead().gap == reason
	}
	var shards wire.ShardList
	var covered []notifiedLease
	for _, waiting := range m.waitingGaps {
		if isCovered(waiting) {
			shards = shards.Add(waiting.shard)
			covered = append(covered, notifiedLease{waiting.lease, waiting.queue.getHead().end, waiting.queue.getHead().gapReceipt})
		}
	}
	outcome := m.deliver(&wire.GroupMessage{Shard: first.shard, Token: first.token, Attempt: 1, Gap: reason, Content: shards}, delivery{})
	if outcome == Refused {
		return false
	}
	m.notices = notices{notice: noticeInFlight, waitingGaps: slices.DeleteFunc(m.waitingGaps, isCovered), notifiedLeases: covered}
	for _, l := range covered {
		l.head = headInNotice
	}
	if outcome == Completed {
		m.finishNotice(*m.getDelivery(m.getLastSequence()))
		m.retireDeliveries()
	}
	return true
}

// finishNotice moves the cursors past the gaps of an acknowledged notice, and repeats any other.
func (m *Member) finishNotice(resolved delivery) {
	if m.notice != noticeInFlight {
		invariant.Panicf("a gap notice has a result in state %d", m.notice)
	}
	switch {
	case resolved.state != deliveryFailed:
		m.delayNotice(0)
	case resolved.report.delay > 0:
		m.delayNotice(resolved.report.delay)
	default:
		m.delayNotice(noticeRetryDelay)
	}
	for _, l := range m.notifiedLeases {
		l.head = headUnlisted
		if resolved.state == deliveryAcknowledged {
			if l.state == leaseActive {
				l.popEntry()
			}
			l.gapReceipt = l.receipt
			l.passEntry(l.gapEnd)
		} else if resolved.state == deliveryInterrupted && resolved.report != nil && m.CanAnnounceCalls() {
			// The report's delay is omitted, since no late acknowledgment would end it.
			l.ensureFailure(l.cursor)
			l.setDelay(0)
			l.failure.interrupted = interruptedCall{token: l.token, worker: resolved.report.worker}
		}
		l.applyResults()
	}
	m.notifiedLeases = nil
}
