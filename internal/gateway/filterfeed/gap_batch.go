package filterfeed

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/bitset"
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A batch of gaps ends gapLinger after its last gap, once no scan is unanswered, or maxGapDelay after its first.
	gapLinger   = 25 * time.Millisecond
	maxGapDelay = failover.MaxPause / 2
	// A batch keeps up to maxGapBatchBytes of the messages after its gaps, and all batches of a node
	// maxNodeGapBatchBytes. On overflow, the messages are scanned again after the notice. Under a short retention
	// rule that scan can find a new gap, so a batch that kept no messages might never deliver any.
	maxGapBatchBytes     = 1 << 20
	maxNodeGapBatchBytes = 32 << 20
)

// gapBatch collects the gaps that a subscription's scans find at about the same time. One outage causes a gap on
// nearly every shard, and a subscriber that reloads its state for each would fall further behind. A shard in the batch
// delivers nothing before the notice, and the other shards do not wait.
type gapBatch struct {
	gaps                []heldGap
	messageBytes        int
	startedAt, noticeAt time.Duration
}

// heldGap is a scan's result that starts with a gap. Its shard is in cursorAwaitingNotice.
type heldGap struct {
	shardIndex int
	// cursor is the one that was scanned. The gap is obsolete once the shard has another.
	cursor wire.ShardCursor
	result wire.ScanResult
	// isReported is set if the latest notice has the gap.
	isReported bool
}

func compareGaps(first, second heldGap) int {
	return cmp.Or(cmp.Compare(first.result.Gap, second.result.Gap), cmp.Compare(first.shardIndex, second.shardIndex))
}

// FindRemovedHeads returns the wire.ScanResult.RemovedHeads of one shard in the notice that the sink is receiving.
func (s *Subscription) FindRemovedHeads(reason wire.GapReason, shard wire.ShardID) []wire.RemovedHead {
	if s.gapBatch == nil {
		return nil
	}
	target := heldGap{shardIndex: s.feed.partition.GetShardIndex(shard), result: wire.ScanResult{Gap: reason}}
	if index, found := slices.BinarySearchFunc(s.gapBatch.gaps, target, compareGaps); found {
		return s.gapBatch.gaps[index].result.RemovedHeads
	}
	return nil
}

// holdGap does not retain result.
func (s *Subscription) holdGap(index int, result *wire.ScanResult) {
	t := s.feed.tier
	if s.gapBatch == nil {
		s.gapBatch = &gapBatch{startedAt: t.clock.Now}
		s.remainingScanCount = len(s.cursors)
		t.schedule(gapLinger, s.deliverGapBatch)
	}
	b, gap := s.gapBatch, heldGap{shardIndex: index, cursor: s.cursors[index].get(), result: *result}
	b.noticeAt = min(t.clock.Now+gapLinger, b.startedAt+maxGapDelay)
	if b.messageBytes < maxGapBatchBytes && t.gapBatchBytes < maxNodeGapBatchBytes {
		gap.result.Messages = bytes.Clone(result.Messages)
		s.chargeGapBatch(len(result.Messages))
	} else {
		gap.result.Messages = nil
		gap.result.Range.EndOffset = result.Range.StartOffset
	}
	b.gaps = append(b.gaps, gap)
	s.changeState(index, cursorScanning, cursorAwaitingNotice)
}

// mayFindGap reports whether a shard has yet to get its stored cursor, its feed or its scan in the current pass.
func (s *Subscription) mayFindGap() bool {
	if s.remainingScanCount == 0 {
		return false
	}
	for index, cursor := range s.cursors {
		shard := &s.feed.shards[index]
		isAwaited := cursor.state == cursorUnset || cursor.state == cursorScanning || (!shard.isOpen && !shard.isSuspended)
		if !cursor.isHeld && (isAwaited || s.needsScan(index)) {
			return true
		}
	}
	return false
}

// IsCollectingGaps reports whether a notice may follow without any action of the sink.
func (s *Subscription) IsCollectingGaps() bool {
	return s.canDeliver() && (s.gapBatch != nil || s.mayFindGap())
}

// chargeGapBatch takes a negative byteCount for a release.
func (s *Subscription) chargeGapBatch(byteCount int) {
	s.gapBatch.messageBytes += byteCount
	s.feed.tier.gapBatchBytes += byteCount
}

// deliverGapBatch sends one notice for each reason in a batch that has ended. Resume calls it again if the sink is full.
func (s *Subscription) deliverGapBatch() {
	b := s.gapBatch
	if b == nil {
		return
	}
	t := s.feed.tier
	mayFindGap := s.mayFindGap()
	if mayFindGap && !slices.ContainsFunc(b.gaps, func(gap heldGap) bool { return s.delayedShards.Contains(gap.shardIndex) }) {
		b.noticeAt = min(t.clock.Now+gapLinger, b.startedAt+maxGapDelay)
	}
	if t.clock.Now < b.noticeAt {
		t.schedule(b.noticeAt-t.clock.Now, s.deliverGapBatch)
		return
	}
	s.recordDelayedShards(mayFindGap)
	slices.SortFunc(b.gaps, compareGaps)
	for len(b.gaps) > 0 {
		count := 1
		for count < len(b.gaps) && b.gaps[count].result.Gap == b.gaps[0].result.Gap {
			count++
		}
		if !s.deliverNotice(b.gaps[:count]) {
			return
		}
		for index := 0; index < count && !s.isClosed; index++ {
			s.releaseGap(&b.gaps[index])
		}
		b.gaps = b.gaps[count:]
	}
	s.gapBatch = nil
}

// recordDelayedShards precedes the notice of a batch. If other shards are still undecided, the batch's shards wait for them
// no second time: a retention rule gives a shard that is behind a gap at each advance, so it would get one result per wait.
func (s *Subscription) recordDelayedShards(mayFindGap bool) {
	if !mayFindGap {
		s.delayedShards = bitset.Set{}
		return
	}
	for index := range s.gapBatch.gaps {
		s.delayedShards.Add(s.gapBatch.gaps[index].shardIndex)
	}
}

// deliverNotice reports whether the sink took the notice for gaps, which have one reason.
func (s *Subscription) deliverNotice(gaps []heldGap) bool {
	if !s.canDeliver() {
		return false
	}
	notice := wire.FilterProgress{Kind: wire.ProgressGap, Gap: gaps[0].result.Gap}
	for index := range gaps {
		gap := &gaps[index]
		cursor := &s.cursors[gap.shardIndex]
		gap.isReported = !cursor.isHeld && cursor.get() == gap.cursor
		if gap.isReported {
			end := wire.MakeCursorSpan(gap.result.Range.Shard, gap.result.Range.GetStart(), gap.result.Check.GetReceipt())
			notice.Spans = notice.Spans.Add(s.prepareCursorSpan(end))
		}
	}
	if len(notice.Spans) == 0 {
		return true
	}
	if !s.deliverProgress(notice) {
		return false
	}
	if notice.Gap != wire.GapRestart {
		s.feed.tier.statistics.GapCount++
	}
	return true
}

// releaseGap continues a shard after the notice.
func (s *Subscription) releaseGap(gap *heldGap) {
	s.chargeGapBatch(-len(gap.result.Messages))
	s.changeState(gap.shardIndex, cursorAwaitingNotice, cursorLive)
	if gap.isReported {
		s.deliverRange(gap.shardIndex, &gap.result)
	}
	s.catchUp(gap.shardIndex)
}
