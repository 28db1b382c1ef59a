package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// A page lists a retained message that follows the cursor if a gap has taken its live copy. The held cursor would meet that
// gap only after the last page. So a second subscription first reads from the cursor to the page's newest message.

// gapPreview is the Sink of that subscription.
type gapPreview struct {
	subscription *Subscription
	// reader is nil until a page needs it.
	reader *Subscription
	// searches has the shards that have needed it.
	searches map[wire.ShardID]*gapSearch
	// startUnixMicro is the time of a subscription that starts at the next message, and otherwise 0.
	startUnixMicro int64
}

// gapSearch is one shard's part of a gapPreview. Timestamps only end it, so a wrong clock can delay a notice, but omits none.
type gapSearch struct {
	// The search ends at endPosition, or at a message after endUnixMicro. Later pages need none up to that time.
	endPosition  wire.Position
	endUnixMicro int64
	// hasMessage means that the reader has passed a message, which the subscription's cursor must not.
	isPending, hasMessage bool
}

// SendGapsBeforePages makes the notice of a gap precede the retained messages that are newer than the gap. It must
// precede the confirmation.
func (s *Subscription) SendGapsBeforePages() {
	if s.startup == nil {
		return
	}
	s.startup.gapPreview = &gapPreview{subscription: s, searches: map[wire.ShardID]*gapSearch{}}
	if s.start == wire.StartNext {
		s.startup.gapPreview.startUnixMicro = s.feed.tier.clock.UnixMicro
	}
}

// startSearch reports whether the page with messages needs a search, after which it must be read again. It accepts a nil receiver.
func (g *gapPreview) startSearch(index int, messages []wire.RetainedMessage) bool {
	if g == nil {
		return false
	}
	s := g.subscription
	shard, cursor := s.feed.partition.GetShard(index), s.cursors[index].get()
	search := gapSearch{endUnixMicro: g.startUnixMicro}
	if previous := g.searches[shard]; previous != nil {
		search.endUnixMicro = previous.endUnixMicro
	}
	for _, message := range messages {
		if unixMicro := wire.ReadTimestamp(message.Content); unixMicro > search.endUnixMicro {
			search = gapSearch{endPosition: message.Position, endUnixMicro: unixMicro, isPending: true}
		}
	}
	if !search.isPending || cursor.Generation == 0 || s.hasReachedHead(index) || !g.openReader() {
		return false
	}
	g.searches[shard] = &search
	g.reader.OpenShard(shard, cursor, s.removalChecks[index].GetReceipt())
	return true
}

func (s *Subscription) hasReachedHead(index int) bool {
	shard := &s.feed.shards[index]
	return shard.isOpen && s.cursors[index].get().Compare(shard.getHead()) >= 0
}

// openReader returns false at a limit of the node or of a broker, for which a wait might never end.
func (g *gapPreview) openReader() bool {
	if s := g.subscription; g.reader == nil {
		var err *RequestError
		if g.reader, err = s.feed.tier.SubscribeSelected(g, s.principal, s.feed.filter); err != nil {
			return false
		}
		g.reader.SendGapReceipts()
	}
	return !g.reader.isClosed
}

// pollSearch reports whether the shard's pages must still wait. It accepts a nil receiver.
func (g *gapPreview) pollSearch(shard wire.ShardID) (isPending bool) {
	if g == nil || g.searches[shard] == nil || g.reader.isClosed {
		return false
	}
	if g.searches[shard].isPending && g.reader.hasReachedHead(int(shard)) {
		g.endSearch(shard, g.subscription.feed.tier.clock.UnixMicro)
	}
	return g.searches[shard].isPending
}

func (g *gapPreview) endSearch(shard wire.ShardID, reachedUnixMicro int64) {
	search := g.searches[shard]
	search.isPending, search.endUnixMicro = false, max(search.endUnixMicro, reachedUnixMicro)
	g.reader.CloseShard(shard)
}

// HandleFilterMessage implements Sink.
func (g *gapPreview) HandleFilterMessage(message wire.FilterMessage) bool {
	search := g.searches[message.Span.Shard]
	search.hasMessage = true
	if unixMicro := wire.ReadTimestamp(message.Content); unixMicro > search.endUnixMicro || message.Position == search.endPosition {
		g.endSearch(message.Span.Shard, unixMicro-1)
	}
	return true
}

// HandleFilterProgress implements Sink. It passes a notice on. If messages precede the gap, the subscription's
// cursor stays before them, and so meets the gap again.
func (g *gapPreview) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind != wire.ProgressGap {
		return true
	}
	s, notice := g.subscription, wire.FilterProgress{Kind: wire.ProgressGap, Gap: progress.Gap}
	for span := range progress.Spans.All() {
		if index := s.feed.partition.GetShardIndex(span.Shard); g.searches[span.Shard].hasMessage {
			span = wire.MakeCursorSpan(span.Shard, s.cursors[index].get(), s.removalChecks[index].GetReceipt())
		}
		notice.Spans = notice.Spans.Add(s.prepareCursorSpan(span))
	}
	if !s.deliverProgress(notice) {
		return false
	}
	for span := range notice.Spans.All() {
		s.resumeCursor(span)
		g.endSearch(span.Shard, s.feed.tier.clock.UnixMicro)
	}
	return true
}

// HandleFilterFailure implements Sink. The pages continue without the closed reader, and the notice follows them.
func (g *gapPreview) HandleFilterFailure(*RequestError) {}

// resumeReader and closeReader accept a nil receiver.
func (g *gapPreview) resumeReader() {
	if g != nil && g.reader != nil {
		g.reader.Resume()
	}
}

func (g *gapPreview) closeReader() {
	if g != nil && g.reader != nil {
		g.reader.Close()
	}
}
