package link

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// startLargeCluster returns brokers on a machine each, of which none watches another.
func startLargeCluster() (fixture, []*testNode) {
	f := newFixture()
	var machines []string
	for index := range largeClusterBrokerCount + 4 {
		machines = append(machines, fmt.Sprint("host-", index))
	}
	nodes := f.startBrokersOn(machines...)
	for _, n := range nodes {
		n.manager.Observe(n)
		n.watch()
	}
	f.run(5 * time.Second)
	return f, nodes
}

func (n *testNode) watch(others ...*testNode) {
	watched := map[wire.NodeID]bool{}
	for _, other := range others {
		watched[other.manager.GetSelf().ID] = true
	}
	n.Call(func() { n.manager.SetWatchedBrokers(watched) })
}

func TestUnwatchedBrokersSendTwoHeartbeatsPerSecond(t *testing.T) {
	f, nodes := startLargeCluster()
	heartbeatCount := f.countHeartbeats(nodes[0], 10*time.Second)
	if expected := 20 * (len(nodes) - 1); heartbeatCount != expected {
		t.Errorf("heartbeatCount = %d in 10 s, expected %d", heartbeatCount, expected)
	}
}

func TestHungBrokerIsDetectedEarlyOnlyWhereItIsWatched(t *testing.T) {
	f, nodes := startLargeCluster()
	hung, watcher, child, other := nodes[0], nodes[1], nodes[2], nodes[3]
	watcher.watch(hung)
	child.Call(func() { child.manager.Connect(1, hung.Address) })
	f.run(400 * time.Millisecond)
	hung.Pause()
	f.run(500 * time.Millisecond)
	watcher.expectEvents(t, "down 1")
	child.expectEvents(t, "down 1")
	other.expectEvents(t)
	f.run(failover.MaxGatewayLinkTimeout - 400*time.Millisecond)
	other.expectEvents(t, "down 1")
}

// The two ends of a session apply a table at different times.
func TestChangesOfTheRateEndNoSessionAndRaiseNoSuspicion(t *testing.T) {
	f, nodes := startLargeCluster()
	random := rand.New(rand.NewPCG(1, 2))
	for range 1500 {
		switch n := nodes[random.IntN(4)]; random.IntN(2) {
		case 0:
			n.watch()
		default:
			n.watch(nodes[random.IntN(4)], nodes[random.IntN(4)], nodes[4], nodes[5])
		}
		f.run(time.Duration(random.IntN(200)) * time.Millisecond)
		for _, n := range nodes[:6] {
			n.expectEvents(t)
			if n.manager.MayHaveSlowPeers() {
				t.Fatalf("%s suspects a host at %s", n.Address, f.Now())
			}
		}
	}
}

func TestDelayOfTheWholeNetworkMakesNoWatchedHostSlow(t *testing.T) {
	f, nodes := startLargeCluster()
	observer := nodes[0]
	observer.watch(nodes[1], nodes[2])
	f.run(time.Second)
	f.Conditions.Latency += 100 * time.Millisecond
	for range 30 {
		f.run(100 * time.Millisecond)
		if observer.manager.peers[2].IsSuspected() || observer.manager.peers[3].IsSuspected() {
			t.Fatalf("a watched host is suspected at %s", f.Now())
		}
	}
	observer.expectEvents(t)
}
