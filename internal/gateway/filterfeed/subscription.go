package filterfeed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// maxStartDelay is the longest time for which a new subscription waits for a shard that does not
	// answer. It exceeds a failover.
	maxStartDelay = 2 * time.Second
	// cursorCheckInterval exceeds wire.MaxLinkAge, and so any lag of an open feed.
	cursorCheckInterval = 15 * time.Second
)

// Sink receives the frames of one subscription; it sets their ID. They are valid only during the call,
// and none arrives during Subscribe. A method may close the subscription.
//
// A sink that is full returns false. Nothing is lost: the subscription keeps its cursors and sends
// nothing until Resume.
type Sink interface {
	HandleFilterMessage(message wire.FilterMessage) (isAccepted bool)
	// HandleFilterProgress must accept a wire.ProgressConfirmation, which is the first frame.
	HandleFilterProgress(progress wire.FilterProgress) (isAccepted bool)
	// HandleFilterFailure is the last call of a subscription that cannot be served.
	HandleFilterFailure(err *RequestError)
}

type cursorState uint8

const (
	// cursorUnset waits for the confirmation or for the checkpoint.
	cursorUnset cursorState = iota
	cursorLive
	// cursorScanning has a scan, and also takes live spans that contain it.
	cursorScanning
	// cursorAwaitingNotice has a gap in the subscription's gapBatch.
	cursorAwaitingNotice
)

// changeState is for every change of a cursor's state after cursorUnset.
func (s *Subscription) changeState(index int, expected, next cursorState) {
	cursor := &s.cursors[index]
	if cursor.state != expected {
		invariant.Panicf("filter %q: cursor %d enters state %d from state %d, expected from %d", s.feed.filter, index, next, cursor.state, expected)
	}
	cursor.state = next
}

// shardCursor is packed because a subscription has one for every shard.
type shardCursor struct {
	offset     uint64
	generation wire.Generation
	state      cursorState
	// isHeld stops the cursor while the shard's startup lasts, or while it is not selected.
	isHeld bool
	// hasReceipt means that the sink holds a wire.GapReceipt for the shard.
	hasReceipt bool
}

func (c *shardCursor) get() wire.ShardCursor {
	return wire.ShardCursor{Generation: c.generation, Offset: c.offset}
}

func (c *shardCursor) set(cursor wire.ShardCursor) {
	c.generation, c.offset, c.state = cursor.Generation, cursor.Offset, max(c.state, cursorLive)
}

// canAdvance reports whether the cursor is in span and before its end.
func (c *shardCursor) canAdvance(span wire.Span) bool {
	return !c.isHeld && c.generation == span.Generation && span.StartOffset <= c.offset && c.offset < span.EndOffset
}

// Subscription is one subscriber of a filter.
type Subscription struct {
	feed *feed
	sink Sink
	// principal is an encoded fairshare.Principal.
	principal string
	// groupID is the consumer group whose redeliveries the sink gets, or empty.
	groupID string
	// redeliveryStart is the argument of SkipRedeliveriesBefore.
	redeliveryStart int64
	// cursors is indexed as feed.shards is.
	cursors []shardCursor
	start   wire.Start
	// openedAt is the time of the Subscribe.
	openedAt time.Duration
	// checkpoint is nil unless the subscription resumes from one.
	checkpoint *checkpointLoad
	// earliest is nil once the subscription is confirmed.
	earliest *earliestLoad
	// startup is nil once no shard is held.
	startup *startup
	// latest is nil unless some of the topics are latest-only.
	latest *latestSelection
	// listedStates is indexed as cursors is (listed_state.go).
	listedStates map[int]*listedState
	// gapBatch is nil unless a gap waits for its notice.
	gapBatch *gapBatch
	// delayedShards has the indexes of the shards whose notice has waited in vain for other shards.
	delayedShards bitset.Set
	// topicRead is nil unless the subscription is its scanner. delayedReadCounts has those of a selection, by shard.
	topicRead         *TopicRead
	delayedReadCounts map[wire.ShardID]int
	catchUpState
	lag lagEstimate

	// hasCursors means that the request had some, so the subscription continues an earlier one.
	hasCursors bool

	isConfirmed, isBlocked, isClosed, sendsReceipts bool
}

// Subscribe opens a subscription for an encoded principal, whose permission the caller has checked.
// It does not retain request.
func (feeds *Feeds) Subscribe(sink Sink, principal string, request *wire.SubscribeFilter) (*Subscription, *RequestError) {
	return feeds.subscribe(sink, principal, request, 0)
}

