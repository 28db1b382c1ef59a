package group

import (
	"bytes"
	"math"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxQueuedBytes limits the entries that wait for a member's window. On overflow the feed stops, and
	// catches up by scans once the queue is below resumeQueuedBytes.
	maxQueuedBytes    = 1 << 20
	resumeQueuedBytes = maxQueuedBytes / 4
	// maxInFlightBytes bounds what a worker buffers.
	maxInFlightBytes = 4 << 20
	entryBytes       = int(unsafe.Sizeof(entry{}))
)

// entry is a message or a gap notice, from the feed until its acknowledgment.
type entry struct {
	lease *lease
	// end is the cursor after the entry.
	end      wire.ShardCursor
	position wire.Position
	// unixMicro is the message's timestamp.
	unixMicro                int64
	sentAt                   time.Duration
	topicBytes, contentBytes int32
	gap                      wire.GapReason
	isAcknowledged           bool
}

// deliveries is the message path of a Member.
type deliveries struct {
	// queued wait for the window. queuedData has their topics and contents.
	queued     fifo.Queue[entry]
	queuedData bytes.Buffer
	// inFlight has the deliveries after acknowledgedCount, in order.
	inFlight          fifo.Queue[entry]
	inFlightBytes     int
	acknowledgedCount uint64
	// progressedAt is the time of the last acknowledgment, or of the delivery that ended an idle period.
	progressedAt    time.Duration
	window          window
	deadLetterTopic string
	// isIsolating is set while the one entry in flight is a suspect, and isDeadLettering if the gateway publishes it.
	isIsolating, isDeadLettering, isFeedBlocked bool
	// isSinkFull is set while the first queued entry waits for the sink. A client that acknowledges nothing
	// shows only by this that it is hung.
	isSinkFull bool
}

// CountBufferedBytes returns the memory of the member's unacknowledged messages.
func (m *Member) CountBufferedBytes() int { return m.countQueuedBytes() + m.inFlight.Len()*entryBytes }

func (m *Member) countQueuedBytes() int { return m.queuedData.Len() + m.queued.Len()*entryBytes }

// addEntry sends or copies the next entry of an active lease.
func (m *Member) addEntry(added entry, topic, content []byte) {
	added.lease.receivedEnd = added.end
	added.lease.pendingCount++
	added.topicBytes, added.contentBytes = int32(len(topic)), int32(len(content))
	if m.queued.Len() == 0 && m.sendEntry(&added, topic, content) {
		return
	}
	m.queuedData.Write(topic)
	m.queuedData.Write(content)
	m.queued.Push(added)
}

// sendEntry returns false if the entry has to wait.
func (m *Member) sendEntry(next *entry, topic, content []byte) bool {
	l, now := next.lease, m.tier.getTime()
	isSuspect := l.isSuspect(next)
	isWindowFull := m.inFlight.Len() >= m.window.size || m.inFlightBytes >= maxInFlightBytes
	mustWaitForIdle := m.inFlight.Len() > 0 && (isSuspect || m.isIsolating)
	if isWindowFull || mustWaitForIdle || now >= m.group.validUntil {
		return false
	}
	message := &m.tier.message
	*message = wire.GroupMessage{
		Sequence: m.acknowledgedCount + uint64(m.inFlight.Len()) + 1, Shard: l.shard, Token: l.token, Attempt: 1,
		Gap: next.gap, Position: next.position, Topic: topic, Content: content,
	}
	outcome := Sent
	if isSuspect {
		message.Attempt += l.failureCount
	}
	if isSuspect && next.gap == wire.GapNone && l.failureCount >= m.request.MaxAttemptCount {
		m.publishDeadLetter(message)
	} else if outcome = m.sink.DeliverGroupMessage(message); outcome == Refused {
		if !m.isSinkFull && m.inFlight.Len() == 0 {
			m.progressedAt = now
		}
		m.isSinkFull = true
		return false
	}
	m.isSinkFull = false
	if m.inFlight.Len() == 0 {
		m.progressedAt = now
	}
	next.sentAt, next.isAcknowledged, m.isIsolating = now, outcome == Completed, isSuspect
	l.inFlightCount++
	m.inFlightBytes += int(next.contentBytes)
	m.inFlight.Push(*next)
	m.retireEntries()
	return true
}

// retireEntries moves the cursors past the acknowledged entries that no unacknowledged one precedes.
func (m *Member) retireEntries() {
	for m.inFlight.Len() > 0 && m.inFlight.GetPointer(0).isAcknowledged {
		retired := m.inFlight.Pop()
		m.acknowledgedCount++
		m.inFlightBytes -= int(retired.contentBytes)
		m.progressedAt, m.isIsolating = m.tier.getTime(), false
		retired.lease.advanceCursor(&retired)
	}
}

