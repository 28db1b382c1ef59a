package coordinator_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// measureRemovalDelay sends worker 1's heartbeats until worker 2 is removed. The first has flags, and interrupt
// precedes each.
func (m *model) measureRemovalDelay(flags wire.GroupFlags, interrupt func(time.Duration)) (elapsed time.Duration) {
	heartbeat := m.buildHeartbeat(1)
	heartbeat.Flags = flags
	for ; elapsed < time.Minute; elapsed += wire.GroupHeartbeatInterval {
		interrupt(elapsed)
		_, value := m.expectStatus(heartbeat, wire.StatusAcknowledged)
		heartbeat.Sequence, heartbeat.Flags, m.now = heartbeat.Sequence+1, 0, m.now+wire.GroupHeartbeatInterval
		if wire.DecodeGroupUpdate(value).OtherMemberCount == 0 {
			break
		}
	}
	return elapsed
}

func TestMembersGetTimeToReturnOnlyAfterALongOutage(t *testing.T) {
	for _, test := range []struct {
		version  int
		flags    wire.GroupFlags
		expected time.Duration
	}{
		{wire.Version7, 0, time.Second},
		{wire.Version7, wire.GroupFollowsOutage, 3 * time.Second},
		{wire.MinPeerProtocolVersion, wire.GroupFollowsOutage, time.Second},
	} {
		m := newModel(t, 1)
		m.settle(2)
		m.version, m.now = test.version, m.now+time.Second
		if actual := m.measureRemovalDelay(test.flags, func(time.Duration) {}); actual != test.expected {
			t.Errorf("%+v: a silent member is removed after %s", test, actual)
		}
	}
}

func TestLateDetachPostponesNoTimeout(t *testing.T) {
	for _, test := range []struct {
		version            int
		detachAt, expected time.Duration
	}{
		{wire.Version7, 250 * time.Millisecond, 1750 * time.Millisecond},
		{wire.Version7, 1250 * time.Millisecond, timeout},
		{wire.MinPeerProtocolVersion, 1250 * time.Millisecond, 2750 * time.Millisecond},
	} {
		m := newModel(t, 1)
		m.settle(2)
		m.version = test.version
		actual := m.measureRemovalDelay(0, func(elapsed time.Duration) {
			if elapsed == test.detachAt {
				detach := m.buildHeartbeat(2)
				detach.Operation = wire.GroupDetach
				m.expectStatus(detach, wire.StatusAcknowledged)
			}
		})
		if actual != test.expected {
			t.Errorf("%+v: the member is removed after %s", test, actual)
		}
	}
}
