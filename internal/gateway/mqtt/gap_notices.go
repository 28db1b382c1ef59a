package mqtt

import (
	"encoding/json"
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// reportGap returns false if the cursors must stay, so that a session that outlives this connection meets the same gap.
// A topic's gap has a position, and that of a filter has spans.
func (o *outbox) reportGap(target *subscription, reason wire.GapReason, position wire.Position, spans wire.Spans) bool {
	switch {
	case o.client.IsClosed():
		return false
	case o.client.sendsPositions:
		o.queueNotice(makeGapNotice(target.addPendingGap(spans), target.filter, reason.String(), position))
	case reason != wire.GapRestart:
		o.beginSessionLoss(target, reason.String())
	}
	return true
}

func (o *outbox) queueNotice(notice delivery) {
	o.queueDelivery(o.copyDelivery(notice))
	o.client.server.schedule(0, o.resumeDeliveries)
}

// makeGapNotice names the position after which the messages continue, unless it is zero as for a filter.
// Without it, a client of an idle topic would resume before the gap and be told of it again.
func makeGapNotice(source origin, topic, reason string, position wire.Position) delivery {
	notice := struct {
		Type     string `json:"type"`
		Topic    string `json:"topic"`
		Reason   string `json:"reason"`
		Position string `json:"position,omitempty"`
	}{Type: "gap", Topic: topic, Reason: reason}
	if !position.IsZero() {
		notice.Position = position.String()
	}
	payload, _ := json.Marshal(notice) // Strings always encode.
	return delivery{
		origin: source, topic: []byte(gapTopic),
		content: (&wire.Content{Flags: wire.PublishAtLeastOnce, Payload: payload}).Append(nil),
	}
}

// replaceDelivery drops a message as MQTT requires. A client that tracks positions gets a notice instead,
// and loses its session if that is too large for it as well.
func (o *outbox) replaceDelivery(dropped *delivery, reason string) bool {
	if member := dropped.subscription.member; dropped.kind == kindShared && !dropped.position.IsZero() {
		if reason == reasonTooLarge {
			// Another member of the group may accept the message.
			member.isOversize = true
			return true
		}
		member.hasExpired = true
	}
	position := dropped.position
	switch {
	case position.IsZero():
		o.beginSessionLoss(dropped.subscription, "the gap notice exceeds the client's Maximum Packet Size")
		if dropped.kind == kindShared && !o.loss.isSaved {
			return false
		}
		if run := o.expiredRuns.findAnnouncedRun(&dropped.origin); run != nil {
			o.scheduleRunResult(run, wire.GroupAcknowledged)
		}
		o.completeDelivery(dropped.origin)
		return true
	case !o.client.sendsPositions, dropped.kind == kindRetained && reason != reasonTooLarge:
		return true
	case reason != reasonTooLarge:
		o.extendExpiredRun(dropped)
		return true
	case dropped.kind == kindRetained:
		position = wire.Position{} // The messages continue after a later one.
	}
	notice := makeGapNotice(dropped.origin, string(dropped.topic), reason, position)
	return o.sendDelivery(&notice)
}

// pendingGap is a gap whose notice the client has not acknowledged. The saved cursors precede it, so that the next
// connection repeats the notice. It holds back no other cursor, since that would repeat completed QoS 2 deliveries.
type pendingGap struct {
	// id is the cursorBefore.Sequence of the notice.
	id            uint64
	cursorsBefore []indexedCursor
}

type indexedCursor struct {
	index  wire.ShardID
	cursor wire.Position
}

// pendingGaps lists a subscription's gaps in order.
type pendingGaps []pendingGap

// addPendingGap precedes the move of the cursors of spans, which is nil for a topic. It returns the notice's origin.
func (s *subscription) addPendingGap(spans wire.Spans) origin {
	var added pendingGap
	if count := len(s.pendingGaps); count > 0 {
		added.id = s.pendingGaps[count-1].id + 1
	}
	if spans == nil {
		added.cursorsBefore = []indexedCursor{{0, s.cursors[0]}}
	}
	for span := range spans.All() {
		added.cursorsBefore = append(added.cursorsBefore, indexedCursor{span.Shard, *findCursor(s.cursors, span.Shard)})
	}
	s.pendingGaps = append(s.pendingGaps, added)
	return origin{subscription: s, kind: kindGapNotice, cursorBefore: wire.Position{Sequence: added.id}}
}

func (s *subscription) removePendingGap(notice *origin) {
	count := len(s.pendingGaps)
	s.pendingGaps = slices.DeleteFunc(s.pendingGaps, func(gap pendingGap) bool {
		return gap.id == notice.cursorBefore.Sequence
	})
	if len(s.pendingGaps) != count-1 {
		invariant.Panicf("subscription %q completes gap notice %d, which is not pending", s.filter,
			notice.cursorBefore.Sequence)
	}
}

// rewindCursors moves cursors back to before the gaps.
func (g pendingGaps) rewindCursors(cursors []wire.Position) {
	for _, gap := range slices.Backward(g) {
		for _, before := range gap.cursorsBefore {
			*findCursor(cursors, before.index) = before.cursor
		}
	}
}

// A retained message from before a loss beyond f may have been replaced or removed. MQTT 5 clients are told by a user
// property, and those with positions also by a notice. If one may be missing, that property is in the SUBACK.
// MQTT 3.1.1 has no means for it: ending the session, as for a gap, would repeat at each SUBSCRIBE.

const propertyPossiblyStale = "possibly_stale"

func addPossiblyStaleProperty(properties packet.Properties) packet.Properties {
	return properties.AddUser([]byte(propertyPossiblyStale), []byte("true"))
}

// queueLossNotice follows the delivery of a marked message, or a read that may lack one. The notice moves no cursor.
func (s *subscription) queueLossNotice(topic string) {
	if s.set.client.sendsPositions {
		s.set.outbox.queueNotice(makeGapNotice(s.addPendingGap(wire.Spans{}), topic, wire.GapLost.String(), wire.Position{}))
	}
}

// isPossiblyStale reports whether the entry has asked for retained messages, of which its shards may have lost one.
func (e *entry) isPossiblyStale() bool {
	if e.target == nil || !e.needsRetained() {
		return false
	}
	return e.mayLackRetained || (e.target.feed != nil && e.target.feed.MayLackRetained())
}
