package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) sendPublish(command wire.PublishCommand) wire.Status {
	f.lastCounter++
	f.send(f.gateway, f.routes[0].Leader, &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command.Append(nil)})
	return f.results[f.lastCounter]
}

// fillShare publishes for producer 1 until it is refused, and returns the last accepted and the refused command.
func (f *fixture) fillShare() (accepted, refused wire.PublishCommand) {
	f.t.Helper()
	for counter := uint64(1); ; counter++ {
		accepted, refused = refused, wire.PublishCommand{
			Producer: 1, PublishHeader: wire.PublishHeader{Counter: counter}, Topic: fmt.Append(nil, "flood/", counter), Content: make([]byte, 100<<10),
		}
		if status := f.sendPublish(refused); status == wire.StatusSubjectQuota {
			return accepted, refused
		} else if status != wire.StatusAcknowledged {
			f.t.Fatalf("status = %q, expected an acknowledgment or the producer's share", status)
		}
	}
}

func TestRetryAboveTheShareIsAcknowledgedIfStoredAndOtherwiseBusy(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	accepted, refused := f.fillShare()
	accepted.RetryAgeMillis, refused.RetryAgeMillis = 100, 100
	if first, second := f.sendPublish(accepted), f.sendPublish(refused); first != wire.StatusAcknowledged || second != wire.StatusBusy {
		t.Fatalf("retries got %q and %q, expected an acknowledgment and busy", first, second)
	}
}

func (f *fixture) sendRecord(command wire.RecordCommand) wire.Status {
	f.lastCounter++
	proposal := &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command.Append(nil)}
	f.send(f.gateway, f.routes[0].Leader, proposal)
	return f.results[f.lastCounter]
}

func TestGrowthOfARecordAtScarceMemory(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	f.sendRecord(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("session"), Value: make([]byte, 4<<10)})
	f.fillShare()
	for _, test := range []struct {
		name string
		// expectedSequence is that of the version to replace. The first write has 1.
		expectedSequence uint64
		valueBytes       int
		flags            wire.PublishFlags
		expected         wire.Status
	}{
		{"optional growth", 1, 8 << 10, wire.RecordGrowsOptionally, wire.StatusMemoryLimit},
		{"the same size", 1, 4 << 10, wire.RecordGrowsOptionally, wire.StatusAcknowledged},
		{"required growth", 2, 8 << 10, 0, wire.StatusAcknowledged},
		{"growth beyond the share", 3, 1 << 20, 0, wire.StatusMemoryLimit},
	} {
		status := f.sendRecord(wire.RecordCommand{
			Operation: wire.RecordSwap, Key: []byte("session"), Value: make([]byte, test.valueBytes), WillFlags: test.flags,
			Expected: wire.RecordVersion{Epoch: wire.MakeEpoch(1, 0), Sequence: test.expectedSequence},
		})
		if status != test.expected {
			t.Errorf("%s: status = %q, expected %q", test.name, status, test.expected)
		}
	}
}

// A follower has acknowledged the write of version 2, whose size the leader does not know yet.
func TestWriteAfterAnUnappliedOneIsNotRefused(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	f.sendRecord(wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("session")})
	f.fillShare()
	status := f.sendRecord(wire.RecordCommand{
		Operation: wire.RecordSwap, Key: []byte("session"), Value: make([]byte, 1<<20),
		Expected: wire.RecordVersion{Epoch: wire.MakeEpoch(1, 0), Sequence: 2},
	})
	if status != wire.StatusBusy {
		t.Fatalf("status = %q, expected busy", status)
	}
}

