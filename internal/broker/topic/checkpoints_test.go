package topic_test

import (
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// A save can be far smaller than the record that it extends, as those of a partitioned service are.
func TestDemandOfACheckpointHasTheCursorsThatItAdds(t *testing.T) {
	const partitionCount, shardsPerPartition = 16, 64
	f := newFixture(t, topic.Config{})
	key := []byte(wire.CheckpointRecordPrefix + "id")
	buildSave := func(partition int) []byte {
		change := wire.CheckpointChange{CheckpointRecord: wire.CheckpointRecord{Generation: f.GetGeneration()}}
		for index := range shardsPerPartition {
			span := wire.MakeCursorSpan(wire.ShardID(index*partitionCount+partition), wire.ShardCursor{Generation: 1}, 0)
			change.Cursors = append(change.Cursors, wire.RevisedCursor{Span: span, Revision: 100})
		}
		command := wire.RecordCommand{Operation: wire.RecordChangeCheckpoint, Key: key, Value: change.Append(nil)}
		return command.Append(nil)
	}
	measureRecord := func() int64 {
		_, value := f.operate(wire.RecordCommand{Operation: wire.RecordGet, Key: key}, wire.StatusAcknowledged)
		return int64(len(value))
	}
	f.applyExpecting(buildSave(0), wire.StatusAcknowledged)
	var countedBytes int64
	for partition := 1; partition < partitionCount; partition++ {
		demand, previousBytes := f.EstimateDemand(buildSave(partition)), measureRecord()
		f.applyExpecting(buildSave(partition), wire.StatusAcknowledged)
		checkEqual(t, "demand", demand.ByteCount+demand.ExemptBytes, measureRecord()-previousBytes)
		countedBytes += demand.ByteCount
	}
	checkEqual(t, "growth past 1 KiB is not exempt", countedBytes > 0, true)
	repeated := f.EstimateDemand(buildSave(0))
	checkEqual(t, "demand of stored cursors", repeated.ByteCount+repeated.ExemptBytes, 0)
}
