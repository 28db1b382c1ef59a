package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// A worker that lacks a recall can keep a retry in its queue until the message has expired, and no reread finds it.
// So the delivery of such a retry keeps a copy, which maxPendingBytes bounds. If it ends that late without a success,
// the copy becomes the dead letter. The strand continues as usual, so it can also report a gap for the message.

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
	if ended.state == deliveryAcknowledged || !s.isRetry(ended.end) || !m.coordination.isListed() {
		return
	}
	remaining := s.retention - s.measureStoredAge(ended.unixMicro)
	if s.computeTimeToGiveUp(ended.unixMicro) > 0 || remaining > computeGiveUpMargin(s.retention) {
		return
	}
	t.config.Logger.Warn("a group gives up a message that has waited in its worker",
		"group", m.request.Name, "topic", string(message.Topic), "position", message.Position.String())
	request := s.computeDeadLetterRequest(message)
	givenUp := givenUpMessage{request, reasonFailed, s.failure.count, t.config.Clock.UnixMicro}
	addition, notification := m.buildDeadLetter(message, givenUp), s.buildNotification(message, reasonFailed)
	m.hasStoredDeadLetter = true
	// An operation outlasts the member, whose close may be what has ended the delivery.
	o := t.startOperation(m.group.id, func(error) {})
	o.propose(s.shard, addition.Append(nil), func(result) {
		if isNotification(message.Topic) {
			o.finish(nil)
			return
		}
		shard := t.config.Routes.FindShard(notification.Topic)
		o.propose(shard, notification.Append(nil), func(result) { o.finish(nil) })
	})
}
