package group

import (
	"bytes"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway that stops during a call stores the call's fencing token in the lease, with a delay. The worker reports a
// success through its next gateway, which writes it to the group's late record on that shard: the token, and a digest of
// each message. The next holder reads that record during the delay, and passes exactly those messages.

const (
	lateRecordPrefix = "group/late/"
	latePollInterval = 500 * time.Millisecond
	// reconnectTimeout is how long the shards of a moved worker wait for its first announcement, unless it joins again.
	// A gateway's death leaves it as long.
	reconnectTimeout = leaseHeartbeatTimeout
	// minLateRecordLifetime outlasts the delay. A record also lasts as long as its messages, for a group without members.
	minLateRecordLifetime = 2 * maxInterruptionDelay
	// interruptionWriteTimeout is how long a report waits for the stopping gateway to store the call.
	interruptionWriteTimeout = time.Second
)

// lateAcknowledgments is a member's state for late records.
type lateAcknowledgments struct {
	// lateReportBytes is the memory of the reports that are not stored yet.
	lateReportBytes int
	// lateRecords has, for an active lease, the part of its late record that the cursor has not passed.
	lateRecords map[wire.ShardID]lateRecord
}

type lateRecord struct {
	token   wire.Position
	digests []byte
}

// hasRejoined reports whether the worker is a member again, and so has finished its calls.
func (w movedWorker) hasRejoined(record *membershipRecord) bool {
	return w.memberID != 0 && slices.ContainsFunc(record.entries, func(entry memberEntry) bool { return entry.client == w.client && entry.id != w.memberID })
}

func (m *Member) makeLateKey() []byte { return []byte(lateRecordPrefix + m.membership.id) }

// handleLateAcknowledgment stores report if the lease of its shard waits for that call.
func (h *leaseHolder) handleLateAcknowledgment(report *wire.GroupLateAcknowledgment) {
	m, shard, token := h.member, report.Shard, report.Token
	reportBytes := lateReportOverheadBytes + len(report.Digests)
	if m.lateReportBytes+reportBytes > m.tier.computeLateReportLimit() {
		return
	}
	m.lateReportBytes += reportBytes
	lifetime := max(minLateRecordLifetime, m.tier.config.Routes.GetCluster().Retention)
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: m.makeLateKey(), TimeToLiveMillis: uint64(lifetime.Milliseconds()),
		Value: append(wire.AppendPosition(nil, token), report.Digests...),
	}
	setOwner(&write, m.request.Principal)
	finish := func(result) {
		m.lateReportBytes -= reportBytes
		m.removeIfReleased()
	}
	m.checkInterruption(shard, token, m.tier.getTime()+interruptionWriteTimeout, func(isInterrupted bool) {
		if isInterrupted {
			m.tier.propose(shard, write.Append(nil), &m.isRemoved, finish)
		} else {
			finish(result{})
		}
	})
}

// checkInterruption passes whether the lease of shard waits for the call with token. Until deadline, it waits for the
// release by a holder that is no longer a member, since the worker's next join can overtake that write.
func (m *Member) checkInterruption(shard wire.ShardID, token wire.Position, deadline time.Duration, done func(isInterrupted bool)) {
	m.tier.propose(shard, buildRead(wire.RecordGet, m.membership.leaseKey), &m.isRemoved, func(stored result) {
		record := decodeLease(stored.value)
		isInterrupted := record.failure != nil && record.failure.interrupted.token == token
		if isInterrupted || record.holder == 0 || m.membership.record.hasMember(record.holder) ||
			m.tier.getTime() >= deadline {
			done(isInterrupted)
			return
		}
		m.tier.schedule(takeoverDelay, func() { m.checkInterruption(shard, token, deadline, done) })
	})
}

