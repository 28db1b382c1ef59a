package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// AcknowledgmentInterval lets the calls of a fast handler share one acknowledgment.
	AcknowledgmentInterval = time.Millisecond
	// maxBodyChunkBytes limits the allocations that small deliveries share. A member that keeps up reuses one.
	maxBodyChunkBytes = 1 << 20
)

// groupJoin is the state of one join of a member.
type groupJoin struct {
	deliveryQueue
	bodyChunk []byte
	// batchLimit is that of the last wire.GroupBatchLimit.
	batchLimit uint32
	// failedKeys has the keys whose deliveries are returned until the next recall, since they would overtake a failed one.
	failedKeys      map[wire.TopicKey]bool
	unstored        unstoredSuccesses
	startedSequence uint64
	recallCount     int
	// unsent is a result that later ones may extend, or has no Outcome. Its first call started at unsentSince.
	unsent      wire.GroupResult
	unsentSince time.Duration
	// The remaining fields are from the confirmation.
	isConfirmed, isCoordinated                       bool
	acceptsResults, acceptsDrain, acceptsLateReports bool
	membershipStart                                  wire.Position
}

// GroupBatch is the input of one call of a handler. It can be reused after FinishBatch.
type GroupBatch struct {
	// Messages are in each topic's order. A gap notice is alone.
	Messages []wire.GroupMessage
	// Assignment, unless it is nil, replaces Messages.
	Assignment *AssignmentChange
	// keys has that of each message.
	keys []wire.TopicKey
	// isFirstUnstored is nil until the end of join. It then marks the messages whose topics' earlier ones are stored.
	isFirstUnstored []bool
	// runningIndex is that in groupState.running.
	runningIndex int
	join         *groupJoin
	startedAt    time.Duration
	// state advances at deadline (group_timeouts.go).
	state    callState
	deadline time.Duration
	// recallCount is that of join at startedAt.
	recallCount int
	// noticeClusterID is set, instead of join, in the notice that the cluster has been replaced by that one.
	noticeClusterID uint64
}

// appendCalls appends the topics of the batch, or the shards of its gap notice.
func (b *GroupBatch) appendCalls(calls []wire.GroupCall) []wire.GroupCall {
	for index := 0; b.join != nil && index < len(b.Messages); index++ {
		message := &b.Messages[index]
		if message.Gap == wire.GapNone {
			calls = append(calls, wire.GroupCall{Shard: message.Shard, Key: b.keys[index]})
			continue
		}
		for shard := range message.GetGapShards().All {
			calls = append(calls, wire.GroupCall{Shard: shard, Key: wire.WholeShardKey})
		}
	}
	return calls
}

// computeKey returns the unit of order of a delivery: its topic, or its shard in a join without a coordinator.
func (j *groupJoin) computeKey(message *wire.GroupMessage) wire.TopicKey {
	switch {
	case message.Gap != wire.GapNone:
		return wire.WholeShardKey
	case j.isCoordinated:
		return wire.ComputeTopicKey(message.Topic)
	}
	return convertShardToKey(message.Shard)
}

func convertShardToKey(shard wire.ShardID) wire.TopicKey { return wire.TopicKey(shard) + 1 }

func (c *Core) handleGroupMessage(s *Subscription, body []byte) error {
	var frame wire.GroupMessage
	if err := frame.Decode(body); err != nil {
		return err
	}
	if frame.Gap == wire.GapNone {
		if err := new(wire.Content).Decode(frame.Content); err != nil {
			return err
		}
	}
	// A gateway that delivers has not begun to stop, so it has time to take the earlier acknowledgments.
	s.group.late = lateAcknowledgments{}
	j := s.group.join
	if s.group.assignment != nil && !j.isCoordinated {
		s.group.assignment.recordToken(&frame)
	}
	key := j.computeKey(&frame)
	if j.failedKeys[key] {
		c.addResult(s, wire.GroupResult{Outcome: wire.GroupReturned}, frame.Sequence)
		c.FlushResults(s)
		return nil
	}
	if c.failRepetition(s, &frame, key) {
		return nil
	}
	if !j.hasDeliveries() && len(s.group.running) == 0 {
		j.bodyChunk = j.bodyChunk[:0]
	}
	if cap(j.bodyChunk)-len(j.bodyChunk) < len(body) {
		j.bodyChunk = make([]byte, 0, max(len(body), min(2*cap(j.bodyChunk), maxBodyChunkBytes)))
	}
	j.bodyChunk = append(j.bodyChunk, body...)
	stored := slices.Clip(j.bodyChunk[len(j.bodyChunk)-len(body):])
	j.addDelivery(waitingDelivery{body: stored, sequence: frame.Sequence, key: key, batchLimit: j.batchLimit})
	c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context})
	return nil
}

