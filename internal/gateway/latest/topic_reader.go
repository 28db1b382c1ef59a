package latest

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/wire"
)

// TopicSink is the Sink of a TopicReader. A resume from a cursor that it gets misses no newest message.
type TopicSink interface {
	Sink
	// HandleStart is the first call, unless the subscription fails.
	HandleStart(cursor wire.Position)
	// HandleGap moves the cursor past messages that cannot be delivered. The client is told only if isLost, which means
	// that more than f replicas have failed.
	HandleGap(cursor wire.Position, isLost bool)
	// HandleFailure is the last call.
	HandleFailure(status wire.Status, detail string)
	// AppendPrincipal is that of egress.Sink.
	AppendPrincipal(buffer []byte) []byte
}

// TopicRequest describes a subscription to a topic.
type TopicRequest struct {
	Topic []byte
	// After is zero, or a position up to which the client needs no message.
	After wire.Position
	// Head is the topic's head, read through the log after the client connected. The client may have had any message up
	// to it, although After is older, and a feed may lag behind it.
	Head wire.Position
}

// TopicReader is a latest-only subscription to one topic. While a message is unacknowledged it refuses the next, so
// the subscribers of a hot topic share the copy in the cache of egress.
type TopicReader struct {
	egress     *egress.Egress
	subscriber egress.Subscriber
	sink       TopicSink
	topic      []byte
	head       wire.Position
	// lastSent is the position of the last message, or else TopicRequest.After.
	lastSent wire.Position
	// archived is nil, or the last message so far from the generations before a re-creation. Only the gap that ends
	// those shows that it is the newest.
	archived *Message
	// gapEnd is zero unless a gap awaits its HandleGap. That follows archived.
	gapEnd wire.Position

	isLost, isInFlight, isClosed bool
}

// NewTopicReader returns a reader that has yet to Start. It does not retain request.
func NewTopicReader(tier *egress.Egress, sink TopicSink, request *TopicRequest) *TopicReader {
	r := &TopicReader{
		egress: tier, sink: sink, topic: bytes.Clone(request.Topic), head: request.Head, lastSent: request.After,
	}
	r.subscriber.Sink, r.subscriber.Skip = (*egressSink)(r), egress.SkipToNewest
	return r
}

// Start may call the sink before it returns.
func (r *TopicReader) Start() {
	request := wire.Subscribe{Start: wire.StartAfter, After: r.lastSent, Topic: r.topic}
	beforeHead := wire.Position{Epoch: r.head.Epoch, Sequence: max(r.head.Sequence, 1) - 1}
	switch {
	case r.lastSent.IsZero():
		request.Start, request.After = wire.StartLatest, r.head
	case wire.GetGeneration(r.lastSent) == wire.GetGeneration(r.head) && r.lastSent.Before(beforeHead):
		// A cursor of an earlier generation stays, so that egress finds out whether messages were lost.
		request.After = beforeHead
	}
	if err := r.egress.Subscribe(&r.subscriber, &request); err != nil {
		r.sink.HandleFailure(wire.StatusInvalid, err.Error())
	}
}

// Acknowledge implements Receipt.
func (r *TopicReader) Acknowledge() { r.isInFlight = false }

// Resume continues after an acknowledgment, or once the sink has room.
func (r *TopicReader) Resume() {
	if !r.isInFlight && !r.isClosed {
		r.flushGap()
		r.egress.ResumeSubscriber(&r.subscriber)
	}
}

// Close ends the subscription. The sink gets no further call but AppendPrincipal.
func (r *TopicReader) Close() {
	r.egress.RemoveSubscriber(&r.subscriber)
	r.isClosed = true
}

// send reports whether the message was sent, or is not needed.
func (r *TopicReader) send(message *Message) bool {
	if !r.lastSent.Before(message.Position) {
		return true
	}
	if r.isInFlight || !r.sink.CanSend() {
		return false
	}
	if r.lastSent.Epoch == message.Position.Epoch {
		message.SkippedCount = message.Position.Sequence - r.lastSent.Sequence - 1
	}
	r.isInFlight, r.lastSent = true, message.Position
	r.sink.Send(*message, r)
	return true
}

// flushGap reports the pending gap, once that has reached the head's epoch and archived has been sent.
func (r *TopicReader) flushGap() {
	if r.gapEnd.IsZero() || r.gapEnd.Epoch < r.head.Epoch || (r.archived != nil && !r.send(r.archived)) {
		return
	}
	gapEnd, isLost := r.gapEnd, r.isLost
	r.archived, r.gapEnd, r.isLost = nil, wire.Position{}, false
	r.sink.HandleGap(gapEnd, isLost)
}

// egressSink keeps the methods of egress.Sink out of TopicReader's interface.
type egressSink TopicReader

func (k *egressSink) ConfirmSubscription(source *egress.Subscription) {
	k.sink.HandleStart(source.GetCursor())
}

func (k *egressSink) DeliverMessage(source *egress.Subscription, sequence uint64, content []byte) bool {
	r := (*TopicReader)(k)
	position := wire.Position{Epoch: source.GetCursor().Epoch, Sequence: sequence}
	newest := k.egress.GetNewestPosition(source)
	if newest.Before(r.head) {
		newest = r.head
	}
	r.archived = nil
	switch {
	case !position.Before(newest):
		r.flushGap()
		return r.send(&Message{Topic: r.topic, Position: position, Content: content})
	case newest.Sequence == 0:
		r.archived = &Message{Topic: r.topic, Position: position, Content: bytes.Clone(content)}
	}
	return true
}

func (k *egressSink) ReportGap(source *egress.Subscription, reason wire.GapReason) {
	k.gapEnd, k.isLost = source.GetCursor(), k.isLost || reason == wire.GapLost
	(*TopicReader)(k).flushGap()
}

func (k *egressSink) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	k.sink.HandleFailure(status, detail)
}

func (k *egressSink) AppendPrincipal(buffer []byte) []byte {
	return k.sink.AppendPrincipal(buffer)
}
