package link

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// startBrokersOn starts one broker for each machine label and lets them link.
func (f fixture) startBrokersOn(machines ...string) []*testNode { return f.startNodesOn(machines, nil) }

// startNodesOn starts one node for each machine label, the brokers first, and lets them link.
func (f fixture) startNodesOn(brokerMachines, gatewayMachines []string) (nodes []*testNode) {
	directory, machines := makeDirectory(len(brokerMachines)), slices.Concat(brokerMachines, gatewayMachines)
	for index, self := range makeDirectory(len(machines)).Brokers {
		self.Machine = machines[index]
		if index >= len(brokerMachines) {
			self.Roles = wire.RoleEgress
		}
		n := &testNode{Process: f.StartProcess(self.Address)}
		n.manager = New(Config{
			Self: self, ClusterID: 1, Directory: directory, Clock: &n.Clock, Network: n.Process,
			Random: rand.New(rand.NewPCG(uint64(index), 1)), Logger: slog.New(slog.DiscardHandler),
		})
		n.Machine, n.AcceptPeer = n.manager, n.manager.Accept
		nodes = append(nodes, n)
	}
	f.run(time.Second)
	return nodes
}

func expectQuarantined(t *testing.T, nodes []*testNode, expected ...string) {
	t.Helper()
	for index, n := range nodes {
		if actual := n.manager.GetStatistics().QuarantinedMachine; actual != expected[index] {
			t.Errorf("%s has quarantined %q, expected %q", n.Address, actual, expected[index])
		}
	}
}

var slowOutput = simnet.Bottleneck{Delay: 200 * time.Millisecond}

// Most of a healthy node's sessions are slow, but only one of its two other hosts is.
func TestHostsAreComparedAndNotSessions(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "c", "c", "c")
	for _, n := range nodes[2:5] {
		n.Output = slowOutput
	}
	f.run(time.Second)
	expectQuarantined(t, nodes, "c", "c", "", "", "", "")
	if fastNode := wire.NodeID(6); !nodes[0].manager.GetPeer(fastNode).IsQuarantined() {
		t.Errorf("node %d is not quarantined with the rest of its host", fastNode)
	}
}

func TestRecoveredHostLeavesTheQuarantineWhenAnotherIsSlow(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	first, second := nodes[0].manager.GetPeer(5), nodes[0].manager.GetPeer(6)
	for index, step := range []struct{ isFirstSlow, isSecondSlow, expectedFirst, expectedSecond bool }{
		{isFirstSlow: true, expectedFirst: true},
		{isFirstSlow: true, isSecondSlow: true, expectedFirst: true, expectedSecond: true},
		{isSecondSlow: true, expectedSecond: true},
		{isFirstSlow: true, expectedFirst: true},
		{expectedFirst: true},
	} {
		nodes[4].Output, nodes[5].Output = simnet.Bottleneck{}, simnet.Bottleneck{}
		if step.isFirstSlow {
			nodes[4].Output = slowOutput
		}
		if step.isSecondSlow {
			nodes[5].Output = slowOutput
		}
		f.run(1600 * time.Millisecond)
		if first.IsQuarantined() != step.expectedFirst || second.IsQuarantined() != step.expectedSecond {
			t.Errorf("step %+v: IsQuarantined() = %t and %t", step, first.IsQuarantined(), second.IsQuarantined())
		}
		if !first.IsRecovering() {
			t.Errorf("step %d: the first host has IsRecovering() = false, expected true", index)
		}
	}
}

func TestSlowHostAddsNoRoundTripMargin(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	nodes[2].Output = slowOutput
	f.run(25 * time.Second)
	if margin := nodes[0].manager.GetRoundTripMargin(); margin > 5*time.Millisecond {
		t.Errorf("GetRoundTripMargin() = %s, expected at most 5ms", margin)
	}
}

func TestBacklogEndsNoSessionLateInAQuarantine(t *testing.T) {
	for quarantineTime, expected := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		f := newFixture()
		nodes := f.startBrokersOn("a", "b", "c")
		session, output := nodes[0].manager.GetPeer(3), &nodes[2].Output
		*output = slowOutput
		f.run(quarantineTime)
		f.buildBacklog(output)
		if session.IsClosed() != expected {
			t.Errorf("after a quarantine of %s, IsClosed() = %t, expected %t", quarantineTime, !expected, expected)
		}
	}
}

