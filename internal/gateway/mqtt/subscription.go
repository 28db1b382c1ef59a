package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// retainedRequest says which connection's SUBSCRIBE awaits a subscription's retained messages. Such a request asks for
// them even if they have arrived before.
type retainedRequest uint8

const (
	requestNone retainedRequest = iota
	// requestInherited (extended) is saved for a topic until the requested message has arrived.
	requestInherited
	requestOwn
)

// subscription is one entry of a SUBSCRIBE, and an iterator over its messages. It reads a topic from egress, a filter
// with wildcards from its feed, or a shared subscription from its member, and offers each message to the outbox. After
// a refusal it reads no further until its turn (backlog.go). A session's record has copies of them.
//
// Invariants:
//   - A cursor moves only past a message that the outbox has taken, or past a gap that it has reported.
//   - No message is offered while holdCount is positive.
type subscription struct {
	options                    packet.Options
	isRemoved, hasRetainedScan bool
	pin                        pinState
	// lacksRetained is set in a saved subscription whose retained messages were not all acknowledged.
	lacksRetained bool
	// isInHashOrder (version 6) is set for a wildcard whose retainedProgress has hashes instead of names.
	isInHashOrder   bool
	retainedRequest retainedRequest
	// isLatestRequested (version 6) is set by the property delivery=latest. A rule can have the same effect.
	isLatestRequested bool
	// holdCount is the number of reasons for which messages wait: the SUBACK, and retained messages.
	holdCount int32
	// idBase is the packet identifier of sequence 0, or 0 if the subscription owns no range of them.
	idBase uint16
	// firstShard is the shard of cursors[0] for a wildcard that a shard key confines, and otherwise 0.
	firstShard wire.ShardID
	// identifier is the client's Subscription Identifier, or 0.
	identifier uint32
	// id is the index in subscriptionSet.byID, and the ID at egress.
	id uint32
	// cursors follow the messages that were sent or queued. A topic has one. A filter has one for each
	// shard that it reads, with the generation as its epoch and the offset as its sequence.
	cursors []wire.Position
	// topicCursor holds the cursors of a topic, which saves each delivery a cache miss.
	topicCursor [1]wire.Position
	// sentUntilUnixMicro is the window's value at the resume, or 0. Messages up to it get the DUP flag.
	sentUntilUnixMicro int64

	set    *subscriptionSet
	filter string
	// turn is nil unless the subscription waits for the client to have room.
	turn *turn
	// feed is set for a filter.
	feed *filterfeed.Subscription
	// member is set for a shared subscription, which has no cursors.
	member      *sharedMember
	pendingGaps pendingGaps
	// retainedProgress is nil unless a persistent session's wildcard has retained messages to acknowledge.
	retainedProgress *retainedProgress
	gapReceipts      gapReceipts
	// omittedRetained is nil, or the position of a topic's retained message that a SUBSCRIBE left to its live copy.
	omittedRetained *wire.Position
	// omittedMessages (extended) is its counterpart for a wildcard.
	omittedMessages omittedMessages
	// arrivedUntil is set at a resume for the cursors that an unacknowledged delivery has taken back. The
	// QoS 0 messages up to those positions have arrived.
	arrivedUntil map[wire.ShardID]wire.Position
	// acknowledgedEnds (version 6) is set at a resume for the cursors that a latest-only message has taken back. The
	// messages of the other topics up to those cursors are acknowledged.
	acknowledgedEnds map[wire.ShardID]wire.ShardCursor
	// handleConfirmation is set while the SUBACK waits for a filter's first cursors.
	handleConfirmation func()
}

// startSubscription starts the messages after the cursors.
func (s *subscriptionSet) startSubscription(started *subscription) {
	if readsAllShards(started.filter) {
		if refusal := s.openFilter(started, wire.StartEarliest); refusal != nil {
			s.client.disconnect(packet.NewError(packet.ReasonServerUnavailable, "resume filter %q: %s", started.filter,
				refusal.Detail))
		}
		return
	}
	s.startTopic(started, wire.Position{})
}

// startTopic takes the head of the SUBSCRIBE's lookup, or zero.
func (s *subscriptionSet) startTopic(started *subscription, head wire.Position) {
	if source := s.outbox.latest.find(started); source != nil {
		source.startTopic(head)
		return
	}
	request := wire.Subscribe{
		ID: started.id, Start: wire.StartAfter, After: started.cursors[0], Topic: []byte(started.filter),
	}
	if err := s.client.server.gateway.Egress.Subscribe(&s.client.subscriber, &request); err != nil {
		s.session.endAndDisconnect(&packet.Error{Reason: packet.ReasonUnspecified, Detail: err.Error()})
	}
}

