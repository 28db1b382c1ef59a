package group

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// A shard starts no further topic while it has maxShardStrandCount, which bounds its report to about 900 KB, or
	// while its part of maxFailingStrandCount have failed. That part is minShardFailingCount at least.
	maxShardStrandCount   = 4096
	maxFailingStrandCount = 64 << 10
	minShardFailingCount  = 64
	maxSpareStrandCount   = 4096
	// A search of up to maxUnindexedCount strands is cheaper than the cache misses of a map, and most shards have one.
	maxUnindexedCount = 4
)

// topicState is the part of a strand that only an ownedShard uses.
type topicState struct {
	key wire.TopicKey
	// The topic has no message between lastEnd and the shard's front.
	lastEnd wire.ShardCursor
	// idle precedes the last message for which the shard has created the topic anew (recordIdleRange).
	idle wire.IdleRange
	// reread is nil unless the strand is open and lacks a message before the front.
	reread *reread
	// gapEnd is zero unless a reread has found a gap up to there, whose notice is not acknowledged. That notice ends at
	// noticeEnd, and all the strand's entries wait for it.
	gapEnd, noticeEnd wire.ShardCursor
	// requiredVersion is the ownedShard.version that must be stored before the strand's next delivery.
	requiredVersion uint64
	// index is that in ownedShard.strands.
	index int32
	// These are the strand's parts of the sums in shardStream.
	countedEntries, countedBytes int32
	isCountedFailing             bool
	// isHeld means that the strand's delay has passed, and that it waits for a call of another attachment.
	isHeld, isHandedOver bool
	// followsMessage is set in the strand of notices if another strand has got a message since its last gap.
	followsMessage bool
	// isAwaitingShardCredit is set while shardWorkerState.waitingStrands has a ticket.
	isAwaitingShardCredit bool
	// hasRedelivery means that one of its messages was the copy of a dead letter.
	hasRedelivery bool
}

// ownedShard is a shard that the coordinator has granted to a member. It has a strand for each topic with an unfinished
// message, so a call or a retry blocks only its own topic.
type ownedShard struct {
	attachment *attachment
	id         wire.ShardID
	token      wire.Position
	strands    []*strand
	// notice is nil unless a gap waits for its acknowledgment, and with it all messages after getGapStart.
	notice *strand
	shardStream

	// settledEnd follows every acknowledged message. A strand whose cursor precedes it is a wire.BlockedTopic.
	settledEnd wire.ShardCursor
	// gapReceipt and isGapPending are those of wire.ShardProgress.
	gapReceipt   wire.GapReceipt
	isGapPending bool
	// heldKeys is sorted. late is nil unless it has digests.
	heldKeys       []wire.TopicKey
	late           *lateDigests
	resultRevision uint64
	shardWorkerState
	recentDeadLetters

	// version rises with each change. attachment.changedShards lists the shard while storedVersion is behind.
	// digestsVersion is the version at the last change of late. requiredVersion is the highest of a strand.
	version, storedVersion, digestsVersion, requiredVersion uint64
	// finalReport is set from the release until its confirmation.
	finalReport *wire.ShardReport
	// isReleaseDue is set while a release waits for the result of the notice.
	wasOffered, isReleaseDue, isReleased bool
	// isIndexed means that attachment.strands has the shard's strands. It lasts until the shard has none.
	isIndexed bool
}

// addShard overwrites o, to which nothing may refer.
func (a *attachment) addShard(o *ownedShard, grant *wire.ShardGrant, token wire.Position) {
	*o = ownedShard{
		attachment: a, id: grant.Shard, token: token, settledEnd: grant.Cursor, wasOffered: grant.IsBorrowed,
		gapReceipt: grant.GapReceipt, isGapPending: grant.IsGapPending,
		shardStream: shardStream{front: grant.Cursor},
	}
	a.shards[o.id] = o
	a.ownedCount++
	a.recordAssignmentChange(o.id, wire.Position{Epoch: token.Epoch, Sequence: grant.Tenure})
	for topic := range grant.Topics.All {
		if topic.IsRecentDeadLetter() {
			o.restoreRecentDeadLetter(&topic)
			continue
		}
		s := o.addStrand(topic.Key, topic.Cursor)
		s.lastEnd, s.idle, s.failure = topic.LastEnd, topic.Idle, decodeFailure(topic.Failure)
		s.startAfterDelay()
	}
	o.restoreDigests(grant.Digests)
	if o.isGapPending {
		o.addGap(wire.GapNoCheckpoint, o.front, o.gapReceipt)
	}
}

