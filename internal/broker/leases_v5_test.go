package broker

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func (f *fixture) writeLease(groupID, principal string) wire.Status {
	f.lastCounter++
	command := wire.RecordCommand{
		Operation: wire.RecordPut, Key: []byte(wire.GroupLeasePrefix + groupID), Owner: []byte(wire.GroupOwnerPrefix + principal),
		Value: make([]byte, 32<<10),
	}
	// The record has a holder, so it cannot be evicted.
	command.Value[0] = 1
	f.send(f.gateway, f.routes[0].Leader, &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command.Append(nil)})
	return f.results[f.lastCounter]
}

func TestLeaseRecordsLeaveRoomForOtherOwnersAndForPublishes(t *testing.T) {
	const limitBytes = 8 << 20
	f := newFixture(t, 1, Config{MemoryLimitBytes: limitBytes})
	for _, step := range []struct {
		principalFormat string
		expectedStatus  wire.Status
		expectedPercent int64
	}{
		{"runaway%.0s", wire.StatusSubjectQuota, heavyOwnerLeasePercent},
		{"light-%s", wire.StatusMemoryLimit, maxLeasePercent},
	} {
		status := wire.StatusAcknowledged
		for status == wire.StatusAcknowledged {
			groupID := fmt.Sprint(f.lastCounter)
			status = f.writeLease(groupID, fmt.Sprintf(step.principalFormat, groupID))
		}
		if percent := 100 * f.brokers[0].broker.memory.ledger.LeaseBytes / limitBytes; status != step.expectedStatus || percent != step.expectedPercent {
			t.Fatalf("a lease got %q at %d%% of the limit, expected %q at %d%%", status, percent, step.expectedStatus, step.expectedPercent)
		}
	}
	if renewal, publish := f.writeLease("5", "runaway"), f.publish("trip", 100<<10); renewal != wire.StatusAcknowledged || publish != renewal {
		t.Errorf("an existing lease got %q and a publish %q, expected acknowledgments", renewal, publish)
	}
}
