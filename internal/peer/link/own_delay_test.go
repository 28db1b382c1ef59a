package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRedialDoesNotRestartTheLagMeasurement(t *testing.T) {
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
		isSlow := f.RunUntil(900*time.Millisecond, func() bool { return gateway.manager.IsOutlier() })
		if isSlow != (delay > 0) {
			t.Errorf("1.5 s after a delay of %s began, IsOutlier() = %t", delay, isSlow)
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
		if actual := nodes[0].manager.IsOutlier(); actual != test.expected {
			t.Errorf("with slow sessions to the nodes %v, IsOutlier() = %t, expected %t", test.slowIndexes, actual, test.expected)
		}
	}
}

func TestReportsOfOtherMachinesCountTowardsTheLag(t *testing.T) {
	const aboveLimit, belowLimit = failover.MaxPause / 2, 200 * time.Millisecond
	// The observer and its neighbor share a machine.
	const observer, neighbor, second, third, all = 0, 1, 2, 3, -1
	type outputDelay struct {
		sender, receiver int
		delay            time.Duration
	}
	for name, test := range map[string]struct {
		delays   []outputDelay
		expected bool
	}{
		"busy links of this host":   {[]outputDelay{{observer, second, aboveLimit}, {neighbor, third, belowLimit}}, true},
		"this host below the limit": {[]outputDelay{{observer, all, belowLimit}, {neighbor, all, belowLimit}}, false},
		"one link":                  {[]outputDelay{{observer, second, aboveLimit}}, false},
		"another host":              {[]outputDelay{{second, all, aboveLimit}}, false},
		"another host in a congested network": {[]outputDelay{
			{observer, all, belowLimit}, {neighbor, all, belowLimit}, {second, all, aboveLimit}, {third, all, belowLimit},
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			nodes := f.startBrokersOn("a", "a", "b", "c")
			// The delays rise slowly, so that no session times out.
			const stepCount = 50
			isLagging := false
			for step := range time.Duration(stepCount + 1) {
				for _, link := range test.delays {
					output := &nodes[link.sender].Output
					output.Delay = link.delay * step / stepCount
					if link.receiver != all {
						output.PeerAddress = nodes[link.receiver].Address
					}
				}
				f.run(100 * time.Millisecond)
				isLagging = isLagging || nodes[observer].manager.IsOutlier()
			}
			if isLagging != test.expected {
				t.Errorf("IsOutlier() = %t, expected %t", isLagging, test.expected)
			}
		})
	}
}

func TestQuarantineOfARecoveredHostDoesNotCountTowardsTheLag(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	nodes[0].Output = slowOutput
	f.run(2 * time.Second)
	nodes[0].Output.Delay = 0
	f.run(3 * failover.SuspicionDuration)
	nodes[1].Output.PeerAddress = nodes[0].Address
	for delay := time.Duration(0); delay <= failover.MaxPause/2; delay += 20 * time.Millisecond {
		nodes[1].Output.Delay = delay
		f.run(100 * time.Millisecond)
	}
	if machine := nodes[2].manager.GetStatistics().QuarantinedMachine; machine != "a" {
		t.Fatalf("QuarantinedMachine = %q, expected %q", machine, "a")
	}
	if nodes[0].manager.IsOutlier() {
		t.Error("IsOutlier() = true with one slow link, expected false")
	}
}

// The new sessions have never measured a shorter round trip.
func TestDelayedHostStaysAnOutlierAfterItsSessionsRestart(t *testing.T) {
	f := newFixture()
	nodes := f.startNodesOn([]string{"a", "b", "c"}, []string{"d"})
	gateway := nodes[3]
	gateway.Output.Delay = 500 * time.Millisecond
	gateway.ResetConnections(1)
	f.run(6 * time.Second)
	if !gateway.manager.IsOutlier() {
		t.Error("IsOutlier() = false, expected true")
	}
}
