package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxFilterCount limits a connection's wildcard subscriptions, each of which can have a cursor per shard.
const maxFilterCount = 128

// maxUnindexedCount saves a phone's connection the memory of a map.
const maxUnindexedCount = 8

// subscription is one entry of a SUBSCRIBE, to a topic or to a filter with wildcards.
type subscription struct {
	options                    packet.Options
	isRemoved, hasRetainedScan bool
	// isPinned is set from the start of a pin's writes until one fails, and isPinQueued until they start.
	isPinned, isPinQueued bool
	// lacksRetained is set in a saved subscription whose retained messages were not all acknowledged.
	lacksRetained bool
	// isInHashOrder (version 6) is set for a wildcard whose retainedProgress has hashes instead of names.
	isInHashOrder bool
	// hasRetainedRequest means that a SUBSCRIBE of this connection has asked for them, even those that have arrived before.
	hasRetainedRequest bool
	// repeatsRetained (extended) is set with it, and is saved for a topic until the requested message has arrived.
	repeatsRetained bool
	// holdCount is the number of reasons for which messages wait: the SUBACK, and retained messages.
	holdCount int32
	// idBase is the packet identifier of sequence 0, or 0 if the subscription owns no range of them.
	idBase uint16
	// firstShard is the shard of cursors[0] for a wildcard that a shard key confines, and otherwise 0.
	firstShard wire.ShardID
	// identifier is the client's Subscription Identifier, or 0.
	identifier uint32
	// cursors follow the messages that were sent or queued. A topic has one. A filter has one for each
	// shard that it reads, with the generation as its epoch and the offset as its sequence.
	cursors []sessionCursor
	// topicCursor holds the cursors of a topic, which saves each delivery a cache miss.
	topicCursor [1]sessionCursor
	// sentUntilUnixMicro is the outbox's value at the resume, or 0. Messages up to it get the DUP flag.
	sentUntilUnixMicro int64

	connection *connection
	filter     string
	// id is the index in subscriptionSet.byID, and the ID at egress.
	id uint32
	// backlogBytes is the size of its deliveries in the backlog.
	backlogBytes int32
	// feed is set for a filter.
	feed *filterfeed.Subscription
	// member is set for a shared subscription, which has no cursors.
	member      *sharedMember
	pendingGaps pendingGaps
	// retainedProgress is nil unless a persistent session's wildcard has retained messages to acknowledge.
	retainedProgress *retainedProgress
	gapReceipts      gapReceipts
	// omittedRetained is nil, or the position of a topic's retained message that a SUBSCRIBE left to its live copy.
	omittedRetained *sessionCursor
	// omittedMessages (extended) is its counterpart for a wildcard.
	omittedMessages omittedMessages
	// arrivedUntil is set at a resume for the cursors that an unacknowledged delivery has taken back. The
	// QoS 0 messages up to those positions have arrived.
	arrivedUntil map[wire.ShardID]sessionCursor
	// handleConfirmation is set while the SUBACK waits for a filter's first cursors.
	handleConfirmation func()
}

type subscriptionSet struct {
	// byID has nil at each of freeIDs. It starts in firstByID.
	byID      []*subscription
	firstByID [2]*subscription
	freeIDs   []uint32
	// byFilter is nil until byID exceeds maxUnindexedCount.
	byFilter map[string]*subscription
	// blockedFilters have refused a frame.
	blockedFilters []*subscription
	// deferred is nil unless a SUBSCRIBE waits for an unavailable shard.
	deferred   *deferredRequests
	savedBytes int32
	// progressBytes and sentTopicBytes are the sums over lastTopics and sent of the subscriptions' retainedProgress.
	progressBytes, sentTopicBytes int32
	// memberBytes is what the shared subscriptions buffer. filterCount includes their memberCount.
	memberBytes int32
	// filterCursorCount is the number of cursors of the wildcards.
	filterCursorCount        int32
	filterCount, memberCount int16
	usesNoLocal              bool
	// usedIDRanges has a bit for each range of packet identifiers that has an owner.
	usedIDRanges uint8
}

func (s *subscriptionSet) countSubscriptions() int { return len(s.byID) - len(s.freeIDs) }

func (s *subscriptionSet) findSubscription(text string) *subscription {
	if s.byFilter != nil {
		return s.byFilter[text]
	}
	for _, candidate := range s.byID {
		if candidate != nil && candidate.filter == text {
			return candidate
		}
	}
	return nil
}

