package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// A connection's subscriptions share its Receive Maximum and its socket. Each one is an iterator: when the client has
// room, the outbox takes the next messages of the subscription that has waited longest, until that has none or the room
// is used up. It then waits for its next turn behind the others.
//
//	Subscription  Its next message waits                              Its turn
//	shared        at its group member                                 resumes the member
//	wildcard      in its turn, since a feed has no cache to repeat    sends those, and then resumes the feed
//	topic         behind its cursor. All topics share one turn        resumes egress, and lasts until that has answered
//	latest-only   in its turn, one for each topic                     sends those, and then resumes its source
//
// Gap notices and retained messages cannot be read again, so they wait in their subscription's turn too, ahead of its
// next message.

const (
	// maxBacklogBytes limits the deliveries in the turns. On overflow, filters fall back to cursor reads, and retained
	// messages are read later.
	maxBacklogBytes = 256 << 10
	// backlogShareBytes is what each wildcard, and the retained messages of all topics, can still add. Others could
	// otherwise keep the backlog full. From maxSharedBacklogBytes on, which a few of the largest messages do not reach,
	// no share is granted.
	backlogShareBytes     = maxBacklogBytes / 8
	maxSharedBacklogBytes = 4 * wire.MaxPayloadBytes
	// queuedDeliveryBytes is charged for each delivery besides its bytes.
	queuedDeliveryBytes = 128
	// topicTurnTimeout bounds the wait for egress, which may have to fetch the message from an unavailable shard.
	topicTurnTimeout = time.Second
)

// turn is a subscription that waits for the client to have room. source is nil for that of the topics.
type turn struct {
	source     *subscription
	deliveries fifo.Queue[*delivery]
	byteCount  int
}

type turnResult uint8

const (
	// turnKept stays first, since it could not use any room.
	turnKept turnResult = iota
	// turnPassed has more messages, and waits behind the others.
	turnPassed
	turnEnded
)

// backlog is the state of an outbox whose subscriptions wait. The methods that only read it accept a nil receiver.
//
// Invariants:
//   - While there are turns, only the first one takes a slot of the window. If that is full, a QoS 0 message, which
//     needs none, passes the turns without deliveries.
//   - While there are turns and egress is blocked, topics is one of them.
type backlog struct {
	turns  fifo.Queue[*turn]
	topics *turn
	// hasSent is set once the first turn has sent a delivery.
	hasSent bool
	// topicTurnEndsAt is 0 unless the topics' turn has begun. A call of resumeDeliveries is scheduled for timerAt.
	topicTurnEndsAt, timerAt time.Duration
	// byteCount is the sum over the turns, and retainedBytes its part from the topics' retained messages.
	byteCount, retainedBytes int
	scans                    []*retainedScan
	// withheld has the deliveries that wait for a wildcard's retained messages. byteCount excludes their withheldBytes.
	withheld      map[withheldKey]*withheldShard
	withheldBytes int
}

func (b *backlog) hasTurns() bool { return b != nil && b.turns.Len() > 0 }

func (b *backlog) getByteCount() int {
	if b == nil {
		return 0
	}
	return b.byteCount
}

// acceptsRetained reports whether a topic's retained message may be queued.
func (b *backlog) acceptsRetained() bool {
	return b.getByteCount() < maxBacklogBytes ||
		(b.retainedBytes < backlogShareBytes && b.byteCount < maxSharedBacklogBytes)
}

// listDeliveries is an iterator over the queued and the withheld deliveries. The live ones of a cursor are either
// all queued or all withheld, and so in order.
func (b *backlog) listDeliveries(yield func(*delivery) bool) {
	if b == nil {
		return
	}
	for waiting := range b.turns.All {
		for queued := range waiting.deliveries.All {
			if !yield(queued) {
				return
			}
		}
	}
	for _, withheld := range b.withheld {
		for _, next := range withheld.deliveries {
			if !yield(next) {
				return
			}
		}
	}
}