func (c *Core) handleGroupRecall(s *Subscription, body []byte) error {
	var frame wire.GroupRecall
	if err := frame.Decode(body); err != nil {
		return err
	}
	var keys []wire.TopicKey
	for shard := range frame.Shards.All {
		keys = append(keys, convertShardToKey(shard))
	}
	c.recallKeys(s, keys)
	return nil
}

func (c *Core) handleGroupTopicRecall(s *Subscription, body []byte) error {
	var frame wire.GroupTopicRecall
	err := frame.Decode(body)
	if err == nil {
		c.recallKeys(s, frame.Keys)
	}
	return err
}

func (c *Core) recallKeys(s *Subscription, keys []wire.TopicKey) {
	s.group.join.recallCount++
	recalledKeys := make(map[wire.TopicKey]bool)
	for _, key := range keys {
		recalledKeys[key] = true
		delete(s.group.join.failedKeys, key)
	}
	c.returnDeliveries(s, recalledKeys)
}

func (c *Core) returnDeliveries(s *Subscription, keys map[wire.TopicKey]bool) {
	for _, sequence := range s.group.join.removeDeliveries(keys) {
		c.addResult(s, wire.GroupResult{Outcome: wire.GroupReturned}, sequence)
	}
	c.FlushResults(s)
}

// HasDeliveries reports whether another TakeBatch may succeed.
func (s *Subscription) HasDeliveries() bool { return s.group.join.hasDeliveries() }

// TakeBatch fills batch with up to maxCount of the oldest deliveries whose topics are in no running batch. If it
// returns true, the caller runs the handler and calls FinishBatch.
func (c *Core) TakeBatch(now time.Duration, s *Subscription, maxCount int, batch *GroupBatch) bool {
	g := s.group
	// A gateway of an earlier release takes only cumulative acknowledgments, so the calls must end in order.
	if !s.isSent || g.isLeaving || g.leavesAfterJoin || (len(g.running) > 0 && !g.join.acceptsResults) {
		return false
	}
	*batch = GroupBatch{Messages: batch.Messages[:0], keys: batch.keys[:0], startedAt: now, runningIndex: len(g.running)}
	batch.deadline = now + g.getTimeout()
	if !c.fillBatch(s, batch, maxCount) {
		return false
	}
	g.running = append(g.running, batch)
	return true
}

func (c *Core) fillBatch(s *Subscription, batch *GroupBatch, maxCount int) bool {
	g, j := s.group, s.group.join
	if a := g.assignment; a != nil {
		if a.isRunning {
			return false
		}
		if batch.Assignment = a.takeChange(); batch.Assignment != nil {
			a.isRunning = true
			return true
		}
	}
	if g.needsClusterNotice {
		return c.takeClusterNotice(s, batch)
	}
	batch.join, batch.recallCount = j, j.recallCount
	j.fillBatch(batch, maxCount, g.credit.Concurrency > 1)
	for index := range batch.Messages {
		j.startedSequence = max(j.startedSequence, batch.Messages[index].Sequence)
	}
	return len(batch.Messages) > 0
}

// CanReportFailure reports whether the batch's gateway repeats a failed batch while the member stays.
func (b *GroupBatch) CanReportFailure() bool { return b.join != nil && b.join.acceptsResults }

// IsBatchCurrent reports whether the batch's messages still belong to the member.
func (c *Core) IsBatchCurrent(s *Subscription, batch *GroupBatch) bool {
	return s.isSent && (batch.join == s.group.join || batch.join == nil)
}

// FinishBatch records the outcome of a batch. retryDelay applies to wire.GroupFailed, and 0 selects the gateway's
// backoff. An acknowledgment may wait for later ones, so a caller that finds no next batch calls FlushResults.
// FinishBatch reports whether the Core needs a Poll.
func (c *Core) FinishBatch(now time.Duration, s *Subscription, batch *GroupBatch, outcome wire.GroupOutcome, retryDelay time.Duration) bool {
	g, j := s.group, batch.join
	if batch.runningIndex >= len(g.running) || g.running[batch.runningIndex] != batch {
		invariant.Panicf("a batch of group %q finishes without being among the %d running", g.request.Name, len(g.running))
	}
	last := g.running[len(g.running)-1]
	last.runningIndex, g.running[batch.runningIndex] = batch.runningIndex, last
	g.running = g.running[:len(g.running)-1]
	g.releaseTopics(batch)
	if j == nil || !c.IsBatchCurrent(s, batch) || batch.state != callRunning {
		if outcome == wire.GroupFailed && batch.state == callRunning && j != nil {
			g.late.addFailure(batch, now-batch.startedAt, retryDelay)
		}
		c.finishUnlinkedBatch(now, s, batch, outcome)
		return true
	}
	switch {
	case outcome == wire.GroupAcknowledged:
		return c.acknowledgeBatch(now, s, batch)
	case j.acceptsResults:
		c.reportFailure(s, batch, retryDelay)
	default:
		c.LeaveGroup(s, true)
	}
	return true
}

