package supervisor

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway with a tenth of a core needs 3 s for an iteration with 300 ms of work. Only an endless loop takes 30 s.
func TestStarvedGatewayIsNeitherResetNorKilled(t *testing.T) {
	for _, test := range []struct {
		name                        string
		runnableDuration            time.Duration
		expectedReset, expectedKill time.Duration
	}{
		{"stopped", 0, 600 * time.Millisecond, 1400 * time.Millisecond},
		{"starved, then stopped", 3 * time.Second, 3300 * time.Millisecond, 4100 * time.Millisecond},
		{"endless loop", time.Hour, 30 * time.Second, 30 * time.Second},
	} {
		n := &supervisedNode{
			plan: &NodePlan{Roles: wire.RoleIngress | wire.RoleEgress}, entry: new(hoststate.Table).AddNode("gateway"),
		}
		var resetStalls []time.Duration
		for !n.isKillDue() {
			n.progress.recordTick(1, func() bool { return n.progress.getStall() <= test.runnableDuration })
			if n.progress.checkResetDue() {
				resetStalls = append(resetStalls, n.progress.getStall())
			}
		}
		if !slices.Equal(resetStalls, []time.Duration{test.expectedReset}) || n.progress.getStall() != test.expectedKill {
			t.Errorf("%s: resets after %v and a kill after %s, expected %s and %s",
				test.name, resetStalls, n.progress.getStall(), test.expectedReset, test.expectedKill)
		}
	}
}
