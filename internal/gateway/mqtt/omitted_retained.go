package mqtt

import (
	"bytes"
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
	hasUnrepeatedQoS2 := len(s.listMarkedPositions()) > 0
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
	var marked map[wire.Position]bool
	if len(omitted) > 0 {
		marked = s.listMarkedPositions()
	}
	for position, cursorAfter := range omitted {
		isOffered := cursorAfter != wire.ShardCursor{}
		if marked[position] {
			saved.ensureOmittedMessages(shard)[position] = wire.ShardCursor{}
		} else if (isOffered && !arrivedUntil.Before(cursorAfter.ConvertToPosition())) || (!isOffered && !awaitsCopies) {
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

// listUnreleasedIDs is an iterator over the packet identifiers of the subscription's unreleased QoS 2 deliveries, of
// any connection.
func (s *subscription) listUnreleasedIDs(yield func(uint16) bool) {
	if s.set == nil || s.set.outbox.window.exactlyOnce == nil {
		return // A new subscription has no set yet.
	}
	w := &s.set.outbox.window
	for _, earlier := range w.exactlyOnce.reservations {
		if earlier.subscription == s && w.reservedIDs[earlier.key] == earlier.packetID && !yield(earlier.packetID) {
			return
		}
	}
	for packetID, sent := range w.inFlight {
		if sent.subscription == s && sent.source != nil && !yield(packetID) {
			return
		}
	}
}

// markUnreleasedDeliveries follows a SUBSCRIBE that asks for the retained messages.
func (s *subscription) markUnreleasedDeliveries() {
	for packetID := range s.listUnreleasedIDs {
		w := &s.set.outbox.window
		sent := w.inFlight[packetID]
		sent.precedesSubscribe = true
		w.inFlight[packetID] = sent
	}
}

// listMarkedPositions returns those of the unreleased deliveries with precedesSubscribe.
func (s *subscription) listMarkedPositions() (positions map[wire.Position]bool) {
	for packetID := range s.listUnreleasedIDs {
		if sent := s.set.outbox.window.inFlight[packetID]; sent.precedesSubscribe {
			if positions == nil {
				positions = make(map[wire.Position]bool)
			}
			positions[sent.source.position] = true
		}
	}
	return positions
}

// needsRetainedCopy takes a retained message, or the live copy for which it was omitted. It reports whether that
// repeats a QoS 2 delivery from before the SUBSCRIBE. The client discards the repetition if it has had the original.
func (d *delivery) needsRetainedCopy() bool {
	w := &d.subscription.set.outbox.window
	return w.isReservedAtQoS2(d) &&
		(d.subscription.retainedRequest == requestOwn || w.inFlight[w.reservedIDs[w.findKey(d)]].precedesSubscribe)
}

// countMissingCopies returns how often a retained message has yet to be queued: once for each reserved copy, and once
// more unless one of those follows the last SUBSCRIBE.
func (d *delivery) countMissingCopies() int {
	o, key, reservedCount, newCount := d.subscription.set.outbox, d.computeKey(), 0, 1
	for offset := range deliveryKey(maxCopyCount) {
		if packetID, found := o.window.reservedIDs[key+offset*copyKeyStride]; found {
			reservedCount++
			if !o.window.inFlight[packetID].precedesSubscribe && d.subscription.retainedRequest != requestOwn {
				newCount = 0
			}
		}
	}
	count := reservedCount + newCount
	for queued := range o.backlog.listDeliveries {
		if queued.subscription == d.subscription && queued.kind == kindRetained && queued.position == d.position &&
			bytes.Equal(queued.topic, d.topic) {
			count--
		}
	}
	return count
}

// queueRetainedCopy directly follows the delivery d. The copy has the number 0, so no progress of the retained messages
// is saved before its acknowledgment.
func (d *delivery) queueRetainedCopy() {
	o := d.subscription.set.outbox
	copied := delivery{
		origin: origin{subscription: d.subscription, kind: kindRetained, cursorIndex: d.cursorIndex},
		topic:  d.topic, position: d.position, content: d.content, outlastsExpiry: d.outlastsExpiry,
	}
	for range copied.countMissingCopies() {
		o.queueDelivery(o.copyDelivery(copied))
	}
	d.subscription.rewindRetainedProgress(d.cursorIndex, d.topic)
	o.client.server.schedule(0, o.resumeDeliveries)
}
