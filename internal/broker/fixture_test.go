package broker

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// testNode is a process with links and, unless it stands in for a gateway, a broker.
type testNode struct {
	*simnet.Process
	links  *link.Manager
	broker *Broker
	// busyTime is the real time spent in the links and the broker.
	busyTime time.Duration
}

func (n *testNode) Poll() time.Duration {
	defer n.measureSince(time.Now())
	deadline := n.links.Poll()
	n.links.DeliverLocalFrames()
	if n.broker != nil {
		deadline = min(deadline, n.broker.Poll())
	}
	if n.links.HasLocalFrames() {
		return n.Clock.Now
	}
	return deadline
}

func (n *testNode) measureSince(start time.Time) { n.busyTime += time.Since(start) }

func (n *testNode) DialPeer(address string, accept stream.Acceptor, fail func(error)) {
	n.Process.DialPeer(address, n.measureAcceptor(accept), fail)
}

func (n *testNode) measureAcceptor(accept stream.Acceptor) stream.Acceptor {
	return func(conn stream.Conn) stream.Handler { return measuredHandler{accept(conn), n} }
}

type measuredHandler struct {
	stream.Handler
	node *testNode
}

func (h measuredHandler) HandleData(data []byte) int {
	defer h.node.measureSince(time.Now())
	return h.Handler.HandleData(data)
}

// fixture is a cluster of brokers with NodeIDs from 1, and a gateway that the test plays itself.
type fixture struct {
	t       testing.TB
	world   *simnet.World
	random  *rand.Rand
	cluster wire.Cluster
	config  Config
	table   assignment.Table
	brokers []*testNode
	gateway *testNode
	// finalizedVersion is the nodes' link.Config.FinalizedVersion.
	finalizedVersion int
	// maxVersions has their link.Config.MaxVersion.
	maxVersions map[int]int

	routes      []wire.Route
	lastCounter uint64
	results     map[uint64]wire.Status
	// events describes the feed and fetch frames that the gateway received.
	events []string
}

func newFixture(t testing.TB, shardCount int, config Config, options ...func(*fixture)) *fixture {
	random := rand.New(rand.NewPCG(1, 2))
	f := &fixture{
		t: t, world: simnet.NewWorld(random), random: random, config: config,
		cluster: wire.Cluster{ID: 1, ShardCount: shardCount, ReplicaCount: 3, Retention: time.Minute},
		routes:  make([]wire.Route, shardCount), results: make(map[uint64]wire.Status),
	}
	for _, option := range options {
		option(f)
	}
	f.gateway = f.startGateway(100)
	for range 3 {
		f.addBroker()
	}
	for shard := range shardCount {
		members := makeMembers(1+shard%3, 1+(shard+1)%3, 1+(shard+2)%3)
		f.table.Shards = append(f.table.Shards, assignment.Shard{Generation: 1, Founders: members, Members: members, Target: members})
	}
	f.publishTable()
	return f
}

func makeMembers(nodes ...int) (members []wire.Member) {
	for _, node := range nodes {
		members = append(members, wire.Member{ID: wire.MemberID(node), Node: wire.NodeID(node)})
	}
	return members
}

func (f *fixture) startNode(id int, roles wire.Roles) *testNode {
	address := fmt.Sprintf("node-%d", id)
	n := &testNode{Process: f.world.StartProcess(address)}
	n.links = link.New(link.Config{
		Self: wire.NodeInfo{ID: wire.NodeID(id), Name: address, Address: address, Roles: roles}, ClusterID: f.cluster.ID, FinalizedVersion: f.finalizedVersion,
		MaxVersion: f.maxVersions[id], Seeds: []string{"node-1"}, Clock: &n.Clock, Network: n, Random: f.random, Logger: slog.New(slog.DiscardHandler),
	})
	n.Machine, n.AcceptPeer = n, n.measureAcceptor(n.links.Accept)
	return n
}

func (f *fixture) addBroker() *testNode {
	n := f.startNode(len(f.brokers)+1, wire.RoleBroker)
	n.broker = New(Dependencies{
		Cluster: f.cluster, Clock: &n.Clock, Network: n, Links: n.links, Random: f.random, Logger: slog.New(slog.DiscardHandler),
	}, f.config)
	f.t.Cleanup(n.broker.Close)
	f.brokers = append(f.brokers, n)
	f.table.Directory.Version++
	f.table.Directory.Brokers = append(f.table.Directory.Brokers, n.links.GetSelf())
	return n
}

