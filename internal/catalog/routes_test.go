package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// testNetwork lets a test break the connections from one node to one address, or misdirect them.
type testNetwork struct {
	mutex sync.Mutex
	// The keys are the dialer's name and the dialed address.
	isBroken     map[[2]string]bool
	staleRecords map[[2]string]string
	connections  map[[2]string][]net.Conn
}

func newTestNetwork(nodes ...*testNode) *testNetwork {
	network := &testNetwork{isBroken: map[[2]string]bool{}, staleRecords: map[[2]string]string{}, connections: map[[2]string][]net.Conn{}}
	for _, node := range nodes {
		config := &node.config
		config.DialRPC, config.DialRaft = network.wrapDialer(config.Self.Name, config.DialRPC), network.wrapDialer(config.Self.Name, config.DialRaft)
	}
	return network
}

func (n *testNetwork) wrapDialer(name string, dial DialFunc) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		n.mutex.Lock()
		key := [2]string{name, address}
		if n.isBroken[key] {
			n.mutex.Unlock()
			// Packets are dropped, so the dial ends only by its timeout.
			<-ctx.Done()
			return nil, ctx.Err()
		}
		defer n.mutex.Unlock()
		if record, isStale := n.staleRecords[key]; isStale {
			address = record
		}
		conn, err := dial(ctx, address)
		if err == nil {
			n.connections[key] = append(n.connections[key], conn)
		}
		return conn, err
	}
}

func (n *testNetwork) breakDirection(from, to *testNode) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	key := [2]string{from.config.Self.Name, to.config.Self.Address}
	n.isBroken[key] = true
	for _, conn := range n.connections[key] {
		conn.Close()
	}
}

func (n *testNetwork) breakLink(first, second *testNode) {
	n.breakDirection(first, second)
	n.breakDirection(second, first)
}

func TestCatalogWorksThroughBrokenLinks(t *testing.T) {
	// broker-0 leads the catalog, and node 5 is a gateway.
	for name, brokenLinks := range map[string][][2]int{
		"one link":                       {{0, 1}},
		"most nodes cannot reach broker": {{0, 1}, {0, 2}, {0, 3}, {0, 5}},
		"two relays in a row":            {{0, 1}, {0, 2}, {1, 3}, {1, 4}, {0, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 5)
			gateway := c.newNode("gateway", wire.RoleIngress)
			nodes := append(slices.Clone(c.brokers), gateway)
			network := newTestNetwork(nodes...)
			c.startAll(nodes)
			hasAllNodes := func(status *control.Status) bool {
				return status.Settled && len(status.Catalog.Voters) == 5 && len(status.Nodes) == 6 &&
					!slices.ContainsFunc(status.Nodes, func(node control.NodeStatus) bool { return node.State != control.NodeUp })
			}
			gateway.waitForStatus(hasAllNodes)
			for _, ends := range brokenLinks {
				network.breakLink(nodes[ends[0]], nodes[ends[1]])
			}
			c.brokers[1].waitForStatus(hasAllNodes)
			gateway.waitForStatus(hasAllNodes)
			_, err := gateway.recoverBrokers(t.Context(), RecoverRequest{Nodes: []string{"broker-1"}})
			checkError(t, err, "is running")

			// The restarted broker must register, receive tables and vote, all without a link to the leader.
			c.brokers[1].kill()
			c.brokers[1].start().waitUntilReady()
		})
	}
}

func TestBrokerRegistersWhileTheLeaderResolvesItsNameToAnotherBroker(t *testing.T) {
	c := newTestCluster(t, 3)
	network := newTestNetwork(c.brokers...)
	c.startAll(c.brokers)
	c.brokers[0].waitUntilReady()
	c.brokers[1].kill()
	network.mutex.Lock()
	network.staleRecords[[2]string{"broker-0", c.brokers[1].config.Self.Address}] = c.brokers[2].config.Self.Address
	network.mutex.Unlock()
	c.brokers[1].start().waitUntilReady()
}

