package link

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// startBrokersOn starts one broker for each machine label and lets them link.
func (f fixture) startBrokersOn(machines ...string) (nodes []*testNode) {
	directory := makeDirectory(len(machines))
	for index, self := range directory.Brokers {
		self.Machine = machines[index]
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

func TestOneHostIsQuarantinedAtATime(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	nodes[4].Output = slowOutput
	f.run(5 * time.Second)
	nodes[5].Output = slowOutput
	f.run(5 * time.Second)
	expectQuarantined(t, nodes[:1], "e")

	nodes[4].Output = simnet.Bottleneck{}
	f.run(2 * time.Second)
	expectQuarantined(t, nodes[:1], "f")
	if peer := nodes[0].manager.GetPeer(5); peer.IsQuarantined() || !peer.IsRecovering() {
		t.Errorf("the replaced host has IsQuarantined=%t and IsRecovering=%t, expected false and true", peer.IsQuarantined(), peer.IsRecovering())
	}
}

func TestQuarantineFollowsANewFaultButDoesNotAlternate(t *testing.T) {
	f := newFixture()
	nodes := f.startBrokersOn("a", "b", "c", "d", "e", "f")
	for _, step := range []struct {
		slowIndex int
		duration  time.Duration
		expected  string
	}{
		{4, 800 * time.Millisecond, "e"},
		{5, 1600 * time.Millisecond, "f"},
		{4, 5 * time.Second, "f"},
	} {
		nodes[step.slowIndex].Output = slowOutput
		f.run(step.duration)
		expectQuarantined(t, nodes[:1], step.expected)
		nodes[step.slowIndex].Output = simnet.Bottleneck{}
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
