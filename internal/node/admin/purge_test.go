package admin

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// runPurge purges a cluster whose only broker is server.
func runPurge(t *testing.T, server *httptest.Server) {
	node := control.NewNodeStatus(wire.NodeInfo{Roles: wire.RoleBroker, Address: server.Listener.Addr().String()})
	topology := NewTopology(
		func(context.Context) (*control.Status, error) {
			return &control.Status{ShardCount: 1, Nodes: []control.NodeStatus{node}}, nil
		},
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
	if _, err := (&Storage{Topology: topology, CheckPurge: func() error { return nil }}).purgeCluster(t.Context(), PurgeRequest{Filter: "#"}); err != nil {
		t.Fatal(err)
	}
}

func TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand(t *testing.T) {
	for name, isPreviousRelease := range map[string]bool{"upgraded broker": false, "previous release": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requests, mux := make(chan PurgeRequest, 2), http.NewServeMux()
			broker := &Storage{Purge: func(_ context.Context, request PurgeRequest) (*PurgeProgress, error) {
				requests <- request
				return &PurgeProgress{DoneShards: []wire.ShardID{0}}, nil
			}}
			broker.AddPeerRoutes(mux)
			var lastBody atomic.Pointer[[]byte]
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				lastBody.Store(&body)
				if request.Body = io.NopCloser(bytes.NewReader(body)); isPreviousRelease && string(body) != `{"filter":"#"}` {
					http.NotFound(response, request)
					return
				}
				mux.ServeHTTP(response, request)
			}))
			defer server.Close()
			runPurge(t, server)
			first := <-requests
			if first.HasExpired(time.Now().Add(-storageCallTimeout / 2)) {
				t.Error("the request has expired during its command")
			}
			if isPreviousRelease {
				return
			}
			if !first.HasExpired(time.Now().Add(storageCallTimeout)) {
				t.Error("the request is valid after its caller's timeout")
			}
			mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, PurgePath, bytes.NewReader(*lastBody.Load())))
			if len(requests) > 0 && !(<-requests).HasExpired(time.Now()) {
				t.Error("a delayed copy of the request is valid after its command has ended")
			}
		})
	}
}

func TestPurgeOutlastsTheTicketOfAnUnansweredRequest(t *testing.T) {
	t.Parallel()
	var validRequestCount atomic.Int32
	broker, mux := &Storage{Purge: func(_ context.Context, request PurgeRequest) (*PurgeProgress, error) {
		if !request.HasExpired(time.Now()) {
			validRequestCount.Add(1)
		}
		return &PurgeProgress{DoneShards: []wire.ShardID{0}}, nil
	}}, http.NewServeMux()
	broker.AddPeerRoutes(mux)
	var delayedBody atomic.Pointer[[]byte]
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == PurgePath && delayedBody.Load() == nil {
			body, _ := io.ReadAll(request.Body)
			delayedBody.Store(&body)
			panic(http.ErrAbortHandler)
		}
		mux.ServeHTTP(response, request)
	}))
	defer server.Close()
	runPurge(t, server)
	validRequestCount.Store(0)
	mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, PurgePath, bytes.NewReader(*delayedBody.Load())))
	if validRequestCount.Load() > 0 {
		t.Error("the request whose connection was reset is valid after its command has succeeded")
	}
}
