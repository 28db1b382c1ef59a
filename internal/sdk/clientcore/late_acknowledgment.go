package clientcore

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// lateAcknowledgments has the successful calls that a member reports after its next join: those that were running when
// the last one ended, and those whose ordinary acknowledgment may have reached a stopping gateway too late.
type lateAcknowledgments struct {
	// reports has one element per shard, at reportIndexByShard.
	reports            []wire.GroupLateAcknowledgment
	reportIndexByShard map[wire.ShardID]int
	// endedCalls are those of the batches of earlier joins that have finished since the last report.
	endedCalls []wire.GroupCall
	// wasEndedByGateway means that the last join ended with a failure frame or a GoAway, after which a lease may wait for reports.
	wasEndedByGateway bool
}

func (a *lateAcknowledgments) addBatch(batch *GroupBatch) {
	if a.reportIndexByShard == nil {
		a.reportIndexByShard = make(map[wire.ShardID]int)
	}
	for _, message := range batch.Messages {
		if message.Gap != wire.GapNone {
			continue
		}
		if _, found := a.reportIndexByShard[message.Shard]; !found {
			a.reportIndexByShard[message.Shard] = len(a.reports)
			a.reports = append(a.reports, wire.GroupLateAcknowledgment{Shard: message.Shard, Token: message.Token})
		}
		report := &a.reports[a.reportIndexByShard[message.Shard]]
		report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
	}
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
