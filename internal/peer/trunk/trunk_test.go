package trunk

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// testNode sends numbered frames on all of its sessions, and checks those that it receives.
type testNode struct {
	*simnet.Process
	fleet  *fleet
	info   wire.NodeInfo
	links  *link.Manager
	trunks *Trunks
	// sentCounts and receivedCounts number the frames of each session.
	sentCounts, receivedCounts map[link.Session]uint64
	nextSendAt                 time.Duration
}

type fleet struct {
	*simnet.World
	t      *testing.T
	random *rand.Rand
	nodes  []*testNode
	// sendInterval is 0 while the nodes send only heartbeats.
	sendInterval time.Duration
	// faulty holds the nodes whose sessions may end or be slow.
	faulty map[wire.NodeID]bool
	// longestDelay and lostSessionCount cover the sessions between other nodes.
	longestDelay     time.Duration
	lostSessionCount int
}

// startFleet starts brokerHostCount hosts with brokers and then one with gateways, all with nodesPerHost nodes.
func startFleet(t *testing.T, seed uint64, brokerHostCount, nodesPerHost, trunkCount int) *fleet {
	random := rand.New(rand.NewPCG(seed, 1))
	f := &fleet{World: simnet.NewWorld(random), t: t, random: random, faulty: map[wire.NodeID]bool{}}
	directory := wire.Directory{Version: 1}
	for index := range (brokerHostCount + 1) * nodesPerHost {
		name := fmt.Sprintf("node-%d", index)
		info := wire.NodeInfo{
			ID: wire.NodeID(random.Uint64()), Name: name, Address: name, Machine: fmt.Sprintf("host-%d", index/nodesPerHost), Roles: wire.RoleEgress,
		}
		if index < brokerHostCount*nodesPerHost {
			info.Roles = wire.RoleBroker
			directory.Brokers = append(directory.Brokers, info)
		}
		f.SetHost(info.Address, info.Machine)
		f.nodes = append(f.nodes, &testNode{fleet: f, info: info, sentCounts: map[link.Session]uint64{}, receivedCounts: map[link.Session]uint64{}})
	}
	for _, n := range f.nodes {
		logger := slog.New(slog.DiscardHandler)
		n.Process = f.StartProcess(n.info.Address)
		n.links = link.New(link.Config{Self: n.info, Directory: directory, Clock: &n.Clock, Network: n.Process, Random: random, Logger: logger})
		n.trunks = New(Config{Links: n.links, Clock: &n.Clock, Random: random, Logger: logger, TrunkCount: trunkCount, ReplicaCount: 3})
		n.links.Observe(n)
		n.links.Handle(wire.TypePropose, n.checkFrame)
		n.Machine, n.AcceptPeer = n, n.links.Accept
	}
	f.run(5 * time.Second)
	f.lostSessionCount = 0 // Two gateways may have dialed each other.
	return f
}

func (f *fleet) run(duration time.Duration) { f.RunUntil(duration, func() bool { return false }) }

func (n *testNode) Poll() time.Duration {
	deadline := n.links.Poll()
	if interval := n.fleet.sendInterval; interval > 0 {
		if n.Clock.Now >= n.nextSendAt {
			n.nextSendAt = n.Clock.Now + interval
			for peer := range n.links.ListPeers() {
				n.sendFrame(peer, n.fleet.random.IntN(1<<n.fleet.random.IntN(10)))
			}
		}
		deadline = min(deadline, n.nextSendAt)
	}
	n.trunks.Poll()
	return min(deadline, n.links.FlushDueFrames())
}

func (n *testNode) sendFrame(peer link.Session, paddingBytes int) {
	number := n.sentCounts[peer]
	n.sentCounts[peer]++
	buffer, start := wire.BeginFrame(peer.Buffer(paddingBytes), wire.TypePropose)
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, number), uint64(n.fleet.Now()))
	peer.Commit(wire.EndFrame(append(buffer, bytes.Repeat([]byte{byte(number)}, paddingBytes)...), start), stream.Immediate)
}

func (n *testNode) checkFrame(peer link.Session, body []byte) error {
	number, padding := binary.LittleEndian.Uint64(body), body[16:]
	if number != n.receivedCounts[peer] || bytes.Count(padding, []byte{byte(number)}) != len(padding) {
		n.fleet.t.Fatalf("%s received frame %d from %s, expected an intact frame %d", n.Address, number, peer.GetInfo().Name, n.receivedCounts[peer])
	}
	n.receivedCounts[peer]++
	if !n.isFaulty(peer) {
		n.fleet.longestDelay = max(n.fleet.longestDelay, n.fleet.Now()-time.Duration(binary.LittleEndian.Uint64(body[8:])))
	}
	return nil
}

func (n *testNode) isFaulty(peer link.Session) bool {
	return n.fleet.faulty[n.info.ID] || n.fleet.faulty[peer.GetInfo().ID]
}

func (n *testNode) HandlePeerUp(link.Session) {}

func (n *testNode) HandlePeerDown(peer link.Session) {
	if !n.isFaulty(peer) {
		n.fleet.lostSessionCount++
	}
}