func (feeds *Feeds) subscribe(sink Sink, principal string, request *wire.SubscribeFilter, selectionID uint64) (*Subscription, *RequestError) {
	if err := feeds.validateSubscribe(request); err != nil {
		return nil, newInvalidError(err)
	}
	partition := request.Partition
	if selectionID == 0 {
		partition = feeds.routes.GetCluster().NarrowPartition(request.Filter, partition)
	}
	count := partition.CountShards(feeds.shardCount)
	if feeds.cursorCount+count > maxCursorCount {
		detail := fmt.Sprintf("the node has %d filter subscriptions, which is its limit", feeds.statistics.SubscriptionCount)
		return nil, &RequestError{Status: wire.StatusRateLimit, Detail: detail}
	}
	key := feedKey{filter: string(request.Filter), partition: partition, selectionID: selectionID}
	// A group's member, and a reader of a checkpoint, continue at stored cursors.
	isResumed := len(request.Cursors) > 0 || len(request.Checkpoint) > 0 || selectionID != 0
	if !isResumed {
		if refusal := feeds.admitSubscription(principal, key); refusal != nil {
			return nil, refusal
		}
	}
	feeds.limit.countCursors(principal, count)
	feeds.cursorCount += count
	feeds.statistics.SubscriptionCount++
	f := feeds.findOrCreateFeed(key)
	s := &Subscription{feed: f, sink: sink, principal: principal, cursors: make([]shardCursor, count), start: request.Start, openedAt: feeds.clock.Now}
	s.order.cutoff, s.hasCursors = noCutoff, len(request.Cursors) > 0
	f.subscriptions = append(f.subscriptions, s)
	f.markChanged()
	for span := range request.Cursors.All() {
		if f.partition.Contains(span.Shard) {
			s.resumeCursor(span)
		}
	}
	if len(request.Checkpoint) > 0 {
		id := computeCheckpointID([]byte(principal), request.Filter, request.Checkpoint)
		s.checkpoint = &checkpointLoad{subscription: s, id: id}
	}
	if request.Start == wire.StartRetained {
		s.start = wire.StartNext
		if len(request.Cursors) > 0 {
			s.start = wire.StartEarliest
		}
		s.startRetained(request.Retained)
	}
	s.resumePastEnds(request.Cursors)
	if s.start == wire.StartEarliest {
		s.startOrdering()
	}
	switch lacksCursor := slices.ContainsFunc(s.cursors, func(cursor shardCursor) bool { return cursor.state == cursorUnset }); {
	case s.start == wire.StartNext:
		feeds.schedule(maxStartDelay, s.confirm)
	case s.checkpoint != nil && len(request.Cursors) == 0:
		s.checkpoint.startBeforeConfirmation()
	case lacksCursor && s.checkpoint == nil && selectionID == 0:
		s.loadEarliestCursors()
		feeds.schedule(maxStartDelay, s.confirm)
	default:
		feeds.schedule(0, s.confirm)
	}
	return s, nil
}

func (feeds *Feeds) validateSubscribe(request *wire.SubscribeFilter) error {
	if request.Start != wire.StartEarliest && (request.Start != wire.StartNext && request.Start != wire.StartRetained || len(request.Checkpoint) > 0) {
		return fmt.Errorf("start is %d, expected %d (earliest), or %d (next) or %d (retained) without a checkpoint",
			request.Start, wire.StartEarliest, wire.StartNext, wire.StartRetained)
	}
	if err := request.Partition.Validate(feeds.shardCount); err != nil {
		return err
	}
	return feeds.validateCursors(request.Filter, request.Checkpoint, request.Cursors)
}

func (feeds *Feeds) validateCursors(pattern, checkpoint []byte, cursors wire.Spans) error {
	if len(checkpoint) > wire.MaxCheckpointNameBytes {
		return fmt.Errorf("checkpoint name has %d bytes, above the limit of %d bytes", len(checkpoint), wire.MaxCheckpointNameBytes)
	}
	previousShard := -1
	for span := range cursors.All() {
		if int(span.Shard) <= previousShard || int(span.Shard) >= feeds.shardCount || span.Generation == 0 {
			return fmt.Errorf("cursor has shard %d and generation %d, expected ascending shards below %d and generations above 0",
				span.Shard, span.Generation, feeds.shardCount)
		}
		previousShard = int(span.Shard)
	}
	return filter.Validate(string(pattern))
}