// suspendHeldTopic follows the refusal of a held topic's message, after which egress offers no other topic's either.
// The hold can last as long as an outage, so the topic leaves egress, and the end of the hold starts it again.
func (s *subscription) suspendHeldTopic() {
	c, o := s.set.client, s.set.outbox
	if !c.IsClosed() && !s.isRemoved && s.holdCount > 0 {
		c.server.gateway.Egress.Unsubscribe(&c.subscriber, s.id)
		o.resumeOtherTopics()
		o.resumeDeliveries()
	}
}

// isSuspended reports whether the subscription is to a topic, and has no source of messages.
func (s *subscription) isSuspended() bool {
	return !readsAllShards(s.filter) && s.set.outbox.latest.find(s) == nil &&
		s.set.client.subscriber.FindSubscription(s.id) == nil
}

// openFilter applies start to the shards without a cursor.
func (s *subscriptionSet) openFilter(opened *subscription, start wire.Start) *packet.Error {
	if isShared(opened.filter) {
		return s.joinGroup(opened)
	}
	if start == wire.StartNext && s.session.isPersistent() {
		if refusal := s.client.server.gateway.Filters.AdmitStoredSubscription(opened.filter); refusal != nil {
			return &packet.Error{Reason: translateStatus(refusal.Status), Detail: refusal.Detail}
		}
	}
	if opened.hasRetainedScan {
		start = wire.StartRetained
	}
	request := wire.SubscribeFilter{
		Start: start, Partition: wire.AllShards, Filter: []byte(opened.filter),
		Retained: opened.retainedProgress.encodeLastTopics(),
	}
	for shard, cursor := range opened.listCursors {
		if cursor != (wire.Position{}) {
			request.Cursors = request.Cursors.Add(opened.gapReceipts.attachTo(s.session.convertToSpan(shard, cursor)))
		}
	}
	feed, failure := s.client.server.gateway.Filters.Subscribe(opened, string(s.client.AppendPrincipal(nil)), &request)
	opened.feed = feed
	if failure != nil {
		return &packet.Error{Reason: translateStatus(failure.Status), Detail: failure.Detail}
	}
	feed.SendGapReceipts()
	feed.SendShardEnds()
	if opened.isInHashOrder {
		feed.ReadInHashOrder()
	}
	if source := s.outbox.latest.find(opened); source != nil {
		feed.SkipSuperseded(source.filters, opened.acknowledgedEnds)
	}
	opened.findOmittedMessages()
	return nil
}

// ConfirmSubscription implements egress.Sink. The SUBACK has not waited for it: the cursor is committed.
func (s *subscriptionSet) ConfirmSubscription(*egress.Subscription) {}

// DeliverMessage implements egress.Sink.
func (s *subscriptionSet) DeliverMessage(source *egress.Subscription, sequence uint64, content []byte) bool {
	s.prefetchDelivery()
	target, server := s.byID[source.GetID()], s.client.server
	server.name = append(server.name[:0], server.gateway.Egress.GetTopicName(source)...)
	position := wire.Position{Epoch: source.GetCursor().Epoch, Sequence: sequence}
	next := delivery{
		origin: origin{subscription: target, cursorBefore: source.GetCursor()}, cursorAfter: position,
		topic: server.name, position: position, content: content,
	}
	isOmitted := target.omittedRetained != nil && *target.omittedRetained == position
	next.replacesRetained = isOmitted && target.retainedRequest != requestNone
	needsRetainedCopy := isOmitted && next.needsRetainedCopy()
	if !s.outbox.offerTopicMessage(&next) {
		return false
	}
	if needsRetainedCopy {
		next.queueRetainedCopy()
	}
	target.cursors[0] = position
	s.session.countCursorChange()
	return true
}

// ReportGap implements egress.Sink.
func (s *subscriptionSet) ReportGap(source *egress.Subscription, reason wire.GapReason) {
	s.outbox.endTopicTurn()
	if target := s.byID[source.GetID()]; s.outbox.reportGap(target, reason, source.GetCursor(), nil) {
		target.skipGap(source.GetCursor())
	}
}

// FailSubscription implements egress.Sink.
func (s *subscriptionSet) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	// A refusal for memory skips no message, so the session can be resumed later.
	switch status {
	case wire.StatusMemoryLimit:
		s.client.disconnect(&packet.Error{Reason: packet.ReasonServerUnavailable, Detail: detail})
	case wire.StatusSubjectQuota:
		s.client.disconnect(&packet.Error{Reason: packet.ReasonQuotaExceeded, Detail: detail})
	default:
		s.session.endAndDisconnect(&packet.Error{Reason: translateStatus(status), Detail: detail})
	}
}

// AppendPrincipal implements egress.Sink.
func (s *subscriptionSet) AppendPrincipal(buffer []byte) []byte {
	return s.client.AppendPrincipal(buffer)
}

