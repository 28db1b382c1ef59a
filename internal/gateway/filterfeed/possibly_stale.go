package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// reportPossiblyStale precedes the delivery of message. Once per shard, it tells a reader of successors that a retained
// message is possibly stale. It reports whether the delivery can follow.
//
// Every new subscription gets this notice until the message is replaced. So it is no wire.ProgressGap, after which a
// program subscribes again.
func (p *shardStartup) reportPossiblyStale(message *wire.RetainedMessage, span wire.Span) bool {
	var content wire.Content
	if !p.startup.readsSuccessors || p.retained.hasReportedStale || content.Decode(message.Content) != nil {
		return true
	}
	if !content.IsPossiblyStale {
		return true
	}
	s, spans := p.startup.subscription, wire.Spans(nil).Add(span)
	notice := wire.FilterProgress{Kind: wire.ProgressExpiredSuccessors, Gap: wire.GapLost, Spans: spans}
	if !s.sink.HandleFilterProgress(notice) {
		return false
	}
	p.retained.hasReportedStale = true
	s.feed.tier.statistics.GapCount++
	return !s.isClosed
}
