package broker

import (
	"math"
	"slices"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A scan proceeds in steps until it has read maxScanBytes or matched maxScanResultBytes.
const (
	maxScanBytes       = 512 << 10
	maxScanResultBytes = 64 << 10
	// maxScanFrameBytes ends a step too, since each match repeats its topic's name, which the stream does not have.
	maxScanFrameBytes = 1 << 20
	// With a topic.MatchFinder, a step reads one message after a skip of at least worthwhileSkipBytes. Shorter skips
	// double it up to maxScanStepBytes, since dense matches are faster to read than to look up.
	minScanStepBytes    = 16
	maxScanStepBytes    = 32 << 10
	worthwhileSkipBytes = 2 << 10
)

func makeSelector(request *scanRequest) topic.Selector {
	return topic.Selector{Filter: request.Filter, GroupID: request.GroupID, Key: request.Topic.Key}
}

// scanShard serves what survived of an earlier generation before it reports the loss of the rest.
func (b *Broker) scanShard(request *scanRequest) wire.ScanResult {
	s, cursor := b.shards[request.Shard], request.Cursor
	hasState := s != nil && s.group.HasState()
	if cursor.Generation != 0 && (s == nil || cursor.Generation < s.generation) {
		// After a restart, the current generation knows whether the reader needs an archive.
		if hasState && !s.state.IsInheriting() && request.explainGap(&s.state, s.generation) == wire.GapRestart {
			return addRestart(s.scanCurrentState(wire.ShardCursor{Generation: s.generation}, request, nil))
		}
		if b.mayLoadMessages(request.Shard, cursor.Generation) {
			return wire.ScanResult{Status: wire.FetchUnavailable}
		}
		request.hasAllArchives = b.hasAllArchives(request.Shard)
		request.AcceptLoss = request.AcceptLoss || request.hasAllArchives
	}
	if archived := b.findState(request.Shard, cursor.Generation); archived != nil && (s == nil || cursor.Generation < s.generation) {
		result := b.scanState(archived, cursor, request)
		if result.Status == wire.FetchServed && (result.Range.EndOffset > cursor.Offset || result.Check.IsPending()) {
			return result
		}
	}
	if cursor.Generation != 0 && request.AcceptLoss {
		for _, archived := range b.listLaterArchives(request.Shard, cursor.Generation) {
			gap := request.explainGap(&archived.state, archived.generation)
			if gap == wire.GapRestart {
				return addRestart(b.scanState(&archived.state, wire.ShardCursor{Generation: archived.generation}, request))
			}
			if offset, _ := archived.state.FindEarliestOffset(request.Filter); offset < archived.state.GetEndOffset() {
				result := b.scanState(&archived.state, wire.ShardCursor{Generation: archived.generation, Offset: offset}, request)
				result.Gap = result.Gap.Merge(gap)
				return result
			}
		}
	}
	switch {
	case !hasState || cursor.Generation > s.generation:
	case cursor.Generation == s.generation:
		return s.scanCurrentState(cursor, request, request.limit)
	case cursor.Generation != 0 && s.state.AwaitsRestartHistory():
		return wire.ScanResult{Status: wire.FetchUnavailable}
	case cursor.Generation == 0 || request.AcceptLoss:
		offset, minAge := s.state.FindEarliestOffset(request.Filter)
		result := s.scanCurrentState(wire.ShardCursor{Generation: s.generation, Offset: offset}, request, nil)
		result.RuleRetention = minAge
		if cursor.Generation != 0 {
			result.Gap = result.Gap.Merge(request.explainGap(&s.state, s.generation))
		}
		return result
	}
	return wire.ScanResult{Status: wire.FetchNotHere}
}

// addRestart completes the result of a scan from the start of a generation, for a reader that has read the earlier
// ones.
func addRestart(result wire.ScanResult) wire.ScanResult {
	result.Gap = result.Gap.Merge(wire.GapRestart)
	return result
}

// scanCurrentState reports no loss before backfill has given up, since backfill also asks former
// members, which are in no route.
func (s *shard) scanCurrentState(
	cursor wire.ShardCursor, request *scanRequest, limit *wire.ScanAgeLimit,
) wire.ScanResult {
	if s.lacksAnyPurge() || !s.hasReached(request.minEnd) {
		return wire.ScanResult{Status: wire.FetchUnavailable}
	}
	var limiter *ageLimiter
	if limit != nil && !request.AcceptLoss {
		limiter = &ageLimiter{ScanAgeLimit: *limit, logTime: s.group.GetLogTime()}
	}
	result := s.broker.scanWithLimiter(&s.state, cursor, request, limiter, s.listOverdueRanges())
	if result.Gap == wire.GapLost && s.state.CountMissingBytes() > 0 {
		return wire.ScanResult{Status: wire.FetchUnavailable}
	}
	return result
}

var scanStatuses = [...]wire.FetchStatus{
	topic.ReadServed: wire.FetchServed, topic.ReadMissing: wire.FetchNotHere,
	topic.ReadAhead: wire.FetchUnavailable, topic.ReadInvalid: wire.FetchBeyondHead,
}

// scanMatches collects the messages that match a scan's filter. A result has a gap only before its
// messages, so it ends at a removed match that follows one of them, unless that gap has the same reason. Otherwise a
// filter whose topics have different retentions would need a round trip and a notice for each surviving message.
type scanMatches struct {
	state    *topic.Shard
	selector topic.Selector
	latest   latestSelection
	frames   []byte
	// Each match's span starts where the previous one ends; 0 stands for the start of the range.
	span wire.Span
	// firstOffset is the start of the first message in frames.
	firstOffset uint64
	// removedOffset is the end of the last removed match before the messages, or 0, and removal their reason.
	removedOffset uint64
	removal       wire.GapReason
	// check starts as the request's, and becomes the result's.
	check          wire.RemovalCheck
	isComplete     bool
	hasErasedRange bool
	// limiter is nil without a limit. It does not apply after a gap, whose messages are about to expire too.
	limiter *ageLimiter
	// isAtOverdueMatch is set if the scan has ended before a match in overdue.
	overdue          overdueRanges
	isAtOverdueMatch bool
}

func (m *scanMatches) addMessage(message *topic.Message) {
	switch {
	case m.isComplete:
	case message.IsErasedRange():
		m.addErasedRange(message)
	case !m.selector.Matches(message.Topic), m.latest.omitsMessage(m.state, message):
	case message.Removal == wire.GapNone && message.Offset < m.overdue.findEndOffset(message.Topic):
		m.span.EndOffset = message.Offset
		m.isComplete, m.isAtOverdueMatch = true, true
	case len(m.frames) >= maxScanFrameBytes,
		message.Removal == wire.GapNone && m.removal == wire.GapNone && !m.limiter.admitMatch(m.state, message.Offset):
		m.span.EndOffset = message.Offset
		m.isComplete = true
	case message.Removal == wire.GapNone:
		if len(m.frames) == 0 {
			m.firstOffset = message.Offset
		}
		m.span.StartOffset, m.span.EndOffset = m.span.EndOffset, message.EndOffset
		if m.selector.Key != wire.WholeShardKey {
			m.span.StartOffset = message.Offset
		}
		m.frames = (&wire.FilterMessage{Span: m.span, Position: message.Position, Topic: message.Topic, Content: message.Content}).Append(m.frames)
	case !m.check.IsComplete() && message.Offset >= m.latest.acknowledgedOffset:
		m.addRemoval(message.EndOffset, message.Removal)
	}
}

// addErasedRange counts the range as a removed match if one is in it or follows it. Its notice thus stands for all
// matches that are removed so far, which check tells the reader's later scans.
func (m *scanMatches) addErasedRange(erased *topic.Message) {
	needsNoNotice := m.latest.coversFilter || erased.EndOffset <= m.latest.acknowledgedOffset
	if m.hasErasedRange || m.check.IsComplete() || needsNoNotice {
		return
	}
	m.hasErasedRange = true
	offset := max(erased.Offset, m.latest.acknowledgedOffset)
	reason, check := m.state.FindRemovedMatch(m.latest.excludeFrom(m.selector), offset, int(m.check.NextSlot))
	if reason != wire.GapNone {
		m.addRemoval(erased.EndOffset, reason)
	}
	if m.isComplete {
		return // The next result starts at the range, and has the notice.
	}
	m.check = check
	if check.IsPending() {
		m.span.EndOffset = erased.Offset
		m.isComplete = true
	}
}

func (m *scanMatches) addRemoval(endOffset uint64, reason wire.GapReason) {
	switch {
	case len(m.frames) == 0:
		m.removedOffset, m.removal = endOffset, m.removal.Merge(reason)
	case reason != m.removal:
		m.isComplete = true
	}
}

// completeCheck lets a result's notice stand for all matches that are removed so far, unless some have another reason.
func (m *scanMatches) completeCheck(offset uint64, reason wire.GapReason) {
	if receipt, possible := m.state.BuildGapReceipt(m.selector.Filter, offset); receipt != 0 && possible == reason {
		m.check = receipt.ConvertToCheck()
	}
}

// computeRemovedHeadLimit keeps the heads of all a filter's shards within about 1 MiB, since a gateway collects them
// for one notice.
func (b *Broker) computeRemovedHeadLimit(pattern []byte) int {
	const totalCount, minCount, maxCount = 64 << 10, 64, 2048
	shardCount := b.cluster.NarrowPartition(pattern, wire.AllShards).CountShards(len(b.shards))
	return min(max(totalCount/max(shardCount, 1), minCount), maxCount)
}

// addRemovedHeads also extends the gap up to the result's first message, so that a reader that scans again from there
// finds none of those removed matches again.
func (m *scanMatches) addRemovedHeads(result *wire.ScanResult, offset uint64, maxCount int) {
	gapEndOffset := result.Range.EndOffset
	if len(m.frames) > 0 {
		gapEndOffset = m.firstOffset
	}
	if result.RemovedHeads = m.state.ListRemovedHeads(m.selector, offset, maxCount); result.RemovedHeads != nil {
		result.Range.StartOffset = gapEndOffset
	}
}

// readRange collects the matches of one result, and returns the range that has no others.
// The reader needs no message after endOffset.
func (m *scanMatches) readRange(offset, endOffset uint64, acceptLoss bool) topic.ScanResult {
	if rangeBytes := endOffset - offset; rangeBytes <= maxScanStepBytes {
		// The excess lets a reader catch up with a topic that is being published to.
		return m.state.Scan(offset, 2*int(rangeBytes), acceptLoss, m.addMessage)
	}
	finder, stepBytes := m.state.NewMatchFinder(m.selector, m.latest.unreported, offset), maxScanStepBytes
	if finder != nil {
		stepBytes = minScanStepBytes
	}
	result := m.state.Scan(offset, stepBytes, acceptLoss, m.addMessage)
	stepOffset, stepFrameIndex := result.Offset, 0
	// Only the finder can pass a missing range without a gap.
	hasMissingRange := m.state.CountMissingBytes() > 0 || m.state.HasLostMessages()
	for costBytes := stepBytes; result.Status == topic.ReadServed && !m.isComplete; {
		// While matches fill most of each step, reading on is faster than asking each topic for its next message.
		isDense := !hasMissingRange && 2*uint64(len(m.frames)-stepFrameIndex) > result.EndOffset-stepOffset
		stepBytes = min(2*stepBytes, maxScanStepBytes)
		if finder != nil && !isDense {
			matchOffset := finder.SkipToMatch(result.EndOffset, m.check.IsComplete())
			if matchOffset-result.EndOffset >= worthwhileSkipBytes {
				stepBytes = minScanStepBytes
			}
			result.EndOffset = matchOffset
			costBytes += max(worthwhileSkipBytes-stepBytes, 0)
		}
		costBytes += stepBytes
		if costBytes > maxScanBytes || len(m.frames) >= maxScanResultBytes || result.EndOffset >= endOffset {
			break
		}
		stepOffset, stepFrameIndex = result.EndOffset, len(m.frames)
		next := m.state.Scan(result.EndOffset, stepBytes, false, m.addMessage)
		if next.EndOffset == result.EndOffset {
			break
		}
		result.EndOffset = next.EndOffset
	}
	return result
}

// resumeRemovalCheck is topic.Shard.ResumeRemovalCheck, but also accepts a receipt for several generations.
func (b *Broker) resumeRemovalCheck(state *topic.Shard, request *scanRequest) wire.RemovalCheck {
	check := state.ResumeRemovalCheck(request.Filter, request.Check)
	mayAdjoinAStop := state.IsStopped() || state.IsRecreated()
	if !check.IsZero() || !request.Check.IsComplete() || !mayAdjoinAStop {
		return check
	}
	var states []*topic.Shard
	for _, archived := range b.listLaterArchives(request.Shard, 0) {
		states = append(states, &archived.state)
	}
	if s := b.shards[request.Shard]; s != nil && s.group.HasState() {
		states = append(states, &s.state)
	}
	index := slices.Index(states, state)
	if index >= 0 && topic.IsInJointReceipt(states, index, request.Filter, request.Check.GetReceipt()) {
		return request.Check
	}
	return check
}

func (b *Broker) scanState(state *topic.Shard, cursor wire.ShardCursor, request *scanRequest) wire.ScanResult {
	return b.scanWithLimiter(state, cursor, request, nil, nil)
}

func (b *Broker) scanWithLimiter(
	state *topic.Shard, cursor wire.ShardCursor, request *scanRequest, limiter *ageLimiter, overdue overdueRanges,
) wire.ScanResult {
	selector, expiry := makeSelector(request), wire.GapNone
	latest := b.makeLatestSelection(request, cursor.Generation)
	gapOffset := max(cursor.Offset, latest.acknowledgedOffset)
	mayHaveExpired := gapOffset < state.GetStartOffset() && !latest.coversFilter
	if mayHaveExpired && filter.CanMatchShard(string(request.Filter), request.Shard, &b.cluster) {
		var check wire.RemovalCheck
		expiry, check = state.FindExpiredMatch(latest.excludeFrom(selector), gapOffset, request.Check)
		if check.IsPending() {
			return wire.ScanResult{Status: wire.FetchServed, Check: check, Range: wire.MakeEmptySpan(request.Shard, cursor)}
		}
	}
	matches := scanMatches{
		state: state, selector: selector, latest: latest, frames: b.filters.frames[:0], overdue: overdue,
		span:  wire.Span{Shard: request.Shard, Generation: cursor.Generation},
		check: b.resumeRemovalCheck(state, request),
	}
	if expiry == wire.GapNone {
		matches.limiter = limiter
	}
	endOffset := uint64(math.MaxUint64)
	if end := request.Topic.End; end.Generation == cursor.Generation && end.Offset > cursor.Offset {
		endOffset = end.Offset
	}
	first := matches.readRange(cursor.Offset, endOffset, request.AcceptLoss)
	span := matches.span
	span.StartOffset, span.EndOffset = first.Offset, first.EndOffset
	b.filters.frames = matches.frames
	if matches.isAtOverdueMatch && len(matches.frames) == 0 {
		return wire.ScanResult{Status: wire.FetchUnavailable}
	}
	if (matches.removal == wire.GapLost || expiry == wire.GapLost) && !request.AcceptLoss {
		return wire.ScanResult{Status: wire.FetchNotHere}
	}
	if matches.isComplete {
		span.EndOffset = matches.span.EndOffset
	}
	if first.Gap == wire.GapExpired {
		first.Gap = expiry
	}
	if first.Gap == wire.GapNone {
		span.StartOffset = cursor.Offset
	}
	if matches.removedOffset != 0 {
		span.StartOffset, first.Gap = matches.removedOffset, first.Gap.Merge(matches.removal)
	}
	if first.Gap != wire.GapNone {
		matches.completeCheck(span.StartOffset, first.Gap)
	}
	result := wire.ScanResult{Status: scanStatuses[first.Status], Gap: first.Gap, Check: matches.check, Range: span, Messages: matches.frames}
	isRemoval := first.Gap == wire.GapExpired || first.Gap == wire.GapPurged
	if isRemoval && len(request.GroupID) > 0 && cursor == request.Cursor && !request.AcceptLoss {
		matches.addRemovedHeads(&result, cursor.Offset, b.computeRemovedHeadLimit(request.Filter))
	}
	if selector.Key != wire.WholeShardKey && len(matches.frames) > 0 {
		result.DeferredAge = b.computeStoredAge(state, &matches)
	}
	if limiter != nil && limiter.isExceeded {
		result.IsDeferred, result.DeferredAge = true, limiter.age
	}
	return result
}
