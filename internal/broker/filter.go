package broker

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// These estimate a feed with its nodes in the trie, besides its filter, and each of its shards.
	filterFeedBytes  = 640
	filterShardBytes = 16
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
	// shards is sorted by ID. The feed is in the table from its first shard until compactFilterFeed finds none.
	shards []filterShard
	// chargedBytes is 0 unless the feed is in the table.
	chargedBytes int64
	watermarkAt  time.Duration
	// isWide means that no shard key confines the filter. wideCost is the feed's part of filterTable.wideCost.
	isWide   bool
	wideCost int
	// isPacked is that of the feed's first request.
	isPacked bool
}

// filterShard is one shard of a feed. It has no pointer, since a broker may have millions. It is in one of four
// states:
//
//   - Open: epoch is the shard's in filterTable.epochs, and the entry counts in shard.filterFeedCount.
//   - Closed: the shard's epoch has risen, and the gateway has yet to be told.
//   - Deferred: the request has no answer yet, and sentOffset is that of its cursor (filter_restart.go).
//   - Removed: epoch is removedEpoch.
type filterShard struct {
	// sentOffset is the end of the last span that was sent.
	sentOffset uint64
	epoch      uint32
	id         wire.ShardID
	isDeferred bool
}

const removedEpoch = 0

type filterTable struct {
	trie  filter.Trie[*filterFeed]
	costs filter.CostAccount[fairshare.Key]
	byKey map[filterFeedKey]*filterFeed
	// epochs is indexed by shard ID. An increment closes all feeds of that shard in constant time.
	epochs []uint32
	// feeds is in order of watermarkAt, and drops a removed feed at its turn.
	feeds fifo.Queue[*filterFeed]
	// progressJob sends the closures and the watermarks, for one feed per step.
	progressJob stream.Job
	// unvisited is the rest of the current pass that sends closures and deferred answers. needsPass starts another
	// after it.
	unvisited []*filterFeed
	needsPass bool
	// deferringShards are those with hasDeferredFeeds.
	deferringShards []*shard
	scans           scanQueue
	// wideCost is limited by maxWideFeedCost, and the gateways know announcedLimit.
	wideCost       int
	announcedLimit wire.WideFilterLimit
	// gatewayLossEndsAt is the end of wire.WideFilterLimit.HasLostGateway.
	gatewayLossEndsAt time.Duration
	// These are scratch space.
	matches                        []*filterFeed
	entries                        []filterShard
	spans, restarts, unpackedSpans wire.Spans
	frames                         []byte
}

func (b *Broker) registerFilterHandlers() {
	b.filters.byKey = make(map[filterFeedKey]*filterFeed)
	b.filters.epochs = slices.Repeat([]uint32{removedEpoch + 1}, len(b.shards))
	b.filters.progressJob = stream.Job{Class: stream.CatchUp, RunStep: b.runProgressStep}
	b.filters.scans.job = stream.Job{Class: stream.CatchUp, RunStep: b.runScanStep}
	b.links.Handle(wire.TypeUpdateFilterFeed, b.handleUpdateFilterFeed)
	b.links.Handle(wire.TypeChargedFilterFeed, b.handleChargedFilterFeed)
	b.links.Handle(wire.TypeGatewayDrain, b.handleGatewayDrain)
	b.registerScanHandlers()
}

func (f *filterFeed) countBytes() int64 { return int64(filterFeedBytes + 2*len(f.filter)) }

// estimateFilterShardIndex needs at least one entry.
func estimateFilterShardIndex(shards []filterShard, id wire.ShardID, shardCount int) int {
	return min(int(id)*len(shards)/shardCount, len(shards)-1)
}

// findFilterShard returns nil if shards has no entry for id. The IDs are spread evenly below shardCount, so a search
// that starts at the expected index reads a few adjacent cache lines, and a binary search one for each step.
func findFilterShard(shards []filterShard, id wire.ShardID, shardCount int) *filterShard {
	if len(shards) == 0 {
		return nil
	}
	start := estimateFilterShardIndex(shards, id, shardCount)
	end := start + 1
	for step := 1; start > 0 && shards[start].id > id; step *= 2 {
		start, end = max(start-step, 0), start
	}
	for step := 1; end < len(shards) && shards[end-1].id < id; step *= 2 {
		start, end = end, min(end+step, len(shards))
	}
	shards = shards[start:end]
	index := sort.Search(len(shards), func(index int) bool { return shards[index].id >= id })
	if index < len(shards) && shards[index].id == id {
		return &shards[index]
	}
	return nil
}

