package filterfeed

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

type feedKey struct {
	filter    string
	partition wire.Partition
	// selectionID is 0 except in the feed of a SubscribeSelected.
	selectionID uint64
}

// feedShard is one shard of a feed. It is packed because a feed has one for every shard.
type feedShard struct {
	// source is the broker that was asked for the shard, or nil.
	source link.Session
	// offset and generation are the furthest cursor that any source has reported.
	offset     uint64
	generation wire.Generation
	isOpen     bool
}

func (s *feedShard) getHead() wire.ShardCursor {
	return wire.ShardCursor{Generation: s.generation, Offset: s.offset}
}

type feed struct {
	feedKey
	tier        *Feeds
	id          uint32
	indexInTier int
	// shards is indexed by wire.Partition.GetShardIndex.
	shards []feedShard
	// unknownHeadCount is the number of shards that no source has reported.
	unknownHeadCount int
	// subscriptions keeps closed ones until reconcile, so that a sink may close one during a delivery.
	subscriptions    []*Subscription
	liveMessageCount uint64
	sweeper          sweeper
	// retryAt is the time of the latest timer that reopens closed shards.
	retryAt   time.Duration
	isChanged bool
	// wasRequested is set once a broker has been asked for the feed, and has not refused it.
	wasRequested bool
}

func (feeds *Feeds) findOrCreateFeed(key feedKey) *feed {
	if f := feeds.feedsByKey[key]; f != nil {
		return f
	}
	feeds.lastFeedID++
	for feeds.feedsByID[feeds.lastFeedID] != nil {
		feeds.lastFeedID++
	}
	count := key.partition.CountShards(feeds.shardCount)
	f := &feed{feedKey: key, tier: feeds, id: feeds.lastFeedID, indexInTier: len(feeds.feeds), shards: make([]feedShard, count), unknownHeadCount: count}
	f.sweeper.job = stream.Job{Class: stream.FanOut, RunStep: f.runSweepStep}
	feeds.feeds, feeds.feedsByKey[key], feeds.feedsByID[f.id] = append(feeds.feeds, f), f, f
	return f
}

func (feeds *Feeds) removeFeed(f *feed) {
	lastIndex := len(feeds.feeds) - 1
	feeds.feeds[f.indexInTier] = feeds.feeds[lastIndex]
	feeds.feeds[f.indexInTier].indexInTier = f.indexInTier
	feeds.feeds = slices.Delete(feeds.feeds, lastIndex, lastIndex+1)
	delete(feeds.feedsByKey, f.feedKey)
	delete(feeds.feedsByID, f.id)
}

func (f *feed) markChanged() {
	if !f.isChanged && f.tier.feedsByID[f.id] == f {
		f.isChanged = true
		f.tier.changedFeeds.Push(f)
	}
}

// reconcile gives each shard a suitable source, or none if no subscription is left, with one frame
// per broker.
func (f *feed) reconcile() {
	f.isChanged = false
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *Subscription) bool { return s.isClosed })
	var peers []link.Session
	updates := make(map[link.Session]*wire.UpdateFilterFeed)
	getUpdate := func(peer link.Session) *wire.UpdateFilterFeed {
		if updates[peer] == nil {
			peers, updates[peer] = append(peers, peer), &wire.UpdateFilterFeed{ID: f.id, Filter: []byte(f.filter)}
		}
		return updates[peer]
	}
	for index := range f.shards {
		shard, span := &f.shards[index], wire.Span{Shard: f.partition.GetShard(index)}
		var source link.Session
		if f.needsShard(index) {
			source = f.tier.reader.GetSource(span.Shard)
		}
		if source == shard.source {
			continue
		}
		if shard.source != nil && !shard.source.IsClosed() {
			update := getUpdate(shard.source)
			update.Removed = update.Removed.Add(span)
		}
		shard.source, shard.isOpen = source, false
		if source != nil {
			update := getUpdate(source)
			update.Added = update.Added.Add(span)
		}
	}
	for _, peer := range peers {
		f.sendUpdate(peer, updates[peer])
	}
	f.wasRequested = f.wasRequested || len(peers) > 0
	if len(f.subscriptions) == 0 {
		f.tier.removeFeed(f)
	}
	f.confirmSubscriptions()
}