func (c *connection) addSubscription(added *subscription) {
	set := &c.subscriptions
	if set.byID == nil {
		set.byID = set.firstByID[:0]
	}
	if len(added.cursors) == 1 {
		added.cursors = append(added.topicCursor[:0], added.cursors[0])
	}
	if last := len(set.freeIDs) - 1; last >= 0 {
		added.id, set.freeIDs = set.freeIDs[last], set.freeIDs[:last]
	} else {
		added.id, set.byID = uint32(len(set.byID)), append(set.byID, nil)
	}
	if set.byID[added.id] != nil {
		invariant.Panicf("subscription %q takes id=%d, which is in use", added.filter, added.id)
	}
	added.connection, set.byID[added.id] = c, added
	if set.byFilter != nil {
		set.byFilter[added.filter] = added
	} else if len(set.byID) > maxUnindexedCount {
		// byID grows only while it has no nil.
		set.byFilter = make(map[string]*subscription)
		for _, existing := range set.byID {
			set.byFilter[existing.filter] = existing
		}
	}
	set.savedBytes += countSavedBytes(added.filter, len(added.cursors))
	set.progressBytes += added.retainedProgress.getByteCount()
	c.updateCrashReset()
	set.usedIDRanges |= getIDRangeBit(added.idBase)
	set.usesNoLocal = set.usesNoLocal || added.options&packet.OptionNoLocal != 0
	if readsAllShards(added.filter) {
		set.filterCount++
		set.filterCursorCount += int32(len(added.cursors))
	}
	if isShared(added.filter) {
		set.memberCount++
	}
}

func (c *connection) removeSubscription(removed *subscription) {
	set := &c.subscriptions
	if set.byID[removed.id] != removed {
		invariant.Panicf("subscription %q with id=%d is removed twice", removed.filter, removed.id)
	}
	delete(set.byFilter, removed.filter)
	set.byID[removed.id], set.freeIDs = nil, append(set.freeIDs, removed.id)
	set.savedBytes -= countSavedBytes(removed.filter, len(removed.cursors))
	set.usedIDRanges &^= getIDRangeBit(removed.idBase)
	set.blockedFilters = slices.DeleteFunc(set.blockedFilters, func(blocked *subscription) bool { return blocked == removed })
	switch {
	case removed.member != nil:
		removed.member.leave()
		set.filterCount--
		set.memberCount--
	case removed.feed != nil:
		removed.feed.Close()
		set.filterCount--
		set.filterCursorCount -= int32(len(removed.cursors))
	default:
		c.server.gateway.Egress.Unsubscribe(&c.subscriber, removed.id)
	}
	for shard := range removed.listCursors {
		removed.releaseWithheldDeliveries(shard)
	}
	c.cancelRetainedScan(removed)
	removed.resetRetainedProgress()
	removed.isRemoved, removed.cursors = true, nil
	if removed.handleConfirmation != nil {
		c.server.schedule(0, removed.handleConfirmation)
	}
}

// checkFilter validates a topic or a filter and checks its permission.
func (c *connection) checkFilter(text string) *packet.Error {
	var refusal *packet.Error
	switch {
	case isShared(text):
		name, pattern := splitShared(text)
		refusal = translateRefusal(c.CheckGroup(pattern, name, 0, 0))
	case filter.HasWildcard(text):
		refusal = translateRefusal(c.CheckFilter([]byte(text), 0, 0))
	default:
		refusal = translateRefusal(c.CheckSubscribe([]byte(text), 0))
	}
	if refusal != nil && refusal.Reason == translateStatus(wire.StatusInvalid) {
		refusal.Reason = packet.ReasonInvalidFilter
	}
	return refusal
}

// startResumedSubscriptions follows the CONNACK.
func (c *connection) startResumedSubscriptions() {
	for _, resumed := range c.subscriptions.byID {
		if resumed.lacksRetained {
			resumed.lacksRetained = false
			c.addRetainedScan(resumed)
		}
		c.startSubscription(resumed)
	}
	c.resumePendingEntries()
}

// startSubscription starts the messages after the cursors.
func (c *connection) startSubscription(started *subscription) {
	if readsAllShards(started.filter) {
		if refusal := c.openFilter(started, wire.StartEarliest); refusal != nil {
			c.disconnect(packet.NewError(packet.ReasonServerUnavailable, "resume filter %q: %s", started.filter, refusal.Detail))
		}
		return
	}
	request := wire.Subscribe{ID: started.id, Start: wire.StartAfter, After: wire.Position(started.cursors[0]), Topic: []byte(started.filter)}
	if err := c.server.gateway.Egress.Subscribe(&c.subscriber, &request); err != nil {
		c.loseSession(&packet.Error{Reason: packet.ReasonUnspecified, Detail: err.Error()})
	}
}

