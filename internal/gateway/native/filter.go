package native

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxCheckpointSaveCount limits a connection's unanswered saves; further ones are answered StatusBusy.
	maxCheckpointSaveCount = 16
	// filterQueueShareCount gives a connection's filters the send queue of this many topic subscriptions.
	filterQueueShareCount = 768
)

// filterSet exists once a connection has used a filter, a group or a latest-only subscription.
type filterSet struct {
	byID map[uint32]*filterSink
	// blocked wait for the send queue to drain.
	blocked   fifo.Queue[*filterSink]
	saveCount int
	saves     filterfeed.SaveHistory
	// cursorCount and heldBytes are sums over byID.
	cursorCount, heldBytes int
	// topicShareBytes is the rest of the ordinary topics' share (topic_share.go).
	topicShareBytes int
	// memberBytes is what the members of consumer groups buffer.
	memberBytes       int
	runningCalls      group.RunningCallBudget
	groupRequestCount uint8
	// latestTopicCount is the part of byID that has a latest.TopicReader, and windowBytes the memory of its windows.
	latestTopicCount, windowBytes int
}

func (c *connection) getFilters() *filterSet {
	if c.filters == nil {
		c.filters = &filterSet{byID: make(map[uint32]*filterSink)}
	}
	return c.filters
}

func (c *connection) handleSubscribeFilter(body []byte) error {
	var request wire.SubscribeFilter
	if err := request.Decode(body); err != nil {
		return err
	}
	if c.isIDInUse(request.ID) {
		return fmt.Errorf("subscription ID %d is in use", request.ID)
	}
	entry := new(filterSink)
	if c.openFilter(entry, entry, &request) && c.acceptsMergedGaps {
		entry.subscription.SendGapReceipts()
	}
	return nil
}

// openFilter fills entry and adds it to the filterSet, or answers a request that it refuses.
func (c *connection) openFilter(entry *filterSink, sink filterfeed.Sink, request *wire.SubscribeFilter) (isOpen bool) {
	// The request costs work for every shard.
	c.Yield()
	filters := c.getFilters()
	filterCount := len(filters.byID) - filters.latestTopicCount
	refusal := c.CheckFilter(request.Filter, filterCount, len(filters.byID)+c.subscriber.CountSubscriptions())
	usage := gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: len(request.Filter)}
	// Subscribe reports an invalid partition.
	if shardCount := c.gateway.Cluster.ShardCount; refusal == nil && request.Partition.Validate(shardCount) == nil {
		usage.CursorCount = c.gateway.Cluster.NarrowPartition(request.Filter, request.Partition).CountShards(shardCount)
		refusal = c.CheckUsage(usage)
	}
	if refusal != nil {
		c.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
		return false
	}
	entry.connection, entry.id, entry.pattern, entry.cursorCount = c, request.ID, string(request.Filter), usage.CursorCount
	subscription, failure := c.gateway.Filters.Subscribe(sink, string(c.AppendPrincipal(nil)), request)
	if failure != nil {
		c.sendSubscribeFailure(request.ID, failure.Status, failure.Detail)
		return false
	}
	entry.subscription, filters.byID[request.ID] = subscription, entry
	entry.addUsage(1)
	return true
}

func (c *connection) handleSaveCheckpoint(body []byte) error {
	var request wire.SaveCheckpoint
	if err := request.Decode(body); err != nil {
		return err
	}
	c.Yield()
	filters, requestID := c.getFilters(), request.Request
	if !c.usesSaveFlags {
		request.Request &^= wire.SaveFlags
	}
	answer := func(status wire.Status, detail string) {
		filters.saveCount--
		c.UpdateUsage()
		c.NoteBrokerAnswer(status)
		result := wire.CheckpointResult{Request: requestID, Status: status, Detail: detail}
		c.Conn.Commit(result.Append(c.Conn.Buffer(len(detail))), stream.Deferred)
	}
	filters.saveCount++
	filters.saves.CursorCount, filters.saves.IsMemoryScarce = filters.cursorCount, !c.HasStateCapacity()
	if refusal := c.CheckFilter(request.Filter, 0, 0); refusal != nil {
		answer(c.DeferRefusal(refusal.Status, refusal.Detail))
	} else if filters.saveCount > maxCheckpointSaveCount {
		answer(wire.StatusBusy, "")
	} else if failure := c.gateway.Filters.SaveCheckpoint(&filters.saves, c.AppendPrincipal(nil), &request, answer); failure != nil {
		answer(failure.Status, failure.Detail)
	}
	return nil
}

// The methods of filterSet accept a nil receiver.

func (f *filterSet) findEntry(id uint32) *filterSink {
	if f == nil {
		return nil
	}
	return f.byID[id]
}

func (f *filterSet) countLatestTopics() int {
	if f == nil {
		return 0
	}
	return f.latestTopicCount
}

