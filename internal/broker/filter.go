package broker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// A cursor lags by up to one watermark interval. That is 1% of the retention window, within these
	// bounds, because messages are kept for at least 101% of it.
	minWatermarkInterval = 20 * time.Millisecond
	maxWatermarkInterval = 5 * time.Second
	watermarksPerPoll    = 16

	// These estimate a feed with its nodes in the trie, besides its filter, and each of its shards.
	filterFeedBytes  = 640
	filterShardBytes = 24
)

type filterFeedKey struct {
	peer link.Session
	id   uint32
}

// filterFeed is one session's feed of one filter.
type filterFeed struct {
	filterFeedKey
	filter string
	// account is the key under which the ledger has the feed's bytes.
	account fairshare.Key
	// shards is sorted by ID. It is empty once the feed is removed.
	shards      []filterShard
	watermarkAt time.Duration
}

type filterShard struct {
	shard *shard
	// sentOffset is the end of the last span that was sent.
	sentOffset uint64
}

type filterTable struct {
	trie  filter.Trie[*filterFeed]
	costs filter.CostAccount[fairshare.Key]
	byKey map[filterFeedKey]*filterFeed
	// feeds is in order of watermarkAt, and drops a removed feed at its turn.
	feeds fifo.Queue[*filterFeed]
	// These are scratch space.
	matches []*filterFeed
	spans   wire.Spans
	frames  []byte
}

func (b *Broker) registerFilterHandlers() {
	b.filters.byKey = make(map[filterFeedKey]*filterFeed)
	b.links.Handle(wire.TypeUpdateFilterFeed, b.handleUpdateFilterFeed)
	b.links.Handle(wire.TypeChargedFilterFeed, b.handleChargedFilterFeed)
	b.links.Handle(wire.TypeScan, b.handleScan)
	b.links.Handle(wire.TypeOrderedScan, b.handleOrderedScan)
}

func (f *filterFeed) countBytes() int64 { return int64(filterFeedBytes + 2*len(f.filter)) }

func (f *filterFeed) findShard(id wire.ShardID) (index int, found bool) {
	return slices.BinarySearchFunc(f.shards, id, func(entry filterShard, id wire.ShardID) int { return cmp.Compare(entry.shard.id, id) })
}

func (f *filterFeed) sendProgress(kind wire.ProgressKind, spans wire.Spans) {
	if len(spans) > 0 {
		frame := wire.FilterProgress{ID: f.id, Kind: kind, Spans: spans}
		f.peer.Commit(frame.Append(f.peer.Buffer(len(spans))), stream.Immediate)
	}
}

// takeSpan returns the span from what was last sent to endOffset.
func (e *filterShard) takeSpan(endOffset uint64) wire.Span {
	span := wire.Span{Shard: e.shard.id, Generation: e.shard.generation, StartOffset: e.sentOffset, EndOffset: endOffset}
	e.sentOffset = endOffset
	return span
}

func (s *shard) getHeadSpan() wire.Span {
	return wire.MakeEmptySpan(s.id, wire.ShardCursor{Generation: s.generation, Offset: s.state.GetEndOffset()})
}

// sendToFilters is called only for a shard that has filter feeds.
func (s *shard) sendToFilters(message *topic.Message) {
	b := s.broker
	b.filters.matches = b.filters.trie.AppendMatches(b.filters.matches[:0], message.Topic)
	for _, f := range b.filters.matches {
		index, found := f.findShard(s.id)
		if !found {
			continue
		}
		// Each matching feed gets a copy, so the limit is checked before it and not after.
		if f.peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes {
			s.closeFilterFeed(f)
			continue
		}
		frame := wire.FilterMessage{
			ID: f.id, Span: f.shards[index].takeSpan(message.EndOffset), Position: message.Position, Topic: message.Topic, Content: message.Content,
		}
		f.peer.Commit(frame.Append(f.peer.Buffer(len(message.Topic)+len(message.Content))), stream.Immediate)
	}
}

func (b *Broker) handleUpdateFilterFeed(peer link.Session, body []byte) error {
	var request wire.UpdateFilterFeed
	if err := request.Decode(body); err != nil {
		return err
	}
	return b.updateFilterFeed(peer, &wire.ChargedFilterFeed{Update: request})
}

func (b *Broker) handleChargedFilterFeed(peer link.Session, body []byte) error {
	var request wire.ChargedFilterFeed
	if err := request.Decode(body); err != nil {
		return err
	}
	return b.updateFilterFeed(peer, &request)
}