// applyGrant takes the first grant and each later one with the same token.
func (o *ownedShard) applyGrant(grant *wire.ShardGrant) {
	for index := range grant.Results {
		if result := &grant.Results[index]; result.Revision > o.resultRevision {
			o.resultRevision = result.Revision
			o.applyResult(&result.CallResult)
			o.markChanged()
		}
	}
	slices.Sort(grant.HeldKeys)
	o.heldKeys = grant.HeldKeys
	for _, s := range o.strands {
		if s.isHeld && !o.isKeyHeld(s.key) {
			s.startAfterDelay()
		}
	}
	if o.notice != nil {
		o.notice.listHead()
	}
	if grant.IsRevoked || o.attachment.member.isLeaving() {
		o.release(0)
	} else {
		o.returnIfFinished()
	}
}

// confirmVersion follows the storage of a report.
func (o *ownedShard) confirmVersion(version uint64) {
	previous := o.storedVersion
	if o.storedVersion = max(previous, version); previous >= o.requiredVersion {
		return
	}
	for _, s := range slices.Clone(o.strands) {
		if s.requiredVersion > previous && s.state != strandEnded {
			s.listHead()
			if s.state == strandActive {
				s.continueIfIdle()
			}
		}
	}
	o.attachment.member.scheduleResume()
}

// storeBeforeDelivery follows a change of the progress that every later owner must see if s has a delivery.
func (o *ownedShard) storeBeforeDelivery(s *strand) {
	o.markChanged()
	s.requiredVersion, o.requiredVersion = o.version, o.version
	o.attachment.requestHeartbeat()
}

func (o *ownedShard) isKeyHeld(key wire.TopicKey) bool {
	_, isHeld := slices.BinarySearch(o.heldKeys, key)
	return isHeld || (len(o.heldKeys) > 0 && o.heldKeys[0] == wire.WholeShardKey)
}

// applyResult changes only strands that have not started, as those of the result's calls are.
func (o *ownedShard) applyResult(result *wire.CallResult) {
	for topic := range result.Topics.All {
		s := o.findStrand(topic.Key)
		if s != nil && s.state == strandDelayed && topic.Cursor.Compare(s.cursor) >= 0 {
			s.cursor, s.failure = topic.Cursor, decodeFailure(topic.Failure)
			if f := s.failure; f != nil && selectLater(f.retryEnd, f.interrupted.end).Compare(o.front) > 0 {
				// The coordinator has dropped the report that covers the call, so its attempts start again.
				s.failure = nil
			}
			s.startAfterDelay()
		}
	}
	if len(result.Digests) == 0 {
		o.attachment.member.addLateFailures(result.Keys)
		return
	}
	if a := o.attachment; a.hasDeadLetters || a.member.hasStoredDeadLetter {
		a.link.settleDeadLetters(o.id, result.Digests)
	}
	var interrupted []*strand
	var digestSum uint64
	for _, s := range o.strands {
		if s.state == strandDelayed && s.getInterruptedToken() == result.Token {
			interrupted, digestSum = append(interrupted, s), digestSum+s.failure.interrupted.digestSum
		}
	}
	// Completely reported calls are passed without a read, which would give a gap for a message that is removed.
	isComplete := digestSum == sumDigests(result.Digests)
	for _, s := range interrupted {
		end := s.failure.interrupted.end
		if s.setDelay(0); isComplete {
			s.passEntry(end)
		}
		s.startAfterDelay()
	}
	if !isComplete {
		o.addDigests(result, interrupted)
	}
}

func (o *ownedShard) newStrand(key wire.TopicKey, cursor wire.ShardCursor) *strand {
	var s *strand
	m := o.attachment.member
	if spare := m.spareStrands; len(spare) > 0 {
		s, m.spareStrands = spare[len(spare)-1], spare[:len(spare)-1]
	} else {
		s = new(strand)
	}
	*s = strand{
		member: m, source: o, progress: progress{cursor: cursor}, token: o.token, receivedEnd: cursor,
		sequenceAtFailure: m.getLastSequence(), epoch: s.epoch, topicState: topicState{key: key}, shard: o.id,
	}
	return s
}

func (o *ownedShard) addStrand(key wire.TopicKey, cursor wire.ShardCursor) *strand {
	s := o.newStrand(key, cursor)
	s.index, o.strands = int32(len(o.strands)), append(o.strands, s)
	if o.isIndexed {
		o.attachment.strands[s.getCall()] = s
	} else if o.isIndexed = len(o.strands) > maxUnindexedCount; o.isIndexed {
		for _, other := range o.strands {
			o.attachment.strands[other.getCall()] = other
		}
	}
	s.member.topicStrandCount++
	return s
}

