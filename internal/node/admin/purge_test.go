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
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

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
			if first := <-requests; first.HasExpired(time.Now().Add(-storageCallTimeout / 2)) {
				t.Error("the request has expired during its command")
			}
			timedOutAt := time.Now().Add(storageCallTimeout)
			mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, PurgePath, bytes.NewReader(*lastBody.Load())))
			delayed := <-requests
			if isPreviousRelease {
				return
			}
			if !delayed.HasExpired(timedOutAt) {
				t.Error("a delayed request is valid after its caller's timeout")
			}
			knownbug.ExpectAtTimes(t, "ADM-5b", !delayed.HasExpired(time.Now()), "the request is valid just after its command has ended")
		})
	}
}