func TestRelayForwardsOnlyToBrokers(t *testing.T) {
	c := startTestCluster(t, 3)
	origin, relay := c.brokers[0], c.brokers[1].config.Self.Address
	_, err := origin.dialRoute(t.Context(), nil, relay, relayTarget{Address: "absent:1"})
	checkError(t, err, "knows no broker that advertises absent:1")
	if errors.Is(err, errRefused) {
		t.Error("the relay's refusal counts as the destination's final answer")
	}
	_, err = origin.dialRoute(t.Context(), nil, relay, relayTarget{Address: c.brokers[2].config.Self.Address, Trail: []string{relay}})
	checkError(t, err, "has a loop")
}

func TestBrokerThatLearnedAnEpochEarlyStillPromisesItOnce(t *testing.T) {
	c := startTestCluster(t, 3)
	broker := c.brokers[1]
	promise := request{Sender: c.brokers[2].buildHeader(), Kind: kindInspect, PromisedEpoch: 1}
	checkNoError(t, broker.advanceEpoch(1))
	checkNoError(t, broker.checkRequest(&promise))
	checkNoError(t, broker.checkRequest(&request{Sender: promise.Sender, Kind: kindRelay}))
	checkError(t, broker.checkRequest(&request{Sender: promise.Sender, Kind: kindInspect}), "not yet in the same")
	checkNoError(t, broker.promiseEpoch(1))
	checkError(t, broker.promiseEpoch(1), "another recovery")
}

func TestSearchForADeadBrokerSpreadsOnlyToItsMaximumDepth(t *testing.T) {
	c := startTestCluster(t, 3)
	origin, relay := c.brokers[0], c.brokers[1]
	for depth := range maxSearchDepth + 1 {
		// Only the relay knows the address, so no other broker causes a search for it.
		address := fmt.Sprintf("dead-%d:1", depth)
		relay.mutex.Lock()
		relay.peerAddresses[uint64(depth)] = address
		relay.mutex.Unlock()
		_, err := origin.dialRoute(t.Context(), nil, relay.config.Self.Address, relayTarget{Address: address, SearchDepth: depth})
		relay.mutex.Lock()
		_, hasSearched := relay.routes.searchedAt[address]
		relay.mutex.Unlock()
		if expected := depth < maxSearchDepth; err == nil || hasSearched != expected {
			t.Errorf("depth %d: error = %v and hasSearched = %t, expected an error and %t", depth, err, hasSearched, expected)
		}
	}
}

func TestDiscoveryByAGatewaySearchesNoRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		dialSlowBroker := func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		a := newAgent(Config{
			Self: wire.NodeInfo{Roles: wire.RoleIngress}, Logger: slog.New(slog.DiscardHandler), DialRPC: dialSlowBroker,
		})
		defer a.Close()
		a.identity.Cluster.ID = 1
		for index := range 5 {
			a.directory.Brokers = append(a.directory.Brokers, wire.NodeInfo{Address: fmt.Sprintf("broker-%d:1", index)})
		}
		a.describePeers(t.Context(), a.listPeerAddresses(), nil)
		time.Sleep(relayRecheckInterval)
		if expected := int64(len(a.directory.Brokers)); dialCount.Load() != expected {
			t.Errorf("dialCount = %d, expected %d", dialCount.Load(), expected)
		}
	})
}

func TestRouteSearchesAreRarerWhileTheSessionWorks(t *testing.T) {
	const duration = 2 * relayRecheckInterval
	for isSessionWorking, interval := range map[bool]time.Duration{true: relayRecheckInterval, false: routeSearchInterval} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int64
			a := newAgent(Config{Logger: slog.New(slog.DiscardHandler), DialRPC: func(context.Context, string) (net.Conn, error) {
				dialCount.Add(1)
				return nil, net.ErrClosed
			}})
			defer a.Close()
			leader := wire.NodeInfo{ID: 1, Address: "leader:1"}
			a.identity.Cluster.ID, a.directory.Brokers = 1, []wire.NodeInfo{leader}
			current := &session{leaderAddress: leader.Address}
			time.Sleep(2 * control.ReportInterval)
			for range duration / busyReportInterval {
				if isSessionWorking {
					current.receivedAt.Store(int64(a.getNow()))
				}
				a.handleUnlinkedBrokers(current, []wire.NodeID{leader.ID})
				time.Sleep(busyReportInterval)
			}
			if expected := int64(duration / interval); dialCount.Load() != expected {
				t.Errorf("isSessionWorking=%t: %d searches in %s, expected %d", isSessionWorking, dialCount.Load(), duration, expected)
			}
		})
	}
}
