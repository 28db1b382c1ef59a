package group

import "github.com/hivelane/hivelane/internal/wire"

// A retry and a dead letter both need a reread, and a backlog can keep a member's queues full for longer than a message
// is stored. So a strand that has nothing else may then read one page of retries into a reserve.

// reserve names the limit that a queued entry counts toward.
type reserve uint8

const (
	// reserveNone stands for maxQueuedBytes.
	reserveNone reserve = iota
	// reserveExpiring has only messages that are to become dead letters, so it never waits for the worker.
	reserveExpiring
	reserveRetry
	reserveCount
)

// maxReservedBytes limits each reserve, as does a quarter of the member's share (read_ahead.go).
// On overflow, the rereads wait.
const maxReservedBytes = maxQueuedBytes / 2

func (s *strand) isIdle() bool { return s.queue == nil && s.inFlightCount == 0 }

func (m *Member) countUnreservedBytes() int {
	return m.queuedBytes - m.reservedBytes[reserveExpiring] - m.reservedBytes[reserveRetry]
}

func (m *Member) hasRoomInReserve(charged reserve) bool {
	return m.reservedBytes[charged] < min(maxReservedBytes, max(m.tier.readAhead.computeShare()/4, 1))
}

// countReservedBytes takes an entry of the strand's queue.
func (s *strand) countReservedBytes(counted *entry, sign int) {
	if counted.reserve != reserveNone {
		byteCount := sign * (entryBytes + int(counted.topicBytes+counted.contentBytes))
		s.queue.reservedBytes[counted.reserve] += byteCount
		s.member.reservedBytes[counted.reserve] += byteCount
	}
}

// classifyRetry takes the timestamp of one of the strand's retries.
func (s *strand) classifyRetry(unixMicro int64) reserve {
	if s.computeTimeToGiveUp(unixMicro) == 0 || s.failure.deadLetterEnd.Compare(s.receivedEnd) > 0 {
		return reserveExpiring
	}
	return reserveRetry
}

// selectReserve returns reserveNone if the strand's next message must wait for room.
func (s *strand) selectReserve(message *wire.FilterMessage) reserve {
	if !s.isRetry(message.Span.GetEnd()) {
		return reserveNone
	}
	if charged := s.classifyRetry(wire.ReadTimestamp(message.Content)); s.member.hasRoomInReserve(charged) {
		return charged
	}
	return reserveNone
}

// startReserveRereads runs periodically, since the passing of time moves a retry to reserveExpiring.
func (m *Member) startReserveRereads() {
	if m.reserveRereads = [reserveCount][]*reread{}; !m.isFeedBlocked {
		return
	}
	for range m.waitingRereads.Len() {
		r := m.waitingRereads.Pop()
		if !r.isWaiting() {
			continue
		}
		m.waitingRereads.Push(r)
		s, f := r.strand, r.strand.failure
		if f == nil || !s.isIdle() || s.receivedEnd.Compare(f.retryEnd) >= 0 {
			continue
		}
		// The previous release stores no timestamp for a retry whose predecessor has been passed.
		charged := reserveExpiring
		if f.messageUnixMicro != 0 || f.attemptDuration == 0 {
			charged = s.classifyRetry(f.messageUnixMicro)
		}
		m.reserveRereads[charged] = append(m.reserveRereads[charged], r)
	}
	m.startRereads()
}

// takeReserveReread returns nil if no reserve with room has one.
func (m *Member) takeReserveReread() *reread {
	for charged := reserveExpiring; charged < reserveCount; charged++ {
		if waiting := m.reserveRereads[charged]; len(waiting) > 0 && m.hasRoomInReserve(charged) {
			m.reserveRereads[charged] = waiting[1:]
			return waiting[0]
		}
	}
	return nil
}
