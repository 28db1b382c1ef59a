package broker

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestLargeHeartbeatDoesNotWaitBehindUnappliedEntries(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 64 << 20})
	b := f.brokers[0].broker
	b.shards[0].addPendingBytes(minPendingCapacityBytes)
	heartbeat := wire.GroupCommand{
		Operation: wire.GroupHeartbeat, GroupID: strings.Repeat("a", wire.GroupIDBytes),
		Shards: make([]wire.ShardReport, 1024),
	}
	write := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("a"), Value: heartbeat.Append(nil)}
	heartbeatStatus := b.shards[0].admitCommand(heartbeat.Append(nil), wire.CommandGroup).status
	writeStatus := b.shards[0].admitCommand(write.Append(nil), wire.CommandRecord).status
	if heartbeatStatus != wire.StatusAcknowledged || writeStatus != wire.StatusBusy {
		t.Errorf("the heartbeat got %q and a record of its size %q, expected only the latter to wait",
			heartbeatStatus, writeStatus)
	}
}
