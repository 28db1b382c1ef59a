package filterfeed

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A scan costs the bytes from its cursor to the head, within these limits. So hundreds of short scans,
	// as after a reconnect, share one round trip.
	minScanCostBytes = 1 << 10
	maxScanCostBytes = 64 << 10
	// maxSubscriptionResultBytes bounds the expected results that are discarded when a sink becomes full.
	maxSubscriptionResultBytes = reader.WindowBytes
	// minResultBytes is charged for a scan that is expected to match nothing.
	minResultBytes = 256
	// Bytes that a scan is expected to skip count at 1/skippedCostDivisor, since they take no room on the link.
	skippedCostDivisor = 64
	// maxBrokerScanBytes bounds how long this node's scans can delay a broker's live messages.
	maxBrokerScanBytes = 4 * maxScanCostBytes

	minRoundBackoff = 4 * time.Millisecond
	maxRoundBackoff = 250 * time.Millisecond
)

// scan asks the replicas of one shard for the messages after a subscription's cursor, until one has them.
type scan struct {
	subscription *Subscription
	shardIndex   int
	// requested, minEnd, check and latest are those of the outstanding request.
	requested, minEnd wire.ShardCursor
	check             wire.RemovalCheck
	latest            *latestSelection
	// costBytes counts against the broker's limit, and resultBytes against the subscription's.
	costBytes, resultBytes int
	// backlogBytes is the result of estimateCost, or 0 in the first pass.
	backlogBytes int
	// liveBytes is that of the feed when the request was sent.
	liveBytes uint64
	// isUnsent is set while the scan is in scanQueue.waiting.
	isUnsent bool

	// The remaining fields describe the failures so far.
	round      reader.Round
	roundCount int
	// isInFirstRound is set while the scan counts in scanOrder.firstRoundScanCount.
	isInFirstRound bool
	acceptLoss     bool
	// smallestLoss is the earliest cursor at which a replica of this round offered to continue after a
	// loss. The next round takes the first offer that is as good, up to lossLimit.
	smallestLoss, lossLimit wire.ShardCursor
}

// scanQueue holds the scans for one broker, which answers in order.
type scanQueue struct {
	peer link.Session
	// waiting has at most one turn of each subscription.
	waiting fifo.Queue[*scan]
	// sent keeps a request until its result has been delivered, so maxBrokerScanBytes bounds results too.
	sent      fifo.Queue[sentScan]
	sentBytes int
	// results has the bodies that answer the first answeredCount of sent.
	results       bytes.Buffer
	answeredCount int
}

// sentScan is an outstanding request. scan is nil if it has moved to another broker.
type sentScan struct {
	scan                 *scan
	shard                wire.ShardID
	costBytes, bodyBytes int
	sentAt               time.Duration
}

