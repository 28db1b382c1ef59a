package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	phoneKeepalive = 30 * time.Second
	maxPause       = 2 * time.Second
)

func expectDuration(t *testing.T, limit time.Duration, operation func()) {
	t.Helper()
	startedAt := time.Now()
	if operation(); time.Since(startedAt) > limit {
		t.Errorf("the operation took %v, expected at most %v", time.Since(startedAt), limit)
	}
}

func (m *mockCluster) pauseActiveServer() {
	synctest.Wait()
	m.update(func() { m.listActiveServers()[0].isPaused = true })
}

func TestUnansweredRequestEndsALongKeepalive(t *testing.T) {
	for name, request := range map[string]func(*testing.T, *client.Conn){
		"publish":   func(t *testing.T, conn *client.Conn) { publishNumbers(t, conn, 1, 1) },
		"subscribe": func(t *testing.T, conn *client.Conn) { mustSubscribe(t, conn, "a") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newMockCluster("a:1", "b:1")
				conn := cluster.connect(t, client.WithKeepalive(phoneKeepalive))
				cluster.pauseActiveServer()
				expectDuration(t, maxPause, func() { request(t, conn) })
			})
		})
	}
}

func TestClientLeavesAPausedServerBehindALoadBalancer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1", "b:1")
		var dialCount atomic.Int32
		conn, err := client.Connect(t.Context(), []string{"balancer:1"}, client.WithKeepalive(phoneKeepalive),
			client.WithDialer(func(ctx context.Context, _ string) (net.Conn, error) {
				return cluster.dial(ctx, []string{"a:1", "b:1"}[dialCount.Add(1)%2])
			}))
		check(t, err)
		defer conn.Close()
		cluster.pauseActiveServer()
		expectDuration(t, maxPause, func() { publishNumbers(t, conn, 1, 1) })
	})
}

// mockName is a host name whose records are servers of a mockCluster. Its lookups block while it has none.
type mockName struct{ records atomic.Pointer[[]string] }

func (n *mockName) setRecords(addresses ...string) { n.records.Store(&addresses) }

func (n *mockName) connect(t *testing.T, cluster *mockCluster, options ...client.Option) *client.Conn {
	resolve := func(ctx context.Context, _ string) ([]string, error) {
		if records := *n.records.Load(); len(records) > 0 {
			return records, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	conn, err := client.Connect(t.Context(), []string{"name:1"}, append(options, client.WithDialer(cluster.dial), client.WithResolver(resolve))...)
	check(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestEachAddressOfANameIsAServer(t *testing.T) {
	for scenario, recordsAfterPause := range map[string][]string{"same": {"a:1", "b:1"}, "replaced": {"c:1"}, "name service down": nil} {
		t.Run(scenario, func(t *testing.T) {
			// The order of the addresses is random, so each case is repeated.
			for index := range 20 {
				synctest.Test(t, func(t *testing.T) {
					cluster, name := newMockCluster("a:1", "b:1", "c:1"), new(mockName)
					name.setRecords("a:1", "b:1")
					conn := name.connect(t, cluster, client.WithKeepalive([]time.Duration{500 * time.Millisecond, phoneKeepalive}[index%2]))
					cluster.pauseActiveServer()
					name.setRecords(recordsAfterPause...)
					expectDuration(t, maxPause, func() { publishNumbers(t, conn, 1, 1) })
				})
			}
		})
	}
}

func TestRestartedServerIsFoundWithoutTheNameService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, name := newMockCluster("a:1"), new(mockName)
		name.setRecords("a:1")
		conn := name.connect(t, cluster)
		name.setRecords()
		cluster.update(cluster.servers["a:1"].kill)
		time.Sleep(time.Minute)
		cluster.update(func() { cluster.servers["a:1"].isDown = false })
		publishNumbers(t, conn, 1, 1)
	})
}

func TestConnectPassesAPausedAddressOfAName(t *testing.T) {
	for range 20 {
		synctest.Test(t, func(t *testing.T) {
			cluster, name := newMockCluster("a:1", "b:1", "c:1"), new(mockName)
			cluster.servers["a:1"].isPaused, cluster.servers["b:1"].isDown = true, true
			name.setRecords("a:1", "b:1", "c:1")
			expectDuration(t, time.Second, func() { name.connect(t, cluster) })
		})
	}
}

// The name "localhost" has an IPv6 address, at which a server that listens on IPv4 never answers.
func TestUnreachableAddressOfANameDoesNotHideARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, name := newMockCluster("ipv4:1", "ipv6:1"), new(mockName)
		cluster.servers["ipv6:1"].isDown = true
		name.setRecords("ipv4:1", "ipv6:1")
		subscription := mustSubscribe(t, name.connect(t, cluster), "a")
		cluster.update(func() {
			server := cluster.servers["ipv4:1"]
			server.kill()
			server.isDown, server.helloFailure = false, wire.StatusForbidden
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, err := range subscription.ReceiveMessages(ctx) {
			if !errors.Is(err, client.ErrForbidden) {
				t.Errorf("error = %v, expected ErrForbidden", err)
			}
		}
	})
}

// The gateway stays paused, so each publish ends only if the client moves.
func TestPhoneLeavesAPausedGatewayProcess(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 2, Replicas: 1})
	gateways := cluster.Nodes[1:]
	var first atomic.Pointer[string]
	conn, err := client.Connect(t.Context(), []string{"gateways:1"}, client.WithKeepalive(time.Hour),
		client.WithResolver(func(context.Context, string) ([]string, error) {
			if first.CompareAndSwap(nil, &gateways[0].ClientAddress) {
				return []string{gateways[0].ClientAddress}, nil
			}
			return []string{gateways[0].ClientAddress, gateways[1].ClientAddress}, nil
		}))
	check(t, err)
	defer conn.Close()
	subscription := mustSubscribe(t, conn, "a")
	publishNumbers(t, conn, 1, 10)
	check(t, gateways[0].Pause())
	pausedAt := time.Now()
	publishNumbers(t, conn, 11, 20)
	expectNumbers(t, subscription, 20)
	t.Logf("the pause was %v", time.Since(pausedAt))
}