// Acknowledge records the acknowledgments of the deliveries firstSequence to lastSequence. It ignores those
// that are not in flight. The caller then calls Resume.
func (m *Member) Acknowledge(firstSequence, lastSequence uint64) {
	if m.isDeadLettering {
		return
	}
	now, inFlightCount := m.tier.getTime(), m.inFlight.Len()
	lastSequence = min(lastSequence, m.acknowledgedCount+uint64(inFlightCount))
	for sequence := max(firstSequence, m.acknowledgedCount+1); sequence <= lastSequence; sequence++ {
		acknowledged := m.inFlight.GetPointer(int(sequence - m.acknowledgedCount - 1))
		acknowledged.isAcknowledged = true
		m.window.recordAcknowledgment(now, now-acknowledged.sentAt, inFlightCount)
	}
	m.retireEntries()
}

// Resume sends the entries that waited for the window or for the sink.
func (m *Member) Resume() {
	for m.queued.Len() > 0 {
		next, data := m.queued.Get(0), m.queuedData.Bytes()
		dataBytes := int(next.topicBytes + next.contentBytes)
		// The entries of a revoked lease stay in its pendingCount, so its cursor does not pass them.
		if next.lease.state == leaseActive && !m.sendEntry(&next, data[:next.topicBytes], data[next.topicBytes:dataBytes]) {
			break
		}
		m.queued.Pop()
		m.isSinkFull = false
		m.queuedData.Next(dataBytes)
	}
	if m.isFeedBlocked && m.countQueuedBytes() < resumeQueuedBytes {
		m.isFeedBlocked = false
		m.subscription.Resume()
	}
}

// trimQueue frees the buffer of an earlier backlog.
func (m *Member) trimQueue() {
	if m.queued.Len() == 0 {
		m.queuedData = bytes.Buffer{}
	}
}

func (m *Member) getAcknowledgmentDeadline() time.Duration {
	if m.inFlight.Len() == 0 && !m.isSinkFull || m.isDeadLettering {
		return stream.Never
	}
	return m.progressedAt + m.request.Timeout
}

// abandonDeliveries forgets all entries. With hasFailed, those in flight become suspects.
func (m *Member) abandonDeliveries(hasFailed bool) {
	for m.inFlight.Len() > 0 {
		abandoned := m.inFlight.Pop()
		l := abandoned.lease
		l.inFlightCount--
		if !hasFailed || m.isDeadLettering || abandoned.gap != wire.GapNone {
			continue
		}
		if !l.isSuspect(&abandoned) {
			l.failureCount, l.suspectEnd = 1, abandoned.end
		} else if l.failureCount < math.MaxUint16-1 {
			l.failureCount++
		}
	}
	m.queued, m.queuedData = fifo.Queue[entry]{}, bytes.Buffer{}
}

// feedSink is a Member as a filterfeed.Sink.
type feedSink Member

func (k *feedSink) findActiveLease(shard wire.ShardID) *lease {
	if l := k.leases[shard]; l != nil && l.state == leaseActive {
		return l
	}
	return nil
}

func (k *feedSink) checkCapacity() bool {
	k.isFeedBlocked = (*Member)(k).countQueuedBytes() >= maxQueuedBytes
	return !k.isFeedBlocked
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *feedSink) HandleFilterMessage(message wire.FilterMessage) bool {
	l := k.findActiveLease(message.Span.Shard)
	switch {
	case l == nil:
	case string(message.Topic) == k.deadLetterTopic:
		// A group whose filter matches its own dead letters would fail on them without end.
		l.skipTo(message.Span.GetEnd())
	case !k.checkCapacity():
		return false
	default:
		timestamp := wire.NewReader(message.Content)
		added := entry{lease: l, end: message.Span.GetEnd(), position: message.Position, unixMicro: int64(timestamp.ReadUint64())}
		(*Member)(k).addEntry(added, message.Topic, message.Content)
	}
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *feedSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind == wire.ProgressGap && !k.checkCapacity() {
		return false
	}
	for span := range progress.Spans.All() {
		switch l := k.findActiveLease(span.Shard); {
		case l == nil:
		case progress.Kind == wire.ProgressGap:
			(*Member)(k).addEntry(entry{lease: l, end: span.GetEnd(), gap: progress.Gap}, nil, nil)
		default:
			l.skipTo(span.GetEnd())
		}
	}
	return true
}

// skipTo passes a part of the stream that has no message for the group.
func (l *lease) skipTo(end wire.ShardCursor) {
	l.receivedEnd = end
	if l.pendingCount == 0 {
		l.cursor = end
	}
}

// HandleFilterFailure implements filterfeed.Sink.
func (k *feedSink) HandleFilterFailure(err *filterfeed.RequestError) {
	(*Member)(k).fail(err.Status, err.Detail)
}
