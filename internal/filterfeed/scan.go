package filterfeed

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/link"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A scan costs the bytes from its cursor to the head, within these limits. So hundreds of short scans,
	// as after a reconnect, share one round trip.
	minScanCostBytes = 1 << 10
	maxScanCostBytes = 64 << 10
	// maxSubscriptionResultBytes bounds the expected results that are read in vain when a sink becomes full.
	maxSubscriptionResultBytes = 8 * maxScanCostBytes
	// minResultBytes is charged for a scan that is expected to match nothing.
	minResultBytes = 256
	// maxBrokerScanBytes bounds how long this node's scans can delay a broker's live messages.
	maxBrokerScanBytes = 4 * maxScanCostBytes
	// Congestion lengthens the round trip in which those limits are used once, so they grow by their size per
	// roundTripUnit. Otherwise a cluster can append faster than a subscription scans.
	roundTripUnit     = 8 * time.Millisecond
	maxWindowMultiple = 8
	// The first fastRoundCount rounds, about a second, skip a slow replica. After a failover, a healthy one will
	// have the messages before the slow one answers.
	fastRoundCount = 10
	// An unreachable replica may hold what the others lack, so a loss is reported only after this time.
	// After a generation reset, that replica is most likely dead.
	lossDelay                  = time.Minute
	earlierGenerationLossDelay = 5 * time.Second
)

// scan reads one shard for a subscription until its cursor has reached the feed's head.
type scan struct {
	subscription *Subscription
	shardIndex   int
	// requested is the cursor in the outstanding request.
	requested wire.ShardCursor
	// costBytes counts against the broker's limit, and resultBytes against the subscription's.
	costBytes, resultBytes int

	// The remaining fields describe the failures since the last progress. A round asks every replica.
	askedCount, roundCount int
	// isInconclusive and hasUnreachableReplica describe the current round.
	isInconclusive, hasUnreachableReplica bool
	// missingSince is the end of the first of the consecutive rounds in which no replica had the message.
	missingSince time.Duration
	acceptLoss   bool
	// smallestLoss is the earliest cursor at which a replica of this round offered to continue after a
	// loss. The next round takes the first offer that is as good, up to lossLimit.
	smallestLoss, lossLimit wire.ShardCursor
}

// scanQueue holds the scans for one broker, which answers in order.
type scanQueue struct {
	waiting   fifo.Queue[*scan]
	sent      fifo.Queue[sentScan]
	sentBytes int
}

// sentScan is an outstanding request. scan is nil if it has moved to another broker.
type sentScan struct {
	scan      *scan
	costBytes int
}

// takeScans removes and returns the scans that satisfy predicate. The results of the sent ones will be discarded.
func (q *scanQueue) takeScans(predicate func(*scan) bool) (taken []*scan) {
	for index := range q.sent.Len() {
		if sent := q.sent.GetPointer(index); sent.scan != nil && predicate(sent.scan) {
			taken, sent.scan = append(taken, sent.scan), nil
		}
	}
	for range q.waiting.Len() {
		if c := q.waiting.Pop(); predicate(c) {
			taken = append(taken, c)
		} else {
			q.waiting.Push(c)
		}
	}
	return taken
}

// selectivity is the share of the recently scanned bytes that matched a filter.
type selectivity struct{ scannedBytes, matchedBytes int }

func (s *selectivity) recordScan(scannedBytes, matchedBytes int) {
	s.scannedBytes += scannedBytes - s.scannedBytes/16
	s.matchedBytes += min(matchedBytes, scannedBytes) - s.matchedBytes/16
}

func (s *selectivity) estimateResultBytes(costBytes int) int {
	return max(costBytes*(s.matchedBytes+1)/(s.scannedBytes+1), minResultBytes)
}

func (t *Feeds) scaleWindow(limitBytes int) int {
	return limitBytes * min(1+int(t.links.GetRoundTripMargin()/roundTripUnit), maxWindowMultiple)
}

func (s *Subscription) startScans() {
	for s.canDeliver() && s.awaitedResultBytes < s.feed.tier.scaleWindow(maxSubscriptionResultBytes) && s.waitingScans.Len() > 0 {
		c, t := s.waitingScans.Pop(), s.feed.tier
		if !s.isBehind(c.shardIndex) {
			s.cursors[c.shardIndex].state = cursorLive
			continue
		}
		peer := c.selectReplica()
		if peer == nil {
			c.finishRound()
			continue
		}
		queue := t.scanQueues[peer]
		if queue == nil {
			queue = new(scanQueue)
			t.scanQueues[peer] = queue
		}
		c.costBytes = c.estimateCost()
		c.resultBytes = s.selectivity.estimateResultBytes(c.costBytes)
		s.awaitedResultBytes += c.resultBytes
		queue.waiting.Push(c)
		t.sendScans(peer, queue)
	}
}

