package diversion

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/linktest"
	"github.com/hivelane/hivelane/internal/wire"
)

// transport implements linktest.Transport.
type transport struct{ *Trunks }

func (t transport) Poll()  {}
func (t transport) Flush() { t.Trunks.Poll() }

type testNode = linktest.Node[transport]

type fleet struct{ *linktest.Fleet[transport] }

func startFleet(t *testing.T, seed uint64, brokerHostCount, nodesPerHost, trunkCount int) *fleet {
	shape := linktest.Shape{BrokerHostCount: brokerHostCount, NodesPerHost: nodesPerHost, Version: wire.VersionTrunkConnections - 1}
	return &fleet{linktest.Start(t, seed, shape, func(n *testNode) transport {
		return transport{New(Config{Links: n.Links, Clock: &n.Clock, Random: n.Fleet.Random, Logger: n.Fleet.Logger, TrunkCount: trunkCount, ReplicaCount: 3})}
	})}
}

// countBusyConnections returns, for each pair of hosts, the number of sessions that send on their own connection.
func (f *fleet) countBusyConnections() map[[2]string]int {
	counts := map[[2]string]int{}
	for _, n := range f.Nodes {
		for peer := range n.Links.ListPeers() {
			tunnel := n.Transport.tunnelsByPeer[peer]
			if n.IsRunning() && !peer.IsLocal() && (tunnel == nil || tunnel.state != tunnelSending) {
				counts[[2]string{n.Info.Machine, peer.Info.Machine}]++
			}
		}
	}
	return counts
}

func (f *fleet) expectTrunkCount(expected int) {
	f.Test.Helper()
	for hosts, count := range f.countBusyConnections() {
		if count != expected {
			f.Test.Errorf("%v have %d busy connections, expected %d", hosts, count, expected)
		}
	}
}

func (f *fleet) sumStatistics() (sum Statistics) {
	for _, n := range f.Nodes {
		sum.FallbackCount += n.Transport.statistics.FallbackCount
		sum.ForwardedBytes += n.Transport.statistics.ForwardedBytes
	}
	return sum
}

// findTunnel returns a sending tunnel from n to a broker whose owners are both other nodes, and the node at its other end.
func (f *fleet) findTunnel(n *testNode) (*tunnel, *testNode) {
	for _, candidate := range n.Transport.tunnels {
		isForwarder := f.FindNode(candidate.peer.Info.ID).Transport.statistics.ForwardedBytes > 0
		if isBroker(&candidate.peer.Info) && (!isForwarder || !isBroker(&n.Info)) &&
			candidate.route.localOwner != n.Info.ID && candidate.route.remoteOwner != candidate.peer.Info.ID {
			return candidate, f.FindNode(candidate.peer.Info.ID)
		}
	}
	f.Test.Fatalf("%s has no tunnel with two forwarders", n.Address)
	return nil, nil
}

func TestHostsShareTheConfiguredConnections(t *testing.T) {
	for _, test := range []struct{ brokerHostCount, trunkCount, expected int }{{3, 1, 1}, {3, 2, 2}, {3, 100, 3}, {3, 0, 9}, {3, Automatic, 9}, {6, Automatic, 1}} {
		f := startFleet(t, 1, test.brokerHostCount, 3, test.trunkCount)
		f.Run(20 * time.Second)
		f.SendInterval = 5 * time.Millisecond
		f.Run(time.Second)
		f.ExpectAllDelivered()
		f.expectTrunkCount(test.expected)
		if sum := f.sumStatistics(); sum.FallbackCount != 0 || (sum.ForwardedBytes == 0) != (test.expected == 9) || f.LongestDelay > 5*time.Millisecond {
			t.Errorf("%+v: %+v, longest delay %s, expected no fallback and at most 5ms", test, sum, f.LongestDelay)
		}
	}
}

