package clientcore

import "github.com/hivelane/hivelane/internal/wire"

// lateAcknowledgments has the successful calls that a member reports after its next join: those that were running when
// the last one ended, and those whose ordinary acknowledgment may have reached a stopping gateway too late.
type lateAcknowledgments struct {
	// reports has one element per shard, at reportIndexByShard.
	reports            []wire.GroupLateAcknowledgment
	reportIndexByShard map[wire.ShardID]int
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

// mustJoinBeforeLeave is false during a call, since the join would wait for it and a leave must not.
func (g *groupState) mustJoinBeforeLeave() bool {
	return g.late.wasEndedByGateway && len(g.late.reports) > 0 && g.runningCount == 0 && !g.leavesAfterJoin
}

func (c *Connection) recordGoAway() {
	if c.core.egress != c {
		return
	}
	for _, s := range c.core.subscriptions.list() {
		if s.group != nil && s.group.runningCount > 0 {
			s.group.late.wasEndedByGateway = true
		}
	}
}
