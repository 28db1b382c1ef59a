package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A latest-only subscriber must never get an older message after a newer one, but its stored cursors can precede
// messages that it has had, and the replica that serves the resume can lag. So a shard's first latest-only message
// waits until the end of the shard's stream has been read through the log. Only a scan of a replica that has reached
// that end, or a live message from there on, is then delivered. A shard without such a message costs no read.

// latestSelection is the state of a subscription with latest-only topics.
type latestSelection struct {
	filters filter.List
	// coversFilter means that all of the subscription's topics are selected.
	coversFilter bool
	// minEnds has the ends that were read, by shard index. It is nil if the subscription starts at the next message.
	minEnds map[int]wire.ShardCursor
	// acknowledgedEnds has the wire.LatestScan.AcknowledgedEnd of some shards.
	acknowledgedEnds map[wire.ShardID]wire.ShardCursor
	// deliveredStates is indexed as minEnds is.
	deliveredStates map[int]*deliveredState
}

// SkipSuperseded makes the topics that match filters latest-only: a catch-up delivers only the newest message of each,
// and reports no expiry or purge of them, unless the shard cannot list their expired state. Live messages are all
// delivered. The call retains filters, and replaces those of an earlier one.
//
// acknowledgedEnds, which it retains too, has the shards in which the sink has had the other topics' messages up to a
// later cursor than the subscription's. Their expiry or purge is not reported either.
func (s *Subscription) SkipSuperseded(filters filter.List, acknowledgedEnds map[wire.ShardID]wire.ShardCursor) {
	if s.latest = nil; filters == nil || s.isClosed {
		return
	}
	s.latest = &latestSelection{
		filters: filters, coversFilter: filters.Matches([]byte(s.feed.filter)), acknowledgedEnds: acknowledgedEnds,
		deliveredStates: make(map[int]*deliveredState),
	}
	if s.start != wire.StartNext {
		s.latest.minEnds = make(map[int]wire.ShardCursor)
	}
	if s.latest.coversFilter && !s.isConfirmed {
		s.order.cutoff = noCutoff
	}
}

// getMinEnd returns zero while the end is unknown. It accepts a nil receiver.
func (l *latestSelection) getMinEnd(index int) wire.ShardCursor {
	if l == nil {
		return wire.ShardCursor{}
	}
	return l.minEnds[index]
}

// mayBeOutdated reports whether a message must be left to a later scan. It starts the read of an unknown end.
func (s *Subscription) mayBeOutdated(index int, message *wire.FilterMessage, isScanned bool) bool {
	l := s.latest
	if l.minEnds == nil || !s.cursors[index].canAdvance(message.Span) || !l.filters.Matches(message.Topic) {
		return false
	}
	return !s.ensureMinEnd(index) || (!isScanned && message.Span.GetEnd().Compare(l.minEnds[index]) < 0)
}

// ensureMinEnd returns false if it has started the read of an unknown end, which holds the shard's cursor.
func (s *Subscription) ensureMinEnd(index int) bool {
	l := s.latest
	if _, isKnown := l.minEnds[index]; isKnown || l.minEnds == nil {
		return true
	}
	s.cursors[index].isHeld = true
	s.feed.tier.schedule(0, (&endRead{s, l, index}).propose)
	return false
}

// endRead reads the end of one shard's stream, while that shard's cursor is held.
type endRead struct {
	subscription *Subscription
	selection    *latestSelection
	shardIndex   int
}

func (r *endRead) propose() {
	if s := r.subscription; !s.isClosed {
		command := wire.ListRetainedCommand{
			Filter: []byte(s.feed.filter), Before: streamEnd, AfterTopic: []byte(wire.AfterAllTopics),
		}
		s.feed.tier.proposeRecord(r, s.feed.partition.GetShard(r.shardIndex), command)
	}
}

// HandleResult implements ingress.Sink.
func (r *endRead) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, _ []byte) {
	switch s := r.subscription; {
	case s.isClosed:
	case status != wire.StatusAcknowledged:
		s.feed.tier.schedule(startupRetryDelay, r.propose)
	default:
		r.selection.minEnds[r.shardIndex] = wire.ConvertToShardCursor(position)
		s.cursors[r.shardIndex].isHeld = false
		s.catchUp(r.shardIndex)
	}
}

// ResumeProposals implements ingress.Sink.
func (r *endRead) ResumeProposals() {}