// countBusyConnections returns, for each pair of hosts, the number of sessions that send on their own connection.
func (f *fleet) countBusyConnections() map[[2]string]int {
	counts := map[[2]string]int{}
	for _, n := range f.nodes {
		for peer := range n.links.ListPeers() {
			tunnel := n.trunks.tunnelsByPeer[peer]
			if n.IsRunning() && !peer.IsLocal() && (tunnel == nil || tunnel.state != tunnelSending) {
				counts[[2]string{n.info.Machine, peer.Info.Machine}]++
			}
		}
	}
	return counts
}

func (f *fleet) expectTrunkCount(expected int) {
	f.t.Helper()
	for hosts, count := range f.countBusyConnections() {
		if count != expected {
			f.t.Errorf("%v have %d busy connections, expected %d", hosts, count, expected)
		}
	}
}

func (f *fleet) sumStatistics() (sum Statistics) {
	for _, n := range f.nodes {
		sum.FallbackCount += n.trunks.statistics.FallbackCount
		sum.ForwardedBytes += n.trunks.statistics.ForwardedBytes
	}
	return sum
}

// expectAllDelivered stops the load and checks that each session has delivered what was sent.
func (f *fleet) expectAllDelivered() {
	f.t.Helper()
	f.sendInterval = 0
	f.run(2 * time.Second)
	for _, sender := range f.nodes {
		for _, receiver := range f.nodes {
			outbound, inbound := sender.links.GetPeer(receiver.info.ID), receiver.links.GetPeer(sender.info.ID)
			if sender.IsRunning() && receiver.IsRunning() && sender.sentCounts[outbound] != receiver.receivedCounts[inbound] {
				f.t.Errorf("%s sent %d frames, and %s received %d", sender.Address, sender.sentCounts[outbound], receiver.Address, receiver.receivedCounts[inbound])
			}
		}
	}
}

// findTunnel returns a sending tunnel from n whose owners are both other nodes, and the node at its other end.
func (f *fleet) findTunnel(n *testNode) (*tunnel, *testNode) {
	for _, candidate := range n.trunks.tunnels {
		if candidate.route.localOwner != n.info.ID && candidate.route.remoteOwner != candidate.peer.Info.ID {
			return candidate, f.findNode(candidate.peer.Info.ID)
		}
	}
	f.t.Fatalf("%s has no tunnel with two forwarders", n.Address)
	return nil, nil
}

func (f *fleet) findNode(id wire.NodeID) *testNode {
	return f.nodes[slices.IndexFunc(f.nodes, func(n *testNode) bool { return n.info.ID == id })]
}

func TestHostsShareTheConfiguredConnections(t *testing.T) {
	for _, test := range []struct{ brokerHostCount, trunkCount, expected int }{{3, 1, 1}, {3, 2, 2}, {3, 100, 3}, {3, 0, 9}, {3, Automatic, 9}, {6, Automatic, 1}} {
		f := startFleet(t, 1, test.brokerHostCount, 3, test.trunkCount)
		f.run(20 * time.Second)
		f.sendInterval = 5 * time.Millisecond
		f.run(time.Second)
		f.expectAllDelivered()
		f.expectTrunkCount(test.expected)
		if sum := f.sumStatistics(); sum.FallbackCount != 0 || (sum.ForwardedBytes == 0) != (test.expected == 9) || f.longestDelay > 5*time.Millisecond {
			t.Errorf("%+v: %+v, longest delay %s, expected no fallback and at most 5ms", test, sum, f.longestDelay)
		}
	}
}

// If pacing held the heartbeats in chunks, their wait would keep it going.
func TestTrunksArePacedOnlyWhileTheNetworkQueues(t *testing.T) {
	f := startFleet(t, 1, 9, 2, 1)
	f.sendInterval = 40 * time.Millisecond
	for _, jitter := range []time.Duration{20 * time.Millisecond, 100 * time.Microsecond} {
		f.Conditions.Jitter = jitter
		f.run(15 * time.Second)
		for _, n := range f.nodes {
			if interval := n.links.GetStatistics().FlushInterval; (interval > 5*time.Millisecond) != (jitter > time.Millisecond) {
				t.Errorf("%s has a flush interval of %s at a jitter of %s", n.Address, interval, jitter)
			}
		}
	}
	f.expectAllDelivered()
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
	for _, n := range f.nodes {
		trunkCount := 0
		for peer := range n.links.ListPeers() {
			if !peer.IsLocal() && n.trunks.tunnelsByPeer[peer] == nil {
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
				f.sendInterval = sendInterval
				f.run(f.DrawDuration(time.Second))
				tunnel, _ := f.findTunnel(f.nodes[len(f.nodes)-1])
				owner := f.findNode([]wire.NodeID{tunnel.route.localOwner, tunnel.route.remoteOwner}[seed%2])
				f.faulty[owner.info.ID] = true
				stop, maxDelay := owner.Pause, 300*time.Millisecond
				if seed >= 2 {
					stop, maxDelay = owner.Kill, 10*time.Millisecond
				}
				owner.InterruptRingWrite(stop)
				f.run(4 * time.Second)
				f.expectAllDelivered()
				f.expectTrunkCount(1)
				if owner.IsRunning() || f.sumStatistics().FallbackCount == 0 || f.lostSessionCount > 0 || f.longestDelay > maxDelay {
					t.Errorf("nodesPerHost=%d, sendInterval=%s, seed=%d: %+v, %d sessions lost, longest delay %s, expected a fallback within %s",
						nodesPerHost, sendInterval, seed, f.sumStatistics(), f.lostSessionCount, f.longestDelay, maxDelay)
				}
			}
		}
	}
}

