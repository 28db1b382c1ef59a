package group

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A worker that lacks a recall can keep a retry in its queue until the message has expired, and no reread finds it.
// So the delivery of such a retry keeps a copy, which maxPendingBytes bounds. If it ends that late without a success,
// the copy becomes the dead letter. The strand continues as usual, so it can also report a gap for the message.
//
// A purge removes the Content of each copy that it covers. Such a copy becomes no dead letter.

// keepRetry returns nil unless the worker lacks a recall.
func (s *strand) keepRetry(sent *entry, topic, content []byte) *wire.FilterMessage {
	if !s.member.request.LacksRecall {
		return nil
	}
	return &wire.FilterMessage{
		Span: wire.MakeEmptySpan(s.shard, sent.end), Position: sent.position,
		Topic: slices.Clone(topic), Content: slices.Clone(content),
	}
}

// giveUpKeptRetry takes a delivery with a copy, before its result is applied. It acts only if a reread may be too late.
func (s *strand) giveUpKeptRetry(ended *delivery) {
	m, t, message := s.member, s.member.tier, ended.kept
	// The successor of a member that is not listed may have handled the message.
	if ended.state == deliveryAcknowledged || message.Content == nil || !s.isRetry(ended.end) ||
		!m.coordination.isListed() {
		return
	}
	remaining := s.retention - s.measureStoredAge(ended.unixMicro)
	if s.computeTimeToGiveUp(ended.unixMicro) > 0 || remaining > computeGiveUpMargin(s.retention) {
		return
	}
	t.config.Logger.Warn("a group gives up a message that has waited in its worker",
		"group", m.request.Name, "topic", string(message.Topic), "position", message.Position.String())
	request := s.computeDeadLetterRequest(message)
	m.giveUpCopy(s.shard, message, givenUpMessage{request, reasonFailed, s.failure.count, t.config.Clock.UnixMicro})
}

func (m *Member) giveUpCopy(shard wire.ShardID, message *wire.FilterMessage, givenUp givenUpMessage) {
	t := m.tier
	addition, notification := m.buildDeadLetter(message, givenUp), m.buildNotification(message, givenUp)
	m.hasStoredDeadLetter = true
	// An operation outlasts the member, whose close may be what has ended the delivery.
	var o *operation
	o = t.startOperation(m.group.id, func(err error) {
		if delete(t.givenUpCopies, o); err != nil {
			t.config.Logger.Warn("a dead letter or its notification is not stored", "group", m.request.Name,
				"topic", string(message.Topic), "position", message.Position.String(), "error", err)
		}
	})
	t.givenUpCopies[o] = message
	add := func() {
		o.propose(shard, addition.Append(nil), func(answer result) {
			switch {
			case answer.status != wire.StatusAcknowledged:
				o.finish(fmt.Errorf("shard %d answered %s", shard, answer.status))
			case isNotification(message.Topic):
				o.finish(nil)
			default:
				shard := t.config.Routes.FindShard(notification.Topic)
				o.propose(shard, notification.Append(nil), func(result) { o.finish(nil) })
			}
		})
	}
	if m.coordination.isListed() {
		add()
	} else {
		o.requireGroup(add) // Only a listed member prevents the deletion of its group.
	}
}

// erasePurgedCopies visits the copies of the member's deliveries, and those that its sink keeps.
func (m *Member) erasePurgedCopies(purges []wire.Purged) {
	erase := func(message *wire.FilterMessage) {
		for index := range purges {
			if isPurged(message, &purges[index]) {
				message.Content = nil
			}
		}
	}
	for index := 0; m.request.LacksRecall && index < m.sent.Len(); index++ {
		if kept := m.sent.GetPointer(index).kept; kept != nil {
			erase(kept)
		}
	}
	if m.request.ListKeptMessages != nil {
		for kept := range m.request.ListKeptMessages {
			erase(kept.message)
		}
	}
}

func isPurged(message *wire.FilterMessage, purged *wire.Purged) bool {
	return message.Span.Shard == purged.Shard && message.Span.GetEnd().Compare(purged.End) <= 0 &&
		filter.Match(purged.Filter, message.Topic)
}

// KeptMessage is the copy of a delivery, which its sink may keep beyond the acknowledgment.
type KeptMessage struct {
	message      *wire.FilterMessage
	shard        wire.ShardID
	attemptCount uint16
	byteCount    int
}

// CountBytes returns the memory of the copy. A purge does not change the result.
func (k *KeptMessage) CountBytes() int { return k.byteCount }

// SetKeepsMessages decides whether the following deliveries have a KeptMessage. It needs JoinRequest.LacksRecall.
func (m *Member) SetKeepsMessages(keepsMessages bool) { m.keepsMessages = keepsMessages }

// GetKeptMessage returns nil unless the delivery with sequence is pending and has a copy.
func (m *Member) GetKeptMessage(sequence uint64) *KeptMessage {
	if sequence <= m.retiredCount || sequence > m.getLastSequence() {
		return nil
	}
	sent := m.getDelivery(sequence)
	if sent.state != deliveryPending || sent.kept == nil {
		return nil
	}
	kept := &KeptMessage{message: sent.kept, shard: sent.strand.shard, attemptCount: 1}
	kept.byteCount = int(unsafe.Sizeof(*kept)+unsafe.Sizeof(*sent.kept)) + len(sent.kept.Topic) + len(sent.kept.Content)
	if sent.strand.isRetry(sent.end) {
		kept.attemptCount += sent.strand.failure.countAttempts(sent.end)
	}
	return kept
}

// GiveUpAcknowledged makes a dead letter of a message whose call has failed, or with hasFailed = false may have,
// although the member has acknowledged it.
func (m *Member) GiveUpAcknowledged(kept *KeptMessage, hasFailed bool) {
	t, message := m.tier, kept.message
	if message.Content == nil {
		return
	}
	givenUp := givenUpMessage{t.drawID(), reasonUnconfirmed, kept.attemptCount, t.config.Clock.UnixMicro}
	if hasFailed {
		givenUp.reason = reasonFailed
	}
	t.statistics.DeadLetterCount++
	t.config.Logger.Warn("a group gives up a message that its worker has acknowledged before a retry request",
		"group", m.request.Name, "topic", string(message.Topic), "position", message.Position.String(),
		"reason", givenUp.reason)
	m.giveUpCopy(kept.shard, message, givenUp)
}
