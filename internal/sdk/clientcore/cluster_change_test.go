package clientcore

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// reconnect replaces the core's connection by one to a server that sends welcome.
func reconnect(core *Core, now time.Duration, welcome wire.Welcome) *Connection {
	for len(core.GetConnections()) > 0 {
		core.GetConnections()[0].HandleClose(now-2*maxRedialDelay, nil)
	}
	core.Poll(now)
	connection := core.GetConnections()[0]
	connection.HandleOpen()
	connection.HandleData(now, welcome.Append(nil))
	connection.AppendOutput(now, nil)
	return connection
}

func TestGroupMemberIsToldOfANewClusterBeforeItsMessages(t *testing.T) {
	core, _ := connectCore(func(Event) {})
	member, err := core.JoinGroup(wire.JoinGroup{Filter: "a/#", Name: "workers"}, nil)
	if err != nil {
		t.Fatal(err)
	}
	core.GrantCredit(member, 1, 2)
	var now time.Duration
	joinCluster := func(clusterID uint64) {
		now += time.Minute
		connection := reconnect(core, now, wire.Welcome{Roles: wire.RoleEgress, ShardCount: 4, ClusterID: clusterID})
		connection.HandleData(now, (&wire.GroupEvent{Type: wire.TypeGroupJoined, ID: member.id, AcceptsResults: true}).Append(nil))
		connection.HandleData(now, (&wire.GroupMessage{ID: member.id, Sequence: 1, Content: new(wire.Content).Append(nil)}).Append(nil))
	}
	handleBatch := func(expectedGap wire.GapReason, outcome wire.GroupOutcome) {
		t.Helper()
		var batch GroupBatch
		if !core.TakeBatch(now, member, 1, &batch) || batch.Messages[0].Gap != expectedGap {
			t.Fatalf("batch = %+v, expected one with Gap=%d", batch.Messages, expectedGap)
		}
		if core.TakeBatch(now, member, 1, new(GroupBatch)) {
			t.Fatal("a second batch runs, expected none")
		}
		core.FinishBatch(now, member, &batch, outcome, 0)
	}
	for range 2 {
		joinCluster(1)
		handleBatch(wire.GapNone, wire.GroupAcknowledged)
	}
	joinCluster(2)
	handleBatch(wire.GapNoCheckpoint, wire.GroupFailed)
	joinCluster(2)
	handleBatch(wire.GapNoCheckpoint, wire.GroupAcknowledged)
	handleBatch(wire.GapNone, wire.GroupAcknowledged)
}
