package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// earliestLoad reads the start of each shard for which a wire.StartEarliest has no cursor. The confirmation waits for
// it, since a client that stops before it has a shard's cursor cannot be told what it has missed there.
type earliestLoad struct {
	subscription *Subscription
	// starts is indexed as Subscription.cursors is.
	starts       []wire.ShardCursor
	pendingCount int
}

func (s *Subscription) loadEarliestCursors() {
	// The extra count keeps an immediate result from confirming early.
	l := &earliestLoad{subscription: s, pendingCount: 1}
	s.earliest = l
	s.feed.tier.schedule(0, func() {
		for index := range s.cursors {
			if s.cursors[index].state == cursorUnset {
				l.pendingCount++
				l.readStart(s.feed.partition.GetShard(index))
			}
		}
		l.finishRead()
	})
}

// isPending reports whether the confirmation should wait. It accepts a nil receiver.
func (l *earliestLoad) isPending() bool {
	return l != nil && l.pendingCount > 0 && l.subscription.feed.tier.clock.Now-l.subscription.openedAt < maxStartDelay
}

func (l *earliestLoad) readStart(shard wire.ShardID) {
	if s := l.subscription; s.earliest == l {
		t := s.feed.tier
		// No record has the prefix alone as its key.
		t.proposeRecord(l, shard, &wire.RecordCommand{
			Operation: wire.RecordGetOrStart, Key: []byte(wire.CheckpointPrefix), Filter: []byte(s.feed.filter),
		})
	}
}

func (l *earliestLoad) finishRead() {
	l.pendingCount--
	if l.pendingCount == 0 {
		l.subscription.confirm()
	}
}

// HandleResult implements ingress.Sink.
func (l *earliestLoad) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	s, shard := l.subscription, wire.ShardID(tag.Counter)
	if s.earliest != l {
		return
	}
	if status != wire.StatusAcknowledged && status != wire.StatusUnknown {
		s.feed.tier.schedule(startupRetryDelay, func() { l.readStart(shard) })
		return
	}
	if l.starts == nil {
		l.starts = make([]wire.ShardCursor, len(s.cursors))
	}
	start, _ := s.feed.tier.routes.DecodeOldestCursor(shard, status, position, value)
	l.starts[s.feed.partition.GetShardIndex(shard)] = start.GetEnd()
	l.finishRead()
}

// ResumeProposals implements ingress.Sink.
func (l *earliestLoad) ResumeProposals() {}

// chooseStart falls back on the start of the generation, from which a scan reports whatever has expired.
func (l *earliestLoad) chooseStart(index int) wire.Span {
	f := l.subscription.feed
	shard := f.partition.GetShard(index)
	if l.starts != nil && l.starts[index].Generation != 0 {
		return wire.MakeEmptySpan(shard, l.starts[index])
	}
	return f.tier.routes.FindOldestCursor(wire.StatusUnknown, wire.Span{Shard: shard, Generation: f.tier.estimateGeneration(shard)})
}

// estimateGeneration is never 0. For a shard without a route it returns the lowest generation of the others, since
// all are created with the same one. If the shard has been re-created, a scan of that generation reports a loss.
func (feeds *Feeds) estimateGeneration(shard wire.ShardID) wire.Generation {
	if generation := feeds.routes.GetRoute(shard).Generation; generation != 0 {
		return generation
	}
	if feeds.lowestGeneration == 0 {
		for other := range feeds.shardCount {
			if generation := feeds.routes.GetRoute(wire.ShardID(other)).Generation; feeds.lowestGeneration == 0 || generation != 0 && generation < feeds.lowestGeneration {
				feeds.lowestGeneration = generation
			}
		}
	}
	return max(feeds.lowestGeneration, 1)
}
