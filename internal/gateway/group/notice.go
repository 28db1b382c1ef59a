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
	// maxNoticeDelay limits the further wait for shards whose strands or scans are slow.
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

// notices merges a member's gaps. One notice is in flight at a time, and covers all strands whose next entry is a gap
// of its reason. Those have no message in flight, and send none until the notice is acknowledged.
type notices struct {
	notice noticeState
	// waitingGaps are in headAwaitsNotice, and notifiedStrands in headInNotice.
	waitingGaps     []ticket
	notifiedStrands []notifiedStrand
}

type notifiedStrand struct {
	*strand
	// gapEnd is the cursor after the gap.
	gapEnd  wire.ShardCursor
	receipt wire.GapReceipt
}

func (m *Member) addWaitingGap(s *strand) {
	s.head = headAwaitsNotice
	m.waitingGaps = append(m.waitingGaps, s.issueTicket())
	if m.notice == noticeIdle {
		m.delayNotice(noticeDelay)
	}
}

func (m *Member) delayNotice(delay time.Duration) {
	m.notice = noticeDelayed
	m.scheduleNotice(delay, m.tier.getTime()+maxNoticeDelay)
}

func (m *Member) scheduleNotice(delay, deadline time.Duration) {
	m.tier.schedule(delay, func() {
		if m.tier.getTime() < deadline && len(m.waitingGaps) > 0 &&
			(m.coordination.mayFindGap() || m.subscription.IsCollectingGaps()) {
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
	var covered []notifiedStrand
	for _, waiting := range m.waitingGaps {
		if isCovered(waiting) {
			shards = shards.Add(waiting.shard)
			gap := waiting.queue.getHead()
			covered = append(covered, notifiedStrand{waiting.strand, gap.end, gap.gapReceipt})
		}
	}
	outcome := m.deliver(&wire.GroupMessage{Shard: first.shard, Token: first.token, Attempt: 1, Gap: reason, Content: shards}, delivery{})
	if outcome == Refused {
		return false
	}
	m.notices = notices{
		notice: noticeInFlight, waitingGaps: slices.DeleteFunc(m.waitingGaps, isCovered), notifiedStrands: covered,
	}
	for _, s := range covered {
		s.head = headInNotice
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
	for _, s := range m.notifiedStrands {
		s.head = headUnlisted
		if resolved.state == deliveryAcknowledged {
			if s.state == strandActive {
				s.popEntry()
			}
			s.gapReceipt = s.receipt
			s.passEntry(s.gapEnd)
		} else if resolved.state == deliveryInterrupted && resolved.report != nil && m.CanAnnounceCalls() {
			// The report's delay is omitted, since no late acknowledgment would end it.
			s.ensureFailure(s.cursor)
			s.setDelay(0)
			s.failure.interrupted = interruptedCall{token: s.token}
		}
		s.applyResults()
	}
	m.notifiedStrands = nil
}
