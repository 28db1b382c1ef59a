package clientcore

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFinishedCallsDoNotWaitForALongOne(t *testing.T) {
	core, connection := connectCore(func(Event) {})
	connection.acceptsRunningCalls = true
	member, _ := core.JoinGroup(wire.JoinGroup{Filter: "#", Name: "g", TimeoutMillis: 60_000}, nil)
	var batches [3]GroupBatch
	core.GrantCredit(member, 1, len(batches))
	connection.AppendOutput(0, nil)
	connection.HandleData(0, (&wire.GroupEvent{Type: wire.TypeGroupJoined, ID: member.id, AcceptsResults: true}).Append(nil))
	for index := range batches {
		message := wire.GroupMessage{ID: member.id, Sequence: uint64(index + 1), Shard: wire.ShardID(index), Content: new(wire.Content).Append(nil)}
		connection.HandleData(0, message.Append(nil))
		core.TakeBatch(0, member, 1, &batches[index])
	}
	connection.HandleData(0, (&wire.SubscribeFailure{ID: member.id, Status: wire.StatusRetry}).Append(nil))
	core.FinishBatch(0, member, &batches[1], wire.GroupAcknowledged, 0)
	core.FinishBatch(0, member, &batches[2], wire.GroupFailed, 0)
	expectShards := func(now time.Duration, shards wire.ShardList) {
		t.Helper()
		core.Poll(now)
		expected := (&wire.GroupRunningCalls{DurationMillis: uint32(now.Milliseconds()), Filter: "#", Name: "g", Shards: shards}).Append(nil)
		if output := connection.AppendOutput(now, nil); !bytes.Contains(output, expected) {
			t.Errorf("the frames at %v are %x, expected %x among them", now, output, expected)
		}
	}
	expectShards(time.Second, wire.ShardList(nil).Add(0).Add(1))
	expectShards(maxReportWait, wire.ShardList(nil).Add(0))
}