// Close ends the subscription. The sink gets no further call.
func (s *Subscription) Close() {
	if s.isClosed {
		return
	}
	t := s.feed.tier
	t.cursorCount -= len(s.cursors)
	t.limit.countCursors(s.principal, -len(s.cursors))
	if s.startup != nil {
		s.startup.closePreviewer()
		s.startup.chargePage(-s.startup.answeredBytes)
		s.startup.addSlots(-s.startup.slotCount)
	}
	if s.gapBatch != nil {
		s.chargeGapBatch(-s.gapBatch.messageBytes)
	}
	for index := range s.listedStates {
		s.deleteListedState(index)
	}
	t.statistics.SubscriptionCount--
	if t.statistics.SubscriptionCount == 0 && t.cursorCount|t.pageBytes|t.gapBatchBytes|t.wideReaderCount != 0 {
		invariant.Panicf("no subscription is left, but cursorCount=%d, pageBytes=%d, gapBatchBytes=%d, wideReaderCount=%d",
			t.cursorCount, t.pageBytes, t.gapBatchBytes, t.wideReaderCount)
	}
	s.feed.markChanged()
	// Timers and scans still refer to the subscription, and must not keep its memory or its feed's.
	*s = Subscription{isClosed: true}
}

// Resume continues after the sink has refused a frame.
func (s *Subscription) Resume() {
	if s.isBlocked {
		s.isBlocked = false
		s.lag.validUntil = s.feed.tier.clock.Now + lagMemory
		if s.checkpoint != nil {
			s.checkpoint.startAbsentShards()
		}
		if s.startup != nil {
			s.startup.scheduleAdvance()
		}
		if s.gapBatch != nil {
			s.feed.tier.schedule(0, s.deliverGapBatch)
		}
		s.scheduleScan()
	}
}

func (s *Subscription) fail(err *RequestError) {
	if s.topicRead != nil {
		s.topicRead.fail(err)
		return
	}
	sink := s.sink
	s.Close()
	sink.HandleFilterFailure(err)
}

func (s *Subscription) canDeliver() bool { return s.isConfirmed && !s.isBlocked }

// confirm sets the missing cursors.
func (s *Subscription) confirm() {
	if s.isConfirmed || s.isClosed || s.startup.isReadingFirstPages() || s.earliest.isPending() || s.checkpoint.delaysConfirmation() {
		return
	}
	t := s.feed.tier
	s.isConfirmed, t.spans = true, t.spans[:0]
	for index := range s.cursors {
		cursor := &s.cursors[index]
		if cursor.state != cursorUnset || s.checkpoint != nil {
			continue
		}
		var start wire.Span
		if s.start == wire.StartNext {
			start = s.chooseNextStart(index)
		} else if s.earliest != nil {
			start = s.earliest.chooseStart(index)
		}
		cursor.set(start.GetEnd())
		if start.Generation != 0 {
			t.spans = t.spans.Add(start)
		}
	}
	if s.checkpoint != nil {
		t.spans = s.checkpoint.appendStarts(t.spans)
	}
	s.earliest = nil
	s.sink.HandleFilterProgress(wire.FilterProgress{Kind: wire.ProgressConfirmation, Spans: t.spans})
	for index := range s.cursors {
		s.catchUp(index)
	}
	if s.checkpoint != nil {
		s.checkpoint.handleConfirmation()
	}
	if s.startup != nil {
		s.startup.scheduleAdvance()
	}
	s.finishPass()
	t.schedule(cursorCheckInterval, func() { s.checkCursors(wire.Span{}) })
}

// chooseNextStart returns a committed cursor, which every later message therefore follows.
func (s *Subscription) chooseNextStart(index int) wire.Span {
	t, id, shard := s.feed.tier, s.feed.partition.GetShard(index), &s.feed.shards[index]
	if start := s.startup.getChosenStart(index); start.Generation != 0 {
		return wire.MakeEmptySpan(id, start)
	}
	if !shard.isOpen {
		s.findPastEnd(index, t.clock.Now)
	}
	if head := shard.getHead(); head.Generation != 0 {
		return wire.MakeEmptySpan(id, head)
	}
	// Without a head, only the start of the generation is certain not to skip a message.
	return wire.MakeProvisionalSpan(id, t.estimateGeneration(id), wire.ConvertToClockMillis(t.clock.Now))
}