// findStrand returns nil if the topic with key has none.
func (o *ownedShard) findStrand(key wire.TopicKey) *strand {
	if o.isIndexed {
		return o.attachment.strands[wire.GroupCall{Shard: o.id, Key: key}]
	}
	for _, s := range o.strands {
		if s.key == key {
			return s
		}
	}
	return nil
}

// removeStrand takes one that has no unfinished message.
func (o *ownedShard) removeStrand(s *strand) {
	s.setState(strandEnded)
	s.feed, s.failure = feedClosed, nil
	last := o.strands[len(o.strands)-1]
	last.index, o.strands[s.index] = s.index, last
	o.strands[len(o.strands)-1] = nil
	o.strands = o.strands[:len(o.strands)-1]
	if o.isIndexed {
		delete(o.attachment.strands, s.getCall())
		o.isIndexed = len(o.strands) > 0
	}
	s.member.topicStrandCount--
	o.handleQueueChange(s)
	if m := s.member; len(m.spareStrands) < maxSpareStrandCount {
		m.spareStrands = append(m.spareStrands, s)
	}
	o.returnIfFinished()
}

func (o *ownedShard) markChanged() {
	if o.isReleased {
		return
	}
	if o.version == o.storedVersion {
		o.attachment.changedShards = append(o.attachment.changedShards, o)
	}
	o.version++
}

// findOldestCursor returns a cursor that precedes all unfinished messages and gaps.
func (o *ownedShard) findOldestCursor() wire.ShardCursor {
	oldest := o.front
	if o.notice != nil {
		oldest = selectEarlier(oldest, o.notice.cursor)
	}
	for _, s := range o.strands {
		oldest = selectEarlier(oldest, s.cursor)
	}
	return oldest
}

// buildReport uses the earliest cursor that covers the acknowledgments and the failures. So a topic that only waits
// for its turn needs no entry.
func (o *ownedShard) buildReport(isReleasing bool) wire.ShardReport {
	if o.isReleased {
		return *o.finalReport
	}
	o.settledEnd = selectLater(o.settledEnd, o.findOldestCursor())
	for _, s := range o.strands {
		if s.failure != nil {
			// The next attachment passes an interrupted call without a read, so its front must follow the call's end.
			o.settledEnd = selectLater(o.settledEnd, selectLater(s.failure.retryEnd, s.failure.interrupted.end))
		}
	}
	if o.settledEnd.Compare(o.front) > 0 {
		invariant.Panicf("shard %d: settledEnd %v follows front %v, so the report would skip unread messages",
			o.id, o.settledEnd, o.front)
	}
	report := wire.ShardReport{Shard: o.id, Token: o.token.Sequence, ResultRevision: o.resultRevision}
	report.Cursor, report.GapReceipt, report.IsGapPending = o.settledEnd, o.gapReceipt, o.isGapPending
	for _, s := range o.strands {
		if s.cursor.Compare(o.settledEnd) < 0 && s.cursor.Compare(s.lastEnd) < 0 {
			report.Topics = report.Topics.Add(&wire.BlockedTopic{
				Key: s.key, Cursor: s.cursor, LastEnd: selectEarlier(s.lastEnd, o.settledEnd), Idle: s.idle,
				Failure: s.failure.encode(),
			})
		}
	}
	o.reportRecentDeadLetters(&report)
	o.reportDigests(&report, isReleasing || o.attachment.member.state >= memberClosed)
	return report
}

func (o *ownedShard) hasNoticeInFlight() bool {
	return o.notice != nil && o.notice.head == headInNotice
}

// release gives the shard back at once, or lends it if borrowerRank is not 0. Only the topics with a delivery in
// flight stay with the member, until their results.
func (o *ownedShard) release(borrowerRank int) {
	if o.isReleaseDue = o.hasNoticeInFlight(); o.isReleased || o.isReleaseDue {
		return
	}
	a := o.attachment
	for _, s := range o.strands {
		if s.isHandedOver = s.inFlightCount > 0; s.isHandedOver {
			o.settledEnd = selectLater(o.settledEnd, a.member.getDelivery(s.newestSequence).end)
			a.handedOver = append(a.handedOver, s)
			a.callVersion++
		}
	}
	o.markChanged()
	o.finalReport = new(o.buildReport(true))
	o.finalReport.IsReleased, o.finalReport.BorrowerRank = true, uint16(borrowerRank)
	o.isReleased = true
	o.removeRecentDeadLetters(func(*recentDeadLetter) bool { return true })
	o.stopReading()
	for _, s := range o.strands {
		delete(a.strands, s.getCall())
		s.revoke()
	}
	if o.notice != nil {
		o.notice.revoke()
	}
	a.member.topicStrandCount -= len(o.strands)
	a.member.failingStrandCount -= int(o.failingCount)
	o.strands, o.notice, o.late, o.heldKeys, o.isIndexed = nil, nil, nil, nil, false
	a.ownedCount--
	a.recordAssignmentChange(o.id, wire.Position{})
	a.requestHeartbeat()
}