func (c *scan) estimateCost() int {
	cursor, head := c.subscription.cursors[c.shardIndex], &c.subscription.feed.shards[c.shardIndex]
	if cursor.generation != 0 && cursor.generation != head.generation {
		return maxScanCostBytes
	}
	return int(min(max(head.offset-cursor.offset, minScanCostBytes), maxScanCostBytes))
}

// selectReplica returns nil at the end of a round. The feed's source comes first: its answer is
// ordered with the feed, so a scan that reaches its head has caught up.
func (c *scan) selectReplica() *link.Peer {
	f := c.subscription.feed
	if c.askedCount == 0 {
		c.askedCount++
		if source := f.shards[c.shardIndex].source; source != nil && !source.IsClosed() {
			return source
		}
	}
	for replicas := f.tier.routes.GetRoute(f.partition.GetShard(c.shardIndex)).Replicas; c.askedCount <= len(replicas); {
		c.askedCount++
		switch peer := f.tier.links.GetPeer(replicas[c.askedCount-2]); {
		case peer == nil:
			c.hasUnreachableReplica = true
		case peer.IsSuspected() && c.roundCount < fastRoundCount:
			c.isInconclusive = true
		default:
			return peer
		}
	}
	return nil
}

// finishRound schedules the next round. Meanwhile the scan leaves its slot to other shards.
func (c *scan) finishRound() {
	s, t := c.subscription, c.subscription.feed.tier
	shard, delay := &s.feed.shards[c.shardIndex], lossDelay
	if s.cursors[c.shardIndex].generation < shard.generation {
		delay = earlierGenerationLossDelay
	}
	// Only a working shard has a complete list of replicas.
	c.isInconclusive = c.isInconclusive || !shard.isOpen
	c.lossLimit, c.smallestLoss = c.smallestLoss, wire.ShardCursor{}
	if c.isInconclusive {
		c.missingSince = 0
	} else if c.missingSince == 0 {
		c.missingSince = t.clock.Now
	}
	c.acceptLoss = !c.isInconclusive && (!c.hasUnreachableReplica || t.clock.Now-c.missingSince >= delay)
	c.askedCount, c.isInconclusive, c.hasUnreachableReplica = 0, false, false
	t.schedule(timer.ComputeBackoff(initialRetryDelay, maxRetryDelay, c.roundCount, uint64(c.shardIndex)), func() {
		if !s.isClosed {
			s.waitingScans.Push(c)
			s.startScans()
		}
	})
	c.roundCount++
}

func (t *Feeds) sendScans(peer *link.Peer, queue *scanQueue) {
	for queue.sentBytes < t.scaleWindow(maxBrokerScanBytes) && queue.waiting.Len() > 0 {
		c := queue.waiting.Pop()
		s := c.subscription
		if s.isClosed {
			continue
		}
		c.requested = s.cursors[c.shardIndex].get()
		request := wire.Scan{Shard: s.feed.partition.GetShard(c.shardIndex), Cursor: c.requested, AcceptLoss: c.acceptLoss, Filter: []byte(s.feed.filter)}
		peer.Commit(request.Append(peer.Buffer(len(request.Filter))), stream.Immediate)
		queue.sent.Push(sentScan{scan: c, costBytes: c.costBytes})
		queue.sentBytes += c.costBytes
		t.statistics.ScanCount++
	}
}

func (t *Feeds) abortScans(peer *link.Peer) {
	queue := t.scanQueues[peer]
	if queue == nil {
		return
	}
	delete(t.scanQueues, peer)
	restartScans(queue.takeScans(func(*scan) bool { return true }))
}

// moveInterruptedScans stops waiting for the brokers that the new routes bypass. The route of a silent
// broker's shard changes within 500 ms, while its link to this node lasts for a second or more.
func (t *Feeds) moveInterruptedScans() {
	var interrupted []*scan
	for _, peer := range slices.SortedFunc(maps.Keys(t.scanQueues), func(a, b *link.Peer) int { return cmp.Compare(a.Info.ID, b.Info.ID) }) {
		interrupted = append(interrupted, t.scanQueues[peer].takeScans(func(c *scan) bool {
			if c.subscription.isClosed {
				return false
			}
			shard := c.subscription.feed.partition.GetShard(c.shardIndex)
			return t.interruptedShards[shard] && t.routes.IsBypassed(shard, peer.Info.ID)
		})...)
	}
	clear(t.interruptedShards)
	restartScans(interrupted)
}

