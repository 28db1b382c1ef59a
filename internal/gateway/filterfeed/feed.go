package filterfeed

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A step of reconcileJob is measured in the shards that it requests, since their work on the brokers and their answers
// take most of the time. A saturated loop has one step per iteration, and a group's member moves few shards.
const (
	maxReconcileStepCost = 4096
	minReconcileCost     = 128
)

type feedKey struct {
	filter    string
	partition wire.Partition
	// selectionID is 0 except in the feed of a SubscribeSelected.
	selectionID uint64
}

// feedShard is one shard of a feed. It has no pointer, since a node may have millions.
type feedShard struct {
	// offset, in generation, is the furthest cursor that any source has reported.
	offset uint64
	// quietOffset starts the range up to offset in which the sources have reported no match.
	quietOffset uint64
	generation  wire.Generation
	// source is the broker that was asked for the shard, or noSource.
	source sourceID
	isOpen bool
	// isSuspended is the result of feed.shouldSuspend at the last reconcile.
	isSuspended bool
}

func (s *feedShard) getHead() wire.ShardCursor {
	return wire.ShardCursor{Generation: s.generation, Offset: s.offset}
}

// recordQuietSpan takes a span without a match.
func (s *feedShard) recordQuietSpan(span wire.Span) {
	switch head := s.getHead(); {
	case head.Compare(span.GetStart()) < 0 && head.Compare(span.GetEnd()) < 0:
		s.generation, s.quietOffset, s.offset = span.Generation, span.StartOffset, span.EndOffset
	case span.Generation == s.generation && span.EndOffset >= s.quietOffset:
		s.quietOffset, s.offset = min(s.quietOffset, span.StartOffset), max(s.offset, span.EndOffset)
	}
}

type feed struct {
	feedKey
	tier *Feeds
	id   uint32
	// indexInList is the feed's index in the result of getList.
	indexInList int
	// shards is indexed by wire.Partition.GetShardIndex.
	shards []feedShard
	// unknownHeadCount is the number of shards that no source has reported.
	unknownHeadCount int
	// subscriptions keeps closed ones until reconcile, so that a sink may close one during a delivery.
	subscriptions    []*Subscription
	liveMessageCount uint64
	// scannedBytes is the sum of the subscriptions' results.
	liveBytes, scannedBytes uint64
	suspension              suspensionState
	sweeper                 sweeper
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
	f := &feed{
		feedKey: key, tier: feeds, id: feeds.lastFeedID, shards: make([]feedShard, count), unknownHeadCount: count,
	}
	f.sweeper.job = stream.Job{Class: stream.FanOut, RunStep: f.runSweepStep}
	list := f.getList()
	f.indexInList, *list = len(*list), append(*list, f)
	feeds.feedsByKey[key], feeds.feedsByID[f.id] = f, f
	return f
}

// getList returns the list through which a change of a source finds the feed.
func (f *feed) getList() *[]*feed {
	if len(f.shards) == 1 {
		return &f.tier.shards[f.partition.GetShard(0)].narrowFeeds
	}
	return &f.tier.wideFeeds
}

func (feeds *Feeds) removeFeed(f *feed) {
	list := f.getList()
	lastIndex := len(*list) - 1
	moved := (*list)[lastIndex]
	(*list)[f.indexInList], moved.indexInList = moved, f.indexInList
	*list = slices.Delete(*list, lastIndex, lastIndex+1)
	delete(feeds.feedsByKey, f.feedKey)
	delete(feeds.feedsByID, f.id)
}

func (f *feed) markChanged() {
	if !f.isChanged && f.tier.feedsByID[f.id] == f {
		f.isChanged = true
		f.tier.changedFeeds.Push(f)
		f.tier.network.Schedule(&f.tier.reconcileJob)
	}
}

func (feeds *Feeds) runReconcileStep() (hasMoreWork bool) {
	for cost := 0; cost < maxReconcileStepCost && feeds.changedFeeds.Len() > 0; {
		cost += max(feeds.changedFeeds.Pop().reconcile(), minReconcileCost)
	}
	return feeds.changedFeeds.Len() > 0
}

