package clientcore

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Only the client knows when a call has started, so it times the calls itself. A call that exceeds the member's timeout
// has failed, although it keeps running:
//
//  1. Its messages get that result, and the member's other topics continue. If it was the last free call, the member
//     gives up its shards until one returns.
//  2. Its topics' deliveries to this member wait for it during a further timeout.
//  3. It is then hung, and they no longer wait.

// callTimeoutMargin allows for a gateway that ignores wire.JoinGroup.TimesCalls, whose timeout starts a little before
// the call.
const callTimeoutMargin = 100 * time.Millisecond

type callState uint8

const (
	callRunning callState = iota
	callTimedOut
	callHung
)

func (g *groupState) getTimeout() time.Duration {
	return time.Duration(g.request.TimeoutMillis) * time.Millisecond
}

func (g *groupState) hasTimedOut(now, startedAt time.Duration) bool {
	return now+callTimeoutMargin >= startedAt+g.getTimeout()
}

// mustPause reports whether the member cannot take a delivery before one of its running calls has returned.
func (g *groupState) mustPause(now time.Duration) bool {
	timedOutCount := 0
	for _, batch := range g.running {
		hasTimedOut := g.hasTimedOut(now, batch.startedAt)
		// A batch without a join, such as a change of the assignment, excludes all others.
		if !g.hasCoordinator || (hasTimedOut && batch.join == nil) {
			return true
		}
		if hasTimedOut {
			timedOutCount++
		}
	}
	return timedOutCount >= max(int(g.credit.Concurrency), 1)
}

// CountHungCalls returns the member's calls that have not returned within a further timeout after their own.
func (s *Subscription) CountHungCalls(now time.Duration) (count int) {
	for _, batch := range s.group.running {
		// The calls of a member that has ended no longer change their state.
		if batch.state == callHung || (s.id == 0 && now >= batch.startedAt+2*s.group.getTimeout()) {
			count++
		}
	}
	return count
}

// timeOutCalls advances the states of the member's calls, and returns the next deadline.
func (c *Core) timeOutCalls(now time.Duration, s *Subscription) (deadline time.Duration) {
	g := s.group
	if now < g.timeoutCheckAt {
		return g.timeoutCheckAt
	}
	g.timeoutCheckAt = now + g.getTimeout()
	hasNewTimeout := false
	for _, batch := range g.running {
		if batch.state != callHung && now >= batch.deadline {
			// A pause of this process must not use up the second timeout too.
			batch.state, batch.deadline = batch.state+1, now+g.getTimeout()
			if batch.state == callTimedOut {
				hasNewTimeout = true
				c.failTimedOutCall(s, batch)
			} else {
				g.releaseTopics(batch)
				c.config.HandleEvent(Event{Kind: EventGroupMessage, Context: s.context})
			}
		}
		if batch.state != callHung {
			g.timeoutCheckAt = min(g.timeoutCheckAt, batch.deadline)
		}
	}
	if hasNewTimeout && !s.isPaused && !g.isLeaving && g.mustPause(now) {
		c.sendLeave(s, !g.join.acceptsResults)
		c.SetPaused(s, true)
		c.resetMember(s)
	}
	return g.timeoutCheckAt
}

func (c *Core) failTimedOutCall(s *Subscription, batch *GroupBatch) {
	g := s.group
	c.GetLogger().Warn("a call of a group's handler timed out", "group", g.request.Name, "timeout", g.getTimeout())
	switch {
	case batch.join == nil:
	case c.IsBatchCurrent(s, batch) && batch.CanReportFailure():
		c.reportFailure(s, batch, 0)
	default:
		g.join.holdKeys(batch)
		for index := range batch.Messages {
			g.unreportedTimeouts[batch.describeSuccess(index).digest] = len(batch.Messages)
		}
		g.late.endedCalls = batch.appendCalls(g.late.endedCalls)
		c.sendLateReports(s)
	}
}

// releaseTopics lets later deliveries of the batch's topics start.
func (g *groupState) releaseTopics(batch *GroupBatch) {
	g.join.freeKeys(batch)
	for index := 0; batch.state != callRunning && index < len(batch.Messages); index++ {
		delete(g.unreportedTimeouts, batch.describeSuccess(index).digest)
	}
}

// failRepetition gives the result of a call that has timed out after its join to the next delivery of its message. It
// reports whether message is one.
func (c *Core) failRepetition(s *Subscription, message *wire.GroupMessage, key wire.TopicKey) bool {
	g := s.group
	if len(g.unreportedTimeouts) == 0 || message.Gap != wire.GapNone {
		return false
	}
	digest := wire.ComputeMessageDigest(message.Topic, message.Position)
	callSize, found := g.unreportedTimeouts[digest]
	if found {
		delete(g.unreportedTimeouts, digest)
		g.join.failedKeys[key] = true
		c.addResult(s, wire.GroupResult{
			Outcome: wire.GroupFailed, StartedSequence: g.join.startedSequence,
			IsSingle: callSize == 1, CallSize: uint32(callSize), HasTimedOut: true,
		}, message.Sequence)
		c.FlushResults(s)
	}
	return found
}