func TestFramesLargerThanTheWindowPass(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	sender := f.nodes[0]
	tunnel, _ := f.findTunnel(sender)
	sender.Call(func() {
		for range 3 {
			sender.sendFrame(tunnel.peer, wire.MaxPeerBodyBytes-16)
		}
	})
	f.expectAllDelivered()
	if sum := f.sumStatistics(); sum.FallbackCount != 0 || sum.ForwardedBytes < 6*wire.MaxPeerBodyBytes || cap(tunnel.output) > maxIdleBufferBytes {
		t.Errorf("%+v with a buffer of %d bytes, expected all frames forwarded twice and a released buffer", sum, cap(tunnel.output))
	}
}

func TestPausedDestinationBlocksNoTrunkAndTimesOut(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	sender := f.nodes[0]
	tunnel, destination := f.findTunnel(sender)
	for _, n := range f.nodes {
		if n.trunks.statistics.ForwardedBytes > 0 && n == destination {
			t.Fatalf("%s is an owner, expected a plain destination", n.Address)
		}
	}
	f.faulty[destination.info.ID], f.sendInterval = true, 5*time.Millisecond
	destination.Pause()
	sender.Call(func() { sender.sendFrame(tunnel.peer, 3*windowBytes) })
	f.run(100 * time.Millisecond)
	if queuedBytes := f.findNode(tunnel.route.remoteOwner).links.GetPeer(destination.info.ID).QueuedBytes(); queuedBytes < windowBytes/2 || queuedBytes > windowBytes {
		t.Errorf("the owner holds %d bytes for the destination, expected nearly %d", queuedBytes, windowBytes)
	}
	f.run(300 * time.Millisecond)
	if !tunnel.peer.IsClosed() || f.longestDelay > 10*time.Millisecond {
		t.Errorf("IsClosed=%t, longest delay of other sessions %s, expected a timeout and at most 10ms", tunnel.peer.IsClosed(), f.longestDelay)
	}
}

// Short pauses make late copies race with the resent chunks, and resets make owners drop chunks.
func TestSessionsKeepTheirOrderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		f := startFleet(t, seed, 2, 3, 1+int(seed%2))
		f.Conditions.SplitProbability, f.Conditions.Jitter, f.Conditions.WindowBytes = 0.2, 3*time.Millisecond, 2<<10<<(seed%6)
		f.Conditions.StallProbability, f.Conditions.MaxStall = 0.002, 200*time.Millisecond
		f.sendInterval = 20 * time.Millisecond
		for range 30 {
			n := f.nodes[f.random.IntN(len(f.nodes))]
			if f.random.IntN(3) == 0 {
				n.ResetConnections(0.3)
			} else {
				n.InterruptRingWrite(func() {
					n.Pause()
					f.Schedule(f.DrawDuration(400*time.Millisecond), n.Resume)
				})
			}
			f.run(f.DrawDuration(time.Second))
		}
		f.Conditions.StallProbability = 0
		f.expectAllDelivered()
		f.run(maxRetryDelay)
		f.expectTrunkCount(1 + int(seed%2))
		for _, n := range f.nodes {
			if count := n.links.GetStatistics().RejectionCount; count > 0 || f.sumStatistics().FallbackCount == 0 {
				t.Errorf("seed %d: %s rejected %d sessions, %+v; expected none, and some fallbacks", seed, n.Address, count, f.sumStatistics())
			}
		}
	}
}

func TestMalformedTrunkFramesEndOnlyTheirSession(t *testing.T) {
	for name, send := range map[string]func(tunnel *tunnel){
		"a second offer":      func(tunnel *tunnel) { sendControlFrame(tunnel.peer, (&wire.TunnelOffer{Tunnel: 1}).Append) },
		"an end beyond data":  func(tunnel *tunnel) { sendControlFrame(tunnel.peer, (&wire.TunnelEnd{Offset: 1 << 30}).Append) },
		"a chunk in a tunnel": func(tunnel *tunnel) { tunnel.peer.Send(&wire.Chunk{}) },
	} {
		f := startFleet(t, 1, 2, 3, 1)
		tunnel, receiver := f.findTunnel(f.nodes[0])
		f.nodes[0].Call(func() { send(tunnel) })
		f.run(time.Second)
		if count := receiver.links.GetStatistics().RejectionCount; count != 1 || f.lostSessionCount != 2 {
			t.Errorf("%s: %d rejections and %d ends of sessions, expected 1 and its 2", name, count, f.lostSessionCount)
		}
	}
}