func (b *Broker) updateFilterFeed(peer link.Session, charged *wire.ChargedFilterFeed) error {
	request := &charged.Update
	key := filterFeedKey{peer, request.ID}
	f := b.filters.byKey[key]
	if f != nil {
		for span := range request.Removed.All() {
			b.removeFilterShard(f, span.Shard)
		}
	}
	if len(request.Added) == 0 {
		return nil
	}
	if f == nil || len(f.shards) == 0 {
		f = &filterFeed{filterFeedKey: key, filter: string(request.Filter), account: findFilterAccount(charged.Principal)}
		if refused := b.admitFilterFeed(f, charged); refused.status != wire.StatusAcknowledged {
			peer.Send(&wire.FilterRefusal{ID: f.id, Status: refused.status, Principal: charged.Principal, Detail: string(refused.detail), Spans: request.Added})
			return nil
		}
	}
	if err := filter.Validate(f.filter); err != nil {
		return err
	}
	var opened, refused wire.Spans
	for span := range request.Added.All() {
		if int(span.Shard) >= len(b.shards) {
			return fmt.Errorf("%w filter feed: shard is %d, expected one below %d", wire.ErrMalformed, span.Shard, len(b.shards))
		}
		switch s := b.shards[span.Shard]; {
		case s == nil || !s.group.HasState():
			refused = refused.Add(wire.Span{Shard: span.Shard})
		case !s.isLive() || b.isReserveExhausted() || peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes/openBacklogDivisor:
			refused = refused.Add(s.getHeadSpan())
		default:
			s.addToFilterFeed(f)
			opened = opened.Add(s.getHeadSpan())
		}
	}
	f.sendProgress(wire.ProgressWatermark, opened)
	f.sendProgress(wire.ProgressClosure, refused)
	return nil
}

func (s *shard) addToFilterFeed(f *filterFeed) {
	b := s.broker
	if len(f.shards) == 0 {
		b.filters.byKey[f.filterFeedKey] = f
		b.filters.trie.Add(f.filter, f)
		b.filters.costs.CountFilter(f.account, f.filter, 1)
		b.chargeFilterFeed(f, f.countBytes())
		b.scheduleWatermark(f)
	}
	if index, found := f.findShard(s.id); !found {
		f.shards = slices.Insert(f.shards, index, filterShard{shard: s, sentOffset: s.state.GetEndOffset()})
		s.filterFeedCount++
		b.chargeFilterFeed(f, filterShardBytes)
		s.updateReaders()
	}
}

// removeFilterShard reports whether the feed had the shard.
func (b *Broker) removeFilterShard(f *filterFeed, id wire.ShardID) bool {
	index, found := f.findShard(id)
	if !found {
		return false
	}
	s := f.shards[index].shard
	if s.filterFeedCount == 0 {
		invariant.Panicf("shard %d loses a filter feed, and has none", s.id)
	}
	s.filterFeedCount--
	b.chargeFilterFeed(f, -filterShardBytes)
	s.updateReaders()
	f.shards = slices.Delete(f.shards, index, index+1)
	if len(f.shards) == 0 {
		f.shards = nil
		delete(b.filters.byKey, f.filterFeedKey)
		b.filters.trie.Remove(f.filter, f)
		b.filters.costs.CountFilter(f.account, f.filter, -1)
		b.chargeFilterFeed(f, -f.countBytes())
	}
	return true
}

func (s *shard) closeFilterFeed(f *filterFeed) {
	if b := s.broker; b.removeFilterShard(f, s.id) {
		b.filters.spans = b.filters.spans[:0].Add(wire.Span{Shard: s.id})
		f.sendProgress(wire.ProgressClosure, b.filters.spans)
	}
}

func (s *shard) closeFilterFeeds() {
	feeds := &s.broker.filters.feeds
	for index := 0; s.filterFeedCount > 0 && index < feeds.Len(); index++ {
		s.closeFilterFeed(feeds.Get(index))
	}
}

func (b *Broker) scheduleWatermark(f *filterFeed) {
	f.watermarkAt = b.clock.Now + min(max(b.cluster.Retention/100, minWatermarkInterval), maxWatermarkInterval)
	b.filters.feeds.Push(f)
}

// sendWatermarks also removes the feeds of closed sessions. It returns the next deadline.
func (b *Broker) sendWatermarks() time.Duration {
	table := &b.filters
	for count := 0; table.feeds.Len() > 0; count++ {
		if dueAt := table.feeds.Get(0).watermarkAt; dueAt > b.clock.Now || count == watermarksPerPoll {
			return dueAt
		}
		f := table.feeds.Pop()
		for f.peer.IsClosed() && len(f.shards) > 0 {
			b.removeFilterShard(f, f.shards[len(f.shards)-1].shard.id)
		}
		table.spans = table.spans[:0]
		for index := range f.shards {
			if entry := &f.shards[index]; entry.sentOffset < entry.shard.state.GetEndOffset() {
				table.spans = table.spans.Add(entry.takeSpan(entry.shard.state.GetEndOffset()))
			}
		}
		f.sendProgress(wire.ProgressWatermark, table.spans)
		if len(f.shards) > 0 {
			b.scheduleWatermark(f)
		}
	}
	return stream.Never
}
