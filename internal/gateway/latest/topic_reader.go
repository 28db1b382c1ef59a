package latest

import (
	"bytes"
	"cmp"

	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// TopicSink is the Sink of a TopicReader. A resume from a cursor that it gets misses no newest message.
type TopicSink interface {
	Sink
	// HandleStart is the first call, unless the subscription fails.
	HandleStart(cursor wire.Position)
	// HandleGap moves the cursor past messages that cannot be delivered. The client is told unless notice is
	// wire.GapNone: of wire.GapLost if more than f replicas have failed, and of wire.GapExpired if the shard may have
	// forgotten a removal of the retained message.
	HandleGap(cursor wire.Position, notice wire.GapReason)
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
	feeds      *filterfeed.Feeds
	subscriber egress.Subscriber
	sink       TopicSink
	topic      []byte
	head       wire.Position
	// lastSent is the position of the last message, or else TopicRequest.After.
	lastSent wire.Position
	// passedEnd is the position up to which a gap needs no stateRead.
	passedEnd wire.Position
	// stateRead is nil unless the gap waits for the topic's retained message, which the gap may have taken.
	// needsStateRead is set until the sink can take that message.
	stateRead      *filterfeed.StateRead
	needsStateRead bool
	// archived is nil, or the result of stateRead, or the last message so far from the generations before a re-creation.
	// Only the gap that ends those shows that it is the newest.
	archived *Message
	// gapEnd is zero unless a gap awaits its HandleGap. That follows archived.
	gapEnd wire.Position
	notice wire.GapReason

	isInFlight, isClosed bool
}

// NewTopicReader returns a reader that has yet to Start. It does not retain request.
func NewTopicReader(tier *egress.Egress, feeds *filterfeed.Feeds, sink TopicSink, request *TopicRequest) *TopicReader {
	r := &TopicReader{
		egress: tier, feeds: feeds, sink: sink, topic: bytes.Clone(request.Topic), head: request.Head,
		lastSent: request.After, passedEnd: cmp.Or(request.After, request.Head),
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
	case r.head.Sequence == 0:
		// The topic's last message is of a forgotten epoch, whose gap leads to the stateRead.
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
	r.cancelStateRead()
	r.isClosed = true
}

func (r *TopicReader) cancelStateRead() {
	r.stateRead.Cancel()
	r.stateRead, r.needsStateRead = nil, false
}

// handleState takes the result of stateRead. A message after gapEnd arrives from egress.
func (r *TopicReader) handleState(state *wire.RetainedList) {
	r.stateRead = nil
	hasMessage := false
	for _, message := range state.Messages {
		if reason := message.GetGapReason(); reason != wire.GapNone {
			r.notice = r.notice.Merge(reason)
		} else if r.passedEnd.Before(message.Position) && !r.gapEnd.Before(message.Position) {
			r.archived = &Message{Topic: r.topic, Position: message.Position, Content: bytes.Clone(message.Content)}
			hasMessage = true
		}
	}
	r.flushGap()
	if hasMessage && r.archived != nil {
		// A purge could remove the message while it waits for the sink.
		r.archived, r.needsStateRead = nil, true
	}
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
	r.isInFlight, r.lastSent, r.passedEnd = true, message.Position, message.Position
	r.sink.Send(*message, r)
	return true
}

// flushGap reports the pending gap, once that has reached the head's epoch and archived has been sent.
func (r *TopicReader) flushGap() {
	if r.gapEnd.IsZero() || r.gapEnd.Epoch < r.head.Epoch {
		return
	}
	if r.needsStateRead && !r.isInFlight && r.sink.CanSend() {
		command := wire.LatestStateCommand{Topic: r.topic, After: r.passedEnd}
		r.stateRead, r.needsStateRead = r.feeds.ReadLatestState(command, r.handleState), false
	}
	if r.needsStateRead || r.stateRead != nil || (r.archived != nil && !r.send(r.archived)) {
		return
	}
	gapEnd, notice := r.gapEnd, r.notice
	r.archived, r.gapEnd, r.notice, r.passedEnd = nil, wire.Position{}, wire.GapNone, gapEnd
	r.sink.HandleGap(gapEnd, notice)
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
	r.cancelStateRead()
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
	r := (*TopicReader)(k)
	switch r.gapEnd = source.GetCursor(); {
	case reason == wire.GapLost:
		r.notice = reason
	case reason != wire.GapRestart && r.passedEnd.Before(r.gapEnd):
		r.cancelStateRead()
		r.needsStateRead = true
	}
	r.flushGap()
}

func (k *egressSink) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	k.sink.HandleFailure(status, detail)
}

func (k *egressSink) AppendPrincipal(buffer []byte) []byte {
	return k.sink.AppendPrincipal(buffer)
}
