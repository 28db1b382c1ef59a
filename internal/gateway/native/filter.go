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

// filterSet exists once a connection has used a filter.
type filterSet struct {
	byID map[uint32]*filterSink
	// blocked wait for the send queue to drain.
	blocked   fifo.Queue[*filterSink]
	saveCount int
	saves     filterfeed.SaveHistory
	// cursorCount is the sum over byID.
	cursorCount int
	// memberBytes is what the members of consumer groups buffer.
	memberBytes       int
	runningCalls      group.RunningCallBudget
	groupRequestCount uint8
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
	// The request costs work for every shard.
	c.Yield()
	filters := c.getFilters()
	if filters.byID[request.ID] != nil || c.subscriber.FindSubscription(request.ID) != nil || c.headLookups[request.ID] != nil {
		return fmt.Errorf("subscription ID %d is in use", request.ID)
	}
	refusal := c.CheckFilter(request.Filter, len(filters.byID), len(filters.byID)+c.subscriber.CountSubscriptions())
	usage := gateway.Usage{SubscriptionCount: 1, SubscriptionBytes: len(request.Filter)}
	// Subscribe reports an invalid partition.
	if shardCount := c.gateway.Cluster.ShardCount; refusal == nil && request.Partition.Validate(shardCount) == nil {
		usage.CursorCount = c.gateway.Cluster.NarrowPartition(request.Filter, request.Partition).CountShards(shardCount)
		refusal = c.CheckUsage(usage)
	}
	if refusal != nil {
		c.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
		return nil
	}
	sink := &filterSink{connection: c, id: request.ID, pattern: string(request.Filter), cursorCount: usage.CursorCount}
	subscription, failure := c.gateway.Filters.Subscribe(sink, string(c.AppendPrincipal(nil)), &request)
	if failure != nil {
		c.sendSubscribeFailure(request.ID, failure.Status, failure.Detail)
	} else {
		sink.subscription, filters.byID[request.ID] = subscription, sink
		sink.addUsage(1)
		if c.acceptsMergedGaps {
			subscription.SendGapReceipts()
		}
	}
	return nil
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

func (f *filterSet) unsubscribe(id uint32) {
	if f != nil && f.byID[id] != nil {
		if sink := f.byID[id]; sink.group != nil {
			sink.group.close()
		} else {
			sink.subscription.Close()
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
		if sink := f.byID[id]; !identity.CanFilter([]byte(sink.pattern)) || sink.group != nil && !identity.CanJoinGroup([]byte(sink.group.name)) {
			sink.HandleFilterFailure(&filterfeed.RequestError{Status: wire.StatusForbidden, Detail: "the new token does not permit the filter or its group"})
		}
	}
}

func (f *filterSet) resume() {
	if f == nil {
		return
	}
	// A member sends at once, and may block again.
	for range f.blocked.Len() {
		if sink := f.blocked.Pop(); sink.group != nil {
			sink.group.resume()
		} else {
			sink.subscription.Resume()
		}
	}
}

// filterSink writes the frames of one filter subscription.
type filterSink struct {
	connection *connection
	// Exactly one of subscription and group is set.
	subscription *filterfeed.Subscription
	group        *memberSink
	id           uint32
	pattern      string
	cursorCount  int
}

func (k *filterSink) addUsage(sign int) {
	k.connection.filters.cursorCount += sign * k.cursorCount
	k.connection.nameBytes += sign * len(k.pattern)
}

func (k *filterSink) checkCapacity() bool {
	c := k.connection
	hasCapacity := c.CanDeliver(c.subscriber.CountSubscriptions() + filterQueueShareCount)
	if !hasCapacity {
		c.filters.blocked.Push(k)
	}
	return hasCapacity
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *filterSink) HandleFilterMessage(message wire.FilterMessage) bool {
	if !k.checkCapacity() {
		return false
	}
	c, content := k.connection, message.Content
	message.ID, message.Content = k.id, nil
	buffer := c.BeginDelivery(len(message.Topic), len(content))
	c.FinishDelivery(wire.ExtendFrame(message.Append(buffer), len(buffer), len(content)), content)
	c.CountDelivery(len(content), func() string { return string(message.Topic) })
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *filterSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind != wire.ProgressConfirmation && !k.checkCapacity() {
		return false
	}
	if progress.Kind != wire.ProgressGap || progress.Gap == wire.GapNoCheckpoint || k.connection.acceptsMergedGaps {
		k.sendProgress(&progress)
		return true
	}
	// The client would tell its application of only one of the shards.
	for span := range progress.Spans.All() {
		k.sendProgress(&wire.FilterProgress{Kind: wire.ProgressGap, Gap: progress.Gap, Spans: wire.Spans(nil).Add(span)})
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
