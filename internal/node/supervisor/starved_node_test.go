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

func TestOnlyANodeThatIsStarvedAloneLosesItsClients(t *testing.T) {
	type load struct {
		cpuTimePerTick time.Duration
		isStalled      bool
	}
	idle, spinning := load{100 * time.Microsecond, false}, load{tickInterval, false}
	starved, slow := load{0, true}, load{2 * time.Millisecond, true}
	for _, test := range []struct {
		name string
		// The first of loads is that of the examined node. All nodes are runnable.
		loads         []load
		expectedReset time.Duration
	}{
		{"idle sibling", []load{starved, idle}, 600 * time.Millisecond},
		{"spinning sibling", []load{slow, spinning}, 600 * time.Millisecond},
		{"one of three siblings starved", []load{starved, starved, idle, idle}, 600 * time.Millisecond},
		{"two of three siblings starved", []load{starved, starved, starved, idle}, 30 * time.Second},
		{"no sibling", []load{starved}, 30 * time.Second},
		{"stalled sibling", []load{starved, slow}, 30 * time.Second},
		{"sibling with the same share", []load{slow, {slow.cpuTimePerTick, false}}, 30 * time.Second},
		{"idle sibling on a starved host", []load{slow, idle}, 30 * time.Second},
		{"a third of a core", []load{{tickInterval / 3, true}, spinning}, 30 * time.Second},
	} {
		s := &supervisor{}
		for range test.loads {
			s.nodes = append(s.nodes, &supervisedNode{})
		}
		for tick := 0; !s.nodes[0].progress.checkResetDue(); tick++ {
			for index, n := range s.nodes {
				n.cpuUsage.recordTick(time.Duration(tick) * test.loads[index].cpuTimePerTick)
			}
			for index, n := range s.nodes {
				iterationCount := uint64(1)
				if !test.loads[index].isStalled {
					iterationCount += uint64(tick)
				}
				n.progress.recordTick(iterationCount, func() bool { return !s.isStarvedAlone(n) })
			}
		}
		if stall := s.nodes[0].progress.getStall(); stall != test.expectedReset {
			t.Errorf("%s: a reset after %s, expected %s", test.name, stall, test.expectedReset)
		}
	}
}
