package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A cursor lags by up to one watermark interval. That is 1% of the retention window, within these
// bounds, because messages are kept for at least 101% of it.
const (
	minWatermarkInterval = 20 * time.Millisecond
	maxWatermarkInterval = 5 * time.Second
)

// closeFilterFeeds stops the shard's messages at once, and leaves the closures to progressJob. So a feed gets one
// frame for all shards that have closed before its turn.
func (s *shard) closeFilterFeeds() {
	if s.filterFeedCount == 0 {
		return
	}
	table := &s.broker.filters
	table.epochs[s.id] = max(table.epochs[s.id]+1, removedEpoch+1)
	s.addFilterFeedCount(-s.filterFeedCount)
	s.broker.scheduleFeedPass()
}

func (b *Broker) scheduleFeedPass() {
	b.filters.needsPass = true
	b.network.Schedule(&b.filters.progressJob)
}

func (b *Broker) scheduleWatermark(f *filterFeed) {
	f.watermarkAt = b.clock.Now + min(max(b.cluster.Retention/100, minWatermarkInterval), maxWatermarkInterval)
	b.filters.feeds.Push(f)
}

func (t *filterTable) getWatermarkDeadline() time.Duration {
	if t.feeds.Len() == 0 {
		return stream.Never
	}
	return t.feeds.Get(0).watermarkAt
}

// startWatermarks schedules progressJob if a watermark is due, and otherwise returns the time at which one is.
func (b *Broker) startWatermarks() time.Duration {
	if len(b.filters.deferringShards) > 0 {
		b.checkDeferringShards()
	}
	if deadline := b.filters.getWatermarkDeadline(); deadline > b.clock.Now {
		return deadline
	}
	b.network.Schedule(&b.filters.progressJob)
	return stream.Never
}

// runProgressStep gives closures precedence, since their feeds deliver nothing until they are opened again.
func (b *Broker) runProgressStep() (hasMoreWork bool) {
	table := &b.filters
	if len(table.unvisited) == 0 && table.needsPass {
		table.needsPass, table.unvisited = false, make([]*filterFeed, table.feeds.Len())
		for index := range table.unvisited {
			table.unvisited[index] = table.feeds.Get(index)
		}
	}
	switch {
	case len(table.unvisited) > 0:
		b.answerDeferredShards(table.unvisited[0], true)
		b.sendClosures(table.unvisited[0])
		table.unvisited[0], table.unvisited = nil, table.unvisited[1:]
	case table.getWatermarkDeadline() <= b.clock.Now:
		b.sendWatermark(table.feeds.Pop())
	default:
		table.unvisited = nil
		return false
	}
	return true
}

func (b *Broker) sendClosures(f *filterFeed) {
	table := &b.filters
	table.spans = table.spans[:0]
	for index := range f.shards {
		if entry := &f.shards[index]; entry.epoch != removedEpoch && !entry.isDeferred && !table.isOpen(entry) {
			entry.epoch, table.spans = removedEpoch, table.spans.Add(wire.Span{Shard: entry.id})
		}
	}
	if len(table.spans) > 0 {
		f.sendProgress(wire.ProgressClosure, table.spans)
		b.compactFilterFeed(f)
	}
}

// sendWatermark also removes the feed of a closed session.
func (b *Broker) sendWatermark(f *filterFeed) {
	table, isClosed := &b.filters, f.peer.IsClosed()
	table.spans = table.spans[:0]
	for index := range f.shards {
		entry := &f.shards[index]
		if isClosed {
			b.removeFilterShard(entry)
		} else if s := b.shards[entry.id]; table.isOpen(entry) && entry.sentOffset < s.state.GetEndOffset() {
			table.spans = table.spans.Add(entry.takeSpan(s.generation, s.state.GetEndOffset()))
		}
	}
	f.sendProgress(wire.ProgressWatermark, table.spans)
	b.answerDeferredShards(f, false)
	b.compactFilterFeed(f)
	if len(f.shards) > 0 {
		b.scheduleWatermark(f)
	}
}
