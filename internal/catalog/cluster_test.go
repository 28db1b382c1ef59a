package catalog

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/internal/fakegroups"
	"github.com/hivelane/hivelane/internal/wire"
)

const testTimeout = time.Minute

// testCluster runs real agents, with real Raft and files, over loopback sockets. Its brokers are models.
type testCluster struct {
	t        *testing.T
	world    *fakegroups.World
	founders []string
	brokers  []*testNode
	// listeners maps the name of a service at an advertised address to its socket's address.
	listeners sync.Map
}

type testNode struct {
	*Agent
	cluster *testCluster
	config  Config
	// connections holds the node's open sockets, so that kill can cut them before the agent closes.
	connections sync.Map
	isKilled    atomic.Bool
}

// newTestCluster prepares, but does not start, brokers that are all founders.
func newTestCluster(t *testing.T, brokerCount int) *testCluster {
	t.Helper()
	t.Parallel()
	c := &testCluster{t: t, world: fakegroups.NewWorld()}
	for index := range brokerCount {
		c.founders = append(c.founders, fmt.Sprintf("broker-%d:1", index))
	}
	for index := range brokerCount {
		c.brokers = append(c.brokers, c.newNode(fmt.Sprint("broker-", index), wire.RoleBroker))
		c.brokers[index].config.Bootstrap, c.brokers[index].config.Join = c.founders, nil
	}
	return c
}

func startTestCluster(t *testing.T, brokerCount int) *testCluster {
	t.Helper()
	c := newTestCluster(t, brokerCount)
	c.startAll(c.brokers)
	c.brokers[0].waitUntilSettled()
	c.brokers[0].waitUntilReady()
	return c
}

func (c *testCluster) startAll(nodes []*testNode) {
	for _, node := range nodes {
		node.start()
	}
}

func (c *testCluster) newNode(name string, roles wire.Roles) *testNode {
	node := &testNode{cluster: c, config: Config{
		Self:          wire.NodeInfo{Name: name, Roles: roles, Address: name + ":1", Machine: "machine-of-" + name},
		DataDirectory: c.t.TempDir(),
		Join:          c.founders,
		Cluster:       wire.Cluster{ShardCount: 32, ReplicaCount: 3, Retention: time.Minute},
		Logger:        slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name),
	}}
	node.config.DialRPC, node.config.DialRaft = node.newDialer("rpc"), node.newDialer("raft")
	c.t.Cleanup(node.kill)
	return node
}

func (n *testNode) newDialer(service string) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		socketAddress, isListening := n.cluster.listeners.Load(service + address)
		if !isListening || n.isKilled.Load() {
			return nil, fmt.Errorf("dial %s: connection refused", address)
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", socketAddress.(string))
		if err == nil {
			n.connections.Store(conn, nil)
		}
		return conn, err
	}
}

func (n *testNode) listen(service string) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		n.cluster.t.Fatal(err)
	}
	n.cluster.listeners.Store(service+n.config.Self.Address, listener.Addr().String())
	return listener
}

func (n *testNode) start() *testNode {
	t, world, id := n.cluster.t, n.cluster.world, wire.NodeID(newID())
	t.Helper()
	n.config.Self.ID = id
	n.isKilled.Store(false)
	isBroker := n.config.Self.Roles.Has(wire.RoleBroker)
	if isBroker {
		n.config.RPCListener, n.config.RaftListener = n.listen("rpc"), n.listen("raft")
	}
	var err error
	if n.Agent, err = Start(n.config); err != nil {
		t.Fatal(err)
	}
	if isBroker {
		n.AttachBroker(
			func(context.Context) (assignment.Report, error) { return world.BuildReport(id), nil },
			func(table *assignment.Table) { world.ApplyTable(id, table) })
	}
	return n
}

// kill stops the node as a crash would: without a leadership transfer.
func (n *testNode) kill() {
	if n.Agent == nil || n.isKilled.Swap(true) {
		return
	}
	n.cluster.listeners.Delete("rpc" + n.config.Self.Address)
	n.cluster.listeners.Delete("raft" + n.config.Self.Address)
	n.cluster.world.SetStopped(n.config.Self.ID, true)
	for conn := range n.connections.Range {
		conn.(net.Conn).Close()
	}
	n.connections.Clear()
	n.cancel()
	n.Close()
}

func (n *testNode) eraseDirectory() {
	if err := os.RemoveAll(n.config.DataDirectory); err != nil {
		n.cluster.t.Fatal(err)
	}
}

// waitUntil polls condition, which returns nil once it holds.
func waitUntil(t *testing.T, condition func() error) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; {
		err := condition()
		if err == nil {
			return
		}
		if time.Now().After(deadline) || !wakeup.Wait(t.Context(), 20*time.Millisecond, nil) {
			t.Fatalf("condition not met within %s: %v", testTimeout, err)
		}
	}
}

func (n *testNode) waitForStatus(isExpected func(*control.Status) bool) (status *control.Status) {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, func() (err error) {
		if status, err = n.GetStatus(n.cluster.t.Context()); err == nil && !isExpected(status) {
			err = fmt.Errorf("status is %+v", status)
		}
		return err
	})
	return status
}

func (n *testNode) waitUntilSettled() {
	n.cluster.t.Helper()
	n.waitForStatus(func(status *control.Status) bool { return status.Settled })
}

func (n *testNode) waitUntilReady() {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, func() error { return n.CheckReady(n.cluster.t.Context()) })
}

func (n *testNode) waitForVoters(names ...string) {
	n.cluster.t.Helper()
	slices.Sort(names)
	n.waitForStatus(func(status *control.Status) bool { return status.Settled && slices.Equal(status.Catalog.Voters, names) })
}

func (n *testNode) waitForFailure() error {
	n.cluster.t.Helper()
	select {
	case err := <-n.Failed():
		return err
	case <-time.After(testTimeout):
		n.cluster.t.Fatalf("node %s has not failed; its last error is %v", n.config.Self.Name, n.getFailure())
		return nil
	}
}

// waitForConnectError returns once a round of discovery has ended with an error that contains text.
func (n *testNode) waitForConnectError(text string) {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, func() error { return matchError(n.getFailure(), text) })
}
