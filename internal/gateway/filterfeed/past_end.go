package filterfeed

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// minPastEndMargin exceeds a usual round trip.
const minPastEndMargin = 20 * time.Millisecond

// pastEndSearch finds where a shard's stream ended when a subscription was confirmed. Without an open
// feed, the confirmation has only an earlier cursor, from which old messages would arrive as new ones.
//
// The replica counts back from the time at which it answers, which is up to a round trip after the
// request. So the request asks for a margin more, and an answer that took longer is not used.
type pastEndSearch struct {
	isPending   bool
	confirmedAt time.Duration
	// margin is 0 until the first request.
	margin time.Duration
	cursor wire.ShardCursor
}

// findPastEnd moves a cursor to the end that its stream had at confirmedAt.
func (s *Subscription) findPastEnd(index int, confirmedAt time.Duration) {
	if s.startup == nil {
		s.startup = newStartup(s, false)
	}
	s.startup.holdShard(index).pastEnd = pastEndSearch{isPending: true, confirmedAt: confirmedAt}
}

// resumePastEnds continues the searches that an earlier subscription has left.
func (s *Subscription) resumePastEnds(cursors wire.Spans) {
	now, partition := s.feed.tier.clock.Now, s.feed.partition
	for span := range cursors.All() {
		clockMillis, isProvisional := span.GetProvisionalClock()
		if ageMillis := int32(wire.ConvertToClockMillis(now) - clockMillis); isProvisional && ageMillis >= 0 && partition.Contains(span.Shard) {
			s.findPastEnd(partition.GetShardIndex(span.Shard), now-(time.Duration(ageMillis)+1)*time.Millisecond)
		}
	}
}

func (p *shardStartup) preparePastEndCommand() wire.FindPastEndCommand {
	s := p.startup.subscription
	p.pastEnd.margin = max(p.pastEnd.margin, minPastEndMargin+s.feed.tier.links.GetRoundTripMargin())
	age := p.sentAt - p.pastEnd.confirmedAt + p.pastEnd.margin
	return wire.FindPastEndCommand{Age: age + time.Millisecond} // The encoding rounds down.
}

func (p *shardStartup) acceptPastEnd(cursor wire.ShardCursor) bool {
	// A margin of 0 means that the answer is to a page that was requested before the confirmation.
	if roundTrip := p.startup.subscription.feed.tier.clock.Now - p.sentAt; p.pastEnd.margin == 0 || roundTrip > p.pastEnd.margin {
		p.pastEnd.margin *= 2
		return false
	}
	p.pastEnd.cursor = cursor
	return true
}

// deliverPastEnd leaves the cursor of an earlier generation, whose scan reports the loss.
func (p *shardStartup) deliverPastEnd() bool {
	s, end := p.startup.subscription, p.pastEnd.cursor
	if cursor := s.cursors[p.shardIndex]; cursor.generation == end.Generation && cursor.offset < end.Offset {
		span := wire.Span{Shard: p.getShard(), Generation: end.Generation, StartOffset: cursor.offset, EndOffset: end.Offset}
		if !s.deliverProgress(wire.FilterProgress{Spans: wire.Spans(nil).Add(span)}) {
			return false
		}
	}
	p.pastEnd.isPending = false
	return true
}
