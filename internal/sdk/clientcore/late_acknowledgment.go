package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway can fail before it has stored an acknowledgment. The message is then repeated, or gives a gap notice if it
// has expired. Both matter most for a slow call, so a member keeps those for a while and reports them again.
const (
	minSlowCallDuration = time.Second
	// slowCallMemory exceeds the detection of a silent gateway plus wire.GroupHeartbeatInterval.
	slowCallMemory = 3 * time.Second
)

// slowCalls has the messages of one join's recent successful calls of at least minSlowCallDuration, oldest first. On
// overflow, the oldest is dropped.
type slowCalls struct{ messages fifo.Queue[handledMessage] }

type handledMessage struct {
	call    wire.GroupCall
	token   wire.Position
	digest  uint64
	endedAt time.Duration
}

func (c *slowCalls) addBatch(now time.Duration, batch *GroupBatch) {
	for index := range batch.Messages {
		if message := &batch.Messages[index]; message.Gap == wire.GapNone {
			c.messages.Push(handledMessage{
				call: wire.GroupCall{Shard: message.Shard, Key: batch.keys[index]}, token: message.Token,
				digest: wire.ComputeMessageDigest(message.Topic, message.Position), endedAt: now,
			})
		}
	}
	c.dropOldMessages(now)
}

func (c *slowCalls) dropOldMessages(now time.Duration) {
	for q := &c.messages; q.Len() > wire.MaxGroupCallCount || (q.Len() > 0 && now-q.Get(0).endedAt > slowCallMemory); {
		q.Pop()
	}
}

// reportSlowCalls follows the end of a join whose gateway may not have stored its last acknowledgments.
func (g *groupState) reportSlowCalls(now time.Duration) {
	slow := &g.join.slowCalls
	if slow.dropOldMessages(now); slow.messages.Len() == 0 || g.late.wasEndedByGateway {
		return
	}
	// The end of a call would release a topic that has another one running.
	isRunning := make(map[wire.GroupCall]bool)
	for _, batch := range g.running {
		for _, call := range batch.appendCalls(nil) {
			isRunning[call] = true
		}
	}
	for slow.messages.Len() > 0 {
		message := slow.messages.Pop()
		g.late.addDigest(message.call.Shard, message.token, message.digest)
		if !isRunning[message.call] {
			g.late.endedCalls = append(g.late.endedCalls, message.call)
		}
	}
}

// lateAcknowledgments has the successful calls that a member reports after its next join: those that were running when
// the last one ended, and those whose ordinary acknowledgment may have reached a stopping gateway too late.
type lateAcknowledgments struct {
	// reports has one element per shard and token, at reportIndexes.
	reports       []wire.GroupLateAcknowledgment
	reportIndexes map[reportKey]int
	// endedCalls are those of the batches of earlier joins that have finished since the last report.
	endedCalls []wire.GroupCall
	// wasEndedByGateway means that the last join ended with a failure frame or a GoAway, after which a lease may wait for reports.
	wasEndedByGateway bool
}

type reportKey struct {
	shard wire.ShardID
	token wire.Position
}

func (a *lateAcknowledgments) addBatch(batch *GroupBatch) {
	for _, message := range batch.Messages {
		if message.Gap == wire.GapNone {
			a.addDigest(message.Shard, message.Token, wire.ComputeMessageDigest(message.Topic, message.Position))
		}
	}
}

func (a *lateAcknowledgments) addDigest(shard wire.ShardID, token wire.Position, digest uint64) {
	if a.reportIndexes == nil {
		a.reportIndexes = make(map[reportKey]int)
	}
	index, found := a.reportIndexes[reportKey{shard, token}]
	if !found {
		index, a.reportIndexes[reportKey{shard, token}] = len(a.reports), len(a.reports)
		a.reports = append(a.reports, wire.GroupLateAcknowledgment{Shard: shard, Token: token})
	}
	a.reports[index].Digests = wire.AppendUint64(a.reports[index].Digests, digest)
}

// listUnreportedCalls takes a member without a join. Its next one keeps other members from those calls' topics.
func (g *groupState) listUnreportedCalls() []wire.GroupCall {
	if !g.hasCoordinator {
		return nil
	}
	calls := slices.Clone(g.late.endedCalls)
	for _, batch := range g.running {
		calls = batch.appendCalls(calls)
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
	for index := 0; j.acceptsLateReports && index < len(g.late.reports); index++ {
		g.late.reports[index].ID = s.id
		c.egress.control = g.late.reports[index].Append(c.egress.control)
	}
	ended := g.late.endedCalls
	if !slices.ContainsFunc(g.running, func(batch *GroupBatch) bool { return batch.join != j }) {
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

// mustJoinBeforeLeave is false during a call, since the join would wait for it and a leave must not.
func (g *groupState) mustJoinBeforeLeave() bool {
	return g.late.wasEndedByGateway && len(g.late.reports) > 0 && len(g.running) == 0 && !g.leavesAfterJoin
}

func (c *Connection) recordGoAway() {
	if c.core.egress != c {
		return
	}
	for _, s := range c.core.subscriptions.list() {
		if s.group != nil && len(s.group.running) > 0 {
			s.group.late.wasEndedByGateway = true
		}
	}
}