// finishUnlinkedBatch takes a batch that has no pending deliveries of the current join.
func (c *Core) finishUnlinkedBatch(now time.Duration, s *Subscription, batch *GroupBatch, outcome wire.GroupOutcome) {
	g := s.group
	switch {
	case batch.Assignment != nil:
		g.assignment.isRunning = false
	case batch.join == nil:
		s.finishClusterNotice(batch, outcome)
	default:
		if outcome == wire.GroupAcknowledged {
			g.late.addBatch(batch, g.hasTimedOut(now, batch.startedAt))
		}
		// The topics of a call that has timed out may be in another by now, unless the member has paused.
		if batch.state == callRunning || s.isPaused {
			g.late.endedCalls = batch.appendCalls(g.late.endedCalls)
		}
		c.finishRunningCall(now, s, batch, outcome)
		c.sendLateReports(s)
	}
	if s.isPaused && !g.mustPause(now) {
		c.SetPaused(s, false)
	}
}

func (c *Core) acknowledgeBatch(now time.Duration, s *Subscription, batch *GroupBatch) (hasOutput bool) {
	j, isRepetition := batch.join, false
	if batch.recallCount != j.recallCount {
		// The recall may be from a stopping gateway, which can end the member before this acknowledgment arrives.
		s.group.late.addBatch(batch, false)
	}
	if j.unsent.Outcome == 0 || batch.startedAt < j.unsentSince {
		j.unsentSince = batch.startedAt
	}
	for index := range batch.Messages {
		c.addResult(s, wire.GroupResult{Outcome: wire.GroupAcknowledged}, batch.Messages[index].Sequence)
		isRepetition = isRepetition || batch.Messages[index].Attempt > 1
		if j.isCoordinated && batch.Messages[index].Gap == wire.GapNone {
			// The next frame has its result.
			j.unstored.add(batch.describeSuccess(index), j.unstored.sentFrameCount+1)
		}
	}
	// After a repetition, the next message may crash the process.
	if isRepetition || now-j.unsentSince >= AcknowledgmentInterval {
		c.FlushResults(s)
	}
	return len(c.egress.control) > 0
}

// convertRetryDelay returns a wire.GroupResult.DelayMillis.
func convertRetryDelay(delay time.Duration) uint32 {
	return uint32((min(max(delay, 0), wire.MaxGroupRetryDelay) + time.Millisecond - 1).Milliseconds())
}

func (c *Core) reportFailure(s *Subscription, batch *GroupBatch, retryDelay time.Duration) {
	j := batch.join
	result := wire.GroupResult{
		Outcome: wire.GroupFailed, DelayMillis: convertRetryDelay(retryDelay),
		StartedSequence: j.startedSequence, IsSingle: len(batch.Messages) == 1,
		CallSize: uint32(len(batch.Messages)), HasTimedOut: batch.state != callRunning,
	}
	for index := range batch.Messages {
		c.addResult(s, result, batch.Messages[index].Sequence)
		if key := batch.keys[index]; key != wire.WholeShardKey {
			j.failedKeys[key] = true
		}
	}
	c.returnDeliveries(s, j.failedKeys)
}

// addResult applies result to one delivery. Consecutive deliveries with one outcome share a frame.
func (c *Core) addResult(s *Subscription, result wire.GroupResult, sequence uint64) {
	unsent := &s.group.join.unsent
	if unsent.Outcome != result.Outcome || unsent.LastSequence+1 != sequence {
		c.FlushResults(s)
		*unsent = result
		unsent.ID, unsent.FirstSequence = s.id, sequence
	}
	unsent.LastSequence = sequence
}

// HasUnsentResult reports whether FlushResults has work. A caller that starts another batch then calls it after AcknowledgmentInterval.
func (s *Subscription) HasUnsentResult() bool { return s.group.join.unsent.Outcome != 0 }

// FlushResults sends a member's waiting acknowledgment.
func (c *Core) FlushResults(s *Subscription) {
	switch j := s.group.join; {
	case j.unsent.Outcome == 0 || !s.isSent:
	case j.acceptsResults:
		c.egress.control = j.unsent.Append(c.egress.control)
		j.unstored.sentFrameCount++
	default:
		c.egress.control = (&wire.GroupAcknowledgment{ID: s.id, Sequence: j.unsent.LastSequence}).Append(c.egress.control)
	}
	s.group.join.unsent.Outcome = 0
}
