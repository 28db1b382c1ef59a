package link

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// testNode records its session events, except those of the session with itself.
type testNode struct {
	*simnet.Process
	manager      *Manager
	events       []string
	proposeCount int
}

func (n *testNode) HandlePeerUp(peer Session)   { n.record("up", peer) }
func (n *testNode) HandlePeerDown(peer Session) { n.record("down", peer) }

func (n *testNode) record(event string, peer Session) {
	if peer.GetInfo().ID != n.manager.GetSelf().ID {
		n.events = append(n.events, fmt.Sprintf("%s %d", event, peer.GetInfo().ID))
	}
}

func (n *testNode) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(n.events, expected) {
		t.Fatalf("events of %s = %q, expected %q", n.Address, n.events, expected)
	}
	n.events = nil
}

type fixture struct{ *simnet.World }

func newFixture() fixture { return fixture{simnet.NewWorld(rand.New(rand.NewPCG(1, 1)))} }

func (f fixture) run(duration time.Duration) { f.RunUntil(duration, func() bool { return false }) }

func describeNode(id int, roles wire.Roles) wire.NodeInfo {
	return wire.NodeInfo{ID: wire.NodeID(id), Roles: roles, Address: fmt.Sprintf("node-%d", id)}
}

func makeDirectory(brokerCount int) wire.Directory {
	directory := wire.Directory{Version: uint64(brokerCount)}
	for id := 1; id <= brokerCount; id++ {
		directory.Brokers = append(directory.Brokers, describeNode(id, wire.RoleBroker))
	}
	return directory
}

func (f fixture) startNode(id int, roles wire.Roles, clusterID uint64, directory wire.Directory) *testNode {
	self := describeNode(id, roles)
	n := &testNode{Process: f.StartProcess(self.Address)}
	n.manager = New(Config{
		Self: self, ClusterID: clusterID, Directory: directory, Seeds: []string{"node-1"},
		Clock: &n.Clock, Network: n.Process, Random: rand.New(rand.NewPCG(uint64(id), 1)), Logger: slog.New(slog.DiscardHandler),
	})
	n.manager.Observe(n)
	n.manager.Handle(wire.TypePropose, func(Session, []byte) error { n.proposeCount++; return nil })
	n.Machine, n.AcceptPeer = n.manager, n.manager.Accept
	return n
}

func startLinkedBrokers(t *testing.T) (f fixture, first, second *testNode) {
	f = newFixture()
	first, second = f.startNode(1, wire.RoleBroker, 1, makeDirectory(2)), f.startNode(2, wire.RoleBroker, 1, makeDirectory(2))
	f.run(time.Minute)
	first.expectEvents(t, "up 2")
	second.expectEvents(t, "up 1")
	return f, first, second
}

func TestPausedBrokerIsDetectedWithinItsBudget(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	for range 2 {
		second.Pause()
		f.run(200 * time.Millisecond)
		first.expectEvents(t)
		f.run(200 * time.Millisecond)
		first.expectEvents(t, "down 2")
		f.run(2 * time.Second)
		second.Resume()
		f.run(time.Second)
		first.expectEvents(t, "up 2")
	}
}

func TestShortFaultsOnAQuietNetworkBarelyDelayDetection(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	for _, duration := range []time.Duration{250, 400, 500, 600, 700} {
		second.Pause()
		f.run(duration * time.Millisecond)
		second.Resume()
		f.run(time.Second)
	}
	first.events = nil
	second.Pause()
	f.run(550 * time.Millisecond)
	first.expectEvents(t, "down 2")
}

func TestShortFaultsDoNotDelayDetectionOfAGateway(t *testing.T) {
	f, first, _ := startLinkedBrokers(t)
	gateway := f.startNode(9, wire.RoleIngress, 1, wire.Directory{})
	f.run(time.Second)
	gateway.Pause()
	f.run(600 * time.Millisecond)
	gateway.Resume()
	f.run(100 * time.Millisecond)
	first.expectEvents(t, "up 9")
	gateway.Pause()
	f.run(1050 * time.Millisecond)
	first.expectEvents(t, "down 9")
}

func TestQueueingRaisesTheLimitOfTheTimeout(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	f.Conditions.Jitter = 60 * time.Millisecond
	f.run(time.Minute)
	// The first pause teaches a timeout that exceeds the second, which exceeds the limit on a quiet network.
	for _, duration := range []time.Duration{220, 550} {
		second.Pause()
		f.run(duration * time.Millisecond)
		second.Resume()
		f.run(time.Second)
	}
	first.expectEvents(t)
}

