package filterfeed

import (
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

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
	return !content.IsPossiblyStale || p.deliverStaleNotice(span)
}

// reportLackingMessages precedes the delivery of a page, and reports whether that can follow. Once per subscription, it
// says that a shard may have lost a retained message. Any other reader than these would take the notice for a failure.
func (p *shardStartup) reportLackingMessages(span wire.Span) bool {
	u := p.startup
	acceptsNotice := u.readsSuccessors || u.readsCurrentValues || u.sendsShardEnds
	if !p.retained.mayLackMessages || !acceptsNotice || u.hasReportedLack {
		return true
	}
	// A filter without wildcards can read every shard, although only one can have its topic.
	if f := u.subscription.feed; !filter.HasWildcard(f.filter) && f.tier.routes.FindShard([]byte(f.filter)) != span.Shard {
		return true
	}
	u.hasReportedLack = p.deliverStaleNotice(span)
	return u.hasReportedLack
}

func (p *shardStartup) deliverStaleNotice(span wire.Span) bool {
	s, spans := p.startup.subscription, wire.Spans(nil).Add(span)
	notice := wire.FilterProgress{Kind: wire.ProgressExpiredSuccessors, Gap: wire.GapLost, Spans: spans}
	if !s.sink.HandleFilterProgress(notice) {
		return false
	}
	if p.retained.hasReportedStale = true; !s.isClosed {
		s.feed.tier.statistics.GapCount++
	}
	return !s.isClosed
}

func (p *shardStartup) recordLackingMessages(page *wire.RetainedList) {
	if f := p.startup.subscription.feed; filter.HasWildcard(f.filter) {
		f.tier.shards[p.getShard()].mayLackRetained = page.MayLackMessages
	}
}

// MayLackRetained reports whether a shard of a wildcard may have lost a retained message. It uses the last page that
// any wildcard of this node has read there, since the subscription's own can follow its confirmation.
func (s *Subscription) MayLackRetained() bool {
	for index := range s.cursors {
		if s.feed.tier.shards[s.feed.partition.GetShard(index)].mayLackRetained {
			return true
		}
	}
	return false
}
