package trunk

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/testing/linktest"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

type testNode = linktest.Node[*Trunks]

type testFleet struct {
	*linktest.Fleet[*Trunks]
	// dialCount counts the dials of trunks.
	dialCount int
	// rejectsBlockedDials makes the dial of a blocked address fail at once with stream.ErrNoListener.
	rejectsBlockedDials bool
}

type countingNetwork struct {
	*simnet.Process
	fleet *testFleet
}

func (n countingNetwork) DialPeer(address string, accept stream.Acceptor, fail func(error)) {
	n.fleet.dialCount++
	if n.fleet.rejectsBlockedDials && n.fleet.IsBlocked(n.Address, address) {
		n.fleet.Schedule(0, func() { n.Call(func() { fail(stream.ErrNoListener) }) })
		return
	}
	n.Process.DialPeer(address, accept, fail)
}

func startFleet(t testing.TB, seed uint64, brokerHostCount, nodesPerHost, trunkCount int) *testFleet {
	f := &testFleet{}
	f.Fleet = linktest.Start(t, seed, linktest.Shape{BrokerHostCount: brokerHostCount, NodesPerHost: nodesPerHost}, func(n *testNode) *Trunks {
		trunks := New(Config{
			Cluster: wire.Cluster{ReplicaCount: 3}, Links: n.Links, Clock: &n.Clock, Network: countingNetwork{n.Process, f},
			Random: n.Fleet.Random, Logger: n.Fleet.Logger, TrunkCount: trunkCount,
		})
		n.AcceptPeer = trunks.Accept
		return trunks
	})
	f.dialCount = 0
	return f
}

// expectConnectionCount checks the trunks and the sessions with sockets between each pair of hosts.
func (f *testFleet) expectConnectionCount(expected int) {
	f.Test.Helper()
	counts := map[[2]string]int{}
	for _, n := range f.Nodes {
		if !n.IsRunning() {
			continue
		}
		for _, c := range n.Transport.owner.connections {
			if c.state == connectionOpen {
				counts[[2]string{n.Info.Machine, c.remoteOwner.Machine}]++
			}
		}
		for peer := range n.Links.ListPeers() {
			if node := n.Transport.table.nodes[peer.Info.ID]; !peer.IsLocal() && (node == nil || len(node.tunnels) == 0) {
				counts[[2]string{n.Info.Machine, peer.Info.Machine}]++
			}
		}
	}
	for hosts, count := range counts {
		if count != expected {
			f.Test.Errorf("%v have %d connections, expected %d", hosts, count, expected)
		}
	}
}

func (f *testFleet) sumStatistics() (sum Statistics) {
	for _, n := range f.Nodes {
		sum.TakeoverCount += n.Transport.statistics.TakeoverCount
		sum.BatchedBytes += n.Transport.statistics.BatchedBytes
		sum.SavedBytes += n.Transport.statistics.SavedBytes
	}
	return sum
}

// findTunnel returns a tunnel from one of nodes to a broker, whose owners are both other nodes, and its sender.
func (f *testFleet) findTunnel(nodes []*testNode) (*tunnel, *testNode) {
	for _, n := range nodes {
		for _, r := range n.Transport.table.routes {
			for _, p := range r.paths {
				if r.owner != nil && isBroker(&r.remoteOwner) && p.handle != 0 && len(p.node.tunnels) > 0 && f.FindNode(p.node.id).Transport.statistics.OwnedCount == 0 {
					return p.node.tunnels[0], n
				}
			}
		}
	}
	f.Test.Fatal("no tunnel has two forwarders and a destination that owns no trunk")
	return nil, nil
}

func (f *testFleet) listOwners(t *tunnel) [2]*testNode {
	return [2]*testNode{f.FindNode(t.path.route.owner.Info.ID), f.FindNode(t.path.route.remoteOwner.ID)}
}

func TestHostsShareTheConfiguredConnections(t *testing.T) {
	for _, test := range []struct{ brokerHostCount, trunkCount, expected int }{
		{3, 1, 1}, {3, 2, 2}, {3, 100, 3}, {3, 0, 9}, {3, Automatic, 9}, {6, Automatic, 1}, {7, Automatic, 1},
	} {
		f := startFleet(t, 1, test.brokerHostCount, 3, test.trunkCount)
		f.Run(20 * time.Second)
		if test.brokerHostCount == 6 {
			// Only its gateways take this fleet past the threshold, so its sessions have moved into trunks.
			f.LostSessionCount = 0
		}
		f.SendInterval = 5 * time.Millisecond
		f.Run(time.Second)
		f.ExpectAllDelivered()
		f.expectConnectionCount(test.expected)
		if sum := f.sumStatistics(); f.dialCount+f.LostSessionCount != 0 || (sum.BatchedBytes == 0) != (test.expected == 9) || f.LongestDelay > 5*time.Millisecond {
			t.Errorf("%+v: %+v, %d dials, %d lost sessions, longest delay %s; expected no dial, no loss and at most 5ms",
				test, sum, f.dialCount, f.LostSessionCount, f.LongestDelay)
		}
	}
}