// reconcile gives each shard a suitable source, or none if no subscription is left, with one frame
// per broker. It returns the number of shards whose source has changed.
func (f *feed) reconcile() (changedCount int) {
	f.isChanged = false
	f.subscriptions = slices.DeleteFunc(f.subscriptions, func(s *Subscription) bool { return s.isClosed })
	t := f.tier
	for index := range f.shards {
		shard, span := &f.shards[index], wire.Span{Shard: f.partition.GetShard(index)}
		expected, keptSources := noSource, []sourceID(nil)
		shard.isSuspended = f.shouldSuspend(index)
		if state := &t.shards[span.Shard]; f.needsShard(index) {
			expected, keptSources = state.source, state.keptSources
		}
		if expected == shard.source || slices.Contains(keptSources, shard.source) {
			continue
		}
		if update := t.sources.prepareUpdate(shard.source); update != nil {
			update.Removed = update.Removed.Add(span)
		}
		shard.source, shard.isOpen = expected, false
		changedCount++
		if update := t.sources.prepareUpdate(expected); update != nil {
			update.Added = update.Added.Add(f.makeAddedSpan(index))
		}
	}
	f.wasRequested = t.sources.sendUpdates(f) || f.wasRequested
	if len(f.subscriptions) == 0 {
		f.tier.removeFeed(f)
	}
	f.confirmSubscriptions()
	return changedCount
}

func (f *feed) confirmSubscriptions() {
	if f.unknownHeadCount == 0 {
		for _, s := range f.subscriptions {
			s.confirm()
		}
	}
}

// recordSpan updates the head of a shard by a span without a match, and returns the shard's index.
func (f *feed) recordSpan(span wire.Span) (index int, err error) {
	if int(span.Shard) >= f.tier.shardCount || !f.partition.Contains(span.Shard) {
		return 0, fmt.Errorf("%w filter feed: shard %d is not in partition %d of %d", wire.ErrMalformed, span.Shard, f.partition.Index, f.partition.Count)
	}
	index = f.partition.GetShardIndex(span.Shard)
	if shard := &f.shards[index]; span.Generation != 0 {
		if shard.generation == 0 {
			f.unknownHeadCount--
		}
		shard.recordQuietSpan(span)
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
	if _, err := f.recordSpan(wire.MakeEmptySpan(message.Span.Shard, message.Span.GetEnd())); err != nil {
		return err
	}
	f.liveMessageCount++
	f.liveBytes += uint64(len(body))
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
	if err := progress.DecodeInto(body, &feeds.unpackedSpans); err != nil {
		return err
	}
	f := feeds.feedsByID[progress.ID]
	if f == nil {
		return nil
	}
	if progress.Kind == wire.ProgressRestart {
		return f.handleRestarts(progress.Spans)
	}
	source, closed := feeds.sources.findID(peer), wire.Spans(nil)
	for span := range progress.Spans.All() {
		index, err := f.recordSpan(span)
		if err != nil {
			return err
		}
		if shard := &f.shards[index]; shard.source == source {
			shard.isOpen = progress.Kind != wire.ProgressClosure
			if !shard.isOpen {
				shard.source, closed = noSource, closed.Add(wire.Span{Shard: span.Shard})
			}
		}
	}
	if len(closed) > 0 {
		f.handleClosures(peer, closed)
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

// handleClosures schedules the next request for the shards that their source has closed.
func (f *feed) handleClosures(source link.Session, closed wire.Spans) {
	// The closure may be older than a later request to the same broker, which must not stay open.
	source.Send(&wire.UpdateFilterFeed{ID: f.id, Removed: closed})
	t, retryAt := f.tier, stream.Never
	for span := range closed.All() {
		retryAt = min(retryAt, t.recordClosure(span.Shard, source))
	}
	// One timer serves the feed's shards, so it is at the earliest of their times.
	if f.retryAt <= t.clock.Now || retryAt < f.retryAt {
		f.retryAt = retryAt
		t.timers.Add(retryAt, f.markChanged)
	}
}