func TestShareFollowsTheFullestBrokerOfTheGroup(t *testing.T) {
	const followerLimitBytes = 8 << 20
	f := newFixture(t, 1, Config{MemoryLimitBytes: 64 << 20})
	follower := f.brokers[2].broker
	follower.config.MemoryLimitBytes = followerLimitBytes
	_, refused := f.fillShare()
	refused.Producer, refused.Content = 2, make([]byte, 100)
	status := f.sendPublish(refused)
	if percent := 100 * follower.getClientBytes() / followerLimitBytes; status != wire.StatusAcknowledged || percent < 65 || percent > 75 {
		t.Fatalf("another producer got %q with the follower at %d%% of its limit, expected an acknowledgment at about 70%%", status, percent)
	}
}

func TestPublishThatMatchesManyFiltersIsCopiedOnlyUpToTheQueueLimit(t *testing.T) {
	const filterCount = 64
	f := newFixture(t, 1, Config{MemoryLimitBytes: 16 << 20})
	var copyCount, closureCount int
	f.gateway.links.Handle(wire.TypeFilterMessage, func(link.Session, []byte) error { copyCount++; return nil })
	f.gateway.links.Handle(wire.TypeFilterProgress, func(_ link.Session, body []byte) error {
		var progress wire.FilterProgress
		err := progress.Decode(body)
		if progress.Kind == wire.ProgressClosure {
			closureCount++
		}
		return err
	})
	for id := range uint32(filterCount) {
		f.send(f.gateway, 2, &wire.UpdateFilterFeed{ID: id, Filter: []byte("#"), Added: wire.Spans(nil).Add(wire.Span{})})
	}
	f.publish("trip", 512<<10)
	f.run(time.Second)
	if copyCount > 3 || copyCount+closureCount != filterCount {
		t.Fatalf("%d feeds got a copy and %d were closed, expected at most 3 copies for a queue of 1 MiB, and the rest closed", copyCount, closureCount)
	}
}

func TestBackfillSourceWithholdsWhatTheRequesterHasNotPurged(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 1000)
	leader := f.brokers[f.routes[0].Leader-1]
	leader.Call(func() {
		leader.broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("trip")}, func(wire.Status, wire.PurgeResult) {})
	})
	f.run(time.Second)
	var replies []string
	f.gateway.links.Handle(wire.TypeBackfillReply, func(_ link.Session, body []byte) error {
		var reply wire.BackfillReply
		err := reply.Decode(body)
		replies = append(replies, fmt.Sprint(reply.IsLagging, len(reply.Data)))
		return err
	})
	for purgeCount := range uint32(2) {
		f.send(f.gateway, 2, &wire.BackfillRequest{RetentionRange: wire.RetentionRange{Generation: 1, Length: 500}, PurgeCount: purgeCount})
	}
	if expected := "[true 0 false 500]"; fmt.Sprint(replies) != expected {
		t.Fatalf("IsLagging and data bytes = %v, expected %s", replies, expected)
	}
}

func TestPendingEntriesDelayLargeCommandsButNotALightPrincipal(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 64 << 20})
	var proposals []*wire.Propose
	for _, contentBytes := range []int{922_000, 922_000, 922_000, 100} {
		f.lastCounter++
		command := wire.PublishCommand{Producer: f.lastCounter, PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("trip"), Content: make([]byte, contentBytes)}
		proposals = append(proposals, &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command.Append(nil)})
	}
	// The leader applies nothing between the proposals of one call.
	leader := f.brokers[f.routes[0].Leader-1]
	var statuses []wire.Status
	leader.Call(func() {
		for _, proposal := range proposals {
			status, _ := leader.broker.appendProposal(f.gateway.links.GetSelf().ID, proposal, wire.CommandPublish)
			statuses = append(statuses, status)
		}
	})
	f.run(time.Second)
	expected := []wire.Status{wire.StatusAcknowledged, wire.StatusAcknowledged, wire.StatusBusy, wire.StatusAcknowledged}
	if pendingBytes := leader.broker.memory.pendingBytes; !slices.Equal(statuses, expected) || pendingBytes != 0 {
		t.Fatalf("statuses = %q with %d bytes left pending, expected %q with 0", statuses, pendingBytes, expected)
	}
}