// isOpen accepts a nil entry.
func (t *filterTable) isOpen(entry *filterShard) bool {
	return entry != nil && entry.epoch == t.epochs[entry.id] && !entry.isDeferred
}

func (f *filterFeed) sendProgress(kind wire.ProgressKind, spans wire.Spans) {
	if len(spans) > 0 {
		frame := wire.FilterProgress{ID: f.id, Kind: kind, Spans: spans, IsPacked: f.isPacked}
		f.peer.Commit(frame.Append(f.peer.Buffer(len(spans))), stream.Immediate)
	}
}

// takeSpan returns the span from what was last sent to endOffset.
func (e *filterShard) takeSpan(generation wire.Generation, endOffset uint64) wire.Span {
	span := wire.Span{Shard: e.id, Generation: generation, StartOffset: e.sentOffset, EndOffset: endOffset}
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
		if len(f.shards) > 0 {
			prefetch.Value(&f.shards[estimateFilterShardIndex(f.shards, s.id, len(b.shards))])
		}
	}
	for _, f := range b.filters.matches {
		entry := findFilterShard(f.shards, s.id, len(b.shards))
		if !b.filters.isOpen(entry) {
			continue
		}
		// Each matching feed gets a copy, so the limit is checked before it and not after.
		if f.peer.CountQueuedBytes() > b.backlog.gatewayLimitBytes {
			b.removeFilterShard(entry)
			b.filters.spans = b.filters.spans[:0].Add(wire.Span{Shard: s.id})
			f.sendProgress(wire.ProgressClosure, b.filters.spans)
			continue
		}
		frame := wire.FilterMessage{
			ID: f.id, Span: entry.takeSpan(s.generation, message.EndOffset),
			Position: message.Position, Topic: message.Topic, Content: message.Content,
		}
		f.peer.Commit(frame.Append(f.peer.Buffer(len(message.Topic)+len(message.Content))), stream.Immediate)
	}
}

func (b *Broker) handleUpdateFilterFeed(peer link.Session, body []byte) error {
	var request wire.UpdateFilterFeed
	if err := request.DecodeInto(body, &b.filters.unpackedSpans); err != nil {
		return err
	}
	return b.updateFilterFeed(peer, &wire.ChargedFilterFeed{Update: request})
}

func (b *Broker) handleChargedFilterFeed(peer link.Session, body []byte) error {
	var request wire.ChargedFilterFeed
	if err := request.DecodeInto(body, &b.filters.unpackedSpans); err != nil {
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
			b.removeFilterShard(findFilterShard(f.shards, span.Shard, len(b.shards)))
		}
		b.compactFilterFeed(f)
	}
	if len(request.Added) == 0 {
		return nil
	}
	if f == nil || len(f.shards) == 0 {
		f = &filterFeed{filterFeedKey: key, filter: string(request.Filter), account: findFilterAccount(charged.Principal)}
		_, isConfined := b.cluster.FindFilterShard(request.Filter)
		f.isWide, f.isPacked = !isConfined, request.IsPacked
		if refused := b.admitFilterFeed(f, charged); refused.status != wire.StatusAcknowledged {
			peer.Send(&wire.FilterRefusal{ID: f.id, Status: refused.status, Principal: charged.Principal, Detail: string(refused.detail), Spans: request.Added})
			return nil
		}
	}
	if err := filter.Validate(f.filter); err != nil {
		return err
	}
	previousID := -1
	for span := range request.Added.All() {
		if int(span.Shard) <= previousID || int(span.Shard) >= len(b.shards) {
			return fmt.Errorf("%w filter feed: shard is %d, expected one above %d and below %d",
				wire.ErrMalformed, span.Shard, previousID, len(b.shards))
		}
		previousID = int(span.Shard)
	}
	b.addFilterShards(f, request.Added, true)
	return nil
}

