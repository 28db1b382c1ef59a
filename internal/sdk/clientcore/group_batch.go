package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// AcknowledgmentInterval lets the calls of a fast handler share one acknowledgment.
	AcknowledgmentInterval = time.Millisecond
	// maxBodyChunkBytes limits the allocations that small deliveries share. A member that keeps up reuses one.
	maxBodyChunkBytes = 1 << 20
	// noticeKey is the orderKey of gap notices. Their shards have no message in flight meanwhile.
	noticeKey = -1
)

// waitingDelivery is a delivery that no handler has received.
type waitingDelivery struct {
	// body is that of a valid wire.GroupMessage.
	body     []byte
	sequence uint64
	// orderKey is the shard, or noticeKey. Deliveries with one key are in one batch at a time.
	orderKey int32
}

// groupJoin is the state of one join of a member.
type groupJoin struct {
	// waiting is in the order of arrival. The gateway bounds it to twice wire.MaxGroupBatchBytes.
	waiting   fifo.Queue[waitingDelivery]
	bodyChunk []byte
	// runningKeys has the running batches of a concurrent member by their keys. failedKeys has the keys whose deliveries
	// are returned until the next recall, since they would overtake a failed one.
	runningKeys     map[int32]*GroupBatch
	failedKeys      map[int32]bool
	startedSequence uint64
	recallCount     int
	// lastBatch is the running batch of a serial member, if it has one.
	lastBatch *GroupBatch
	// unsent is a result that later ones may extend, or has no Outcome. Its first call started at unsentSince.
	unsent         wire.GroupResult
	unsentSince    time.Duration
	acceptsResults bool
	acceptsDrain   bool
}

// GroupBatch is the input of one call of a handler. It can be reused after FinishBatch.
type GroupBatch struct {
	// Messages are in each shard's order. A gap notice is alone.
	Messages  []wire.GroupMessage
	join      *groupJoin
	startedAt time.Duration
	// recallCount is that of join at startedAt.
	recallCount int
	// noticeClusterID is set, instead of join, in the notice that the cluster has been replaced by that one.
	noticeClusterID uint64
}

func getOrderKey(message *wire.GroupMessage) int32 {
	if message.Gap != wire.GapNone {
		return noticeKey
	}
	return int32(message.Shard)
}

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
	j, key := s.group.join, getOrderKey(&frame)
	if j.failedKeys[key] {
		c.addResult(s, wire.GroupResult{Outcome: wire.GroupReturned}, frame.Sequence)
		c.FlushResults(s)
		return nil
	}
	if j.waiting.Len() == 0 && s.group.runningCount == 0 {
		j.bodyChunk = j.bodyChunk[:0]
	}
	if cap(j.bodyChunk)-len(j.bodyChunk) < len(body) {
		j.bodyChunk = make([]byte, 0, max(len(body), min(2*cap(j.bodyChunk), maxBodyChunkBytes)))
	}
	j.bodyChunk = append(j.bodyChunk, body...)
	stored := slices.Clip(j.bodyChunk[len(j.bodyChunk)-len(body):])
	j.waiting.Push(waitingDelivery{body: stored, sequence: frame.Sequence, orderKey: key})
	c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context})
	return nil
}

func (c *Core) handleGroupRecall(s *Subscription, body []byte) error {
	var frame wire.GroupRecall
	if err := frame.Decode(body); err != nil {
		return err
	}
	s.group.join.recallCount++
	recalledKeys := make(map[int32]bool)
	for shard := range frame.Shards.All {
		recalledKeys[int32(shard)] = true
		delete(s.group.join.failedKeys, int32(shard))
	}
	c.returnDeliveries(s, recalledKeys)
	return nil
}

func (c *Core) returnDeliveries(s *Subscription, keys map[int32]bool) {
	j := s.group.join
	for range j.waiting.Len() {
		if next := j.waiting.Pop(); keys[next.orderKey] {
			c.addResult(s, wire.GroupResult{Outcome: wire.GroupReturned}, next.sequence)
		} else {
			j.waiting.Push(next)
		}
	}
	c.FlushResults(s)
}

// TakeBatch fills batch with up to maxCount of the oldest deliveries whose shards are in no running batch. If it
// returns true, the caller runs the handler and calls FinishBatch.
func (c *Core) TakeBatch(now time.Duration, s *Subscription, maxCount int, batch *GroupBatch) bool {
	g, j := s.group, s.group.join
	// A gateway of an earlier release takes only cumulative acknowledgments, so the calls must end in order.
	if !s.isSent || g.isLeaving || g.runningCount > 0 && !j.acceptsResults {
		return false
	}
	if g.needsClusterNotice {
		return c.takeClusterNotice(s, batch)
	}
	*batch = GroupBatch{Messages: batch.Messages[:0], join: j, startedAt: now, recallCount: j.recallCount}
	j.fillBatch(batch, maxCount)
	if len(batch.Messages) == 0 {
		return false
	}
	g.runningCount++
	j.lastBatch = batch
	j.startedSequence = max(j.startedSequence, batch.Messages[len(batch.Messages)-1].Sequence)
	for index := 0; g.credit.Concurrency > 1 && index < len(batch.Messages); index++ {
		j.runningKeys[getOrderKey(&batch.Messages[index])] = batch
	}
	return true
}

