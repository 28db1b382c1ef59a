package group

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// permitInterval is both the duration of failures after which a message needs no evidence to become a dead letter,
	// and the least time between two such messages of a group. A group with one topic can never have evidence.
	permitInterval = 2 * time.Minute

	deadLetterHeaderPrefix = "dead-letter-"
	// attemptsHeader is the last header that a gateway adds. In a dead letter of the previous release, the
	// publisher's own headers with deadLetterHeaderPrefix can follow it.
	attemptsHeader = deadLetterHeaderPrefix + "attempts"
	// These are the values of the header dead-letter-reason.
	reasonFailed   = "failed"
	reasonTooLarge = "too_large"
)

func (l *lease) needsPermit() bool {
	return l.isAtLastAttempt() && !l.failure.hasEvidence() && l.failure.duration >= permitInterval
}

// requestPermit tries to create the group's permit record, which expires after permitInterval. Success replaces the
// evidence, so the message becomes a dead letter if it fails once more.
func (l *lease) requestPermit(done func()) {
	m, waiting := l.member, l.issueTicket()
	create := wire.RecordCommand{
		Operation: wire.RecordSwap, Request: m.tier.drawID(), TimeToLiveMillis: uint64(permitInterval.Milliseconds()),
		Key: []byte("dead-letter/permit/" + m.group.id), Owner: []byte("dead-letter/" + m.request.Principal),
		MaxOwnedCount: maxOwnedRecordCount, Value: wire.AppendUint16(nil, uint16(l.shard)),
	}
	m.proposeWhileListed(m.group.shard, create.Append(nil), func(answer result) {
		if !waiting.isValid() {
			return
		}
		if answer.status == wire.StatusAcknowledged {
			l.failure.evidence = evidencePermit
			l.scheduleCommit()
		}
		done()
	})
}

func (m *Member) isOwnDeadLetter(topic []byte) bool {
	return wire.IsDeadLetterTopic(topic, m.deadLetterTopic)
}

// publishDeadLetter passes the first queued message once its dead letter is stored. A refusal delays only this shard.
func (l *lease) publishDeadLetter(reason string) {
	m, t, waiting := l.member, l.member.tier, l.issueTicket()
	l.head = headDeadLetter
	finish := func(answer result) {
		switch {
		case !waiting.isValid():
		case answer.status == wire.StatusAcknowledged:
			l.passDeadLetter(reason)
		default:
			if l.failure.delay == 0 {
				t.config.Logger.Warn("a dead letter is refused, so its shard waits",
					"group", m.request.Name, "shard", l.shard, "status", answer.status.String())
			}
			l.increaseBackoff()
			l.rewind()
			l.continueIfIdle()
		}
	}
	// Two groups that fail on each other's dead letters would otherwise exchange them without end.
	if topic, _ := l.queue.getHeadData(); bytes.HasPrefix(topic, []byte(wire.FormatDeadLetterTopic(""))) {
		t.schedule(0, func() { finish(result{status: wire.StatusAcknowledged}) })
		return
	}
	publish := l.buildDeadLetter(reason)
	m.proposeWhileListed(t.config.Routes.FindShard(publish.Topic), publish.Append(nil), finish)
}

func (l *lease) passDeadLetter(reason string) {
	m, head := l.member, *l.queue.getHead()
	topic, _ := l.queue.getHeadData()
	m.tier.statistics.DeadLetterCount++
	m.tier.config.Logger.Warn("a group gives up a message",
		"group", m.request.Name, "topic", string(topic), "position", head.position.String(), "reason", reason)
	if reason == reasonTooLarge && m.state < memberClosed {
		m.sink.ReportOversizeMessage(string(topic), head.position)
	}
	l.popEntry()
	l.passEntry(head.end)
	l.applyResults()
	m.Resume()
}

func (l *lease) buildDeadLetter(reason string) wire.PublishCommand {
	m, position := l.member, l.queue.getHead().position
	topic, encodedContent := l.queue.getHeadData()
	var content wire.Content
	_ = content.Decode(encodedContent) // Ingress has encoded it.
	headers := wire.Headers(nil).
		Add(deadLetterHeaderPrefix+"topic", string(topic)).
		Add(wire.OriginalPositionHeader, position.String()).
		Add(deadLetterHeaderPrefix+"reason", reason).
		Add(deadLetterHeaderPrefix+"publisher", string(content.Publisher)).
		Add(wire.DeadLetterGroupHeader, m.group.id).
		Add(attemptsHeader, strconv.Itoa(int(l.failure.count)))
	for name, value := range content.Headers.All() {
		// A reader would take a publisher's own header with the prefix for the gateway's. The origin is that of the message alone.
		if !bytes.HasPrefix(name, []byte(deadLetterHeaderPrefix)) && !wire.IsServerHeader(name) {
			headers = headers.Add(string(name), string(value))
		}
	}
	content.Headers = headers
	content.UnixMicro = m.tier.config.Clock.UnixMicro
	content.Flags &^= wire.PublishRetain
	// Brokers charge a message to its publisher.
	content.Publisher = fairshare.DecodePrincipal([]byte(m.request.Principal)).Subject
	// Each holder of the lease derives the same producer, so the shard drops a second copy. The cursor tells a
	// redelivery from its original, as the position does not.
	identity := wire.AppendPosition(append([]byte(m.group.id), topic...), l.queue.getHead().end.ConvertToPosition())
	// The name includes the message's topic, so that permissions and topic quotas can follow it.
	return wire.PublishCommand{
		Producer:      xxhash.Sum64(wire.AppendUint64(identity, uint64(l.failure.startUnixMicro))),
		PublishHeader: wire.PublishHeader{Counter: 1, LowestCounter: 1},
		Topic:         slices.Concat(m.deadLetterTopic, []byte("/"), topic), Content: content.Append(nil),
	}
}