func (f *feed) confirmSubscriptions() {
	if f.unknownHeadCount == 0 {
		for _, s := range f.subscriptions {
			s.confirm()
		}
	}
}

// recordSpan updates the head of a span's shard and returns the shard's index.
func (f *feed) recordSpan(span wire.Span) (index int, err error) {
	if int(span.Shard) >= f.tier.shardCount || !f.partition.Contains(span.Shard) {
		return 0, fmt.Errorf("%w filter feed: shard %d is not in partition %d of %d", wire.ErrMalformed, span.Shard, f.partition.Index, f.partition.Count)
	}
	index = f.partition.GetShardIndex(span.Shard)
	if shard := &f.shards[index]; span.Generation != 0 && shard.getHead().Compare(span.GetEnd()) < 0 {
		if shard.generation == 0 {
			f.unknownHeadCount--
		}
		shard.generation, shard.offset = span.Generation, span.EndOffset
	}
	return index, nil
}

func (feeds *Feeds) handleMessage(_ link.Session, body []byte) error {
	message := &feeds.message
	if err := message.Decode(body); err != nil {
		return err
	}
	f := feeds.feedsByID[message.ID]
	if f == nil {
		return nil
	}
	if _, err := f.recordSpan(message.Span); err != nil {
		return err
	}
	f.liveMessageCount++
	if f.liveMessageCount%latencySampleInterval == 0 {
		feeds.statistics.DeliveryLatency.Observe(time.Duration(feeds.clock.UnixMicro-wire.ReadTimestamp(message.Content)) * time.Microsecond)
	}
	if f.needsSweep() {
		f.scheduleSweep(message)
		return nil
	}
	for _, s := range f.subscriptions {
		s.receiveMessage(message)
	}
	return nil
}

func (feeds *Feeds) handleProgress(peer link.Session, body []byte) error {
	var progress wire.FilterProgress
	if err := progress.Decode(body); err != nil {
		return err
	}
	f := feeds.feedsByID[progress.ID]
	if f == nil {
		return nil
	}
	for span := range progress.Spans.All() {
		index, err := f.recordSpan(span)
		if err != nil {
			return err
		}
		if shard := &f.shards[index]; shard.source == peer {
			shard.isOpen = progress.Kind != wire.ProgressClosure
			if !shard.isOpen {
				f.handleClosure(span.Shard, shard)
			}
		}
	}
	if f.needsSweep() {
		f.scheduleSweep(&wire.FilterProgress{Spans: progress.Spans})
	} else {
		for _, s := range f.subscriptions {
			s.receiveWatermarks(progress.Spans)
		}
	}
	f.confirmSubscriptions()
	return nil
}

func (f *feed) handleClosure(id wire.ShardID, shard *feedShard) {
	// The closure may be older than a later request to the same broker, which must not stay open.
	shard.source.Send(&wire.UpdateFilterFeed{ID: f.id, Removed: wire.Spans(nil).Add(wire.Span{Shard: id})})
	t := f.tier
	delay := t.reader.NoteRefusal(id, shard.source, t.routes.GetLeader(id) == nil)
	shard.source = nil
	t.scheduleSettling(id, delay+reader.SettleDelay)
	// One timer serves the feed's shards, so it is at the earliest of their delays.
	if retryAt := t.clock.Now + delay; f.retryAt <= t.clock.Now || retryAt < f.retryAt {
		f.retryAt = retryAt
		t.schedule(delay, f.markChanged)
	}
}

// scheduleSettling returns a shard's feeds to its best broker, unless another closure comes within delay.
func (feeds *Feeds) scheduleSettling(id wire.ShardID, delay time.Duration) {
	_, hasTimer := feeds.settleAt[id]
	feeds.settleAt[id] = feeds.clock.Now + delay
	if !hasTimer {
		feeds.schedule(delay, func() { feeds.settleShard(id) })
	}
}

func (feeds *Feeds) settleShard(id wire.ShardID) {
	if remaining := feeds.settleAt[id] - feeds.clock.Now; remaining > 0 {
		feeds.schedule(remaining, func() { feeds.settleShard(id) })
		return
	}
	delete(feeds.settleAt, id)
	if feeds.routes.GetLeader(id) != nil {
		feeds.reader.Settle(id)
		feeds.hasRouteChanged = true
	}
}