// If pacing held the heartbeats in chunks, their wait would keep it going.
func TestTrunksArePacedOnlyWhileTheNetworkQueues(t *testing.T) {
	f := startFleet(t, 1, 9, 2, 1)
	f.SendInterval = 40 * time.Millisecond
	for _, jitter := range []time.Duration{20 * time.Millisecond, 100 * time.Microsecond} {
		f.Conditions.Jitter = jitter
		f.Run(15 * time.Second)
		for _, n := range f.Nodes {
			if interval := n.Links.GetStatistics().FlushInterval; (interval > 5*time.Millisecond) != (jitter > time.Millisecond) {
				t.Errorf("%s has a flush interval of %s at a jitter of %s", n.Address, interval, jitter)
			}
		}
	}
	f.ExpectAllDelivered()
	if count := f.sumStatistics().FallbackCount; count > 0 {
		t.Errorf("%d fallbacks, expected none", count)
	}
}

func TestAutomaticTrunkCount(t *testing.T) {
	trunks := &Trunks{config: Config{TrunkCount: Automatic, ReplicaCount: 3}}
	for _, test := range []struct{ hostCount, nodesPerHost, expected int }{{3, 6, 0}, {6, 3, 0}, {3, 16, 0}, {6, 4, 1}, {6, 8, 2}, {37, 16, 1}} {
		h := &host{owners: make([]*wire.NodeInfo, test.nodesPerHost)}
		if actual := trunks.selectTrunkCount(test.hostCount, h, h, (test.hostCount-1)*test.nodesPerHost); actual != test.expected {
			t.Errorf("%+v: selectTrunkCount() = %d", test, actual)
		}
	}
}

func TestOwnersOfAHostAreDistinct(t *testing.T) {
	f := startFleet(t, 1, 3, 4, 1)
	for _, n := range f.Nodes {
		trunkCount := 0
		for peer := range n.Links.ListPeers() {
			if !peer.IsLocal() && n.Transport.tunnelsByPeer[peer] == nil {
				trunkCount++
			}
		}
		if trunkCount > 1 {
			t.Errorf("%s owns %d of its host's 3 trunks, expected at most 1", n.Address, trunkCount)
		}
	}
}

// The heartbeats of 18 brokers are less frequent than those of 9.
func TestHungOrDeadOwnerEndsNoOtherSession(t *testing.T) {
	for _, nodesPerHost := range []int{3, 6} {
		for _, sendInterval := range []time.Duration{0, 20 * time.Millisecond} {
			for seed := range uint64(4) {
				f := startFleet(t, seed, 3, nodesPerHost, 1)
				f.SendInterval = sendInterval
				f.Run(f.DrawDuration(time.Second))
				tunnel, _ := f.findTunnel(f.Nodes[len(f.Nodes)-1])
				owner := f.FindNode([]wire.NodeID{tunnel.route.localOwner, tunnel.route.remoteOwner}[seed%2])
				f.IsFaulty[owner.Info.ID] = true
				stop, maxDelay := owner.Pause, 300*time.Millisecond
				if seed >= 2 {
					stop, maxDelay = owner.Kill, 10*time.Millisecond
				}
				owner.InterruptRingWrite(stop)
				f.Run(4 * time.Second)
				f.ExpectAllDelivered()
				f.expectTrunkCount(1)
				if owner.IsRunning() || f.sumStatistics().FallbackCount == 0 || f.LostSessionCount > 0 || f.LongestDelay > maxDelay {
					t.Errorf("nodesPerHost=%d, sendInterval=%s, seed=%d: %+v, %d sessions lost, longest delay %s, expected a fallback within %s",
						nodesPerHost, sendInterval, seed, f.sumStatistics(), f.LostSessionCount, f.LongestDelay, maxDelay)
				}
			}
		}
	}
}

func TestFramesLargerThanTheWindowPass(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	sender := f.Nodes[0]
	tunnel, _ := f.findTunnel(sender)
	sender.Call(func() {
		for range 3 {
			sender.SendFrame(tunnel.peer, wire.MaxPeerBodyBytes-16)
		}
	})
	f.ExpectAllDelivered()
	if sum := f.sumStatistics(); sum.FallbackCount != 0 || sum.ForwardedBytes < 6*wire.MaxPeerBodyBytes || cap(tunnel.output) > maxIdleBufferBytes {
		t.Errorf("%+v with a buffer of %d bytes, expected all frames forwarded twice and a released buffer", sum, cap(tunnel.output))
	}
}

