package trunk

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

func TestHostWithDelayedAcknowledgmentsLearnsOfItsSessionsEnd(t *testing.T) {
	const nodesPerHost = 3
	f := startFleet(t, 1, 3, nodesPerHost, 1)
	f.SendInterval = 5 * time.Millisecond
	f.Run(time.Second)
	for _, n := range f.Nodes[:nodesPerHost] {
		n.Output = simnet.Bottleneck{Delay: time.Second, WindowPacketCount: 4}
	}
	f.Run(600 * time.Millisecond)
	for _, n := range f.Nodes[:nodesPerHost] {
		for peer := range n.Links.ListPeers() {
			if !peer.IsLocal() && isBroker(&peer.Info) {
				t.Errorf("%s has a session with %s after 600ms, expected none with a remote broker", n.Address, peer.Info.Name)
			}
		}
	}
}

func TestSessionsReturnSoonAfterAShortPauseOfAHost(t *testing.T) {
	const hostCount, nodesPerHost = 4, 3
	for hostIndex := range hostCount {
		for _, pause := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond} {
			f := startFleet(t, 1, hostCount, nodesPerHost, 1)
			countSessions := func() (count int) {
				for _, n := range f.Nodes {
					for range n.Links.ListPeers() {
						count++
					}
				}
				return count
			}
			expected := countSessions()
			for _, n := range f.Nodes[hostIndex*nodesPerHost:][:nodesPerHost] {
				n.Pause()
				f.Schedule(pause, n.Resume)
			}
			f.Run(pause + 150*time.Millisecond)
			if actual := countSessions(); actual != expected {
				t.Errorf("hostIndex=%d, pause=%s: %d sessions, expected %d", hostIndex, pause, actual, expected)
			}
		}
	}
}