// openFilter applies start to the shards without a cursor.
func (c *connection) openFilter(opened *subscription, start wire.Start) *packet.Error {
	if isShared(opened.filter) {
		return c.joinGroup(opened)
	}
	if start == wire.StartNext && c.isPersistent() {
		if refusal := c.server.gateway.Filters.AdmitStoredSubscription(opened.filter); refusal != nil {
			return &packet.Error{Reason: translateStatus(refusal.Status), Detail: refusal.Detail}
		}
	}
	if opened.hasRetainedScan {
		start = wire.StartRetained
	}
	request := wire.SubscribeFilter{Start: start, Partition: wire.AllShards, Filter: []byte(opened.filter), Retained: opened.retainedProgress.encodeLastTopics()}
	for shard, cursor := range opened.listCursors {
		if cursor != (sessionCursor{}) {
			request.Cursors = request.Cursors.Add(opened.gapReceipts.attachTo(c.convertToSpan(shard, cursor)))
		}
	}
	feed, failure := c.server.gateway.Filters.Subscribe(opened, string(c.AppendPrincipal(nil)), &request)
	opened.feed = feed
	if failure != nil {
		return &packet.Error{Reason: translateStatus(failure.Status), Detail: failure.Detail}
	}
	feed.SendGapReceipts()
	feed.SendShardEnds()
	if opened.isInHashOrder {
		feed.ReadInHashOrder()
	}
	c.findOmittedMessages(opened)
	return nil
}

// stopSubscriptions ends all deliveries, and keeps the cursors for the session.
func (c *connection) stopSubscriptions() {
	c.server.gateway.Egress.RemoveSubscriber(&c.subscriber)
	for _, stopped := range c.subscriptions.byID {
		if stopped != nil && stopped.feed != nil {
			stopped.feed.Close()
		}
		if stopped != nil && stopped.member != nil {
			stopped.member.stopPatternCheck()
			stopped.member.Close(c.selectMemberCloseReason(), nil)
		}
	}
}

// listAcknowledgedCursors returns copies of the subscriptions, whose cursors precede every message and
// gap notice that the client has yet to acknowledge.
func (c *connection) listAcknowledgedCursors() []*subscription {
	copies := make([]*subscription, len(c.subscriptions.byID))
	for id, original := range c.subscriptions.byID {
		// A filter without its first cursors would resume at the oldest stored messages.
		if original == nil || original.handleConfirmation != nil {
			continue
		}
		cursors := slices.Clone(original.cursors)
		original.pendingGaps.rewindCursors(cursors)
		copies[id] = &subscription{filter: original.filter, options: original.options, identifier: original.identifier, idBase: original.idBase, cursors: cursors}
		copies[id].lacksRetained = original.lacksRetained || original.hasRetainedScan
		copies[id].isInHashOrder = original.isInHashOrder
	}
	for unacknowledged := range c.outbox.listUnacknowledged {
		switch source := unacknowledged.subscription; {
		case source.isRemoved:
		case unacknowledged.kind == kindRetained:
			copies[source.id].lacksRetained = true
		case unacknowledged.kind == kindLive:
			cursor := findCursor(copies[source.id].cursors, unacknowledged.cursorIndex)
			if unacknowledged.cursorBefore.precedes(*cursor) {
				*cursor = unacknowledged.cursorBefore
			}
		}
	}
	for id, saved := range copies {
		if saved != nil && c.subscriptions.byID[id].isRetainedOmittedAfter(saved.cursors) {
			saved.lacksRetained = true
		}
	}
	c.recordArrivals(copies)
	for id, saved := range copies {
		if saved != nil {
			c.subscriptions.byID[id].saveRetainedProgress(saved)
			saved.gapReceipts = c.subscriptions.byID[id].gapReceipts.selectValid(saved.cursors)
		}
	}
	return slices.DeleteFunc(copies, func(saved *subscription) bool { return saved == nil })
}

// ConfirmSubscription implements egress.Sink. The SUBACK has not waited for it: the cursor is committed.
func (c *connection) ConfirmSubscription(*egress.Subscription) {}

// DeliverMessage implements egress.Sink.
func (c *connection) DeliverMessage(source *egress.Subscription, sequence uint64, content []byte) bool {
	target, s := c.subscriptions.byID[source.GetID()], c.server
	s.name = append(s.name[:0], source.GetTopic()...)
	next := delivery{
		origin: origin{subscription: target, cursorBefore: sessionCursor(source.GetCursor())},
		topic:  s.name, position: wire.Position{Epoch: source.GetCursor().Epoch, Sequence: sequence}, content: content,
	}
	next.cursorAfter = sessionCursor(next.position)
	next.replacesRetained = target.omittedRetained != nil && target.repeatsRetained && *target.omittedRetained == next.cursorAfter
	c.session.loss.recordOffer(content)
	if target.holdCount > 0 || !c.queueTopicMessage(&next) && (c.outbox.hasBacklog() || !c.sendDelivery(&next)) {
		c.outbox.isBlocked = true
		if c.outbox.turns != nil {
			c.outbox.turns.isTopicWaiting = true
		}
		return false
	}
	c.endTopicWait(target)
	target.cursors[0] = next.cursorAfter
	c.countCursorChange()
	return true
}

