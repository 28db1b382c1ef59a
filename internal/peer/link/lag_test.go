package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRedialDoesNotRestartTheLagMeasurement(t *testing.T) {
	const limit = failover.MaxGatewayRoundTrip
	for _, delay := range []time.Duration{0, 950 * time.Millisecond} {
		f, directory := newFixture(), makeDirectory(3)
		for id := 1; id <= 3; id++ {
			f.startNode(id, wire.RoleBroker, 1, directory)
		}
		gateway := f.startNode(4, wire.RoleEgress, 1, directory)
		gateway.manager.config.Self.Machine = "gateway"
		f.run(5 * time.Second)
		gateway.Output.Delay = delay
		f.run(600 * time.Millisecond)
		gateway.ResetConnections(1)
		isSlow := f.RunUntil(900*time.Millisecond, func() bool { return gateway.manager.AreMostBrokersSlowerThan(limit) })
		if isSlow != (delay > limit) {
			t.Errorf("1.5 s after a delay of %s began, AreMostBrokersSlowerThan(%s) = %t", delay, limit, isSlow)
		}
	}
}

func TestLagIsMeasuredByMachine(t *testing.T) {
	for _, test := range []struct {
		slowIndexes []int
		expected    bool
	}{{[]int{1, 4}, true}, {[]int{1, 2, 3}, false}} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "b", "b", "c", "c")
		for _, index := range test.slowIndexes {
			nodes[index].Output.PeerAddress = nodes[0].Address
		}
		// The delay rises slowly, so that no session times out.
		for delay := time.Duration(0); delay <= failover.MaxPause/2; delay += 20 * time.Millisecond {
			for _, index := range test.slowIndexes {
				nodes[index].Output.Delay = delay
			}
			f.run(100 * time.Millisecond)
		}
		if actual := nodes[0].manager.AreMostBrokersSlowerThan(failover.MaxGatewayRoundTrip); actual != test.expected {
			t.Errorf("with slow sessions to the nodes %v, AreMostBrokersSlowerThan = %t, expected %t", test.slowIndexes, actual, test.expected)
		}
	}
}
