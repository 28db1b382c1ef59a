package latest

import (
	"container/list"
	"iter"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// maxWindowBytes limits a Window's memory. On overflow it refuses messages, and the filter later catches up by scans,
	// which return only each topic's newest message.
	maxWindowBytes = 4 << 20
	// slotBytes is the memory of a topic's entry besides its name and its message.
	slotBytes = 256
)

// WindowSink is the Sink of a Window.
type WindowSink interface {
	Sink
	// CanExtendBuffer is that of gateway.Client.
	CanExtendBuffer(heldBytes, byteCount int) bool
	// ChargeBytes takes each change of the Window's memory.
	ChargeBytes(byteCount int)
}

// Window is the latest-only delivery of a filter's topics. It takes each message at once, so a topic that waits for an
// acknowledgment delays no other. A message that cannot be sent is held, and the next one of its topic replaces it.
// Topics are sent in the order in which they became ready, so a busy one is neither preferred nor starved.
//
// The filter's cursors thus pass held messages. A resume must start at FindResumeCursor.
type Window struct {
	sink WindowSink
	// slots has the topics that have a message in flight, a held one, or both.
	slots map[string]*slot
	// ready has the slots with a held message and none in flight, and can have removed ones, which hold none.
	ready fifo.Queue[*slot]
	// heldByShard lists each shard's slots with a held message, by that message's offset. It has no empty list.
	heldByShard map[wire.ShardID]*list.List
	budget      Budget

	memoryBytes int
	// resumeBytes is the memoryBytes at which the filter may continue, while isFull.
	resumeBytes int
	isFull      bool
}

// slot is one topic's entry, and the Receipt of its message in flight.
type slot struct {
	window *Window
	topic  string
	// held is valid while element is its entry in heldByShard. Its Topic is unset.
	held    Message
	element *list.Element
	// sent is zero unless a message is in flight.
	sent Charge
}

// NewWindow returns an empty Window.
func NewWindow(clock *stream.Clock, sink WindowSink) *Window {
	return &Window{
		sink: sink, budget: NewBudget(clock),
		slots: make(map[string]*slot), heldByShard: make(map[wire.ShardID]*list.List),
	}
}

// Offer sends or holds the message that follows its shard's cursor. If the Window is full, it returns false, and the
// filter must wait until Resume returns true.
func (w *Window) Offer(message *wire.FilterMessage) (isAccepted bool) {
	s := w.slots[string(message.Topic)]
	isSendable := s == nil && w.ready.Len() == 0 && w.canSend()
	var growthBytes int
	switch {
	case isSendable:
		growthBytes = slotBytes + len(message.Topic)
	case s == nil:
		growthBytes = slotBytes + len(message.Topic) + len(message.Content)
	default:
		growthBytes = len(message.Content) - len(s.held.Content)
	}
	if growthBytes > 0 && !w.hasMemory(growthBytes, isSendable) {
		w.isFull, w.resumeBytes = true, w.memoryBytes/2
		return false
	}
	w.chargeBytes(growthBytes)
	if s == nil {
		s = &slot{window: w, topic: string(message.Topic)}
		w.slots[s.topic] = s
	}
	if isSendable {
		w.send(s, &Message{Topic: message.Topic, Position: message.Position, Span: message.Span, Content: message.Content})
	} else {
		w.hold(s, message)
	}
	return true
}

// hasMemory lets an empty Window send, since no acknowledgment would end its wait.
func (w *Window) hasMemory(growthBytes int, isSendable bool) bool {
	if w.memoryBytes == 0 && isSendable {
		return true
	}
	return w.memoryBytes+growthBytes <= maxWindowBytes && w.sink.CanExtendBuffer(w.memoryBytes, growthBytes)
}

func (w *Window) chargeBytes(byteCount int) {
	if byteCount != 0 {
		w.memoryBytes += byteCount
		w.sink.ChargeBytes(byteCount)
	}
}

func (w *Window) canSend() bool {
	return w.budget.CountFreeBytes() > 0 && w.sink.CanSend()
}

func (w *Window) send(s *slot, message *Message) {
	s.sent = w.budget.ChargeMessage(message)
	w.sink.Send(*message, s)
}

func (w *Window) hold(s *slot, message *wire.FilterMessage) {
	held := w.heldByShard[message.Span.Shard]
	if held == nil {
		held = list.New()
		w.heldByShard[message.Span.Shard] = held
	}
	if s.element != nil {
		s.held.SkippedCount++
		held.MoveToBack(s.element)
	} else if s.element = held.PushBack(s); s.sent.ByteCount == 0 {
		w.ready.Push(s)
	}
	if cap(s.held.Content) > 2*len(message.Content) {
		s.held.Content = nil // Only the length is charged.
	}
	s.held.Position, s.held.Span = message.Position, message.Span
	s.held.Content = append(s.held.Content[:0], message.Content...)
}

