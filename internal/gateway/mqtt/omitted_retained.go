package mqtt

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// A retained message that follows the cursor is omitted for its live copy, and a resumed session skips that copy if it
// has arrived at QoS 0. A later SUBSCRIBE has asked for it again, so the session sends it, on whichever connection
// reaches it.

// savedOmissionBytes is a shard and a position.
const savedOmissionBytes = 2 + 16

// omittedMessages has a wildcard's omitted retained messages, until their live copies have arrived.
type omittedMessages map[wire.ShardID]filterfeed.OmittedMessages

func (s *subscription) ensureOmittedMessages(shard wire.ShardID) filterfeed.OmittedMessages {
	if s.omittedMessages == nil {
		s.omittedMessages = make(omittedMessages)
	}
	if s.omittedMessages[shard] == nil {
		s.omittedMessages[shard] = make(filterfeed.OmittedMessages)
	}
	return s.omittedMessages[shard]
}

// findOmittedMessages follows the start of a wildcard's feed.
func (s *subscription) findOmittedMessages() {
	// A resumed scan needs its saved progress to tell which retained messages the client still lacks.
	if !s.hasRetainedScan {
		return
	}
	hasUnrepeatedQoS2 := s.hasUnrepeatedQoS2()
	for shard, cursor := range s.listCursors {
		afterTopic, end := s.retainedProgress.getLastArrivedTopic(shard), s.arrivedUntil[shard]
		if hasUnrepeatedQoS2 {
			end = wire.Position{Epoch: math.MaxUint32, Sequence: math.MaxUint64}
		}
		if cursor.Before(end) && afterTopic != wire.AfterAllTopics {
			s.feed.FindOmittedMessages(shard, wire.ConvertToShardCursor(end), afterTopic, s.ensureOmittedMessages(shard))
		}
	}
}

// recordLiveCopy marks a wildcard's delivery as the live copy of an omitted retained message.
func (d *delivery) recordLiveCopy() {
	d.replacesRetained = true
	d.subscription.ensureOmittedMessages(d.cursorIndex)[d.position] = wire.ConvertToShardCursor(d.cursorAfter)
}

// saveOmittedMessages copies to saved the messages of shard that are pending, if this connection's deliveries have
// arrived until arrivedUntil.
func (s *subscription) saveOmittedMessages(saved *subscription, shard wire.ShardID, arrivedUntil wire.Position) {
	omitted := s.omittedMessages[shard]
	awaitsCopies := s.hasRetainedScan || arrivedUntil.Before(s.arrivedUntil[shard])
	for position, cursorAfter := range omitted {
		isOffered := cursorAfter != wire.ShardCursor{}
		if (isOffered && !arrivedUntil.Before(cursorAfter.ConvertToPosition())) || (!isOffered && !awaitsCopies) {
			delete(omitted, position)
		} else if _, skipsCopies := saved.arrivedUntil[shard]; skipsCopies {
			saved.ensureOmittedMessages(shard)[position] = wire.ShardCursor{}
		}
	}
	if len(omitted) == 0 && !s.hasRetainedScan {
		delete(s.omittedMessages, shard)
	}
}

func (o omittedMessages) countMessages() (count int) {
	for _, omitted := range o {
		count += len(omitted)
	}
	return count
}

// appendOmittedMessages encodes retainedRequest for a topic, and omittedMessages for a filter.
func (s *subscription) appendOmittedMessages(buffer []byte) []byte {
	if !readsAllShards(s.filter) {
		return wire.AppendBool(buffer, s.retainedRequest != requestNone)
	}
	o := s.omittedMessages
	buffer = wire.AppendUint32(buffer, uint32(o.countMessages()))
	comparePositions := func(a, b wire.Position) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
	}
	for _, shard := range listSortedShards(o) {
		for _, position := range slices.SortedFunc(maps.Keys(o[shard]), comparePositions) {
			buffer = wire.AppendPosition(wire.AppendUint16(buffer, uint16(shard)), position)
		}
	}
	return buffer
}

func (s *subscription) readOmittedMessages(r *wire.Reader) {
	if !readsAllShards(s.filter) {
		if r.ReadBool() {
			s.retainedRequest = requestInherited
		}
		return
	}
	for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
		omitted := s.ensureOmittedMessages(wire.ShardID(r.ReadUint16()))
		omitted[r.ReadPosition()] = wire.ShardCursor{}
	}
}

// hasUnrepeatedQoS2 reports whether this connection's SUBSCRIBE may meet a QoS 2 delivery of an earlier connection.
func (s *subscription) hasUnrepeatedQoS2() bool {
	if s.retainedRequest != requestOwn {
		return false // A new subscription has no set yet.
	}
	w := &s.set.outbox.window
	return w.exactlyOnce != nil && slices.ContainsFunc(w.exactlyOnce.reservations, func(earlier reservation) bool {
		return earlier.subscription == s && w.reservedIDs[earlier.key] == earlier.packetID
	})
}

// needsRetainedCopy reports whether a live delivery repeats one at QoS 2 from before the SUBSCRIBE that has omitted its
// retained message. The client discards that repetition if it has had the original.
func (d *delivery) needsRetainedCopy() bool {
	s := d.subscription
	return d.replacesRetained && s.retainedRequest == requestOwn && s.set.outbox.window.isReservedAtQoS2(d)
}

// queueRetainedCopy directly follows the delivery d. The copy has the number 0, so no progress of the retained messages
// is saved before its acknowledgment.
func (d *delivery) queueRetainedCopy() {
	o := d.subscription.set.outbox
	o.queueDelivery(o.copyDelivery(delivery{
		origin: origin{subscription: d.subscription, kind: kindRetained, cursorIndex: d.cursorIndex},
		topic:  d.topic, position: d.position, content: d.content,
	}))
	o.client.server.schedule(0, o.resumeDeliveries)
}