// waitForInterruptedCall calls done once the call is acknowledged, or else from deadline on, once its worker no longer announces it.
// The wait for a moved worker postpones deadline.
func (l *lease) waitForInterruptedCall(waitedSince, deadline time.Duration, done func()) {
	m, waiting := l.member, l.issueTicket()
	pollAfter := func(delay time.Duration) {
		m.tier.schedule(delay, func() {
			if waiting.isValid() {
				l.waitForInterruptedCall(waitedSince, deadline, done)
			}
		})
	}
	handleRunningRecord := func(client uint64) {
		if !waiting.isValid() {
			return
		}
		// No report follows the call of a gap notice, which has no end.
		call := l.failure.interrupted
		hasNoticeEnded := call.end == (wire.ShardCursor{}) && call.worker.hasRejoined(&m.membership.record)
		if client != 0 && !hasNoticeEnded {
			pollAfter(latePollInterval)
		} else {
			done()
		}
	}
	l.propose(buildRead(wire.RecordGet, m.makeLateKey()), func(stored result) {
		if !waiting.isValid() {
			return
		}
		digests, isAcknowledged := bytes.CutPrefix(stored.value, wire.AppendPosition(nil, l.failure.interrupted.token))
		switch remaining := deadline - m.tier.getTime(); {
		case isAcknowledged:
			l.acceptLateRecord(digests)
			done()
		case l.isWorkerReconnecting(waitedSince):
			deadline = max(deadline, m.tier.getTime()+takeoverDelay+minInterruptionWait)
			pollAfter(takeoverDelay)
		case remaining > 0:
			pollAfter(min(remaining, latePollInterval))
		default:
			l.readRunningRecord(handleRunningRecord)
		}
	})
}

// isWorkerReconnecting also counts from waitedSince, since the previous holder's clock may be ahead.
func (l *lease) isWorkerReconnecting(waitedSince time.Duration) bool {
	m, worker := l.member, l.failure.interrupted.worker
	elapsed := max(l.measureTimeSinceFailure(), m.tier.getTime()-waitedSince)
	return worker.memberID != 0 && elapsed < reconnectTimeout && !worker.hasRejoined(&m.membership.record)
}

// acceptLateRecord passes a completely reported call without a read, which would give a gap for a message that has been
// removed since. Other digests wait for their messages.
func (l *lease) acceptLateRecord(digests []byte) {
	m, call := l.member, l.failure.interrupted
	if !l.isCursorHeld && call.end.Compare(l.cursor) > 0 && call.digestSum == sumDigests(digests) {
		l.passEntry(call.end)
		return
	}
	if m.lateRecords == nil {
		m.lateRecords = make(map[wire.ShardID]lateRecord)
	}
	m.lateRecords[l.shard] = lateRecord{call.token, digests}
}

// takeLateDigest reports whether a message is in the rest of the late record. The first one that is not ends the record.
func (l *lease) takeLateDigest(topic []byte, position wire.Position) bool {
	m := l.member
	late, found := m.lateRecords[l.shard]
	if !found {
		return false
	}
	// The first digests may be those of removed messages, or an earlier holder may have passed them.
	if _, late.digests, found = bytes.Cut(late.digests, wire.AppendMessageDigest(nil, topic, position)); found {
		m.lateRecords[l.shard] = late
	} else {
		delete(m.lateRecords, l.shard)
	}
	return found
}

// passIfAcknowledged reports whether it has moved the cursor past message.
func (l *lease) passIfAcknowledged(message *wire.FilterMessage) bool {
	if l.queue != nil || !l.takeLateDigest(message.Topic, message.Position) {
		return false
	}
	l.passEntry(message.Span.GetEnd())
	l.skipTo(l.cursor)
	return true
}

// passAcknowledgedEntries is passIfAcknowledged for the messages that were queued behind a gap notice.
func (l *lease) passAcknowledgedEntries(*strand) {
	for len(l.member.lateRecords) > 0 && l.queue != nil && l.head == headUnlisted {
		head := *l.queue.getHead()
		if topic, _ := l.queue.getHeadData(); head.gap != wire.GapNone || !l.takeLateDigest(topic, head.position) {
			return
		}
		l.popEntry()
		l.passEntry(head.end)
	}
}

// dropLateRecord leaves the token of an unfinished record to the next holder, since the first passed message has cleared it.
func (l *lease) dropLateRecord() {
	if late := l.member.lateRecords[l.shard]; len(late.digests) > 0 {
		l.ensureFailure(l.cursor).interrupted.token = late.token
	}
	delete(l.member.lateRecords, l.shard)
}
