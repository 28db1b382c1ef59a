package node

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

func TestBacklogOfAnEvictedGroupStartsAtItsCursorAndOmitsItsDeadLetters(t *testing.T) {
	state := topic.New(topic.Config{Generation: 1, Retention: time.Minute, Pool: retention.NewPool(false)})
	applyCommand := func(command []byte) wire.Position {
		t.Helper()
		status, position, _ := state.Apply(0, command)
		if status != wire.StatusAcknowledged {
			t.Fatalf("status = %q, expected an acknowledgment", status)
		}
		return position
	}
	publishMessage := func(counter uint64, name string) {
		applyCommand((&wire.PublishCommand{PublishHeader: wire.PublishHeader{Counter: counter}, Topic: []byte(name), Content: new(wire.Content).Append(nil)}).Append(nil))
	}
	applyCommand(wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	publishMessage(1, "job")
	consumer := admin.Consumer{ID: "id", Name: "work", Filter: "#"}
	key, cursor := []byte(wire.GroupLeasePrefix+consumer.ID), wire.ShardCursor{Generation: 1, Offset: state.GetEndOffset()}
	// A lease record starts with its holder, its revision and its cursor.
	lease := wire.AppendPosition(wire.AppendPosition(wire.AppendUint64(nil, 0), wire.Position{}), cursor.ConvertToPosition())
	version := applyCommand((&wire.RecordCommand{Operation: wire.RecordPut, Key: key, Value: lease}).Append(nil))
	applyCommand((&wire.RecordCommand{Operation: wire.RecordEvictLease, Key: key, Expected: wire.RecordVersion(version), TimeToLiveMillis: 60_000}).Append(nil))
	publishMessage(2, "job")
	publishMessage(3, "dead-letter/work/job")

	var queries filter.Trie[*topic.BacklogQuery]
	measurement := newBacklogMeasurement(&consumer, &queries)
	measurement.startShard(0, state, 1)
	state.MeasureBacklogs(&queries, 0)
	if count := measurement.pending.MessageCount; count != 1 {
		t.Errorf("%d messages are pending, expected only the job after the cursor", count)
	}
}

func TestCheckpointBacklogIncludesALostShardOfItsPartition(t *testing.T) {
	const lostShard = 5
	for _, test := range []struct {
		isRecreated   bool
		cursorShards  []wire.ShardID
		expectedCount uint64
	}{
		{true, []wire.ShardID{7, 0, 4}, 1},
		{true, []wire.ShardID{9, 1, 13}, 1},
		{true, []wire.ShardID{10, 2, 6}, 0},
		{true, []wire.ShardID{4}, 0},
		{true, nil, 0},
		{false, []wire.ShardID{7, 0, 4}, 0},
	} {
		state := topic.New(topic.Config{Generation: 2, Recreated: test.isRecreated, Retention: time.Minute, Pool: retention.NewPool(false)})
		state.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
		state.Apply(0, (&wire.PublishCommand{PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("job"), Content: new(wire.Content).Append(nil)}).Append(nil))
		byKey := make(map[string]admin.Consumer)
		for _, shard := range test.cursorShards {
			addConsumerRecord(byKey, topic.RecordInfo{Key: wire.CheckpointPrefix + "id"}, admin.ShardProgression{HasMember: true, Member: shard})
		}
		consumer := byKey["id"]
		consumer.Type, consumer.Filter = admin.ConsumerCheckpoint, "#"
		var queries filter.Trie[*topic.BacklogQuery]
		measurement := newBacklogMeasurement(&consumer, &queries)
		measurement.startShard(lostShard, state, 2)
		state.MeasureBacklogs(&queries, 0)
		if count := measurement.pending.MessageCount; count != test.expectedCount {
			t.Errorf("%+v: %d messages are pending", test, count)
		}
	}
}
