package admin

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

type purgeRecorder func(entries []assignment.PurgeEntry) (catalog.PurgeConfirmation, error)

func confirmPurge([]assignment.PurgeEntry) (catalog.PurgeConfirmation, error) {
	return catalog.PurgeConfirmation{}, nil
}

// runPurge purges a cluster whose only broker is server.
func runPurge(t *testing.T, server *httptest.Server, record purgeRecorder) *PurgeReport {
	return runPurgeOfFilter(t, server, record, "#", wire.PeerProtocolVersion)
}

func runPurgeOfFilter(
	t *testing.T, server *httptest.Server, record purgeRecorder, pattern string, finalizedVersion int,
) *PurgeReport {
	node := control.NewNodeStatus(wire.NodeInfo{Roles: wire.RoleBroker, Address: server.Listener.Addr().String()})
	topology := NewTopology(
		func(context.Context) (*control.Status, error) {
			return &control.Status{
				ShardCount: 1, FinalizedVersion: finalizedVersion, Nodes: []control.NodeStatus{node},
			}, nil
		},
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
	storage := &Storage{Topology: topology}
	storage.RecordPurge = func(
		_ context.Context, _ string, entries []assignment.PurgeEntry,
	) (catalog.PurgeConfirmation, error) {
		return record(entries)
	}
	report, err := storage.purgeCluster(t.Context(), PurgeRequest{Filter: pattern})
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand(t *testing.T) {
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
		request.Body = io.NopCloser(bytes.NewReader(body))
		mux.ServeHTTP(response, request)
	}))
	defer server.Close()
	runPurge(t, server, confirmPurge)
	first := <-requests
	if first.HasExpired(time.Now().Add(-storageCallTimeout / 2)) {
		t.Error("the request has expired during its command")
	}
	if !first.HasExpired(time.Now().Add(storageCallTimeout)) {
		t.Error("the request is valid after its caller's timeout")
	}
	delayed := httptest.NewRequest(http.MethodPost, PurgePath, bytes.NewReader(*lastBody.Load()))
	mux.ServeHTTP(httptest.NewRecorder(), delayed)
	if len(requests) > 0 && !(<-requests).HasExpired(time.Now()) {
		t.Error("a delayed copy of the request is valid after its command has ended")
	}
}

func TestPurgeIsRepeatedInALaterGenerationAndReportsAMissingRecord(t *testing.T) {
	t.Parallel()
	var generation atomic.Uint32
	broker, mux := &Storage{Purge: func(context.Context, PurgeRequest) (*PurgeProgress, error) {
		entry := assignment.PurgeEntry{Generation: wire.Generation(generation.Add(1)), Index: 7}
		return &PurgeProgress{DoneShards: []wire.ShardID{0}, Entries: []assignment.PurgeEntry{entry}}, nil
	}}, http.NewServeMux()
	broker.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	report := runPurge(t, server, func(entries []assignment.PurgeEntry) (catalog.PurgeConfirmation, error) {
		if entries[0].Generation == 1 {
			return catalog.PurgeConfirmation{OutdatedShards: []wire.ShardID{0}}, nil
		}
		return catalog.PurgeConfirmation{}, errors.New("no leader")
	})
	if generation.Load() != 2 || report.RecordError != "no leader" {
		t.Errorf("%d purges gave the report %+v, expected 2 and a RecordError", generation.Load(), report)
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
	runPurge(t, server, confirmPurge)
	validRequestCount.Store(0)
	mux.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, PurgePath, bytes.NewReader(*delayedBody.Load())))
	if validRequestCount.Load() > 0 {
		t.Error("the request whose connection was reset is valid after its command has succeeded")
	}
}

func TestPurgeOmitsTheNotificationsThatShardsCannotAccept(t *testing.T) {
	t.Parallel()
	longestFilter := strings.Repeat("x", wire.MaxTopicBytes-len("dead-letter/+/"))
	for _, test := range []struct {
		name, filter                    string
		finalizedVersion, expectedCount int
	}{
		{"after finalize", longestFilter, wire.Version7, 2},
		{"before finalize", "rider/7", wire.MinPeerProtocolVersion, 1},
		{"long filter", longestFilter + "x", wire.Version7, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			var purgeCount atomic.Int32
			broker, mux := &Storage{Purge: func(context.Context, PurgeRequest) (*PurgeProgress, error) {
				purgeCount.Add(1)
				return &PurgeProgress{DoneShards: []wire.ShardID{0}}, nil
			}}, http.NewServeMux()
			broker.AddPeerRoutes(mux)
			server := httptest.NewServer(mux)
			defer server.Close()
			report := runPurgeOfFilter(t, server, confirmPurge, test.filter, test.finalizedVersion)
			if count := int(purgeCount.Load()); count != test.expectedCount {
				t.Errorf("the shard got %d purges, expected %d", count, test.expectedCount)
			}
			if expected := test.expectedCount == 1; (report.NotificationWarning != "") != expected {
				t.Errorf("NotificationWarning = %q, expected a warning: %t", report.NotificationWarning, expected)
			}
		})
	}
}
