package mqtt

import (
	"container/list"
	"maps"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/latest"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A subscription is latest-only if its SUBSCRIBE asks for that, and otherwise for the topics that a retention rule
// selects. So a wildcard can have topics of both kinds. Package latest chooses the messages. Each then takes the path
// of any other delivery, and counts as unacknowledged while it waits for its subscription's turn.
//
// A wildcard's cursors pass the messages that its latest.Window holds, and a save takes them back to before those. So
// the next connection can repeat an acknowledged message of another topic that followed one of them. The save
// also has the cursors of those other topics (acknowledgedEnds), so that such a message is no gap once it has expired.

const propertyDelivery = "delivery"

// latestSet has a connection's latest-only subscriptions. The methods that only read it accept a nil receiver.
type latestSet struct {
	bySubscription map[*subscription]*latestSource
	// acknowledged has the sources that may send again.
	acknowledged fifo.Queue[*latestSource]
	// budget, waiting and hasGrantTimer are described in latest_budget.go.
	budget        latest.Budget
	waiting       list.List
	hasGrantTimer bool
	// lastID is the highest origin.latestID so far.
	lastID      uint32
	windowBytes int
}

// latestSource is the latest-only part of a subscription, and the sink of its reader or its window.
type latestSource struct {
	subscription *subscription
	outbox       *outbox
	// filters select the latest-only topics.
	filters filter.List
	// A wildcard has window. A topic has reader, once its head is known.
	window *latest.Window
	reader *latest.TopicReader
	// receipts has those of the deliveries that await their turn or a PUBACK, by origin.latestID. transit has the others.
	receipts map[uint32]latest.Receipt
	transit  latest.Transit
	// finalCursors are the window's resume cursors at the close of the connection.
	finalCursors map[wire.ShardID]wire.ShardCursor
	// inFlightBytes is the source's part of latestSet.budget.
	inFlightBytes, lastSentBytes int
	budgetState                  budgetState
	// waitingEntry is valid while budgetState is budgetWaiting.
	waitingEntry *list.Element
	// isSending is set during Send, whose caller continues by itself after an acknowledgment.
	isSending, isAcknowledged, isClosed bool
}

// checkDelivery takes the values of a SUBSCRIBE's property "delivery", and the index of e among entryCount filters.
func (e *entry) checkDelivery(c *client, modes []string, index, entryCount int) *packet.Error {
	if len(modes) == 0 {
		return nil
	}
	if len(modes) > 1 && len(modes) != entryCount {
		return packet.NewError(packet.ReasonImplementationError,
			"there are %d %q properties, expected one, or one for each of the %d filters",
			len(modes), propertyDelivery, entryCount)
	}
	var err error
	switch e.isLatestRequested, err = wire.ParseDelivery(modes[index%len(modes)]); {
	case err != nil:
		return packet.NewError(packet.ReasonImplementationError, "property %q %v", propertyDelivery, err)
	case !e.isLatestRequested:
		return nil
	case isShared(e.Text) || e.Options.GetQoS() == 2:
		return packet.NewError(packet.ReasonImplementationError,
			"subscription %.256q is shared or has QoS 2, so it never skips a message and cannot have delivery=latest", e.Text)
	}
	return nil
}

// selectLatestFilters returns nil if the subscription gets every message.
func (s *subscription) selectLatestFilters() filter.List {
	switch {
	case isShared(s.filter) || s.options.GetQoS() == 2:
		return nil
	case s.isLatestRequested:
		return filter.List{[]byte(s.filter)}
	}
	return s.set.client.server.gateway.ListMQTTLatestOnlyFilters(s.filter)
}

func (l *latestSet) find(s *subscription) *latestSource {
	if l == nil {
		return nil
	}
	return l.bySubscription[s]
}

func (l *latestSet) getWindowBytes() int {
	if l == nil {
		return 0
	}
	return l.windowBytes
}

// updateLatestSource applies the options of s and the current rules, and reports whether they change its mode. The
// caller then restarts a topic. s must be held, or not started yet.
func (o *outbox) updateLatestSource(s *subscription) (hasChanged bool) {
	filters, previous := s.selectLatestFilters(), o.latest.find(s)
	if (previous == nil && filters == nil) || (previous != nil && previous.filters.Equal(filters)) {
		return false
	}
	if previous != nil && previous.window != nil {
		previous.window.Flush()
	}
	o.removeLatestSource(s)
	if filters != nil {
		if o.latest == nil {
			o.latest = &latestSet{
				bySubscription: make(map[*subscription]*latestSource), budget: latest.NewBudget(o.client.server.clock),
			}
		}
		source := &latestSource{subscription: s, outbox: o, filters: filters, receipts: make(map[uint32]latest.Receipt)}
		if o.latest.bySubscription[s] = source; filter.HasWildcard(s.filter) {
			source.window = latest.NewWindow(o.client.server.clock, source)
		}
	}
	if s.feed != nil {
		s.feed.SkipSuperseded(filters, s.acknowledgedEnds)
	}
	return true
}

func (o *outbox) removeLatestSource(s *subscription) {
	if source := o.latest.find(s); source != nil {
		source.close()
		delete(o.latest.bySubscription, s)
	}
}

// close keeps what the session's last save needs.
func (l *latestSource) close() {
	if l.isClosed {
		return
	}
	l.leaveBudget()
	if l.isClosed = true; l.window != nil {
		l.finalCursors = maps.Collect(l.window.ListResumeCursors())
		l.window.Close()
	} else if l.reader != nil {
		l.reader.Close()
	}
}

// rewindForLatestOnly moves a cursor of saved, a copy of s, back to before a latest-only message. The cursor already
// precedes all other unacknowledged messages.
func (s *subscription) rewindForLatestOnly(saved *subscription, shard wire.ShardID, before wire.Position) {
	source, cursor := s.set.outbox.latest.find(s), *findCursor(saved.cursors, shard)
	hasOrdinaryTopics := source != nil && source.window != nil && !source.filters.Matches([]byte(s.filter))
	if hasOrdinaryTopics && before.Before(cursor) {
		saved.raiseAcknowledgedEnd(shard, wire.ConvertToShardCursor(cursor))
	}
	saved.rewindCursor(shard, before)
}

// rewindForHeldMessages is the last change of the cursors of saved, a copy of s.
func (s *subscription) rewindForHeldMessages(saved *subscription) {
	if source := s.set.outbox.latest.find(s); source != nil && source.window != nil {
		resumeCursors := source.window.ListResumeCursors()
		if source.isClosed {
			resumeCursors = maps.All(source.finalCursors)
		}
		for shard, resumeCursor := range resumeCursors {
			s.rewindForLatestOnly(saved, shard, resumeCursor.ConvertToPosition())
		}
	}
	for shard, inherited := range s.acknowledgedEnds {
		if findCursor(saved.cursors, shard).Before(inherited.ConvertToPosition()) {
			saved.raiseAcknowledgedEnd(shard, inherited)
		}
	}
}

func (s *subscription) raiseAcknowledgedEnd(shard wire.ShardID, end wire.ShardCursor) {
	if s.acknowledgedEnds == nil {
		s.acknowledgedEnds = make(map[wire.ShardID]wire.ShardCursor)
	}
	if s.acknowledgedEnds[shard].Compare(end) < 0 {
		s.acknowledgedEnds[shard] = end
	}
}

// appendAcknowledgedEnds appends them as arrivals with receiptIndexFlag. Unlike a gap receipt, each has a generation.
func (s *subscription) appendAcknowledgedEnds(buffer []byte) []byte {
	for _, shard := range listSortedShards(s.acknowledgedEnds) {
		buffer = wire.AppendUint16(buffer, uint16(shard|receiptIndexFlag))
		buffer = wire.AppendPosition(buffer, s.acknowledgedEnds[shard].ConvertToPosition())
	}
	return buffer
}

// decodeAcknowledgedEnd returns false unless the arrival is one.
func (s *subscription) decodeAcknowledgedEnd(index wire.ShardID, value wire.Position) bool {
	isEnd := index&receiptIndexFlag != 0 && value.Epoch != 0
	if isEnd {
		s.raiseAcknowledgedEnd(index&^receiptIndexFlag, wire.ConvertToShardCursor(value))
	}
	return isEnd
}

// startTopic reads the head first if that is zero.
func (l *latestSource) startTopic(head wire.Position) {
	c, topic := l.outbox.client, []byte(l.subscription.filter)
	if !head.IsZero() {
		request := latest.TopicRequest{Topic: topic, After: l.subscription.cursors[0], Head: head}
		l.reader = latest.NewTopicReader(c.server.gateway.Egress, c.server.gateway.Filters, l, &request)
		l.reader.Start()
		return
	}
	command := wire.GetRetainedCommand{Topic: topic, Owner: c.getTopicOwner()}
	c.proposeUntilAnswered(c.server.gateway.Ingress.FindShard(topic), command, func(answer result) {
		switch {
		case l.isClosed || c.IsClosed():
		case answer.isAcknowledged():
			l.startTopic(answer.position)
		default:
			l.HandleFailure(answer.status, answer.describe())
		}
	})
}

// offerLatestMessage is HandleFilterMessage for a live message that source selects.
func (s *subscription) offerLatestMessage(source *latestSource, message *wire.FilterMessage) (isAccepted bool) {
	if isAccepted = source.window.Offer(message); isAccepted && !message.IsExpiredState {
		s.recordLiveDelivery(message.Span.Shard, message.Content)
		s.advanceCursor(message.Span)
	}
	return isAccepted
}

// DropPurgedMessages implements filterfeed.PurgeSink.
func (s *subscription) DropPurgedMessages(purge *filterfeed.Purge) {
	o := s.set.outbox
	if source := o.latest.find(s); source != nil && source.window.DropPurgedMessages(purge) && source.markAcknowledged() {
		o.client.server.schedule(0, o.resumeDeliveries)
	}
}

// resume accepts a nil receiver.
func (l *latestSource) resume() {
	switch {
	case l == nil || l.isClosed:
	case l.reader != nil:
		l.reader.Resume()
	case l.window != nil && l.window.Resume():
		l.subscription.feed.Resume()
	}
}

// resumeAcknowledgedSources precedes the turns.
func (o *outbox) resumeAcknowledgedSources() {
	for o.latest.acknowledged.Len() > 0 {
		source := o.latest.acknowledged.Pop()
		source.isAcknowledged = false
		o.resumeInTurn(source)
	}
	o.grantBudget()
}

// resumeInTurn lets blocked topics go first. A source that sent at once would take every slot that an acknowledgment
// frees, since egress offers the waiting messages of ordinary topics only in a later round.
func (o *outbox) resumeInTurn(source *latestSource) {
	if o.isEgressBlocked && !source.isClosed {
		o.requestTurn(source.subscription)
	} else {
		source.resume()
	}
}

// markAcknowledged reports whether the caller must see to a call of resumeDeliveries.
func (l *latestSource) markAcknowledged() (needsResume bool) {
	if needsResume = !l.isSending && !l.isAcknowledged; needsResume {
		l.isAcknowledged = true
		l.outbox.latest.acknowledged.Push(l)
	}
	return needsResume
}

// takeReceipt returns a nil source if the delivery is no longer awaited.
func (l *latestSet) takeReceipt(sent *origin) (*latestSource, latest.Receipt) {
	source := l.find(sent.subscription)
	if source == nil || source.receipts[sent.latestID] == nil {
		return nil, nil
	}
	receipt := source.receipts[sent.latestID]
	delete(source.receipts, sent.latestID)
	return source, receipt
}

// acknowledgeLatest takes a PUBACK, after which the connection calls resumeDeliveries, or a delivery that isDropped.
func (o *outbox) acknowledgeLatest(sent *origin, isDropped bool) {
	if source, receipt := o.latest.takeReceipt(sent); source != nil {
		if receipt.Acknowledge(); source.markAcknowledged() && isDropped {
			o.client.server.schedule(0, o.resumeDeliveries)
		}
	}
}

// writeLatestAtQoS0 is window.write for a delivery that TCP acknowledges.
func (o *outbox) writeLatestAtQoS0(message *packet.Publish, packetBytes int, next *delivery, unixMicro int64) {
	source, receipt := o.latest.takeReceipt(&next.origin)
	o.window.write(message, packetBytes, next, unixMicro)
	if c := o.client; source != nil {
		source.continueTransit(source.transit.Add(c.server.clock.Now, c.Conn, c.writtenBytes, receipt))
	}
}

// continueTransit follows each call of transit, which may have acknowledged messages and asks for a poll after delay.
func (l *latestSource) continueTransit(delay time.Duration) {
	c := l.outbox.client
	if delay > 0 {
		c.server.schedule(delay, func() {
			if !l.isClosed {
				l.continueTransit(l.transit.Poll(c.server.clock.Now, c.Conn, c.writtenBytes))
			}
		})
	}
	if l.markAcknowledged() {
		c.server.schedule(0, l.outbox.resumeDeliveries)
	}
}

// CanSend implements latest.Sink.
func (l *latestSource) CanSend() bool { return l.subscription.checkCapacity() && l.checkBudget() }

// Send implements latest.Sink.
func (l *latestSource) Send(message latest.Message, receipt latest.Receipt) {
	s, o := l.subscription, l.outbox
	o.latest.lastID = max(o.latest.lastID+1, 1)
	l.receipts[o.latest.lastID] = l.chargeBudget(&message, receipt)
	next := delivery{
		origin: origin{subscription: s, cursorIndex: message.Span.Shard, latestID: o.latest.lastID},
		topic:  message.Topic, position: message.Position, content: message.Content,
	}
	if l.window != nil {
		next.cursorBefore = message.Span.GetStart().ConvertToPosition()
		next.cursorAfter = message.Span.GetEnd().ConvertToPosition()
	} else {
		o.loss.recordOffer(message.Content)
		next.cursorBefore, next.cursorAfter, s.cursors[0] = s.cursors[0], message.Position, message.Position
	}
	l.isSending = true
	if !o.withholdAfterEarlier(&next) {
		o.sendOrQueue(&next)
	}
	l.isSending = false
	o.client.CountSkippedMessages(message.SkippedCount)
	o.session.countCursorChange()
}

// HandleStart implements latest.TopicSink.
func (l *latestSource) HandleStart(cursor wire.Position) { l.HandleGap(cursor, wire.GapNone) }

// HandleGap implements latest.TopicSink.
func (l *latestSource) HandleGap(cursor wire.Position, notice wire.GapReason) {
	s, o := l.subscription, l.outbox
	if s.cursors[0].Before(cursor) && (notice == wire.GapNone || o.reportGap(s, notice, cursor, nil)) {
		s.skipGap(cursor)
		o.session.countCursorChange()
	}
}

// HandleFailure implements latest.TopicSink.
func (l *latestSource) HandleFailure(status wire.Status, detail string) {
	l.subscription.set.FailSubscription(nil, status, detail)
}

// AppendPrincipal implements latest.TopicSink.
func (l *latestSource) AppendPrincipal(buffer []byte) []byte {
	return l.outbox.client.AppendPrincipal(buffer)
}

// CanExtendBuffer implements latest.WindowSink.
func (l *latestSource) CanExtendBuffer(heldBytes, byteCount int) bool {
	return l.outbox.client.CanExtendBuffer(heldBytes, byteCount)
}

// ChargeBytes implements latest.WindowSink.
func (l *latestSource) ChargeBytes(byteCount int) {
	l.outbox.latest.windowBytes += byteCount
	l.outbox.client.UpdateUsage()
}