// Acknowledge implements Receipt.
func (s *slot) Acknowledge() {
	w := s.window
	if s.sent.ByteCount == 0 {
		invariant.Panicf("topic %q is acknowledged without a message in flight", s.topic)
	}
	if w.sink == nil {
		return
	}
	w.budget.ReleaseCharge(s.sent)
	if s.sent = (Charge{}); s.element != nil {
		w.ready.Push(s)
	} else {
		w.removeSlot(s)
	}
}

// Resume sends held messages after an acknowledgment, or once the sink has room. It reports whether the filter should
// continue after a refusal.
func (w *Window) Resume() (hasDrained bool) {
	for w.ready.Len() > 0 && w.canSend() {
		if s := w.ready.Pop(); s.element != nil {
			w.sendHeld(s)
		}
	}
	hasDrained = w.isFull && w.memoryBytes <= w.resumeBytes
	w.isFull = w.isFull && !hasDrained
	return hasDrained
}

func (w *Window) sendHeld(s *slot) {
	message := w.takeHeld(s)
	w.send(s, &message)
}

func (w *Window) takeHeld(s *slot) Message {
	message, held := s.held, w.heldByShard[s.held.Span.Shard]
	if held.Remove(s.element); held.Len() == 0 {
		delete(w.heldByShard, message.Span.Shard)
	}
	s.held, s.element, message.Topic = Message{}, nil, []byte(s.topic)
	w.chargeBytes(-len(message.Content))
	return message
}

func (w *Window) dropHeld(s *slot) {
	if w.takeHeld(s); s.sent.ByteCount == 0 {
		w.removeSlot(s)
	}
}

func (w *Window) removeSlot(s *slot) {
	delete(w.slots, s.topic)
	w.chargeBytes(-slotBytes - len(s.topic))
}

// DropPurgedMessages discards the held messages that purge has removed. If it has any, Resume must follow.
func (w *Window) DropPurgedMessages(purge *filterfeed.Purge) (hasDropped bool) {
	for _, s := range w.slots {
		isPurged := s.element != nil && s.held.Span.GetEnd().Compare(purge.Ends[s.held.Span.Shard]) <= 0 &&
			filter.Match(purge.Filter, []byte(s.topic))
		if isPurged {
			w.dropHeld(s)
			hasDropped = true
		}
	}
	for range w.ready.Len() {
		if s := w.ready.Pop(); s.element != nil {
			w.ready.Push(s)
		}
	}
	return hasDropped
}

// Flush sends all held messages, whatever is in flight, for a subscription that stops being latest-only. Close must
// follow.
func (w *Window) Flush() {
	for _, shard := range slices.Sorted(maps.Keys(w.heldByShard)) {
		for w.heldByShard[shard] != nil {
			w.sendHeld(w.heldByShard[shard].Front().Value.(*slot))
		}
	}
}

// IsHeld reports whether the message of topic at position waits in the Window.
func (w *Window) IsHeld(topic []byte, position wire.Position) bool {
	s := w.slots[string(topic)]
	return s != nil && s.element != nil && s.held.Position == position
}

// DropEarlierMessage discards the held message of topic if that precedes position, which the sink is about to send.
func (w *Window) DropEarlierMessage(topic []byte, position wire.Position) {
	if s := w.slots[string(topic)]; s != nil && s.element != nil && s.held.Position.Before(position) {
		w.dropHeld(s)
	}
}

// FindResumeCursor returns the cursor before the oldest held message of shard, or readCursor if there is none.
func (w *Window) FindResumeCursor(shard wire.ShardID, readCursor wire.ShardCursor) wire.ShardCursor {
	if held := w.heldByShard[shard]; held != nil {
		return held.Front().Value.(*slot).held.Span.GetStart()
	}
	return readCursor
}

// ListResumeCursors iterates over the shards that have a held message, in no order.
func (w *Window) ListResumeCursors() iter.Seq2[wire.ShardID, wire.ShardCursor] {
	return func(yield func(wire.ShardID, wire.ShardCursor) bool) {
		for shard := range w.heldByShard {
			if !yield(shard, w.FindResumeCursor(shard, wire.ShardCursor{})) {
				return
			}
		}
	}
}

// Close discards the held messages. The sink gets no further call, and receipts have no effect.
func (w *Window) Close() {
	w.chargeBytes(-w.memoryBytes)
	*w = Window{}
}