// addFilterShards opens, defers or refuses each shard of added, and answers with at most three frames. The span of
// an opened shard starts after the filter's last match, so a reader that has missed nothing there needs no scan.
func (b *Broker) addFilterShards(f *filterFeed, added wire.Spans, mayDefer bool) {
	hasRoom := !b.isReserveExhausted() && f.peer.CountQueuedBytes() <= b.backlog.gatewayLimitBytes/openBacklogDivisor
	opened, refused, restarts := b.filters.spans[:0], wire.Spans(nil), b.filters.restarts[:0]
	query := topic.NewFilterQuery([]byte(f.filter))
	// Each shard's lookup would otherwise wait for its own cache misses, which is most of a wide feed's cost.
	for span := range added.All() {
		if s := b.shards[span.Shard]; s != nil && s.canServeFeeds() {
			s.state.PrefetchQuietOffset(&query)
		}
	}
	// Both lists ascend, so one pass merges them.
	merged, unmerged := b.filters.entries[:0], f.shards
	for span := range added.All() {
		switch s := b.shards[span.Shard]; {
		case s == nil || !s.group.HasState():
			refused = refused.Add(wire.Span{Shard: span.Shard})
		case !hasRoom || !s.canServeFeeds():
			refused = refused.Add(s.getHeadSpan())
		default:
			for len(unmerged) > 0 && unmerged[0].id <= s.id {
				merged, unmerged = append(merged, unmerged[0]), unmerged[1:]
			}
			if len(merged) == 0 || merged[len(merged)-1].id != s.id {
				merged = append(merged, filterShard{id: s.id})
			}
			entry := &merged[len(merged)-1]
			if mayDefer && s.shouldDeferFeed(span.GetEnd()) {
				s.deferFilterShard(entry, span.GetEnd())
				continue
			}
			s.openFilterShard(entry)
			quiet := s.getHeadSpan()
			quiet.StartOffset = s.state.FindQuietOffset(&query)
			opened = opened.Add(quiet)
			if s.isQuietAcrossRestarts(&query, span.GetEnd()) {
				restarts = restarts.Add(span).Add(wire.Span{Shard: s.id, Generation: s.generation})
			}
		}
	}
	b.filters.spans, b.filters.restarts, b.filters.entries = opened, restarts, append(merged, unmerged...)
	f.shards = append(f.shards[:0], b.filters.entries...)
	b.updateFilterTable(f)
	f.sendProgress(wire.ProgressRestart, restarts)
	f.sendProgress(wire.ProgressWatermark, opened)
	f.sendProgress(wire.ProgressClosure, refused)
}

// isQuietAcrossRestarts reports whether a scan from cursor would start at this generation with a wire.GapRestart, for
// any reader of the filter.
func (s *shard) isQuietAcrossRestarts(query *topic.FilterQuery, cursor wire.ShardCursor) bool {
	isEarlier := cursor.Generation != 0 && cursor.Generation < s.generation
	return isEarlier && !s.state.IsInheriting() && s.state.ExplainScanGap(query.SelectAll(), cursor) == wire.GapRestart
}

func (s *shard) openFilterShard(entry *filterShard) {
	if table := &s.broker.filters; !table.isOpen(entry) {
		entry.epoch, entry.sentOffset, entry.isDeferred = table.epochs[s.id], s.state.GetEndOffset(), false
		s.addFilterFeedCount(1)
	}
}

// removeFilterShard accepts nil, and an entry in any state.
func (b *Broker) removeFilterShard(entry *filterShard) {
	if b.filters.isOpen(entry) {
		b.shards[entry.id].addFilterFeedCount(-1)
	}
	if entry != nil {
		entry.epoch, entry.isDeferred = removedEpoch, false
	}
}

func (s *shard) addFilterFeedCount(count int) {
	previousCount := s.filterFeedCount
	s.filterFeedCount += count
	if s.filterFeedCount < 0 {
		invariant.Panicf("shard %d loses %d filter feeds, and has %d", s.id, -count, previousCount)
	}
	if previousCount == 0 || s.filterFeedCount == 0 {
		s.updateReaders()
	}
}

// compactFilterFeed deletes the removed entries of a feed.
func (b *Broker) compactFilterFeed(f *filterFeed) {
	f.shards = slices.DeleteFunc(f.shards, func(entry filterShard) bool { return entry.epoch == removedEpoch })
	if len(f.shards) <= cap(f.shards)/4 {
		f.shards = append([]filterShard(nil), f.shards...)
	}
	b.updateFilterTable(f)
}

// updateFilterTable follows a change of a feed's number of entries.
func (b *Broker) updateFilterTable(f *filterFeed) {
	table, byteCount := &b.filters, int64(0)
	if len(f.shards) > 0 {
		byteCount = f.countBytes() + int64(len(f.shards))*filterShardBytes
	}
	switch {
	case byteCount == f.chargedBytes:
		return
	case f.chargedBytes == 0:
		table.byKey[f.filterFeedKey] = f
		table.trie.Add(f.filter, f)
		table.costs.CountFilter(f.account, f.filter, 1)
		b.scheduleWatermark(f)
	case byteCount == 0:
		delete(table.byKey, f.filterFeedKey)
		table.trie.Remove(f.filter, f)
		table.costs.CountFilter(f.account, f.filter, -1)
	}
	b.chargeFilterFeed(f, byteCount-f.chargedBytes)
	f.chargedBytes = byteCount
	table.updateWideCost(f)
}