// checkCursors ends a subscription with a cursor that stays beyond the head of an open feed, such as
// one from another cluster. previousExcess is the cursor that was beyond it at the previous check.
func (s *Subscription) checkCursors(previousExcess wire.Span) {
	for index := range s.cursors {
		cursor, shard := s.cursors[index].get(), &s.feed.shards[index]
		if !shard.isOpen || cursor.Compare(shard.getHead()) <= 0 {
			continue
		}
		if span := wire.MakeEmptySpan(s.feed.partition.GetShard(index), cursor); span != previousExcess {
			s.feed.tier.schedule(cursorCheckInterval, func() { s.checkCursors(span) })
		} else {
			s.failCursor(index, "is beyond the shard's last message")
		}
		return
	}
}

func (s *Subscription) failCursor(index int, reason string) {
	cursor := s.cursors[index]
	s.fail(newInvalidError(fmt.Errorf("the cursor of shard %d (generation %d, offset %d) %s",
		s.feed.partition.GetShard(index), cursor.generation, cursor.offset, reason)))
}

// restoreRedelivery gives a redelivery the topic and the position of its original, and returns the ID of its group.
// For any other message, it returns nil.
func restoreRedelivery(message *wire.FilterMessage) (groupID []byte) {
	groupID, message.Topic = wire.SplitRedeliveryTopic(message.Topic)
	if message.IsRedelivery = groupID != nil; message.IsRedelivery {
		// The copy's own position has a later epoch, after which a handler would take new messages for old ones.
		message.Position = cmp.Or(wire.FindOriginalPosition(message.Content), message.Position)
	}
	return groupID
}

// deliverMessage reports whether the sink took the message.
func (s *Subscription) deliverMessage(index int, message *wire.FilterMessage) bool {
	if !s.canDeliver() || !s.cursors[index].canAdvance(message.Span) {
		return false
	}
	statistics, cursor, delivered := &s.feed.tier.statistics, &s.cursors[index], *message
	delivered.Span.StartOffset = cursor.offset
	groupID := restoreRedelivery(&delivered)
	if groupID != nil && (string(groupID) != s.groupID || isEarlierRedelivery(&delivered, s.redeliveryStart)) {
		return s.deliverProgress(wire.FilterProgress{Spans: wire.Spans(nil).Add(delivered.Span)})
	}
	if !s.sink.HandleFilterMessage(delivered) {
		if message.IsRetained() {
			s.block()
		} else {
			s.blockAt(wire.ReadTimestamp(message.Content))
		}
		return false
	}
	cursor.offset = message.Span.EndOffset
	statistics.DeliveryCount++
	return true
}

// deliverProgress moves the cursors to the ends of the frame's spans if the sink takes it.
func (s *Subscription) deliverProgress(progress wire.FilterProgress) bool {
	if !s.canDeliver() {
		return false
	}
	isAccepted := s.sink.HandleFilterProgress(progress)
	if s.isClosed {
		return false
	}
	if !isAccepted {
		s.block()
		return false
	}
	for span := range progress.Spans.All() {
		s.advanceCursor(span)
	}
	return true
}

func (s *Subscription) advanceCursor(span wire.Span) {
	index := s.feed.partition.GetShardIndex(span.Shard)
	cursor := &s.cursors[index]
	if span.GetEnd().Compare(cursor.get()) < 0 {
		invariant.Panicf("filter %q: span %+v moves cursor %+v back", s.feed.filter, span, cursor.get())
	}
	cursor.set(span.GetEnd())
	s.feed.updateSuspension(index)
	s.releaseListedState(index)
	if receipt, isCursor := span.GetGapReceipt(); isCursor {
		cursor.hasReceipt = receipt != 0
	}
}

// receiveMessage takes a live message that the feed has recorded.
func (s *Subscription) receiveMessage(message *wire.FilterMessage) {
	if !s.isConfirmed {
		return
	}
	f, index := s.feed, s.feed.partition.GetShardIndex(message.Span.Shard)
	if (s.latest != nil && s.mayBeOutdated(index, message, false)) || !s.deliverMessage(index, message) {
		s.catchUpTo(message.Span)
		f.handleDiscardedMessage(index)
	}
}

// receiveWatermarks takes spans that the feed has recorded.
func (s *Subscription) receiveWatermarks(spans wire.Spans) {
	if !s.isConfirmed {
		return
	}
	partition, t := s.feed.partition, s.feed.tier
	t.spans = t.spans[:0]
	for span := range spans.All() {
		if cursor := &s.cursors[partition.GetShardIndex(span.Shard)]; cursor.canAdvance(span) {
			span.StartOffset = cursor.offset
			t.spans = t.spans.Add(span)
		}
	}
	if len(t.spans) > 0 {
		s.deliverProgress(wire.FilterProgress{Spans: t.spans})
	}
	for span := range spans.All() {
		s.catchUpTo(span)
	}
}
