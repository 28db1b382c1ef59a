package group

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A worker can speak to its coordinator through a gateway on which it has no member: to keep its member while its own
// gateway does not answer, or to announce calls that it has to finish before it joins again.

// maxCallerRequestCount limits the groups for which one connection has an announcement, and its unanswered commands.
const maxCallerRequestCount = 4096

// RunningCallBudget limits one connection's commands for groups in which it has no member. The zero value has none.
type RunningCallBudget struct {
	announcers   map[announcerKey]*announcer
	pendingCount int
}

type announcerKey struct {
	groupID string
	worker  uint64
}

// announcer merges a worker's wire.GroupRunningCalls, each of which names some shards and how long they are to wait.
type announcer struct {
	endTimes    map[wire.ShardID]time.Duration
	isScheduled bool
}

// KeepMemberAlive is a sign of life of the worker with the JoinRequest.Client client. The caller has checked the
// permission.
func (t *Groups) KeepMemberAlive(budget *RunningCallBudget, filter, name string, client uint64) {
	t.sendWithoutMember(budget, &wire.GroupCommand{
		Operation: wire.GroupKeepAlive, GroupID: ComputeID(filter, name), Worker: client, Timeout: workerLiveness,
	})
}

// sendWithoutMember does not repeat the command, since the worker does.
func (t *Groups) sendWithoutMember(budget *RunningCallBudget, command *wire.GroupCommand) {
	if budget.pendingCount >= maxCallerRequestCount {
		return
	}
	budget.pendingCount++
	g := &coordinatorLink{localGroup: localGroup{tier: t, groupKeys: t.makeGroupKeys(command.GroupID)}}
	t.proposeOnce(g.shard, command.Append(nil), new(false), func(answer result) {
		if budget.pendingCount--; answer.status == wire.StatusAcknowledged {
			g.notifyWorkers(wire.DecodeGroupUpdate(answer.value).ChangedWorkers)
		}
	})
}

// RecordRunningCalls keeps other members from the shards of calls. client is the worker's JoinRequest.Client. The
// caller has checked the permission.
func (t *Groups) RecordRunningCalls(budget *RunningCallBudget, client uint64, calls *wire.GroupRunningCalls) {
	key := announcerKey{ComputeID(calls.Filter, calls.Name), client}
	a := budget.announcers[key]
	if a == nil {
		if len(budget.announcers) >= maxCallerRequestCount {
			return
		}
		if budget.announcers == nil {
			budget.announcers = make(map[announcerKey]*announcer)
		}
		a = &announcer{endTimes: make(map[wire.ShardID]time.Duration)}
		budget.announcers[key] = a
	}
	duration := min(time.Duration(calls.DurationMillis)*time.Millisecond, wire.MaxRunningCallsDuration)
	for shard := range calls.Shards.All {
		if int(shard) < t.shardCount {
			a.endTimes[shard] = t.getTime() + duration
		}
	}
	if !a.isScheduled {
		a.isScheduled = true
		t.schedule(0, func() { t.sendAnnouncement(budget, key, a) })
	}
}

func (t *Groups) sendAnnouncement(budget *RunningCallBudget, key announcerKey, a *announcer) {
	a.isScheduled = false
	dropEnded := func() {
		maps.DeleteFunc(a.endTimes, func(_ wire.ShardID, endTime time.Duration) bool { return endTime <= t.getTime() })
		if len(a.endTimes) == 0 && budget.announcers[key] == a {
			delete(budget.announcers, key)
		}
	}
	dropEnded()
	command := wire.GroupCommand{Operation: wire.GroupAnnounce, GroupID: key.groupID, Worker: key.worker}
	for _, shard := range slices.Sorted(maps.Keys(a.endTimes)) {
		command.Calls = append(command.Calls, wire.GroupCall{Shard: shard, Key: wire.WholeShardKey})
		command.Timeout = max(command.Timeout, a.endTimes[shard]-t.getTime())
	}
	if len(command.Calls) > 0 {
		t.sendWithoutMember(budget, &command)
		t.schedule(command.Timeout, dropEnded)
	}
}