// ReportGap implements egress.Sink.
func (c *connection) ReportGap(source *egress.Subscription, reason wire.GapReason) {
	if target := c.subscriptions.byID[source.GetID()]; c.reportGap(target, reason, source.GetCursor(), nil) {
		c.skipGap(target, sessionCursor(source.GetCursor()))
	}
}

// FailSubscription implements egress.Sink.
func (c *connection) FailSubscription(_ *egress.Subscription, status wire.Status, detail string) {
	// A refusal for memory skips no message, so the session can be resumed later.
	switch status {
	case wire.StatusMemoryLimit:
		c.disconnect(&packet.Error{Reason: packet.ReasonServerUnavailable, Detail: detail})
	case wire.StatusSubjectQuota:
		c.disconnect(&packet.Error{Reason: packet.ReasonQuotaExceeded, Detail: detail})
	default:
		c.loseSession(&packet.Error{Reason: translateStatus(status), Detail: detail})
	}
}

func (s *subscription) advanceCursor(span wire.Span) {
	*findCursor(s.cursors, span.Shard) = s.connection.convertToCursor(span)
	s.gapReceipts.recordSpan(span)
}

// checkCapacity reports whether a filter's frame can be taken. Unlike a topic, a filter has no cache at
// egress, so its messages wait in the backlog while the client's window is full.
func (s *subscription) checkCapacity() bool {
	c := s.connection
	if s.holdCount == 0 && !c.IsClosed() && s.hasBacklogCapacity() {
		return true
	}
	c.subscriptions.blockedFilters, c.outbox.isBlocked = append(c.subscriptions.blockedFilters, s), true
	return false
}

// HandleFilterMessage implements filterfeed.Sink.
func (s *subscription) HandleFilterMessage(message wire.FilterMessage) bool {
	s.connection.session.loss.recordOffer(message.Content)
	if !s.checkCapacity() {
		return false
	}
	c, span := s.connection, message.Span
	before := convertShardCursor(span.GetStart())
	next := delivery{
		origin: origin{subscription: s, cursorIndex: span.Shard, cursorBefore: before}, cursorAfter: convertShardCursor(span.GetEnd()),
		topic: message.Topic, position: message.Position, content: message.Content,
	}
	if message.IsRetained() {
		next.kind, next.cursorBefore = kindRetained, sessionCursor{Sequence: s.recordRetainedDelivery(span.Shard, message.Topic)}
	} else {
		s.recordLiveDelivery(span.Shard, message.Content)
		if _, isOmitted := s.omittedMessages[span.Shard][message.Position]; isOmitted {
			next.recordLiveCopy()
		}
	}
	isWithheld := next.kind == kindRetained && c.mergeWithheldDeliveries(&next)
	if !isWithheld && (c.outbox.hasBacklog() || !c.sendDelivery(&next)) {
		c.queueFilterMessage(&next)
	}
	s.advanceCursor(span)
	c.countCursorChange()
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (s *subscription) HandleFilterProgress(progress wire.FilterProgress) bool {
	c := s.connection
	if progress.Kind == wire.ProgressGap && (!s.checkCapacity() || !c.reportGap(s, progress.Gap, wire.Position{}, progress.Spans)) {
		return false
	}
	if progress.Kind == wire.ProgressRetainedShardEnd {
		for span := range progress.Spans.All() {
			s.recordShardEnd(span.Shard)
			// With lacksRetained, a SUBSCRIBE is about to start another scan.
			if !s.lacksRetained && s.releaseWithheldDeliveries(span.Shard) {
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
	canDeferSave := progress.Kind == wire.ProgressWatermark && isConfined && s.isPinned && !s.hasProvisionalCursor()
	for span := range progress.Spans.All() {
		s.advanceCursor(span)
	}
	if !canDeferSave {
		c.countCursorChange()
	}
	if s.handleConfirmation != nil {
		c.server.schedule(0, s.handleConfirmation)
		s.handleConfirmation = nil
	}
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (s *subscription) HandleFilterFailure(err *filterfeed.RequestError) {
	s.connection.FailSubscription(nil, err.Status, err.Detail)
}