// takeScans removes and returns the scans that satisfy predicate. The results of the sent ones will be discarded.
func (q *scanQueue) takeScans(predicate func(*scan) bool) (taken []*scan) {
	for index := range q.sent.Len() {
		if sent := q.sent.GetPointer(index); sent.scan != nil && predicate(sent.scan) {
			taken, sent.scan = append(taken, sent.scan), nil
		}
	}
	for range q.waiting.Len() {
		if sc := q.waiting.Pop(); predicate(sc) {
			taken = append(taken, sc)
		} else {
			q.waiting.Push(sc)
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

// start queues the scan for the next replica of its round.
func (sc *scan) start() {
	s, t := sc.subscription, sc.subscription.feed.tier
	peer := sc.selectReplica()
	if peer == nil {
		sc.finishRound()
		return
	}
	queue := t.scanQueues[peer]
	if queue == nil {
		queue = &scanQueue{peer: peer}
		t.scanQueues[peer] = queue
	}
	scannedBytes := sc.estimateCost()
	if s.order.cutoff == initialCutoff {
		scannedBytes = min(scannedBytes, ageScanCostBytes)
	} else {
		sc.backlogBytes = scannedBytes
	}
	resultBytes := s.selectivity.estimateResultBytes(scannedBytes)
	scaleCost := func(byteCount int) int {
		return min(t.reader.ScaleCost(peer, byteCount), s.window.scaleCost(byteCount))
	}
	sc.costBytes = scaleCost(max(resultBytes, scannedBytes/skippedCostDivisor, minScanCostBytes))
	sc.resultBytes = scaleCost(resultBytes)
	s.awaitedResultBytes += sc.resultBytes
	sc.isUnsent = true
	s.unsentCount++
	t.unsentScanCount++
	queue.waiting.Push(sc)
	t.sendScans(queue)
}

func (sc *scan) estimateCost() int {
	cursor, head := sc.subscription.cursors[sc.shardIndex], &sc.subscription.feed.shards[sc.shardIndex]
	if cursor.generation != 0 && cursor.generation != head.generation {
		return maxScanCostBytes
	}
	return int(min(max(head.offset-cursor.offset, minScanCostBytes), maxScanCostBytes))
}

// selectReplica returns nil at the end of a round.
func (sc *scan) selectReplica() link.Session {
	s, t := sc.subscription, sc.subscription.feed.tier
	if !sc.round.IsStarted() {
		t.reader.StartRound(&sc.round, s.feed.partition.GetShard(sc.shardIndex), s.cursors[sc.shardIndex].generation)
	}
	if !t.reader.SelectNextReplica(&sc.round) {
		return nil
	}
	return sc.round.Peer
}

// finishRound schedules the next round. Meanwhile the scan leaves its slot to other shards.
func (sc *scan) finishRound() {
	s, t := sc.subscription, sc.subscription.feed.tier
	hasOpenFeed := s.feed.shards[sc.shardIndex].isOpen
	if s.topicRead != nil {
		hasOpenFeed = s.topicRead.handleFailedRound()
	}
	sc.acceptLoss = t.reader.ProvesLoss(&sc.round, hasOpenFeed)
	sc.lossLimit, sc.smallestLoss = sc.smallestLoss, wire.ShardCursor{}
	sc.round.Reset()
	sc.endFirstRound()
	t.schedule(timer.ComputeBackoff(minRoundBackoff, maxRoundBackoff, sc.roundCount, uint64(sc.shardIndex)), func() {
		if !s.isClosed {
			s.retries.Push(sc)
			s.scheduleScan()
		}
	})
	sc.roundCount++
}

func (feeds *Feeds) sendScans(queue *scanQueue) {
	for queue.sentBytes < maxBrokerScanBytes && queue.waiting.Len() > 0 {
		sc := queue.waiting.Pop()
		feeds.clearUnsent(sc)
		s := sc.subscription
		if s.isClosed {
			continue
		}
		sc.requested, sc.liveBytes = s.cursors[sc.shardIndex].get(), s.feed.liveBytes
		sc.check, sc.latest, sc.minEnd = s.getRemovalCheck(sc.shardIndex), s.latest, s.latest.getMinEnd(sc.shardIndex)
		request := wire.Scan{
			Shard: s.feed.partition.GetShard(sc.shardIndex), Cursor: sc.requested, AcceptLoss: sc.acceptLoss,
			Filter: []byte(s.feed.filter), Check: sc.check, GroupID: []byte(s.groupID),
		}
		if s.topicRead != nil {
			request.Topic = s.topicRead.request.ScannedTopic
		}
		var frame link.Frame = &request
		if limit := s.buildAgeLimit(sc.shardIndex); limit != nil {
			frame = &wire.OrderedScan{Limit: *limit, Scan: request}
		}
		if s.latest != nil {
			wrapped := wire.ParseRawFrame(frame.Append(nil))
			frame = &wire.LatestScan{
				Filters: s.latest.filters, MinEnd: sc.minEnd, AcknowledgedEnd: s.latest.acknowledgedEnds[request.Shard],
				Request: wrapped,
			}
		}
		queue.peer.Commit(frame.Append(queue.peer.Buffer(len(request.Filter))), stream.Immediate)
		queue.sent.Push(sentScan{scan: sc, shard: request.Shard, costBytes: sc.costBytes, sentAt: feeds.clock.Now})
		queue.sentBytes += sc.costBytes
		feeds.statistics.ScanCount++
		s.scheduleScan()
	}
}

// HasUnsentScans reports whether the subscriptions are further behind than one round trip to the brokers can repair.
func (feeds *Feeds) HasUnsentScans() bool { return feeds.unsentScanCount > 0 }

// clearUnsent follows the removal of a scan from its scanQueue, whether it was sent or not.
func (feeds *Feeds) clearUnsent(sc *scan) {
	if !sc.isUnsent {
		return
	}
	sc.isUnsent = false
	feeds.unsentScanCount--
	if !sc.subscription.isClosed {
		sc.subscription.unsentCount--
	}
}

func (feeds *Feeds) abortScans(peer link.Session) {
	queue := feeds.scanQueues[peer]
	if queue == nil {
		return
	}
	delete(feeds.scanQueues, peer)
	feeds.restartScans(queue.takeScans(func(*scan) bool { return true }))
}

// moveInterruptedScans stops waiting for the brokers that the new routes bypass. The route of a silent
// broker's shard changes within 500 ms, while its link to this node lasts for a second or more.
func (feeds *Feeds) moveInterruptedScans() {
	feeds.restartScansIf(func(sc *scan) bool {
		shard := sc.subscription.feed.partition.GetShard(sc.shardIndex)
		return feeds.interruptedShards[shard] && feeds.reader.IsBypassed(shard, sc.round.Peer)
	})
	clear(feeds.interruptedShards)
}

func (feeds *Feeds) restartStalledScans() {
	for peer, queue := range feeds.scanQueues {
		if queue.sent.Len() > 0 && reader.IsSlow(peer) {
			feeds.restartScansIf(func(sc *scan) bool { return sc.round.CheckStall() })
			return
		}
	}
}

func (feeds *Feeds) restartScansIf(predicate func(*scan) bool) {
	var taken []*scan
	for _, peer := range slices.SortedFunc(maps.Keys(feeds.scanQueues), func(a, b link.Session) int { return cmp.Compare(a.GetInfo().ID, b.GetInfo().ID) }) {
		taken = append(taken, feeds.scanQueues[peer].takeScans(func(sc *scan) bool { return !sc.subscription.isClosed && predicate(sc) })...)
	}
	feeds.restartScans(taken)
}

// restartScans starts new rounds. The losses that a part of the replicas offered may not be the smallest.
func (feeds *Feeds) restartScans(scans []*scan) {
	for _, sc := range scans {
		feeds.clearUnsent(sc)
		sc.round.Reset()
		sc.acceptLoss, sc.smallestLoss, sc.lossLimit = false, wire.ShardCursor{}, wire.ShardCursor{}
		sc.finish(scanFailed)
	}
}

type scanOutcome uint8

const (
	// After scanCompleted, a shard that is still behind gets its next scan after the other shards.
	scanCompleted scanOutcome = iota
	// After scanFailed, the scan asks another replica.
	scanFailed
	// After scanDiscarded, whose result met a full sink, the shard keeps its turn. The same shards could otherwise
	// lose theirs in every rotation.
	scanDiscarded
	// After scanFoundGap, the subscription's gapBatch continues the shard.
	scanFoundGap
)

// finish releases the scan's share of the subscription's limit.
func (sc *scan) finish(outcome scanOutcome) {
	s := sc.subscription
	if s.isClosed {
		return
	}
	s.awaitedResultBytes -= sc.resultBytes
	if s.awaitedResultBytes < 0 {
		invariant.Panicf("filter %q: awaitedResultBytes=%d after a scan of cursor %d", s.feed.filter, s.awaitedResultBytes, sc.shardIndex)
	}
	switch outcome {
	case scanFailed:
		s.retries.Push(sc)
	case scanDiscarded:
		sc.round.Reset()
		s.retries.Push(sc)
	case scanCompleted:
		sc.endFirstRound()
		s.remainingScanCount = max(s.remainingScanCount-1, 0)
		s.changeState(sc.shardIndex, cursorScanning, cursorLive)
		s.catchUp(sc.shardIndex)
	case scanFoundGap:
		sc.endFirstRound()
	}
	s.finishPass()
	s.scheduleScan()
}

// handleScanResult validates a result and leaves its delivery to catchUpJob.
func (feeds *Feeds) handleScanResult(peer link.Session, body []byte) error {
	queue := feeds.scanQueues[peer]
	if queue == nil || queue.answeredCount == queue.sent.Len() {
		return fmt.Errorf("%w scan result: no scan is outstanding", wire.ErrMalformed)
	}
	sent := queue.sent.GetPointer(queue.answeredCount)
	if err := feeds.validateScanResult(body, sent.shard); err != nil {
		return err
	}
	feeds.reader.RecordRoundTrip(peer, sent.sentAt)
	// The window keeps its size while the live messages do not show the feed's rate.
	if sc := sent.scan; sc != nil && !sc.subscription.isClosed && sc.subscription.feed.suspension != suspensionActive {
		s := sc.subscription
		s.window.recordRoundTrip(feeds.clock.Now-sent.sentAt, int(s.feed.liveBytes-sc.liveBytes))
	}
	sent.bodyBytes, _ = queue.results.Write(body)
	queue.answeredCount++
	feeds.answered.Push(queue)
	feeds.network.Schedule(&feeds.catchUpJob)
	return nil
}

func (feeds *Feeds) validateScanResult(body []byte, shard wire.ShardID) error {
	var result wire.ScanResult
	err := result.Decode(body)
	if err == nil && result.Status == wire.FetchServed && result.Range.Generation != 0 && result.Range.Shard != shard {
		return fmt.Errorf("%w scan result: shard is %d, expected %d", wire.ErrMalformed, result.Range.Shard, shard)
	}
	for frames := result.Messages; err == nil && len(frames) > 0; {
		frames, err = decodeNextMessage(frames, &feeds.message)
	}
	return err
}

// decodeNextMessage decodes the first of frames into message, and returns the others.
func decodeNextMessage(frames []byte, message *wire.FilterMessage) (remaining []byte, err error) {
	_, body, frameBytes, err := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
	if err != nil {
		return nil, err
	}
	return frames[frameBytes:], message.Decode(body)
}

func (feeds *Feeds) applyNextResult(queue *scanQueue) {
	sent := queue.sent.Pop()
	queue.answeredCount--
	queue.sentBytes -= sent.costBytes
	var result wire.ScanResult
	_ = result.Decode(queue.results.Next(sent.bodyBytes)) // handleScanResult has validated it.
	if sc := sent.scan; sc != nil && !sc.subscription.isClosed {
		sc.finish(sc.applyResult(&result))
	}
	feeds.sendScans(queue)
	if queue.sent.Len() == 0 {
		queue.results = bytes.Buffer{}
	}
}

func (sc *scan) applyResult(result *wire.ScanResult) scanOutcome {
	s, index := sc.subscription, sc.shardIndex
	// A live span or the sink may have moved or stopped the cursor, which makes the result obsolete.
	cursor := &s.cursors[index]
	isCurrent := !cursor.isHeld && cursor.get() == sc.requested && s.getRemovalCheck(index) == sc.check &&
		s.latest == sc.latest && s.latest.getMinEnd(index) == sc.minEnd
	switch {
	case !isCurrent:
	case result.Status == wire.FetchBeyondHead:
		s.failCursor(index, "is not at the start of a message")
	case result.Status == wire.FetchServed && result.Check.IsPending() && result.Range.GetEnd() == sc.requested:
		s.setRemovalCheck(index, result.Check)
	case result.Status == wire.FetchServed && result.IsDeferred && result.Range.GetEnd() == sc.requested:
		s.setRemovalCheck(index, result.Check)
		s.recordDeferral(index, result)
	case result.Status != wire.FetchServed || result.Range.GetEnd().Compare(sc.requested) <= 0:
		sc.round.IsInconclusive = sc.round.IsInconclusive || result.Status != wire.FetchNotHere
		return scanFailed
	case result.Gap == wire.GapLost && result.Range.GetStart().Compare(sc.lossLimit) > 0:
		if start := result.Range.GetStart(); sc.smallestLoss.Generation == 0 || start.Compare(sc.smallestLoss) < 0 {
			sc.smallestLoss = start
		}
		return scanFailed
	case !s.deliverExpiredState(index, result):
		if s.isBlocked {
			return scanDiscarded
		}
	default:
		// A cutoff ends a result long before the head, so the share is that of the backlog, which the next scan has too.
		scannedBytes := int(min(result.Range.EndOffset-result.Range.StartOffset, maxScanCostBytes))
		s.selectivity.recordScan(max(scannedBytes, sc.backlogBytes), len(result.Messages))
		s.window.acceptedBytes += len(result.Messages)
		s.feed.scannedBytes += uint64(len(result.Messages))
		// A group needs no notice of a restart, since its members have no cursors.
		needsNotice := result.Gap != wire.GapNone && (result.Gap != wire.GapRestart || s.groupID == "")
		hasGap := needsNotice && result.Range.GetStart() != sc.requested
		if s.topicRead != nil {
			s.topicRead.deliverPage(result, hasGap)
			return scanCompleted
		}
		if hasGap {
			s.holdGap(index, result)
			return scanFoundGap
		}
		s.deliverRange(index, result)
		switch {
		case s.isClosed:
		case cursor.get() == result.Range.GetEnd():
			s.recordDeferral(index, result)
		case s.isBlocked && cursor.get() == sc.requested:
			return scanDiscarded
		}
	}
	return scanCompleted
}

// deliverRange delivers as much of a result as the sink takes. The sink has had the notice of any gap.
func (s *Subscription) deliverRange(index int, result *wire.ScanResult) {
	defer s.releaseDeliveredState(index)
	defer s.updateRemovalCheck(index, result.Check)
	t, rest := s.feed.tier, result.Range
	if rest.GetStart() != s.cursors[index].get() {
		t.spans = t.spans[:0].Add(wire.MakeEmptySpan(rest.Shard, rest.GetStart()))
		if !s.deliverProgress(wire.FilterProgress{Spans: t.spans}) {
			return
		}
	}
	for frames := result.Messages; len(frames) > 0; {
		frames, _ = decodeNextMessage(frames, &t.message) // handleScanResult has validated them.
		if (s.latest != nil && s.mayBeOutdated(index, &t.message, true)) || !s.deliverMessage(index, &t.message) {
			return
		}
		rest.StartOffset = t.message.Span.EndOffset
	}
	if rest.StartOffset < rest.EndOffset {
		t.spans = t.spans[:0].Add(rest)
		s.deliverProgress(wire.FilterProgress{Spans: t.spans})
	}
}