func (s *subscription) advanceCursor(span wire.Span) {
	*findCursor(s.cursors, span.Shard) = s.set.session.convertToCursor(span)
	s.gapReceipts.recordSpan(span)
}

// resumeReads follows the last delivery of the subscription's turn, and returns false if it needs another turn.
func (s *subscription) resumeReads() bool {
	switch o := s.set.outbox; {
	case s.holdCount > 0:
	case s.member != nil:
		if s.member.isRefused = o.window.isFull(); !s.member.isRefused {
			s.member.Resume()
		}
		return !s.member.isRefused
	case s.feed == nil || s.isRemoved:
		o.latest.find(s).resume()
	case !o.hasBacklogCapacity(s):
		return false
	default:
		s.feed.Resume()
		o.latest.find(s).resume()
	}
	return true
}

// checkCapacity reports whether a filter's frame can be taken. If not, resumeReads follows.
func (s *subscription) checkCapacity() bool {
	if s.holdCount > 0 || s.set.client.IsClosed() {
		return false
	}
	hasCapacity := s.set.outbox.hasBacklogCapacity(s)
	if !hasCapacity {
		s.set.outbox.requestTurn(s)
	}
	return hasCapacity
}

// HandleFilterMessage implements filterfeed.Sink.
func (s *subscription) HandleFilterMessage(message wire.FilterMessage) bool {
	o, span := s.set.outbox, message.Span
	o.loss.recordOffer(message.Content)
	if !s.checkCapacity() {
		return false
	}
	if source := o.latest.find(s); source != nil && source.filters.Matches(message.Topic) {
		if !message.IsRetained() {
			return s.offerLatestMessage(source, &message)
		}
		if source.window.IsHeld(message.Topic, message.Position) {
			return true // It arrives once, as a live message.
		}
		// If its live copy has left the stream, nothing else would replace an older held message.
		source.window.DropEarlierMessage(message.Topic, message.Position)
	}
	before := span.GetStart().ConvertToPosition()
	next := delivery{
		origin:      origin{subscription: s, cursorIndex: span.Shard, cursorBefore: before},
		cursorAfter: span.GetEnd().ConvertToPosition(),
		topic:       message.Topic, position: message.Position, content: message.Content,
	}
	if message.IsRetained() {
		next.kind = kindRetained
		next.acceptShardExpiry()
		next.cursorBefore = wire.Position{Sequence: s.recordRetainedDelivery(span.Shard, message.Topic)}
	} else {
		s.recordLiveDelivery(span.Shard, message.Content)
		if _, isOmitted := s.omittedMessages[span.Shard][message.Position]; isOmitted {
			next.recordLiveCopy()
		}
	}
	needsRetainedCopy := (next.replacesRetained || next.kind == kindRetained) && next.needsRetainedCopy()
	if isWithheld := next.kind == kindRetained && o.mergeWithheldDeliveries(&next); !isWithheld {
		if o.sendOrQueue(&next); needsRetainedCopy {
			next.queueRetainedCopy()
		}
	}
	s.advanceCursor(span)
	s.set.session.countCursorChange()
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (s *subscription) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind == wire.ProgressGap &&
		(!s.checkCapacity() || !s.set.outbox.reportGap(s, progress.Gap, wire.Position{}, progress.Spans)) {
		return false
	}
	if progress.Kind == wire.ProgressExpiredSuccessors {
		// It follows the SUBACK, as the page does.
		isAccepted := !s.set.client.sendsPositions || s.checkCapacity()
		if isAccepted {
			s.queueLossNotice(s.filter)
		}
		return isAccepted
	}
	if progress.Kind == wire.ProgressRetainedShardEnd {
		for span := range progress.Spans.All() {
			s.recordShardEnd(span.Shard)
			// With lacksRetained, a SUBSCRIBE is about to start another scan.
			if !s.lacksRetained && s.set.outbox.releaseWithheldDeliveries(s, span.Shard) {
				s.endShardProgress(span.Shard)
			}
		}
		return true
	}
	if progress.Kind == wire.ProgressRetainedEnd {
		s.hasRetainedScan = false
	}
	// A watermark passes no match, so its save can wait (needsPeriodicSave): from an older cursor, one shard's index finds
	// the next match, and the pin proves that none has expired.
	isConfined := len(s.cursors) == 1
	canDeferSave := progress.Kind == wire.ProgressWatermark && isConfined && s.pin != pinMissing &&
		!s.hasProvisionalCursor()
	for span := range progress.Spans.All() {
		s.advanceCursor(span)
	}
	if !canDeferSave {
		s.set.session.countCursorChange()
	}
	if s.handleConfirmation != nil {
		s.set.client.server.schedule(0, s.handleConfirmation)
		s.handleConfirmation = nil
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (s *subscription) HandleFilterFailure(err *filterfeed.RequestError) {
	s.set.FailSubscription(nil, err.Status, err.Detail)
}