func TestGatewaysKeepTheirRings(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	f.Run(150 * time.Second)
	if f.dialCount+f.LostSessionCount != 0 {
		t.Errorf("an idle fleet had %d dials and lost %d sessions, expected none", f.dialCount, f.LostSessionCount)
	}
}

// If the pacer measured the wait that it causes, it would never stop.
func TestTrunksArePacedAndCompressedOnlyWhileTheNetworkQueues(t *testing.T) {
	f := startFleet(t, 1, 9, 2, 1)
	f.SendInterval = 40 * time.Millisecond
	for _, jitter := range []time.Duration{20 * time.Millisecond, 100 * time.Microsecond} {
		f.Conditions.Jitter = jitter
		f.Run(15 * time.Second)
		isQueueing, savedBytes := jitter > time.Millisecond, f.sumStatistics().SavedBytes
		for _, n := range f.Nodes {
			if interval := n.Links.GetStatistics().FlushInterval; (interval > 5*time.Millisecond) != isQueueing {
				t.Errorf("%s has a flush interval of %s at a jitter of %s", n.Address, interval, jitter)
			}
		}
		sender := f.Nodes[0]
		sender.Call(func() { sender.SendFrame(sender.Links.GetPeer(f.Nodes[2].Info.ID), 100<<10) })
		f.Run(time.Second)
		if savedBytes = f.sumStatistics().SavedBytes - savedBytes; (savedBytes > 0) != isQueueing {
			t.Errorf("compression saved %d bytes at a jitter of %s", savedBytes, jitter)
		}
	}
	f.ExpectAllDelivered()
	if f.dialCount > 0 {
		t.Errorf("%d dials, expected none", f.dialCount)
	}
}

func TestDelayReplacesNoTrunk(t *testing.T) {
	f := startFleet(t, 1, 3, 6, 1)
	f.SendInterval = 50 * time.Millisecond
	for _, latency := range []time.Duration{200 * time.Millisecond, time.Millisecond} {
		f.Conditions.Latency = latency
		f.Run(3 * time.Second)
	}
	f.ExpectAllDelivered()
	if f.dialCount+f.LostSessionCount != 0 {
		t.Errorf("%d dials and %d lost sessions, expected none", f.dialCount, f.LostSessionCount)
	}
}

func TestPausedHostReturnsWithFewDials(t *testing.T) {
	const otherHostCount, nodesPerHost = 5, 6
	f := startFleet(t, 1, otherHostCount, nodesPerHost, 1)
	for _, n := range f.Nodes[:nodesPerHost] {
		n.Pause()
		f.Schedule(2*time.Second, n.Resume)
	}
	f.Run(2 * time.Second)
	f.ExpectAllDelivered()
	f.Run(10 * time.Second)
	f.expectConnectionCount(1)
	if limit := otherHostCount * nodesPerHost; f.LostSessionCount == 0 || f.dialCount > limit {
		t.Errorf("%d ends of sessions took %d dials, expected some ends and at most %d dials", f.LostSessionCount, f.dialCount, limit)
	}
}

func TestRestartedHostGetsFewDialsUntilItHasRegistered(t *testing.T) {
	const brokerHostCount, nodesPerHost = 5, 3
	f := startFleet(t, 1, brokerHostCount, nodesPerHost, 1)
	for _, n := range f.Nodes[:nodesPerHost] {
		n.Kill()
	}
	f.Run(2 * time.Second)
	for _, n := range f.Nodes[:nodesPerHost] {
		f.RestartNode(n)
	}
	f.dialCount = 0
	f.Run(25 * time.Second)
	// Each node dials once for each previous process, and the new ones dial each host.
	if limit := len(f.Nodes)*nodesPerHost + brokerHostCount*nodesPerHost; f.dialCount > limit {
		t.Errorf("%d dials in 25 s, expected at most %d", f.dialCount, limit)
	}
	t.Logf("%d dials", f.dialCount)
}