// restartScans asks the feed's source again. A round with a missing answer cannot establish a loss.
func restartScans(scans []*scan) {
	for _, c := range scans {
		c.askedCount, c.isInconclusive = 0, true
		c.requeue()
	}
}

// requeue gives the scan's slot to the subscription's next scan.
func (c *scan) requeue() {
	if s := c.subscription; !s.isClosed {
		s.awaitedResultBytes -= c.resultBytes
		s.waitingScans.Push(c)
		s.startScans()
	}
}

func (t *Feeds) handleScanResult(peer *link.Peer, body []byte) error {
	var result wire.ScanResult
	if err := result.Decode(body); err != nil {
		return err
	}
	queue := t.scanQueues[peer]
	if queue == nil || queue.sent.Len() == 0 {
		return fmt.Errorf("%w scan result: no scan is outstanding", wire.ErrMalformed)
	}
	sent := queue.sent.Pop()
	queue.sentBytes -= sent.costBytes
	var err error
	if sent.scan != nil {
		err = sent.scan.applyResult(&result)
		sent.scan.requeue()
	}
	t.sendScans(peer, queue)
	return err
}

func (c *scan) applyResult(result *wire.ScanResult) error {
	s, index := c.subscription, c.shardIndex
	if s.isClosed {
		return nil
	}
	// A live span may have moved the cursor, which makes a gap or a failure obsolete.
	isCurrent := s.cursors[index].get() == c.requested
	switch {
	case !isCurrent:
	case result.Status == wire.FetchBeyondHead:
		s.failCursor(index, "is not at the start of a message")
		return nil
	case result.Status != wire.FetchServed || result.Range.GetEnd().Compare(c.requested) <= 0:
		c.isInconclusive = c.isInconclusive || result.Status != wire.FetchNotHere
		return nil
	case result.Range.Shard != s.feed.partition.GetShard(index):
		return fmt.Errorf("%w scan result: shard is %d, expected %d", wire.ErrMalformed, result.Range.Shard, s.feed.partition.GetShard(index))
	case result.Gap == wire.GapLost && result.Range.GetStart().Compare(c.lossLimit) > 0:
		if start := result.Range.GetStart(); c.smallestLoss.Generation == 0 || start.Compare(c.smallestLoss) < 0 {
			c.smallestLoss = start
		}
		return nil
	default:
		s.selectivity.recordScan(int(min(result.Range.EndOffset-result.Range.StartOffset, maxScanCostBytes)), len(result.Messages))
		if err := s.deliverRange(index, result); err != nil {
			return err
		}
	}
	*c = scan{subscription: s, shardIndex: index, resultBytes: c.resultBytes}
	return nil
}

// deliverRange delivers as much of a result as the sink takes.
func (s *Subscription) deliverRange(index int, result *wire.ScanResult) error {
	t, rest := s.feed.tier, result.Range
	// A cursor at "the oldest retained message" that waited for a whole window has skipped new ones.
	if s.cursors[index].generation == 0 && rest.StartOffset > 0 && t.clock.Now-s.openedAt >= t.routes.GetCluster().Retention {
		result.Gap = cmp.Or(result.Gap, wire.GapExpired)
	}
	if rest.GetStart() != s.cursors[index].get() {
		t.spans = t.spans[:0].Add(wire.MakeEmptySpan(rest.Shard, rest.GetStart()))
		progress := wire.FilterProgress{Gap: result.Gap, Spans: t.spans}
		if result.Gap != wire.GapNone {
			progress.Kind = wire.ProgressGap
		}
		if !s.deliverProgress(progress) {
			return nil
		}
		if result.Gap != wire.GapNone {
			t.statistics.GapCount++
		}
	}
	for frames := result.Messages; len(frames) > 0; {
		_, body, frameBytes, err := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
		if err == nil {
			err = t.message.Decode(body)
		}
		if err != nil || !s.deliverMessage(index, &t.message) {
			return err
		}
		frames, rest.StartOffset = frames[frameBytes:], t.message.Span.EndOffset
	}
	if rest.StartOffset < rest.EndOffset {
		t.spans = t.spans[:0].Add(rest)
		s.deliverProgress(wire.FilterProgress{Spans: t.spans})
	}
	return nil
}