func TestLargeClusterStaysLinkedAndDetectsAPause(t *testing.T) {
	f, directory := newFixture(), makeDirectory(largeClusterBrokerCount+1)
	first, second := f.startNode(1, wire.RoleBroker, 1, directory), f.startNode(2, wire.RoleBroker, 1, directory)
	f.run(time.Second)
	f.startNode(99, wire.RoleIngress, 1, directory)
	f.run(time.Minute)
	first.expectEvents(t, "up 2", "up 99")
	second.Pause()
	f.run(450 * time.Millisecond)
	first.expectEvents(t, "down 2")
}

func TestOneWayPartitionEndsTheSessionAtBothEnds(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	f.Block("node-1", "node-2")
	f.run(time.Second)
	first.expectEvents(t, "down 2")
	second.expectEvents(t, "down 1")
}

func TestPauseOfTheDetectorIsNotSilence(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	first.Pause()
	second.Pause()
	f.run(5 * time.Second)
	first.Resume()
	f.run(100 * time.Millisecond)
	second.Resume()
	f.run(5 * time.Second)
	first.expectEvents(t)
}

func TestFrameOlderThanMaxLinkAgeIsDropped(t *testing.T) {
	f, first, second := startLinkedBrokers(t)
	second.Pause()
	first.Call(func() { first.manager.GetPeer(2).Send(&wire.Propose{}) })
	f.run(10 * time.Millisecond)
	first.Pause()
	f.run(wire.MaxLinkAge)
	second.Resume()
	f.run(10 * time.Millisecond)
	second.expectEvents(t, "down 1")
	if second.proposeCount != 0 {
		t.Fatalf("proposeCount = %d, expected 0", second.proposeCount)
	}
}

func TestNodeOfAnotherClusterIsRejected(t *testing.T) {
	f, first, _ := startLinkedBrokers(t)
	foreignNode := f.startNode(9, wire.RoleIngress, 2, wire.Directory{})
	f.run(time.Second)
	first.expectEvents(t)
	if count := foreignNode.manager.GetStatistics().RejectionCount; count == 0 {
		t.Fatal("RejectionCount = 0, expected at least 1")
	}
}

func TestGatewayLearnsOfNewBrokersFromItsSeed(t *testing.T) {
	f, first, _ := startLinkedBrokers(t)
	gateway := f.startNode(9, wire.RoleIngress, 1, wire.Directory{})
	f.run(time.Second)
	gateway.expectEvents(t, "up 1", "up 2")
	f.startNode(3, wire.RoleBroker, 1, wire.Directory{})
	first.Call(func() { first.manager.SetDirectory(makeDirectory(3)) })
	f.run(200 * time.Millisecond)
	gateway.expectEvents(t, "up 3")
}

func TestCrossedOnDemandDialsLeaveOneSessionUntilUnused(t *testing.T) {
	f := newFixture()
	first, second := f.startNode(8, wire.RoleEgress, 1, wire.Directory{}), f.startNode(9, wire.RoleEgress, 1, wire.Directory{})
	first.Call(func() { first.manager.Connect(9, "node-9") })
	second.Call(func() { second.manager.Connect(8, "node-8") })
	f.run(time.Second)
	first.events = nil
	f.run(demandDuration / 2)
	if first.manager.GetPeer(9) == nil || second.manager.GetPeer(8) == nil {
		t.Fatal("the nodes have no session, expected one")
	}
	first.expectEvents(t)
	f.run(demandDuration)
	first.expectEvents(t, "down 9")
}

// recordingConn is a connection whose peer the fuzzer plays.
type recordingConn struct {
	stream.Conn
	loopback
	isClosed bool
}

func (c *recordingConn) Buffer(sizeHint int) []byte { return c.loopback.Buffer(sizeHint) }
func (c *recordingConn) Commit(buffer []byte, urgency stream.Urgency) {
	c.loopback.Commit(buffer, urgency)
}
func (c *recordingConn) CountQueuedBytes() int    { return 0 }
func (c *recordingConn) Close()                   { c.isClosed = true }
func (c *recordingConn) GetRemoteAddress() string { return "fuzzer" }

func FuzzSession(f *testing.F) {
	directory := makeDirectory(3)
	handshake := wire.Handshake{MinVersion: 1, MaxVersion: 1, ClusterID: 1, Node: describeNode(2, wire.RoleBroker)}
	f.Add(directory.Append((&wire.Heartbeat{DirectoryVersion: 3}).Append(handshake.Append(nil))))
	f.Add([]byte("GET / HTTP/1.1\r\n\r\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := &recordingConn{}
		rest := data[newFixture().startNode(1, wire.RoleBroker, 1, wire.Directory{}).manager.Accept(conn).HandleData(data):]
		if _, _, frameBytes, err := wire.SplitFrame(rest, wire.MaxPeerBodyBytes); !conn.isClosed && (frameBytes != 0 || err != nil) {
			t.Fatalf("an open session left a frame of %d bytes with error %v unconsumed", frameBytes, err)
		}
	})
}