// Two members that alternate as the leader, and each send a long log, replace each other in the quarantine.
func TestBacklogLimitGrowsWhileTwoHostsAlternateInTheQuarantine(t *testing.T) {
	const alternationCount = 21
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	for index := range alternationCount {
		nodes[4+index%2].Output, nodes[5-index%2].Output = slowOutput, simnet.Bottleneck{}
		f.run(3 * time.Second)
	}
	if count := nodes[0].manager.GetStatistics().QuarantineCount; count != alternationCount {
		t.Fatalf("QuarantineCount = %d, expected %d", count, alternationCount)
	}
	session := nodes[0].manager.GetPeer(5)
	f.buildBacklog(&nodes[4].Output)
	if session.IsClosed() {
		t.Error("IsClosed() = true after a minute of alternating quarantines, expected false")
	}
}

// buildBacklog raises the delay of output to 3 s, in steps that cause no timeout.
func (f fixture) buildBacklog(output *simnet.Bottleneck) {
	for output.Delay < 3*time.Second {
		output.Delay += 100 * time.Millisecond
		f.run(100 * time.Millisecond)
	}
	f.run(3 * time.Second)
}

func TestSecondOfThreeHostsIsQuarantinedWhileTheFirstIsStillSlow(t *testing.T) {
	f := newFixture()
	nodes := f.startNodesOn([]string{"a", "b", "c"}, []string{"d"})
	for index, expected := range []string{"a", "b"} {
		delayLinksTo(nodes[3], nodes[index])
		f.run(3 * time.Second)
		expectQuarantined(t, nodes[3:], expected)
	}
}

func TestSecondTimeoutInARowQuarantinesAHost(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	isLinked := func() bool { return nodes[0].manager.GetPeer(3) != nil }
	for _, expected := range []string{"", "c"} {
		f.Block(nodes[2].Address, nodes[0].Address)
		f.RunUntil(time.Second, func() bool { return !isLinked() })
		f.Unblock(nodes[2].Address, nodes[0].Address)
		f.RunUntil(time.Second, isLinked)
		f.run(100 * time.Millisecond)
		expectQuarantined(t, nodes[:1], expected)
	}
}

func TestOnlyALastingShortQueueMakesAHostSlow(t *testing.T) {
	const delay = failover.SlowRoundTrip * 3 / 5
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	for range 5 {
		nodes[2].Output.Delay = delay
		f.run(standingQueueDuration * 3 / 4)
		nodes[2].Output.Delay = 0
		f.run(standingQueueDuration / 4)
	}
	expectQuarantined(t, nodes, "", "", "")
	nodes[2].Output.Delay = delay
	f.run(2 * standingQueueDuration)
	expectQuarantined(t, nodes, "c", "c", "")
}

func TestQuarterOfTheHostsStayInTheQuarantine(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f", "g", "h")
	for _, n := range nodes[1:4] {
		n.Output = slowOutput
		f.run(2 * time.Second)
		n.Output = simnet.Bottleneck{}
		f.run(2 * time.Second)
	}
	for id, expected := range map[wire.NodeID]bool{2: false, 3: true, 4: true} {
		if actual := nodes[0].manager.GetPeer(id).IsQuarantined(); actual != expected {
			t.Errorf("node %d has IsQuarantined() = %t, expected %t", id, actual, expected)
		}
	}
}

func TestOnlyASlowHostFindsAFastPeerFaster(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	expectFaster := func(observer, peer wire.NodeID, expected bool) {
		t.Helper()
		if actual := nodes[observer-1].manager.GetPeer(peer).IsFasterThanThisHost(); actual != expected {
			t.Errorf("node %d, peer %d: IsFasterThanThisHost() = %t, expected %t", observer, peer, actual, expected)
		}
	}
	nodes[1].Output.Delay, nodes[2].Output.Delay = 4*failover.SlowRoundTrip, 4*failover.SlowRoundTrip
	f.run(5 * time.Second)
	expectFaster(2, 1, true)
	expectFaster(2, 3, false)
	expectFaster(1, 4, false)

	nodes[1].Output.Delay = 0
	f.run(5 * time.Second)
	expectFaster(2, 1, false)
}

