package topic_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// newFullShard returns a shard at its limits of records and of retained messages, each of valueBytes.
func newFullShard(t testing.TB, valueBytes int) *fixture {
	f, content := newFixture(t, topic.Config{}), encodeContent(string(make([]byte, valueBytes)))
	for index, status := 0, wire.StatusAcknowledged; status == wire.StatusAcknowledged; index++ {
		command := wire.RecordCommand{
			Operation: wire.RecordPut, Key: fmt.Appendf(nil, "mqtt/session/%x", index*7919), Value: content, TimeToLiveMillis: uint64(1e6 + index*7919%1e6),
		}
		status, _, _ = f.Apply(f.now, command.Append(nil))
	}
	for index, status := 0, wire.StatusAcknowledged; status == wire.StatusAcknowledged; index++ {
		status, _ = f.tryPublish(fmt.Sprintf("price/%x", index*7919), wire.PublishRetain, content)
		f.messages = f.messages[:0]
	}
	return f
}

func TestShardAtItsLimitOfRecordsRestoresAndAcceptsReplacements(t *testing.T) {
	f := newFullShard(t, 1)
	checkEqual(t, "Restore error", f.Restore(f.AppendSnapshot(nil)), nil)
	f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("mqtt/session/0")}, wire.StatusAcknowledged)
	f.operate(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("1")}, wire.StatusMemoryLimit)
}

// BenchmarkFullShard times the longest steps of a broker's event loop.
func BenchmarkFullShard(b *testing.B) {
	for _, valueBytes := range []int{1, 1000, 64 << 10} {
		b.Run(fmt.Sprint("valueBytes=", valueBytes), func(b *testing.B) {
			f := newFullShard(b, valueBytes)
			measureSnapshots(b, f)
			b.Run("list", func(b *testing.B) {
				command := (&wire.RecordCommand{Operation: wire.RecordListRetained, Key: []byte("#")}).Append(nil)
				for b.Loop() {
					f.Apply(f.now, command)
				}
			})
		})
	}
}

// BenchmarkSnapshotOfTopics times a shard with 100,000 topics of one producer each. Only memory limits their number.
func BenchmarkSnapshotOfTopics(b *testing.B) {
	f := newFixture(b, topic.Config{})
	for index := range 100_000 {
		f.publish(fmt.Sprint("driver_location/", index), nil)
	}
	measureSnapshots(b, f)
}

// measureSnapshots reports the longest step of a transfer in parts of 256 KiB.
func measureSnapshots(b *testing.B, f *fixture) {
	b.Run("transfer", func(b *testing.B) {
		var longestWrite, longestRead time.Duration
		for b.Loop() {
			writer, reader := f.NewSnapshotWriter(), f.NewSnapshotReader()
			for isDone := false; !isDone; {
				var part []byte
				start := time.Now()
				part, isDone = writer.AppendPart(nil, 256<<10)
				longestWrite, start = max(longestWrite, time.Since(start)), time.Now()
				checkEqual(b, "ReadPart error", reader.ReadPart(part), nil)
				if isDone {
					checkEqual(b, "Install error", reader.Install(), nil)
				}
				longestRead = max(longestRead, time.Since(start))
			}
		}
		b.ReportMetric(longestWrite.Seconds()*1000, "longest-write-ms")
		b.ReportMetric(longestRead.Seconds()*1000, "longest-read-ms")
	})
}
