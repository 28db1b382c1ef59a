package native

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/latest"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxProgressSpanCount limits a watermark to 0.1 s of a link of 64 kbit/s. The next one waits for its acknowledgment.
const maxProgressSpanCount = 32

// latestSink writes the frames of one latest-only subscription. That has an entry in the filterSet, also for a topic.
type latestSink struct {
	*filterSink
	// Exactly one of reader and window is set.
	reader *latest.TopicReader
	window *latest.Window
	// unacknowledged has the frames that await a wire.LatestAcknowledgment, oldest first.
	unacknowledged fifo.Queue[latest.Receipt]
	progress       filterProgress
	// isBlocked is set while the entry is in filterSet.blocked.
	isBlocked bool
}

// filterProgress has the cursors of a latest-only filter, and is the latest.Receipt of its watermarks.
type filterProgress struct {
	shards map[wire.ShardID]shardProgress
	// unsent has the shards with needsWatermark.
	unsent     fifo.Queue[wire.ShardID]
	isInFlight bool
}

type shardProgress struct {
	// readCursor follows everything that the filter has passed to the sink.
	readCursor     wire.ShardCursor
	needsWatermark bool
}

// Acknowledge implements latest.Receipt.
func (p *filterProgress) Acknowledge() { p.isInFlight = false }

func (p *filterProgress) advanceCursor(span wire.Span, needsWatermark bool) {
	wasQueued := p.shards[span.Shard].needsWatermark
	p.shards[span.Shard] = shardProgress{span.GetEnd(), wasQueued || needsWatermark}
	if needsWatermark && !wasQueued {
		p.unsent.Push(span.Shard)
	}
}

func (c *connection) handleSubscribeLatest(body []byte) error {
	var frame wire.SubscribeLatest
	if err := frame.Decode(body); err != nil {
		return err
	}
	reader := wire.NewReader(frame.Request.Body)
	id := reader.ReadUint32()
	if c.isIDInUse(id) {
		return fmt.Errorf("subscription ID %d is in use", id)
	}
	switch frame.Request.Type {
	case wire.TypeSubscribe:
		return c.subscribeLatestTopic(frame.Request.Body)
	case wire.TypeSubscribeFilter:
		return c.subscribeLatestFilter(frame.Request.Body)
	}
	return fmt.Errorf("a latest-only subscribe has a request of type %d, expected %d or %d",
		frame.Request.Type, wire.TypeSubscribe, wire.TypeSubscribeFilter)
}

func (c *connection) subscribeLatestTopic(body []byte) error {
	var request wire.Subscribe
	if err := request.Decode(body); err != nil {
		return err
	}
	expectedStart := wire.StartAfter
	if request.After.IsZero() {
		expectedStart = wire.StartLatest
	}
	if request.Start != expectedStart {
		return fmt.Errorf("a latest-only topic has start %d and position %s, expected %d with a position or %d without",
			request.Start, request.After, wire.StartAfter, wire.StartLatest)
	}
	if c.admitSubscribe(&request) {
		c.startHeadLookup(&request, c.openLatestTopic)
	}
	return nil
}

func (c *connection) openLatestTopic(request *wire.Subscribe, head wire.Position) {
	filters := c.getFilters()
	entry := &filterSink{connection: c, id: request.ID, pattern: string(request.Topic)}
	entry.latest = &latestSink{filterSink: entry}
	topicRequest := latest.TopicRequest{Topic: request.Topic, After: request.After, Head: head}
	entry.latest.reader = latest.NewTopicReader(c.gateway.Egress, c.gateway.Filters, entry.latest, &topicRequest)
	filters.byID[request.ID] = entry
	filters.latestTopicCount++
	entry.addUsage(1)
	entry.latest.reader.Start()
}

func (c *connection) subscribeLatestFilter(body []byte) error {
	var request wire.SubscribeFilter
	if err := request.Decode(body); err != nil {
		return err
	}
	if request.Start != wire.StartEarliest || len(request.Checkpoint) > 0 {
		return fmt.Errorf("a latest-only filter has start %d and checkpoint %.64q, expected %d and none",
			request.Start, request.Checkpoint, wire.StartEarliest)
	}
	sink := &latestSink{progress: filterProgress{shards: make(map[wire.ShardID]shardProgress)}}
	sink.filterSink = &filterSink{latest: sink}
	if c.openFilter(sink.filterSink, sink, &request) {
		sink.window = latest.NewWindow(c.gateway.Clock, sink)
		sink.subscription.SkipSuperseded(filter.List{[]byte(sink.pattern)}, nil)
	}
	return nil
}

// handleLatestAcknowledgment ignores a subscription that has ended meanwhile.
func (c *connection) handleLatestAcknowledgment(body []byte) error {
	var frame wire.LatestAcknowledgment
	if err := frame.Decode(body); err != nil {
		return err
	}
	entry := c.filters.findEntry(frame.ID)
	if entry == nil || entry.latest == nil {
		return nil
	}
	k := entry.latest
	if int64(frame.Count) > int64(k.unacknowledged.Len()) {
		return fmt.Errorf("subscription %d acknowledges %d frames, expected at most %d",
			frame.ID, frame.Count, k.unacknowledged.Len())
	}
	for range frame.Count {
		k.unacknowledged.Pop().Acknowledge()
	}
	k.resume()
	return nil
}