// chargeDelivery counts a delivery that is queued if sign is 1, and one that is removed if sign is -1.
func (b *backlog) chargeDelivery(queued *delivery, sign int) {
	byteCount := sign * queued.countBytes()
	b.byteCount += byteCount
	queued.subscription.turn.byteCount += byteCount
	if queued.kind == kindRetained && queued.subscription.feed == nil {
		b.retainedBytes += byteCount
	}
}

func (b *backlog) popDelivery(from *turn) *delivery {
	b.chargeDelivery(from.deliveries.Get(0), -1)
	return from.deliveries.Pop()
}

func (o *outbox) ensureBacklog() *backlog {
	if o.backlog == nil {
		o.backlog = new(backlog)
	}
	return o.backlog
}

// requestTurn lets source wait, unless it does already. Blocked topics have waited longer, and source is nil for them.
func (o *outbox) requestTurn(source *subscription) {
	b := o.ensureBacklog()
	if o.isEgressBlocked && b.topics == nil {
		b.topics = new(turn)
		b.turns.Push(b.topics)
	}
	if source != nil && source.turn == nil {
		source.turn = &turn{source: source}
		b.turns.Push(source.turn)
	}
}

// hasTurn reports whether the next message of source may be sent at once. Otherwise it would wait in awaited.
func (o *outbox) hasTurn(source *subscription, awaited *turn) bool {
	b, isQueued := o.backlog, source.turn != nil && source.turn.byteCount > 0
	return !b.hasTurns() || (b.turns.Get(0) == awaited && !isQueued) || (b.byteCount == 0 && o.window.isFull())
}

func (o *outbox) copyDelivery(next delivery) *delivery {
	next.topic = bytes.Clone(next.topic)
	next.content, next.reference = o.client.acquireCopy(next.content)
	return &next
}

// queueDelivery takes a result of copyDelivery.
func (o *outbox) queueDelivery(copied *delivery) {
	o.requestTurn(copied.subscription)
	copied.subscription.turn.deliveries.Push(copied)
	o.backlog.chargeDelivery(copied, 1)
	o.client.UpdateUsage()
}

// dropDeliveries frees those of a subscription that is being removed.
func (o *outbox) dropDeliveries(removed *subscription) {
	if !readsAllShards(removed.filter) {
		o.resumeOtherTopics()
	}
	for shard := range removed.listCursors {
		o.releaseWithheldDeliveries(removed, shard)
	}
	for removed.turn != nil && removed.turn.deliveries.Len() > 0 {
		o.client.releaseCopy(o.backlog.popDelivery(removed.turn).reference)
	}
}

// resumeOtherTopics follows the removal of a topic from egress. That may have nothing else to offer, and the topics'
// turn would wait for its timeout.
func (o *outbox) resumeOtherTopics() {
	o.resumeEgress()
	o.endTopicTurn()
}

// hasBacklogCapacity reports whether a wildcard may offer another frame.
func (o *outbox) hasBacklogCapacity(source *subscription) bool {
	byteCount := o.backlog.getByteCount()
	if o.backlog.getWithheldBytes() >= maxSharedBacklogBytes {
		// Each SUBSCRIBE can withhold a further backlog, so none may form.
		return byteCount == 0 && o.hasRoom()
	}
	hasShare := byteCount < maxSharedBacklogBytes && (source.turn == nil || source.turn.byteCount < backlogShareBytes)
	return byteCount < maxBacklogBytes || (hasShare && o.client.CanBuffer(backlogShareBytes))
}

// offerTopicMessage returns false if next has to wait behind its cursor.
func (o *outbox) offerTopicMessage(next *delivery) (isSent bool) {
	o.loss.recordOffer(next.content)
	b, source := o.backlog, next.subscription
	hasTurn := b == nil || o.hasTurn(source, b.topics)
	isSent = source.holdCount == 0 && hasTurn && o.sendDelivery(next)
	o.isEgressBlocked = !isSent
	if source.holdCount > 0 {
		o.client.server.schedule(0, source.suspendHeldTopic)
	}
	if o.backlog.hasTurns() {
		o.requestTurn(nil)
		o.endTopicTurn()
	}
	return isSent
}

