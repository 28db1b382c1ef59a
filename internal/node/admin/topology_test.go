package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLargeClusterGetsOneRequestPerHost(t *testing.T) {
	const hostCount, nodesPerHost = 5, 8
	status := new(control.Status)
	getStatus := func(context.Context) (*control.Status, error) { return status, nil }
	newTopology := func(dialCount *atomic.Int64) *Topology {
		topology := NewTopology(getStatus, func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
		t.Cleanup(topology.client.CloseIdleConnections)
		return topology
	}
	var isFirstNodeFailing atomic.Bool
	for index := range hostCount * nodesPerHost {
		server := httptest.NewUnstartedServer(nil)
		node := control.NewNodeStatus(wire.NodeInfo{
			Name: fmt.Sprint("node-", index), Machine: fmt.Sprint("machine-", index/nodesPerHost), Address: server.Listener.Addr().String(),
		})
		handler := NewPeerHandler(newTopology(new(atomic.Int64)), node.Address, func(context.Context) (*Activity, error) {
			return &Activity{Name: node.Name, Traffic: Traffic{ConnectionCount: 1}}, nil
		})
		server.Config.Handler = http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if index == 0 && isFirstNodeFailing.Load() {
				panic(http.ErrAbortHandler)
			}
			handler.ServeHTTP(response, request)
		})
		server.Start()
		t.Cleanup(server.Close)
		status.Nodes = append(status.Nodes, node)
	}
	var dialCount atomic.Int64
	getOverview := NewOverviewSource(newTopology(&dialCount), failStatus)
	expectAnswers := func(expectedCount int64) {
		t.Helper()
		if overview, err := getOverview(t.Context()); err != nil || overview.Total.ConnectionCount != expectedCount {
			t.Fatalf("getOverview() = %+v, %v, expected the answers of %d nodes", overview, err, expectedCount)
		}
	}
	for range 3 {
		expectAnswers(hostCount * nodesPerHost)
	}
	if dialCount.Load() != hostCount {
		t.Errorf("three overviews took %d connections, expected %d", dialCount.Load(), hostCount)
	}
	isFirstNodeFailing.Store(true)
	expectAnswers(hostCount*nodesPerHost - 1)
	expectAnswers(hostCount*nodesPerHost - 1)
}

func TestRelayIsAbandonedOnlyIfItSendsNoHeader(t *testing.T) {
	topology := NewTopology(nil, func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	})
	t.Cleanup(topology.client.CloseIdleConnections)
	// Until it is started, the server's kernel accepts connections as that of a paused node does.
	server := httptest.NewUnstartedServer(nil)
	t.Cleanup(server.Close)
	address := server.Listener.Addr().String()
	server.Config.Handler = NewPeerHandler(topology, address, func(context.Context) (*Activity, error) {
		time.Sleep(SampleWindow)
		return new(Activity), nil
	})
	request := relayRequest{Call: newNodeCall("/", nil, time.Minute), Addresses: []string{address}}
	if _, err := topology.callRelay(t.Context(), peer{address: address}, request); !errors.Is(err, errRelaySilent) {
		t.Errorf("callRelay() of a paused node = %v, expected errRelaySilent", err)
	}
	server.Start()
	answers, err := topology.callRelay(t.Context(), peer{address: address}, request)
	if err != nil || answers[0].Error != "" {
		t.Errorf("callRelay() with a call that outlasts relayTimeout = %v, %v, expected an answer", answers, err)
	}
}

func TestRelayDialsOnlyItsOwnHost(t *testing.T) {
	topology := NewTopology(nil, func(_ context.Context, address string) (net.Conn, error) {
		t.Errorf("the relay dials %s", address)
		return nil, net.ErrClosed
	})
	for _, body := range []string{
		`{"call":{"path":"/"},"addresses":["other.test:1"]}`,
		`{"call":{"path":"/"},"addresses":["own.test:1@other.test"]}`,
		`{"call":{"path":"@other.test"},"addresses":["own.test:1"]}`,
	} {
		response := httptest.NewRecorder()
		topology.newRelayHandler("own.test:7404")(response, httptest.NewRequest(http.MethodPost, relayPath, strings.NewReader(body)))
		if response.Code != http.StatusBadRequest {
			t.Errorf("the status for %s is %d, expected 400", body, response.Code)
		}
	}
}