// Restarted nodes that no directory lists can lack rings with each other, and so rank each other differently.
func TestRestartedSiblingsDoNotTradeTrunksUntilTheyHaveRegistered(t *testing.T) {
	const nodesPerHost = 3
	for seed := range uint64(8) {
		f := startFleet(t, seed, 5, nodesPerHost, 1)
		for _, n := range f.Nodes[:nodesPerHost] {
			n.Kill()
			f.RestartNode(n)
		}
		f.Run(10 * time.Second)
		f.dialCount = 0
		f.Run(10 * time.Second)
		if f.dialCount > 0 {
			t.Errorf("seed=%d: %d dials in 10 s, expected none", seed, f.dialCount)
		}
	}
}

func TestDialsOfADeadHostBackOffInALargeFleet(t *testing.T) {
	const brokerHostCount, nodesPerHost, duration = 16, 3, 5 * time.Second
	f := startFleet(t, 1, brokerHostCount, nodesPerHost, 1)
	for _, n := range f.Nodes[:nodesPerHost] {
		n.Kill()
	}
	f.Run(3 * time.Second)
	f.dialCount = 0
	f.Run(duration)
	// Without a backoff, the preferred owner of each host alone would dial that often.
	if limit := brokerHostCount * int(duration/dialInterval); f.dialCount >= limit {
		t.Errorf("%d dials in %s, expected fewer than %d", f.dialCount, duration, limit)
	}
}

func TestLargeHostsRebalanceTheirTrunksGradually(t *testing.T) {
	f := startFleet(t, 1, 10, 2, 1)
	owner := f.Nodes[0]
	f.Run(3 * time.Second)
	ownedCount := owner.Transport.statistics.OwnedCount
	owner.Pause()
	f.Run(2 * time.Second)
	owner.Resume()
	for elapsed := time.Duration(0); elapsed < 3*rebalanceDelay; elapsed += planInterval {
		f.dialCount = 0
		f.Run(planInterval)
		if elapsed > time.Second && f.dialCount > maxRebalancesPerPlan {
			t.Errorf("%d dials in one plan after %s, expected at most %d", f.dialCount, elapsed, maxRebalancesPerPlan)
		}
	}
	if actual := owner.Transport.statistics.OwnedCount; actual != ownedCount {
		t.Errorf("the recovered node owns %d trunks, expected its %d", actual, ownedCount)
	}
}

func TestAutomaticTrunkCount(t *testing.T) {
	for _, test := range []struct{ hostCount, nodesPerHost, expected int }{
		{3, 6, 0}, {6, 3, 0}, {3, 16, 0}, {6, 4, 1}, {6, 8, 2}, {37, 16, 1}, {100, 1, 0},
	} {
		trunks := &Trunks{config: Config{TrunkCount: Automatic, Cluster: wire.Cluster{ReplicaCount: 3}}}
		f := &fleet{machines: map[string]*machine{}, brokers: map[wire.NodeID]*wire.NodeInfo{}}
		for index := range test.hostCount * test.nodesPerHost {
			f.addNode(&wire.NodeInfo{Roles: wire.RoleBroker, Machine: string(rune('a' + index%test.hostCount))})
		}
		trunks.planner.fleet = f
		if actual := trunks.countTrunks(f.machines["a"], f.machines["b"]); actual != test.expected {
			t.Errorf("%+v: countTrunks() = %d", test, actual)
		}
	}
}

func TestTrunksToHostsOfBrokersHaveDistinctOwners(t *testing.T) {
	f := startFleet(t, 1, 4, 4, 1)
	for _, n := range f.Nodes {
		count := 0
		for _, c := range n.Transport.owner.connections {
			if isBroker(&c.remoteOwner) {
				count++
			}
		}
		if count > 1 {
			t.Errorf("%s owns %d of its host's trunks to brokers, expected at most 1", n.Address, count)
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
				var owner *testNode
				for _, r := range f.Nodes[len(f.Nodes)-1].Transport.table.routes {
					if r.owner != nil {
						owner = f.FindNode([]wire.NodeID{r.owner.Info.ID, r.remoteOwner.ID}[seed%2])
					}
				}
				f.IsFaulty[owner.Info.ID] = true
				stop, maxDelay := owner.Pause, 300*time.Millisecond
				if seed >= 2 {
					stop, maxDelay = owner.Kill, 10*time.Millisecond
				}
				owner.InterruptRingWrite(stop)
				f.Run(4 * time.Second)
				f.ExpectAllDelivered()
				f.expectConnectionCount(1)
				if owner.IsRunning() || f.sumStatistics().TakeoverCount == 0 || f.LostSessionCount > 0 || f.LongestDelay > maxDelay {
					t.Errorf("nodesPerHost=%d, sendInterval=%s, seed=%d: %+v, %d sessions lost, longest delay %s, expected a takeover within %s",
						nodesPerHost, sendInterval, seed, f.sumStatistics(), f.LostSessionCount, f.LongestDelay, maxDelay)
				}
			}
		}
	}
}

