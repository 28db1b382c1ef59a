package filterfeed

import (
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A subscription's turn starts up to maxTurnScanCount scans, until it expects maxScanCostBytes of results. Those of
	// one broker arrive together, so the progress frames of a sparse filter share a write to its client.
	maxTurnScanCount = 128
	// While maxUnsentScanCount scans wait, a turn starts only one. That bounds what the turns add to another's wait.
	maxUnsentScanCount = 16 << 10
)

// catchUpState is what a Subscription needs to find and scan the shards in which it is behind. A scan
// exists only from its turn until its result, so a subscription that is behind in every shard holds few.
type catchUpState struct {
	// The uncheckedCount shards from nextIndex on, cyclically, may need a scan.
	nextIndex, uncheckedCount int
	// remainingScanCount scans complete the pass over the shards for which a gap notice waits. A reader that stays
	// behind always has further ones.
	remainingScanCount int
	// retries have failed at a replica, and are ready for the next.
	retries fifo.Queue[*scan]
	// unsentCount scans wait for room at their brokers. The subscription starts no other turn meanwhile, so the
	// subscriptions alternate there.
	unsentCount int
	// awaitedResultBytes is the estimate for the scans that a broker has or will get.
	awaitedResultBytes int
	selectivity        selectivity
	window             scanWindow
	order              scanOrder
	// removalChecks has an element only for a shard that is behind and has passed removed messages.
	removalChecks map[int]removalCheck
	// isScheduled is set while the subscription is in Feeds.runnable.
	isScheduled bool
}

func (s *Subscription) isBehind(index int) bool {
	return !s.cursors[index].isHeld && s.cursors[index].get().Compare(s.feed.shards[index].getHead()) < 0
}

func (s *Subscription) needsScan(index int) bool {
	return s.cursors[index].state == cursorLive && s.isBehind(index) && !s.order.isDeferred(index)
}

// catchUp leads to a scan of a shard whose cursor is behind the feed, unless it has one.
func (s *Subscription) catchUp(index int) {
	if !s.isConfirmed {
		return
	}
	s.feed.updateSuspension(index)
	if s.needsScan(index) {
		s.checkAllShards()
	}
}

// catchUpTo is catchUp for a cursor that has missed a live span. One that has passed the span may be behind
// the head too, but only by frames that the next sweep delivers.
func (s *Subscription) catchUpTo(span wire.Span) {
	if s.isClosed {
		return
	}
	index := s.feed.partition.GetShardIndex(span.Shard)
	if s.cursors[index].get().Compare(span.GetEnd()) < 0 {
		s.catchUp(index)
	}
}

// checkAllShards is catchUp for every shard, in constant time.
func (s *Subscription) checkAllShards() {
	s.uncheckedCount = len(s.cursors)
	s.scheduleScan()
}

func (s *Subscription) canStartScan() bool {
	hasRoom := s.awaitedResultBytes < maxSubscriptionResultBytes
	return hasRoom && s.canDeliver() && s.retries.Len()+s.uncheckedCount > 0
}

func (s *Subscription) canStartTurn() bool { return s.unsentCount == 0 && s.canStartScan() }

func (s *Subscription) scheduleScan() {
	if !s.isScheduled && s.canStartTurn() {
		t := s.feed.tier
		s.isScheduled = true
		t.runnable.Push(s)
		t.network.Schedule(&t.catchUpJob)
	}
}

// findQuietSpan returns the span from a cursor to the head, or false if the feed cannot tell that it has no match.
// A shard with a gap receipt is left to a scan, which ends the receipt.
func (s *Subscription) findQuietSpan(index int) (_ wire.Span, found bool) {
	cursor, shard := &s.cursors[index], &s.feed.shards[index]
	span := wire.MakeEmptySpan(s.feed.partition.GetShard(index), cursor.get())
	span.EndOffset = shard.offset
	return span, cursor.generation == shard.generation && cursor.offset >= shard.quietOffset && !cursor.hasReceipt
}

// takeNextScan returns nil if no shard needs a scan. It adds to quiet the shards that catch up without one.
func (s *Subscription) takeNextScan(quiet *wire.Spans) *scan {
	for s.retries.Len() > 0 {
		sc := s.retries.Pop()
		if s.isBehind(sc.shardIndex) {
			return sc
		}
		sc.endFirstRound()
		s.changeState(sc.shardIndex, cursorScanning, cursorLive)
	}
	for s.uncheckedCount > 0 {
		index := s.nextIndex
		s.uncheckedCount--
		s.nextIndex = (index + 1) % len(s.cursors)
		if !s.needsScan(index) {
			continue
		}
		if span, found := s.findQuietSpan(index); found {
			*quiet = quiet.Add(span)
			continue
		}
		s.changeState(index, cursorLive, cursorScanning)
		s.order.firstRoundScanCount++
		return &scan{subscription: s, shardIndex: index, isInFirstRound: true}
	}
	return nil
}

// runCatchUpStep delivers one scan's result, and lets one subscription take a turn.
func (feeds *Feeds) runCatchUpStep() (hasMoreWork bool) {
	if feeds.answered.Len() > 0 {
		feeds.applyNextResult(feeds.answered.Pop())
	}
	if feeds.runnable.Len() > 0 {
		feeds.runnable.Pop().startTurn()
	}
	return feeds.answered.Len()+feeds.runnable.Len() > 0
}

func (s *Subscription) startTurn() {
	s.isScheduled = false
	if !s.canStartTurn() {
		return
	}
	t := s.feed.tier
	t.spans = t.spans[:0]
	scanCount, endBytes := maxTurnScanCount, s.awaitedResultBytes+maxScanCostBytes
	if t.unsentScanCount >= maxUnsentScanCount {
		scanCount = 1
	}
	for ; scanCount > 0 && s.awaitedResultBytes < endBytes && s.canStartScan(); scanCount-- {
		if sc := s.takeNextScan(&t.spans); sc != nil {
			sc.start()
		}
	}
	if len(t.spans) > 0 && !s.deliverProgress(wire.FilterProgress{Spans: t.spans}) {
		s.checkAllShards()
	}
	s.finishPass()
	s.scheduleScan()
}