// endTopicTurn follows each call of egress, which then still finishes its batch.
func (o *outbox) endTopicTurn() {
	if s := o.client.server; o.backlog != nil && o.backlog.topicTurnEndsAt > s.clock.Now {
		o.backlog.topicTurnEndsAt = s.clock.Now
		s.schedule(0, o.resumeDeliveries)
	}
}

// resumeDeliveries continues whatever waited for room. It calls egress, so no egress.Sink method may call it.
func (o *outbox) resumeDeliveries() {
	if o.client.IsClosed() {
		return
	}
	if o.latest != nil {
		o.resumeAcknowledgedSources()
	}
	if b := o.backlog; b != nil {
		o.serveTurns()
		b.continueRetainedScans()
		if b.turns.Len()+len(b.scans)+len(b.withheld) == 0 {
			o.backlog = nil
		}
	}
	o.client.UpdateUsage()
	if o.isEgressBlocked && !o.backlog.hasTurns() && !o.window.isFull() {
		o.resumeEgress()
	}
}

func (o *outbox) resumeEgress() {
	o.isEgressBlocked = false
	o.client.server.gateway.Egress.ResumeSubscriber(&o.client.subscriber)
}

func (o *outbox) serveTurns() {
	for b := o.backlog; b.turns.Len() > 0; b.hasSent = false {
		first, owner, serve := b.turns.Get(0), &b.topics, o.serveTopics
		if first != b.topics {
			owner, serve = &first.source.turn, o.serveSubscription
		}
		switch serve(first) {
		case turnKept:
			o.passFullWindow()
			return
		case turnPassed:
			b.turns.Push(b.turns.Pop())
		case turnEnded:
			*owner = nil
			b.turns.Pop()
		}
	}
	if o.backlog.byteCount != 0 {
		invariant.Panicf("the backlog has no turn and byteCount=%d", o.backlog.byteCount)
	}
}

// passFullWindow sends the QoS 0 deliveries that are queued behind the turns of members and topics, which may wait for
// a long call's PUBACK. It keeps the order of the turns.
func (o *outbox) passFullWindow() {
	b, isPassing := o.backlog, true
	if first := b.turns.Get(0); !o.window.isFull() || first.deliveries.Len() > 0 {
		return
	}
	for range b.turns.Len() {
		next := b.turns.Get(0)
		if isPassing && next != b.topics && o.serveSubscription(next) == turnEnded {
			b.turns.Pop().source.turn = nil
		} else {
			isPassing = isPassing && next.deliveries.Len() == 0
			b.turns.Push(b.turns.Pop())
		}
	}
	b.hasSent = false
}

func (o *outbox) serveSubscription(first *turn) turnResult {
	b := o.backlog
	for first.deliveries.Len() > 0 && o.sendDelivery(first.deliveries.Get(0)) {
		o.client.releaseCopy(b.popDelivery(first).reference)
	}
	switch {
	case first.deliveries.Len() == 0 && first.source.resumeReads() && first.deliveries.Len() == 0:
		return turnEnded
	case b.hasSent, first.source.feed != nil && first.byteCount == 0 && b.byteCount > 0:
		// The latter is a wildcard that waits for the memory of the others.
		return turnPassed
	}
	return turnKept
}

// serveTopics keeps the room for egress, which offers the topics' messages in a later round of the driver.
func (o *outbox) serveTopics(*turn) turnResult {
	b, s := o.backlog, o.client.server
	switch {
	case b.topicTurnEndsAt == 0 && (b.turns.Len() == 1 || !o.isEgressBlocked):
		return turnEnded // If nobody else waits, resumeDeliveries resumes egress without a timer.
	case b.topicTurnEndsAt == 0 && !o.hasRoom():
		return turnKept
	case b.topicTurnEndsAt == 0:
		b.topicTurnEndsAt = s.clock.Now + topicTurnTimeout
		o.resumeEgress()
	case s.clock.Now >= b.topicTurnEndsAt:
		if b.topicTurnEndsAt = 0; o.isEgressBlocked {
			return turnPassed
		}
		return turnEnded
	}
	if b.timerAt <= s.clock.Now {
		b.timerAt = b.topicTurnEndsAt
		s.timers.Add(b.timerAt, o.resumeDeliveries)
	}
	return turnKept
}