func TestStarvedOwnerLosesItsTrunksUntilItRecovers(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	tunnel, _ := f.findTunnel(f.Nodes)
	owner := f.listOwners(tunnel)[0]
	ownedCount := owner.Transport.statistics.OwnedCount
	f.IsFaulty[owner.Info.ID], f.SendInterval = true, 10*time.Millisecond
	for round := range 40 {
		if round == 2 {
			f.LongestDelay = 0
		}
		owner.Pause()
		f.Run(247 * time.Millisecond)
		owner.Resume()
		f.Run(3 * time.Millisecond)
	}
	if f.LostSessionCount > 0 || f.LongestDelay > 5*time.Millisecond {
		t.Errorf("%d other sessions ended, and their longest delay was %s; expected none and at most 5ms", f.LostSessionCount, f.LongestDelay)
	}
	f.Run(rebalanceDelay)
	f.ExpectAllDelivered()
	if actual := owner.Transport.statistics.OwnedCount; actual != ownedCount {
		t.Errorf("the recovered node owns %d trunks, expected its %d", actual, ownedCount)
	}
}

func TestFramesLargerThanTheCreditPass(t *testing.T) {
	f := startFleet(t, 1, 2, 3, 1)
	tunnel, sender := f.findTunnel(f.Nodes)
	sender.Call(func() {
		for range 3 {
			sender.SendFrame(sender.Links.GetPeer(tunnel.node.id), wire.MaxPeerBodyBytes-16)
		}
	})
	f.ExpectAllDelivered()
	if sum := f.sumStatistics(); f.LostSessionCount != 0 || sum.BatchedBytes < 3*wire.MaxPeerBodyBytes || cap(tunnel.output) > maxIdleBufferBytes {
		t.Errorf("%+v, %d lost sessions, a buffer of %d bytes; expected all frames in a trunk and a released buffer", sum, f.LostSessionCount, cap(tunnel.output))
	}
}

func TestPausedDestinationBlocksNoTrunkAndTimesOut(t *testing.T) {
	// With four nodes, a host of brokers has one that owns no trunk.
	const nodesPerHost = 4
	const creditBytes = trunkCreditBytes / nodesPerHost / 2
	f := startFleet(t, 1, 2, nodesPerHost, 1)
	tunnel, sender := f.findTunnel(f.Nodes)
	destination, session := f.FindNode(tunnel.node.id), sender.Links.GetPeer(tunnel.node.id)
	f.IsFaulty[destination.Info.ID] = true
	// A transfer raises the credit to its limit.
	sender.Call(func() { sender.SendFrame(session, 3*creditBytes-16) })
	f.Run(50 * time.Millisecond)
	f.SendInterval = 5 * time.Millisecond
	destination.Pause()
	sender.Call(func() { sender.SendFrame(session, 3*creditBytes-16) })
	f.Run(100 * time.Millisecond)
	if queuedBytes := f.listOwners(tunnel)[1].Links.GetPeer(destination.Info.ID).CountQueuedBytes(); queuedBytes < creditBytes/2 || queuedBytes > creditBytes {
		t.Errorf("the owner holds %d bytes for the destination, expected nearly %d", queuedBytes, creditBytes)
	}
	f.Run(300 * time.Millisecond)
	if !session.IsClosed() || f.LongestDelay > 10*time.Millisecond {
		t.Errorf("IsClosed=%t, longest delay of other sessions %s, expected a timeout and at most 10ms", session.IsClosed(), f.LongestDelay)
	}
}

// Short pauses make late copies race with the resent chunks, and resets end trunks.
func TestSessionsKeepTheirOrderUnderRandomFaults(t *testing.T) {
	for seed := range uint64(12) {
		trunkCount := 1 + int(seed%2)
		f := startFleet(t, seed, 2, 3, trunkCount)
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
		f.Run(2 * rebalanceDelay)
		f.expectConnectionCount(trunkCount)
		for _, n := range f.Nodes {
			if count := n.Links.GetStatistics().RejectionCount; count > 0 || f.sumStatistics().TakeoverCount == 0 {
				t.Errorf("seed %d: %s rejected %d sessions, %+v; expected none, and some takeovers", seed, n.Address, count, f.sumStatistics())
			}
		}
	}
}

