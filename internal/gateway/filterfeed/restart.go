package filterfeed

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/wire"
)

// A restart gives every shard a new generation, and a scan of each would only find that most readers have missed
// nothing. So the request that opens a feed states the cursors of its oldest subscription, and the broker answers that
// question for all its shards in one frame. Any other cursor is left to a scan.

// makeAddedSpan returns the element of wire.UpdateFilterFeed.Added for a shard that a subscription reads.
func (f *feed) makeAddedSpan(index int) wire.Span {
	return wire.MakeEmptySpan(f.partition.GetShard(index), f.subscriptions[0].cursors[index].get())
}

// handleRestarts takes the spans of a wire.ProgressRestart.
func (f *feed) handleRestarts(pairs wire.Spans) error {
	if len(f.subscriptions) == 0 {
		return nil
	}
	s, starts := f.subscriptions[0], f.tier.spans[:0]
	var stated wire.Span
	for span := range pairs.All() {
		if stated.Generation == 0 {
			stated = span
			continue
		}
		index, err := f.recordSpan(wire.Span{Shard: span.Shard})
		if err != nil {
			return err
		}
		if span.Shard != stated.Shard || span.Generation <= stated.Generation {
			return fmt.Errorf("%w filter restart: %+v does not follow %+v", wire.ErrMalformed, span, stated)
		}
		start := wire.MakeEmptySpan(span.Shard, wire.ShardCursor{Generation: span.Generation})
		switch {
		case !s.canPassRestart(index, stated.GetEnd()):
		case s.groupID != "":
			starts = starts.Add(start)
		default:
			s.changeState(index, cursorLive, cursorScanning)
			s.holdGap(index, &wire.ScanResult{Gap: wire.GapRestart, Range: start})
		}
		stated = wire.Span{}
	}
	if f.tier.spans = starts; len(starts) > 0 {
		s.deliverProgress(wire.FilterProgress{Spans: starts})
	}
	return nil
}

// canPassRestart leaves a shard with a removal check to a scan, which ends that.
func (s *Subscription) canPassRestart(index int, stated wire.ShardCursor) bool {
	if !s.canDeliver() {
		return false
	}
	cursor := &s.cursors[index]
	hasCheck := cursor.hasReceipt || !s.getRemovalCheck(index).IsZero()
	return cursor.state == cursorLive && !cursor.isHeld && cursor.get() == stated && !hasCheck
}