func (j *groupJoin) fillBatch(batch *GroupBatch, maxCount int) {
	var readCount, skippedCount, batchBytes int
	for readCount < j.waiting.Len() && len(batch.Messages) < maxCount && batchBytes < wire.MaxGroupBatchBytes {
		next := j.waiting.Get(readCount)
		readCount++
		if j.runningKeys[next.orderKey] != nil || next.orderKey == noticeKey && len(batch.Messages) > 0 {
			*j.waiting.GetPointer(skippedCount) = next
			skippedCount++
			continue
		}
		batch.Messages = append(batch.Messages, wire.GroupMessage{})
		message := &batch.Messages[len(batch.Messages)-1]
		_ = message.Decode(next.body) // handleGroupMessage has validated it.
		batchBytes += len(message.Content)
		if next.orderKey == noticeKey {
			break
		}
	}
	// The skipped deliveries move up to the unread ones.
	takenCount := len(batch.Messages)
	for index := skippedCount - 1; index >= 0; index-- {
		*j.waiting.GetPointer(takenCount + index) = j.waiting.Get(index)
	}
	for range takenCount {
		j.waiting.Pop()
	}
}

// CanReportFailure reports whether the batch's gateway repeats a failed batch while the member stays.
func (b *GroupBatch) CanReportFailure() bool { return b.join != nil && b.join.acceptsResults }

// IsBatchCurrent reports whether the batch's messages still belong to the member.
func (c *Core) IsBatchCurrent(s *Subscription, batch *GroupBatch) bool {
	return s.isSent && (batch.join == s.group.join || batch.join == nil)
}

// TimeOutBatch ends the join as failed if batch, which is running, has exceeded the member's timeout. A gateway does not
// know when a concurrent call has started, and counts only from the end of the earlier ones.
func (c *Core) TimeOutBatch(now time.Duration, s *Subscription, batch *GroupBatch) {
	g := s.group
	timeout := time.Duration(g.request.TimeoutMillis) * time.Millisecond
	if !s.isSent || batch.join != g.join || g.isLeaving || now-batch.startedAt < timeout {
		return
	}
	c.GetLogger().Warn("a call of a group's handler timed out", "group", g.request.Name, "timeout", timeout)
	c.FlushResults(s)
	c.SetPaused(s, true)
	c.resetMember(s)
}

// FinishBatch records the outcome of a batch. retryDelay applies to wire.GroupFailed, and 0 selects the gateway's
// backoff. An acknowledgment may wait for later ones, so a caller that finds no next batch calls FlushResults.
// FinishBatch reports whether the Core needs a Poll.
func (c *Core) FinishBatch(now time.Duration, s *Subscription, batch *GroupBatch, outcome wire.GroupOutcome, retryDelay time.Duration) bool {
	g, j := s.group, batch.join
	if g.runningCount == 0 {
		invariant.Panicf("a batch of group %q finishes with runningCount=0", g.request.Name)
	}
	g.runningCount--
	if j == nil {
		c.finishClusterNotice(s, batch, outcome)
		return true
	}
	if !c.IsBatchCurrent(s, batch) {
		if outcome == wire.GroupAcknowledged {
			g.late.addBatch(batch)
		}
		c.finishRunningCall(now, batch, outcome)
		c.SetPaused(s, g.runningCount > 0)
		return true
	}
	for index := 0; len(j.runningKeys) > 0 && index < len(batch.Messages); index++ {
		delete(j.runningKeys, getOrderKey(&batch.Messages[index]))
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

func (c *Core) acknowledgeBatch(now time.Duration, s *Subscription, batch *GroupBatch) (hasOutput bool) {
	j, isRepetition := batch.join, false
	if batch.recallCount != j.recallCount {
		// The recall may be from a stopping gateway, which can end the member before this acknowledgment arrives.
		s.group.late.addBatch(batch)
	}
	if j.unsent.Outcome == 0 || batch.startedAt < j.unsentSince {
		j.unsentSince = batch.startedAt
	}
	for index := range batch.Messages {
		c.addResult(s, wire.GroupResult{Outcome: wire.GroupAcknowledged}, batch.Messages[index].Sequence)
		isRepetition = isRepetition || batch.Messages[index].Attempt > 1
	}
	// After a repetition, the next message may crash the process.
	if isRepetition || now-j.unsentSince >= AcknowledgmentInterval {
		c.FlushResults(s)
	}
	return len(c.egress.control) > 0
}

func (c *Core) reportFailure(s *Subscription, batch *GroupBatch, retryDelay time.Duration) {
	j := batch.join
	retryDelay = min(max(retryDelay, 0), wire.MaxGroupRetryDelay)
	result := wire.GroupResult{
		Outcome: wire.GroupFailed, DelayMillis: uint32((retryDelay + time.Millisecond - 1).Milliseconds()),
		StartedSequence: j.startedSequence, IsSingle: len(batch.Messages) == 1,
	}
	for index := range batch.Messages {
		c.addResult(s, result, batch.Messages[index].Sequence)
		if key := getOrderKey(&batch.Messages[index]); key != noticeKey {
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
	default:
		c.egress.control = (&wire.GroupAcknowledgment{ID: s.id, Sequence: j.unsent.LastSequence}).Append(c.egress.control)
	}
	s.group.join.unsent.Outcome = 0
}
