package broker

import (
	"strings"
	"testing"
	"time"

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

func TestLeaderWithFullLinksAppendsHeartbeats(t *testing.T) {
	f := newFixture(t, 1, Config{})
	leader := f.brokers[f.routes[0].Leader-1]
	for _, n := range f.brokers {
		if n != leader {
			n.Pause()
		}
	}
	propose := func(command []byte) (status wire.Status) {
		request := &wire.Propose{Generation: f.routes[0].Generation, Command: command}
		leader.Call(func() { status, _ = leader.broker.appendProposal(0, request, wire.CommandKind(command[0])) })
		f.run(time.Millisecond)
		return status
	}
	encodeCommand := func(operation wire.GroupOperation) []byte {
		return (&wire.GroupCommand{Operation: operation, GroupID: strings.Repeat("a", wire.GroupIDBytes)}).Append(nil)
	}
	for propose(f.makeProposal("trip", make([]byte, 512<<10)).Command) == wire.StatusAcknowledged {
	}
	for _, operation := range []wire.GroupOperation{wire.GroupInspect, wire.GroupJoin, wire.GroupHeartbeat} {
		expected := wire.StatusAcknowledged
		if operation == wire.GroupInspect {
			expected = wire.StatusBusy
		}
		if status := propose(encodeCommand(operation)); status != expected {
			t.Errorf("operation %d got %q, expected %q", operation, status, expected)
		}
	}
}
