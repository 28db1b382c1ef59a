package group

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway that stops during a call stores the call's fencing token in the lease, with a delay. The worker reports a
// success through its next gateway, which writes it to the group's late record on that shard: the token, and a digest of
// each message. The next holder reads that record during the delay, and passes exactly those messages.

const (
	lateRecordPrefix = "group/late/"
	latePollInterval = 500 * time.Millisecond
	// lateRecordLifetime outlasts the delay.
	lateRecordLifetime = 2 * maxInterruptionDelay
	// lateReportOverheadBytes estimates the memory of a report's proposals besides its digests.
	lateReportOverheadBytes = 512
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

func (m *Member) makeLateKey() []byte { return []byte(lateRecordPrefix + m.group.id) }

// HandleLateAcknowledgment stores report if the lease of its shard waits for that call. It does not retain report.
func (m *Member) HandleLateAcknowledgment(report *wire.GroupLateAcknowledgment) {
	shard, token := report.Shard, report.Token
	reportBytes := lateReportOverheadBytes + len(report.Digests)
	// The limit admits everything that a member can have had in flight. A report beyond it is dropped.
	limitBytes := m.tier.shardCount*lateReportOverheadBytes + maxGrantedCredit*wire.MessageDigestBytes
	if int(shard) >= m.tier.shardCount || token.IsZero() || m.lateReportBytes+reportBytes > limitBytes {
		return
	}
	m.lateReportBytes += reportBytes
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: m.makeLateKey(), TimeToLiveMillis: uint64(lateRecordLifetime.Milliseconds()),
		Value: append(wire.AppendPosition(nil, token), report.Digests...),
	}
	setOwner(&write, m.request.Principal)
	finish := func(result) { m.lateReportBytes -= reportBytes }
	m.tier.propose(shard, buildRead(wire.RecordGet, m.group.leaseKey), &m.isRemoved, func(stored result) {
		if f := decodeLease(stored.value).failure; f != nil && f.interruptedToken == token {
			m.tier.propose(shard, write.Append(nil), &m.isRemoved, finish)
		} else {
			finish(stored)
		}
	})
}

// waitForInterruptedCall calls done once the call is acknowledged, or else at deadline.
func (l *lease) waitForInterruptedCall(deadline time.Duration, done func()) {
	m, waiting := l.member, l.issueTicket()
	l.propose(buildRead(wire.RecordGet, m.makeLateKey()), func(stored result) {
		if !waiting.isValid() {
			return
		}
		digests, isAcknowledged := bytes.CutPrefix(stored.value, wire.AppendPosition(nil, l.failure.interruptedToken))
		if remaining := deadline - m.tier.getTime(); !isAcknowledged && remaining > 0 {
			m.tier.schedule(min(remaining, latePollInterval), func() {
				if waiting.isValid() {
					l.waitForInterruptedCall(deadline, done)
				}
			})
			return
		}
		if isAcknowledged {
			if m.lateRecords == nil {
				m.lateRecords = make(map[wire.ShardID]lateRecord)
			}
			m.lateRecords[l.shard] = lateRecord{l.failure.interruptedToken, digests}
		}
		done()
	})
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
func (l *lease) passAcknowledgedEntries() {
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
		l.ensureFailure(l.cursor).interruptedToken = late.token
	}
	delete(l.member.lateRecords, l.shard)
}