func (k *latestSink) resume() {
	if k.reader != nil {
		k.reader.Resume()
		return
	}
	if k.window.Resume() {
		k.subscription.Resume()
	}
	k.sendWatermark()
}

func (k *latestSink) close() {
	if k.reader != nil {
		k.reader.Close()
		k.connection.filters.latestTopicCount--
		return
	}
	k.subscription.Close()
	k.window.Close()
	k.progress = filterProgress{}
}

// CanSend implements latest.Sink.
func (k *latestSink) CanSend() bool {
	c := k.connection
	if !k.isBlocked && !c.CanDeliver(c.subscriber.CountSubscriptions()) {
		k.isBlocked = true
		c.filters.blocked.Push(k.filterSink)
	}
	return !k.isBlocked
}

// Send implements latest.Sink.
func (k *latestSink) Send(message latest.Message, receipt latest.Receipt) {
	c, frame := k.connection, wire.LatestMessage{ID: k.id, Position: message.Position}
	if k.window != nil {
		frame.Topic, frame.Shard, frame.End = message.Topic, message.Span.Shard, message.Span.GetEnd()
		readCursor := k.progress.shards[frame.Shard].readCursor
		if readCursor.Compare(frame.End) < 0 {
			readCursor = frame.End
		}
		frame.Resume = k.window.FindResumeCursor(frame.Shard, readCursor)
		if message.Span.GetStart() == frame.End {
			// A resume at the cursor of an expired message repeats it, so the SDK must remember it until after that.
			frame.End.Offset++
		}
	}
	buffer := c.BeginDelivery(len(frame.Topic), len(message.Content))
	c.FinishDelivery(wire.ExtendFrame(frame.Append(buffer), len(buffer), len(message.Content)), message.Content)
	c.noteDelivery(k.id)
	c.CountDelivery(len(message.Content), func() string { return string(message.Topic) })
	c.CountSkippedMessages(message.SkippedCount)
	k.unacknowledged.Push(receipt)
}

// HandleStart implements latest.TopicSink.
func (k *latestSink) HandleStart(cursor wire.Position) {
	conn, subscribed := k.connection.Conn, wire.Subscribed{ID: k.id, Cursor: cursor}
	conn.Commit(subscribed.Append(conn.Buffer(0)), stream.Normal)
}

// HandleGap implements latest.TopicSink.
func (k *latestSink) HandleGap(cursor wire.Position, notice wire.GapReason) {
	conn, gap := k.connection.Conn, wire.Gap{ID: k.id, Reason: wire.GapExpired, Cursor: cursor}
	if notice != wire.GapNone {
		// The SDK passes no other reason to the application.
		gap.Reason = wire.GapLost
	}
	conn.Commit(gap.Append(conn.Buffer(0)), stream.Normal)
}

// HandleFailure implements latest.TopicSink.
func (k *latestSink) HandleFailure(status wire.Status, detail string) {
	k.connection.NoteBrokerAnswer(status)
	k.HandleFilterFailure(&filterfeed.RequestError{Status: status, Detail: detail})
}

// AppendPrincipal implements latest.TopicSink.
func (k *latestSink) AppendPrincipal(buffer []byte) []byte {
	return k.connection.AppendPrincipal(buffer)
}

// CanExtendBuffer implements latest.WindowSink.
func (k *latestSink) CanExtendBuffer(heldBytes, byteCount int) bool {
	return k.connection.CanExtendBuffer(heldBytes, byteCount)
}

// ChargeBytes implements latest.WindowSink.
func (k *latestSink) ChargeBytes(byteCount int) {
	k.connection.filters.windowBytes += byteCount
	k.connection.UpdateUsage()
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *latestSink) HandleFilterMessage(message wire.FilterMessage) bool {
	isAccepted := k.window.Offer(&message)
	if isAccepted {
		k.progress.advanceCursor(message.Span, false)
	}
	return isAccepted
}

// DropPurgedMessages implements filterfeed.PurgeSink.
func (k *latestSink) DropPurgedMessages(purge *filterfeed.Purge) {
	if k.window.DropPurgedMessages(purge) {
		k.resume()
	}
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *latestSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	isNotice := progress.Gap != wire.GapNone && progress.Gap != wire.GapRestart
	for span := range progress.Spans.All() {
		k.progress.advanceCursor(span, !isNotice)
	}
	if progress.Kind == wire.ProgressConfirmation {
		// The cursors of a wide filter would fill a slow link for seconds. A resume without them only costs more.
		k.sendProgress(&wire.FilterProgress{Kind: wire.ProgressConfirmation})
	} else if isNotice {
		k.sendProgress(&progress)
	}
	k.sendWatermark()
	return true
}

func (k *latestSink) sendWatermark() {
	p := &k.progress
	if p.isInFlight || p.unsent.Len() == 0 || !k.CanSend() {
		return
	}
	var spans wire.Spans
	for range min(p.unsent.Len(), maxProgressSpanCount) {
		shard := p.unsent.Pop()
		readCursor := p.shards[shard].readCursor
		p.shards[shard] = shardProgress{readCursor: readCursor}
		spans = spans.Add(wire.MakeEmptySpan(shard, k.window.FindResumeCursor(shard, readCursor)))
	}
	p.isInFlight = true
	k.unacknowledged.Push(p)
	k.sendProgress(&wire.FilterProgress{Spans: spans})
}