func TestSlowHostDoesNotFindAPausedPeerFaster(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	nodes[1].Output.Delay = 4 * failover.SlowRoundTrip
	f.run(5 * time.Second)
	for range 5 {
		nodes[0].Pause()
		f.run(4 * failover.SlowRoundTrip)
		nodes[0].Resume()
		f.run(failover.SlowRoundTrip / 5)
	}
	if nodes[1].manager.GetPeer(1).IsFasterThanThisHost() {
		t.Error("IsFasterThanThisHost() = true for a peer that is mostly paused, expected false")
	}
}

// A peer with one other host reports a common round trip of 0, whatever it measures.
func TestNeitherOfTwoRemainingHostsIsFaster(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	nodes[1].Output.Delay = 4 * failover.SlowRoundTrip
	f.run(5 * time.Second)
	if !nodes[1].manager.IsOutlier() {
		t.Fatal("IsOutlier() = false for the delayed host, expected true")
	}
	nodes[0].Output.Delay, nodes[1].Output.Delay = 4*failover.SlowRoundTrip, 0
	nodes[2].Pause()
	f.run(5 * time.Second)
	if nodes[1].manager.GetPeer(1).IsFasterThanThisHost() {
		t.Error("IsFasterThanThisHost() = true for a delayed peer, expected false")
	}
}

func TestBacklogEndsNoSessionThatQuorumsNeed(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	isNeeded := func(wire.NodeID) bool { return true }
	for _, n := range nodes {
		n.manager.SetQuorumPredicates(isNeeded, isNeeded)
	}
	session := nodes[0].manager.GetPeer(3)
	nodes[2].Output = slowOutput
	f.run(time.Second)
	if f.buildBacklog(&nodes[2].Output); session.IsClosed() {
		t.Error("IsClosed() = true, expected false")
	}
}

func TestOnlyATimeoutEndsASessionThatAQuarantinedVoterWouldReplace(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	for _, n := range nodes {
		n.manager.SetQuorumPredicates(func(wire.NodeID) bool { return false }, func(wire.NodeID) bool { return true })
	}
	session := nodes[0].manager.GetPeer(3)
	nodes[2].Output = slowOutput
	f.run(time.Second)
	if f.buildBacklog(&nodes[2].Output); session.IsClosed() {
		t.Fatal("IsClosed() = true after a backlog, expected false")
	}
	nodes[2].Output = slowOutput
	f.run(10 * time.Second)
	nodes[2].Pause()
	if f.run(maxStarvedSilence / 2); !session.IsClosed() {
		t.Errorf("IsClosed() = false after a silence of %s, expected true", maxStarvedSilence/2)
	}
}

func TestPausesOfAQuarantinedHostEndNoSessionUntilItHangs(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	pauseRepeatedly := func(duration time.Duration) {
		for range 8 {
			nodes[2].Pause()
			f.run(duration)
			nodes[2].Resume()
			f.run(150 * time.Millisecond)
		}
	}
	pauseRepeatedly(600 * time.Millisecond)
	timeoutCount := countTimeouts(nodes)
	if pauseRepeatedly(1500 * time.Millisecond); countTimeouts(nodes) > timeoutCount {
		t.Errorf("%d further links timed out, expected none", countTimeouts(nodes)-timeoutCount)
	}
	nodes[2].Pause()
	if f.run(maxStarvedSilence + time.Second); nodes[0].manager.GetPeer(3) != nil {
		t.Error("the session with the hung host exists, expected its end")
	}
}

func TestLastingDelayIsNoBacklog(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c")
	nodes[2].Output = slowOutput
	for _, expected := range []bool{true, false} {
		f.run(pathPeriod)
		if session := nodes[0].manager.GetPeer(3); session.HasBacklog() != expected {
			t.Errorf("HasBacklog() = %t at %s, expected %t", !expected, f.Now(), expected)
		}
	}
}