func (f *fixture) startGateway(id int) *testNode {
	n := f.startNode(id, wire.RoleIngress|wire.RoleEgress)
	n.links.Handle(wire.TypeRoute, func(_ link.Session, body []byte) error {
		var route wire.Route
		err := route.Decode(body)
		f.routes[route.Shard] = route
		return err
	})
	n.links.Handle(wire.TypeResult, func(_ link.Session, body []byte) error {
		var result wire.Result
		err := result.Decode(body)
		if f.results != nil {
			f.results[result.Cookie] = result.Status
		}
		return err
	})
	for _, frameType := range []wire.Type{wire.TypeFeedOpened, wire.TypeFeedMessage, wire.TypeFeedClosed, wire.TypeFetchResult} {
		n.links.Handle(frameType, func(_ link.Session, body []byte) error {
			if f.results != nil {
				f.events = append(f.events, describeFrame(frameType, body))
			}
			return nil
		})
	}
	return n
}

func describeFrame(frameType wire.Type, body []byte) string {
	var (
		opened  wire.FeedOpened
		message wire.FeedMessage
		closed  wire.FeedClosed
		fetched wire.FetchResult
	)
	switch {
	case frameType == wire.TypeFeedOpened && opened.Decode(body) == nil:
		return fmt.Sprintf("opened after %d", opened.Cursor.Sequence)
	case frameType == wire.TypeFeedMessage && message.Decode(body) == nil:
		return fmt.Sprintf("message %d", message.Sequence)
	case frameType == wire.TypeFeedClosed && closed.Decode(body) == nil && closed.Refusal != 0:
		return "refused: " + closed.Refusal.String()
	case frameType == wire.TypeFeedClosed && closed.Decode(body) == nil:
		return fmt.Sprintf("closed relay=%s", closed.RelayAddress)
	case frameType == wire.TypeFetchResult && fetched.Decode(body) == nil:
		count := 0
		for r := wire.NewReader(fetched.Messages); r.HasMore(); r.ReadBytes32() {
			count++
		}
		return fmt.Sprintf("fetched status=%d gap=%s after=%d count=%d", fetched.Status, fetched.Gap, fetched.Cursor.Sequence, count)
	}
	return "malformed"
}

func (f *fixture) run(duration time.Duration) {
	f.world.RunUntil(duration, func() bool { return false })
}

func (f *fixture) publishTable() {
	f.table.Version++
	table := f.table
	table.Shards = append([]assignment.Shard(nil), f.table.Shards...)
	for _, n := range f.brokers {
		n.Call(func() { n.broker.ApplyTable(&table) })
	}
	f.run(5 * time.Second)
}

// send passes frame from a gateway to a broker and waits for the answers.
func (f *fixture) send(gateway *testNode, broker wire.NodeID, frame link.Frame) {
	gateway.Call(func() { gateway.links.GetPeer(broker).Send(frame) })
	f.run(50 * time.Millisecond)
}

func (f *fixture) makeProposal(topic string, content []byte) *wire.Propose {
	f.lastCounter++
	command := wire.PublishCommand{
		Producer: 1, PublishHeader: wire.PublishHeader{Counter: f.lastCounter, LowestCounter: f.lastCounter}, Topic: []byte(topic), Content: content,
	}
	shard := f.cluster.FindShard(command.Topic)
	return &wire.Propose{Shard: shard, Generation: f.routes[shard].Generation, Cookie: f.lastCounter, Command: command.Append(nil)}
}

func (f *fixture) publish(topic string, contentBytes int) wire.Status {
	f.t.Helper()
	proposal := f.makeProposal(topic, make([]byte, contentBytes))
	f.send(f.gateway, f.routes[proposal.Shard].Leader, proposal)
	status, found := f.results[proposal.Cookie]
	if !found {
		f.t.Fatalf("publish %d to %q has no result", proposal.Cookie, topic)
	}
	return status
}

func (f *fixture) expectEvents(expected ...string) {
	f.t.Helper()
	if fmt.Sprintf("%q", f.events) != fmt.Sprintf("%q", expected) {
		f.t.Fatalf("events = %q, expected %q", f.events, expected)
	}
	f.events = nil
}
