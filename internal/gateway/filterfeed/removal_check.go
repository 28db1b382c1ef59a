package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// removalCheck carries a wire.RemovalCheck from one scan of a shard to the next, so that the removed matches
// cause one notice and one search of the shard's topics, not one of each per result. A wire.GapReceipt carries it
// to the next subscription.
type removalCheck struct {
	wire.RemovalCheck
	// cursor is where the result left the shard. A pending check is obsolete once a live span has moved the cursor.
	cursor wire.ShardCursor
}

// SendGapReceipts adds a wire.GapReceipt to the spans that state a cursor. It must precede the confirmation.
func (s *Subscription) SendGapReceipts() { s.sendsReceipts = true }

// prepareCursorSpan returns the span that states the end of span to the sink.
func (s *Subscription) prepareCursorSpan(span wire.Span) wire.Span {
	receipt, _ := span.GetGapReceipt()
	if !s.sendsReceipts {
		receipt = 0
	}
	return wire.MakeCursorSpan(span.Shard, span.GetEnd(), receipt)
}

// resumeCursor starts a shard at the end of span, with its receipt.
func (s *Subscription) resumeCursor(span wire.Span) {
	index := s.feed.partition.GetShardIndex(span.Shard)
	receipt, _ := span.GetGapReceipt()
	s.cursors[index].set(span.GetEnd())
	s.cursors[index].hasReceipt = receipt != 0
	s.setRemovalCheck(index, receipt.ConvertToCheck())
}

func (s *Subscription) getRemovalCheck(index int) wire.RemovalCheck {
	if check := s.removalChecks[index]; check.IsComplete() || check.cursor == s.cursors[index].get() {
		return check.RemovalCheck
	}
	return wire.RemovalCheck{}
}

func (s *Subscription) setRemovalCheck(index int, check wire.RemovalCheck) {
	if check.IsZero() {
		delete(s.removalChecks, index)
		return
	}
	if s.removalChecks == nil {
		s.removalChecks = map[int]removalCheck{}
	}
	s.removalChecks[index] = removalCheck{check, s.cursors[index].get()}
}

// updateRemovalCheck follows the delivery of a result, or of its first part. A shard that has caught up needs no
// check, and its sink no receipt.
func (s *Subscription) updateRemovalCheck(index int, check wire.RemovalCheck) {
	if s.isClosed {
		return
	}
	cursor := s.cursors[index]
	if cursor.isHeld || s.isBehind(index) {
		s.setRemovalCheck(index, check)
		return
	}
	delete(s.removalChecks, index)
	if cursor.hasReceipt {
		s.deliverProgress(wire.FilterProgress{Spans: wire.Spans(nil).Add(wire.MakeEmptySpan(s.feed.partition.GetShard(index), cursor.get()))})
	}
}