func TestPausedDestinationBlocksNoTrunkAndTimesOut(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	sender := f.Nodes[0]
	tunnel, destination := f.findTunnel(sender)
	for _, n := range f.Nodes {
		if n.Transport.statistics.ForwardedBytes > 0 && n == destination {
			t.Fatalf("%s is an owner, expected a plain destination", n.Address)
		}
	}
	f.IsFaulty[destination.Info.ID], f.SendInterval = true, 5*time.Millisecond
	destination.Pause()
	sender.Call(func() { sender.SendFrame(tunnel.peer, 3*windowBytes) })
	f.Run(100 * time.Millisecond)
	if queuedBytes := f.FindNode(tunnel.route.remoteOwner).Links.GetPeer(destination.Info.ID).CountQueuedBytes(); queuedBytes < windowBytes/2 || queuedBytes > windowBytes {
		t.Errorf("the owner holds %d bytes for the destination, expected nearly %d", queuedBytes, windowBytes)
	}
	f.Run(300 * time.Millisecond)
	if !tunnel.peer.IsClosed() || f.LongestDelay > 10*time.Millisecond {
		t.Errorf("IsClosed=%t, longest delay of other sessions %s, expected a timeout and at most 10ms", tunnel.peer.IsClosed(), f.LongestDelay)
	}
}

// Short pauses make late copies race with the resent chunks, and resets make owners drop chunks.
func TestSessionsKeepTheirOrderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		f := startFleet(t, seed, 2, 3, 1+int(seed%2))
		f.Conditions.SplitProbability, f.Conditions.Jitter, f.Conditions.WindowBytes = 0.2, 3*time.Millisecond, 2<<10<<(seed%6)
		f.Conditions.StallProbability, f.Conditions.MaxStall = 0.002, 200*time.Millisecond
		f.SendInterval = 20 * time.Millisecond
		for range 30 {
			n := f.Nodes[f.Random.IntN(len(f.Nodes))]
			if f.Random.IntN(3) == 0 {
				n.ResetConnections(0.3)
			} else {
				n.InterruptRingWrite(func() {
					n.Pause()
					f.Schedule(f.DrawDuration(400*time.Millisecond), n.Resume)
				})
			}
			f.Run(f.DrawDuration(time.Second))
		}
		f.Conditions.StallProbability = 0
		f.ExpectAllDelivered()
		f.Run(maxRetryDelay)
		f.expectTrunkCount(1 + int(seed%2))
		for _, n := range f.Nodes {
			if count := n.Links.GetStatistics().RejectionCount; count > 0 || f.sumStatistics().FallbackCount == 0 {
				t.Errorf("seed %d: %s rejected %d sessions, %+v; expected none, and some fallbacks", seed, n.Address, count, f.sumStatistics())
			}
		}
	}
}

func TestMalformedTrunkFramesEndOnlyTheirSession(t *testing.T) {
	for name, send := range map[string]func(tunnel *tunnel){
		"a second offer":      func(tunnel *tunnel) { sendControlFrame(tunnel.peer, (&wire.TunnelOffer{Tunnel: 1}).Append) },
		"an end beyond data":  func(tunnel *tunnel) { sendControlFrame(tunnel.peer, (&wire.TunnelEnd{Offset: 1 << 30}).Append) },
		"a chunk in a tunnel": func(tunnel *tunnel) { tunnel.peer.Send(&wire.DivertedChunk{}) },
	} {
		f := startFleet(t, 1, 2, 3, 1)
		tunnel, receiver := f.findTunnel(f.Nodes[0])
		f.Nodes[0].Call(func() { send(tunnel) })
		f.Run(time.Second)
		if count := receiver.Links.GetStatistics().RejectionCount; count != 1 || f.LostSessionCount != 2 {
			t.Errorf("%s: %d rejections and %d ends of sessions, expected 1 and its 2", name, count, f.LostSessionCount)
		}
	}
}
