package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// success is a message whose call has succeeded.
type success struct {
	call   wire.GroupCall
	token  wire.Position
	digest uint64
	// hasPredecessor means that an earlier success of the topic may have been unstored at the end of their join.
	hasPredecessor, hasTimedOut bool
}

func (b *GroupBatch) describeSuccess(index int) success {
	message := &b.Messages[index]
	return success{
		call: wire.GroupCall{Shard: message.Shard, Key: b.keys[index]}, token: message.Token,
		digest: wire.ComputeMessageDigest(message.Topic, message.Position),
	}
}

// lateAcknowledgments has the successes that a member reports after its next join, oldest first.
type lateAcknowledgments struct {
	// interrupted has those of the calls that were running when their join ended, and those whose ordinary
	// acknowledgment may have reached a stopping gateway too late. A gateway compares them with what it has interrupted,
	// so they share no frame with unstored.
	interrupted []success
	// unstored has the unstoredSuccesses of the last confirmed join.
	unstored []success
	// hasAnnounced means that the member has given up its shards to wait for its calls (runningCalls).
	hasAnnounced bool
	// endedCalls are those of the batches of earlier joins that have finished since the last report.
	endedCalls []wire.GroupCall
	// failures has those of such batches.
	failures []wire.LateFailure
}

// maxLateFailureCount limits the failures of one frame.
const maxLateFailureCount = 1024

// addFailure names the first message of each topic, and counts the others, which wait behind that one.
func (a *lateAcknowledgments) addFailure(batch *GroupBatch, duration, retryDelay time.Duration) {
	failureIndexes := make(map[wire.TopicKey]int)
	for index, key := range batch.keys {
		message := &batch.Messages[index]
		switch failureIndex, isNamed := failureIndexes[key]; {
		case message.Gap != wire.GapNone:
		case isNamed:
			a.failures[failureIndex].SuccessorCount++
		default:
			failureIndexes[key] = len(a.failures)
			a.failures = append(a.failures, wire.LateFailure{
				Shard: message.Shard, Digest: batch.describeSuccess(index).digest, Attempt: message.Attempt,
				CallSize: uint32(len(batch.Messages)), DelayMillis: convertRetryDelay(retryDelay),
				DurationMillis: uint32(duration.Milliseconds()), Token: message.Token,
			})
		}
	}
}

func (c *Core) sendLateFailures(s *Subscription) {
	for failures := range slices.Chunk(s.group.late.failures, maxLateFailureCount) {
		frame := wire.GroupCallEnd{ID: s.id}
		for _, failed := range failures {
			frame.Failures = frame.Failures.Add(failed)
		}
		c.egress.control = frame.Append(c.egress.control)
	}
}

func (a *lateAcknowledgments) addBatch(batch *GroupBatch, hasTimedOut bool) {
	for index := range batch.Messages {
		if batch.Messages[index].Gap == wire.GapNone {
			handled := batch.describeSuccess(index)
			handled.hasPredecessor = batch.isFirstUnstored == nil || !batch.isFirstUnstored[index]
			handled.hasTimedOut = hasTimedOut
			a.interrupted = append(a.interrupted, handled)
		}
	}
}

// sendSuccesses sends one report for each shard and token.
func (c *Core) sendSuccesses(s *Subscription, successes []success) {
	type reportKey struct {
		shard wire.ShardID
		token wire.Position
	}
	var reports []wire.GroupLateAcknowledgment
	indexes := make(map[reportKey]int)
	for _, handled := range successes {
		key := reportKey{handled.call.Shard, handled.token}
		index, found := indexes[key]
		if !found {
			index, indexes[key] = len(reports), len(reports)
			reports = append(reports, wire.GroupLateAcknowledgment{ID: s.id, Shard: key.shard, Token: key.token})
		}
		reports[index].Digests = wire.AppendUint64(reports[index].Digests, handled.digest)
		// A lease's call has the key of its shard instead.
		if s.group.join.isCoordinated && wire.IsCoordinatedToken(handled.token) {
			reports[index].Keys = wire.AppendUint64(reports[index].Keys, uint64(handled.call.Key))
		}
	}
	for index := range reports {
		c.egress.control = reports[index].Append(c.egress.control)
	}
	s.group.join.unstored.sentFrameCount += uint64(len(reports))
}

// listUnreportedCalls takes a member without a join. Its next one keeps other members from those calls' topics.
func (g *groupState) listUnreportedCalls() []wire.GroupCall {
	if !g.hasCoordinator {
		return nil
	}
	calls := slices.Clone(g.late.endedCalls)
	for _, batch := range g.running {
		if batch.state == callRunning {
			calls = batch.appendCalls(calls)
		}
	}
	slices.SortFunc(calls, wire.GroupCall.Compare)
	return wire.LimitGroupCalls(slices.Compact(calls))
}

// sendLateReports waits for the confirmation of the join.
func (c *Core) sendLateReports(s *Subscription) {
	g, j := s.group, s.group.join
	if !s.isSent || !j.isConfirmed {
		return
	}
	if j.isCoordinated {
		g.late.dropOvertakenSuccesses(j.membershipStart)
	}
	if j.acceptsLateReports {
		// A waiting result has the next frame's number.
		c.FlushResults(s)
		c.sendSuccesses(s, g.late.interrupted)
		c.sendSuccesses(s, g.late.unstored)
	}
	if j.isCoordinated {
		c.sendLateFailures(s)
		// This gateway can fail too.
		for _, handled := range slices.Concat(g.late.unstored, g.late.interrupted) {
			j.unstored.add(handled, j.unstored.sentFrameCount)
		}
	}
	ended := g.late.endedCalls
	isListed := func(batch *GroupBatch) bool { return batch.join != j && batch.state == callRunning }
	if !slices.ContainsFunc(g.running, isListed) {
		// These differ from the batches' own calls if there were too many to name.
		ended, g.request.RunningCalls = g.request.RunningCalls, nil
	}
	for calls := range slices.Chunk(ended, wire.MaxGroupCallCount) {
		if j.isCoordinated {
			c.egress.control = (&wire.GroupCallEnd{ID: s.id, Calls: calls}).Append(c.egress.control)
		}
	}
	g.late = lateAcknowledgments{}
}