func (f *filterSet) unsubscribe(id uint32) {
	if f != nil && f.byID[id] != nil {
		if sink := f.byID[id]; sink.group != nil {
			sink.group.close()
		} else if sink.latest != nil {
			sink.latest.close()
		} else {
			sink.subscription.Close()
			sink.setHeldFrames(nil)
		}
		f.byID[id].addUsage(-1)
		delete(f.byID, id)
	}
}

func (f *filterSet) listIDs() []uint32 {
	if f == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(f.byID))
}

func (f *filterSet) unsubscribeAll() {
	for _, id := range f.listIDs() {
		f.unsubscribe(id)
	}
}

func (f *filterSet) revoke(identity *auth.Identity) {
	for _, id := range f.listIDs() {
		if sink := f.byID[id]; !sink.isPermitted(identity) {
			detail := fmt.Sprintf("the new token does not permit subscribing to %q, or its group", sink.pattern)
			sink.HandleFilterFailure(&filterfeed.RequestError{Status: wire.StatusForbidden, Detail: detail})
		}
	}
}

func (f *filterSet) resume() {
	if f == nil {
		return
	}
	// A sink that sends at once may block again. The ones that it leaves no room are then ahead of it.
	for count := f.blocked.Len(); count > 0 && f.blocked.Get(0).hasCapacity(); count-- {
		if sink := f.blocked.Pop(); sink.group != nil {
			sink.group.resume()
		} else if sink.latest != nil {
			sink.latest.isBlocked = false
			sink.latest.resume()
		} else if sink.sendHeldFrames() {
			sink.subscription.Resume()
		}
	}
}

// filterSink writes the frames of one filter subscription.
type filterSink struct {
	connection *connection
	// A member has only group, and a latest-only topic only latest. A filter has subscription, and may have latest.
	subscription *filterfeed.Subscription
	group        *memberSink
	latest       *latestSink
	id           uint32
	pattern      string
	cursorCount  int
	// heldFrames wait for the send window (held_frames.go).
	heldFrames []byte
}

func (k *filterSink) isPermitted(identity *auth.Identity) bool {
	if k.latest != nil && k.latest.reader != nil {
		return identity.CanSubscribe([]byte(k.pattern))
	}
	return identity.CanFilter([]byte(k.pattern)) && (k.group == nil || identity.CanJoinGroup([]byte(k.group.name)))
}

func (k *filterSink) addUsage(sign int) {
	k.connection.filters.cursorCount += sign * k.cursorCount
	k.connection.nameBytes += sign * len(k.pattern)
}

func (k *filterSink) hasCapacity() bool {
	return k.connection.CanDeliver(k.connection.subscriber.CountSubscriptions() + filterQueueShareCount)
}

func (k *filterSink) checkCapacity() bool {
	hasCapacity := k.hasCapacity()
	if !hasCapacity {
		k.connection.filters.blocked.Push(k)
	}
	return hasCapacity
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *filterSink) HandleFilterMessage(message wire.FilterMessage) bool {
	c, content := k.connection, message.Content
	isAccepted, isHeld := k.selectRoute(len(message.Topic) + len(content))
	if !isAccepted {
		return false
	}
	if message.ID = k.id; isHeld {
		k.setHeldFrames(message.Append(k.heldFrames))
	} else {
		message.Content = nil
		buffer := c.BeginDelivery(len(message.Topic), len(content))
		c.FinishDelivery(wire.ExtendFrame(message.Append(buffer), len(buffer), len(content)), content)
	}
	c.noteDelivery(k.id)
	c.CountDelivery(len(content), func() string { return string(message.Topic) })
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *filterSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	isAccepted, isHeld := true, false
	if progress.Kind != wire.ProgressConfirmation {
		isAccepted, isHeld = k.selectRoute(len(progress.Spans))
	}
	if !isAccepted {
		return false
	}
	if progress.Kind != wire.ProgressGap || progress.Gap == wire.GapNoCheckpoint || k.connection.acceptsMergedGaps {
		k.routeProgress(&progress, isHeld)
		return true
	}
	// The client would tell its application of only one of the shards.
	for span := range progress.Spans.All() {
		gap := wire.FilterProgress{Kind: wire.ProgressGap, Gap: progress.Gap, Spans: wire.Spans(nil).Add(span)}
		k.routeProgress(&gap, isHeld)
	}
	return true
}

func (k *filterSink) sendProgress(progress *wire.FilterProgress) {
	conn := k.connection.Conn
	progress.ID = k.id
	conn.Commit(progress.Append(conn.Buffer(len(progress.Spans))), stream.Normal)
}

// HandleFilterFailure implements filterfeed.Sink.
func (k *filterSink) HandleFilterFailure(err *filterfeed.RequestError) {
	k.connection.filters.unsubscribe(k.id)
	k.connection.sendSubscribeFailure(k.id, err.Status, err.Detail)
}