// scheduleRelease is for a caller that is in the middle of a strand's transition.
func (o *ownedShard) scheduleRelease(borrowerRank int) {
	m := o.attachment.member
	m.tier.schedule(0, func() {
		if m.state < memberClosed {
			o.release(borrowerRank)
		}
	})
}

func (o *ownedShard) isBorrowed() bool { return o.wasOffered }

func (o *ownedShard) offerShard(s *strand, otherIndex int) {
	s.head = headOffered
	o.scheduleRelease(otherIndex + 1)
}

// returnIfFinished ends the loan of a shard that has no failing topic left.
func (o *ownedShard) returnIfFinished() {
	if o.wasOffered && o.failingCount == 0 {
		o.scheduleRelease(0)
	}
}

func (o *ownedShard) waitBeforeStart(s *strand, start func()) {
	s.isHeld = false
	o.handleQueueChange(s)
	a := o.attachment
	if delay := s.computeRemainingDelay(); delay > 0 {
		a.member.tier.schedule(delay, start)
	} else if a.dueStarts = append(a.dueStarts, start); len(a.dueStarts) == 1 {
		a.member.tier.schedule(0, a.runDueStarts)
	}
}

// runDueStarts makes one task of a grant's topics, which can far exceed tasksPerPoll.
func (a *attachment) runDueStarts() {
	starts := a.dueStarts
	a.dueStarts = nil
	for _, start := range starts {
		start()
	}
}

// prepareActivation first removes an interrupted call from the stored progress. Once its first message is repeated, no
// owner may pass the others for a late report.
func (o *ownedShard) prepareActivation(s *strand) (mayActivate bool) {
	if s.isHeld = o.isKeyHeld(s.key); s.isHeld || s.member.state >= memberClosed {
		return false
	}
	if !s.getInterruptedToken().IsZero() {
		s.failure.interrupted = interruptedCall{}
		o.storeBeforeDelivery(s)
	}
	return true
}

func (o *ownedShard) canSend(s *strand, end wire.ShardCursor) bool {
	if s == o.notice {
		return !o.isReleaseDue && !o.isKeyHeld(wire.WholeShardKey) && !slices.ContainsFunc(o.strands, o.precedesGap)
	}
	followsGap := o.notice != nil && (s.hasPendingGap() || end.Compare(o.getGapStart()) > 0)
	return !followsGap && s.requiredVersion <= o.storedVersion && o.canShardWorkerTake(s)
}

// getGapStart returns the cursor before the first gap that is not acknowledged.
func (o *ownedShard) getGapStart() wire.ShardCursor {
	if o.notice.queue == nil {
		return o.notice.cursor
	}
	return wire.ConvertToShardCursor(o.notice.queue.getHead().position)
}

// precedesGap reports whether the notice waits for a strand. It does not for a retry, which can take an hour.
func (o *ownedShard) precedesGap(s *strand) bool {
	hasEarlierEntry := s.queue != nil && !s.hasPendingGap() && s.queue.getHead().end.Compare(o.getGapStart()) <= 0
	return s.inFlightCount > 0 || (s.failure == nil && hasEarlierEntry)
}

func (o *ownedShard) handleStop(s *strand) { s.isAwaitingShardCredit = false }

func (o *ownedShard) handleDelay(s *strand) {
	o.markChanged()
	o.handleQueueChange(s)
}

func (o *ownedShard) handlePass(s *strand) {
	if s == o.notice {
		o.gapReceipt, o.isGapPending = s.gapReceipt, false
		o.passGap(s.cursor)
	}
	o.settledEnd = selectLater(o.settledEnd, s.cursor)
	o.markChanged()
	o.handleQueueChange(s)
}

func (o *ownedShard) handleIdle(s *strand) {
	switch {
	case s.state == strandRevoked:
		s.scheduleVacancyCheck()
		if s.setState(strandEnded); s.isHandedOver {
			o.attachment.finishHandover(s)
		}
	case s == o.notice:
		o.continueAfterNotice()
	case s.state == strandRewinding:
		s.startAfterDelay()
		if o.wasOffered && s.failure != nil {
			o.scheduleRelease(0)
		}
	case s.state == strandActive && s.queue == nil && o.notice == nil:
		o.continueEmptyStrand(s)
	}
	if o.notice != nil && s != o.notice {
		o.notice.listHead()
	}
}