func TestInvalidChunkEndsOnlyItsSession(t *testing.T) {
	for name, makeChunk := range map[string]func(*tunnel) wire.Chunk{
		"an acknowledgment beyond the data": func(tunnel *tunnel) wire.Chunk {
			return wire.Chunk{Kind: wire.ChunkAcknowledgingData, Channel: tunnel.channel, Acknowledged: 1 << 30}
		},
		"an attachment beyond the data": func(tunnel *tunnel) wire.Chunk {
			return wire.Chunk{Kind: wire.ChunkAttach, SenderEnd: tunnel.ownEnd, AttachCount: 100, Offset: 1 << 30}
		},
	} {
		f := startFleet(t, 1, 2, 4, 1)
		tunnel, sender := f.findTunnel(f.Nodes)
		sender.Call(func() { tunnel.path.sendChunk(new(makeChunk(tunnel)), wire.ChunkImmediate) })
		f.Run(time.Second)
		if !tunnel.isClosed || f.dialCount != 0 || f.LostSessionCount != 2 {
			t.Errorf("%s: isClosed=%t, %d dials and %d ends of sessions, expected only the 2 ends of that tunnel",
				name, tunnel.isClosed, f.dialCount, f.LostSessionCount)
		}
	}
}

// FuzzTrunkFrames sends one frame behind a valid handshake, on a trunk and on a ring. No node may panic.
func FuzzTrunkFrames(f *testing.F) {
	attach := wire.Chunk{Destination: 1, Source: 1, Kind: wire.ChunkAttach, SenderEnd: 99, AttachCount: 1, Offset: 7}
	data := wire.Chunk{Kind: wire.ChunkAcknowledgingData, Channel: 1, Acknowledged: 1 << 40, Data: []byte("data")}
	for _, frame := range [][]byte{
		(&wire.TrunkBatch{Chunks: attach.Append(data.Append(nil))}).Append(nil),
		(&wire.TrunkBatch{IsCompressed: true, Chunks: []byte{0xff, 0xff, 0xff, 0x7f}}).Append(nil),
		(&wire.TrunkEndpoints{Endpoints: []wire.Endpoint{{Handle: 1, Node: 5}}}).Append(nil),
		(&wire.TrunkRoute{TrunkInfo: wire.TrunkInfo{Slot: 9}, RemoteEndpoints: []wire.Endpoint{{}}}).Append(nil),
		(&wire.TrunkAdvice{TrunkCount: 500}).Append(nil),
	} {
		f.Add(frame[0], frame[wire.HeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, frameType byte, body []byte) {
		fleet := startFleet(t, 1, 1, 2, 1)
		frame, start := wire.BeginFrame(nil, wire.TypeTrunkOpen+wire.Type(frameType%8))
		frame = wire.EndFrame(append(frame, body...), start)
		for _, n := range fleet.Nodes {
			n.Call(func() {
				for _, c := range n.Transport.owner.connections {
					c.conn.Commit(append(c.conn.Buffer(len(frame)), frame...), stream.Immediate)
				}
				ring := n.Transport.owner.siblings[0].peer
				ring.Commit(append(ring.Buffer(len(frame)), frame...), stream.Immediate)
			})
			fleet.Run(3 * time.Second)
		}
		// A false list of endpoints lasts as long as its trunk.
		for _, n := range fleet.Nodes {
			n.ResetConnections(1)
		}
		fleet.Run(3 * time.Second)
		fleet.ExpectAllDelivered()
	})
}

func TestStartWithoutAFaultTakesNoTrunkOver(t *testing.T) {
	for seed := range uint64(4) {
		for _, hostCount := range []int{3, 7} {
			if count := startFleet(t, seed, hostCount, 3, 1).sumStatistics().TakeoverCount; count > 0 {
				t.Errorf("seed %d with %d hosts has %d takeovers, expected none", seed, hostCount, count)
			}
		}
	}
}

func TestFirstNodeOfAHostUsesTrunksBeforeItsSiblingsJoin(t *testing.T) {
	shape := linktest.Shape{BrokerHostCount: maxDirectLinkCount + 2, NodesPerHost: 1}
	f := linktest.Start(t, 1, shape, func(n *testNode) *Trunks {
		trunks := New(Config{
			Cluster: wire.Cluster{ReplicaCount: 3}, Links: n.Links, Clock: &n.Clock, Network: n.Process,
			Random: n.Fleet.Random, Logger: n.Fleet.Logger, TrunkCount: Automatic, ExpectsSiblings: true,
		})
		n.AcceptPeer = trunks.Accept
		return trunks
	})
	for _, n := range f.Nodes {
		if count := n.Transport.statistics.TunnelCount; count != shape.BrokerHostCount {
			t.Errorf("%s has %d tunnels, expected %d", n.Address, count, shape.BrokerHostCount)
		}
	}
}
