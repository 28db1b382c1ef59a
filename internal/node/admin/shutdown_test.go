package admin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// shutdownFixture is a cluster of one broker and one shard, whose cached status has that shard as unavailable.
type shutdownFixture struct {
	Shutdown
	status              control.Status
	isDrained, isSaving atomic.Bool
}

func newShutdownFixture(t *testing.T) *shutdownFixture {
	f, mux := new(shutdownFixture), http.NewServeMux()
	f.RunStep = func(_ context.Context, request ShutdownStepRequest) (*NodeShutdown, error) {
		if request.Step == ShutdownDrain {
			f.isDrained.Store(true)
		}
		node := &NodeShutdown{Name: "broker", IsBroker: true, IsDrained: f.isDrained.Load()}
		if f.isSaving.Load() {
			node.HasStarted, node.SavedShards = true, []wire.ShardID{0}
		}
		return node, nil
	}
	f.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	f.status = control.Status{
		FinalizedVersion: wire.Version6, ShardCount: 1, Catalog: control.CatalogStatus{Available: true},
		Nodes: []control.NodeStatus{
			control.NewNodeStatus(wire.NodeInfo{Name: "broker", Address: server.Listener.Addr().String()}),
		},
	}
	cached := f.status
	cached.UnavailableShardCount = 1
	f.Topology = NewTopology(func(context.Context) (*control.Status, error) { return &cached, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})
	t.Cleanup(f.Topology.client.CloseIdleConnections)
	f.GetStatus = func(context.Context) (*control.Status, error) { return &f.status, nil }
	return f
}

func TestShutdownJudgesTheShardsByAFreshStatus(t *testing.T) {
	f := newShutdownFixture(t)
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{DryRun: true}); err != nil {
		t.Errorf("the check of an available cluster returned %v, expected nil", err)
	}
	f.status.UnavailableShardCount = 1
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{DryRun: true}); err == nil {
		t.Error("the check with an unavailable shard returned nil, expected a refusal")
	}
}

func TestShutdownOfDrainedNodesOutlastsAnElectionOfTheCatalog(t *testing.T) {
	f, callCount := newShutdownFixture(t), 0
	f.isDrained.Store(true)
	f.status.Catalog.Available = false
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		if callCount++; callCount == 1 {
			return errors.New("the catalog has no reachable leader")
		}
		f.isSaving.Store(true)
		return nil
	}
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{}); err != nil {
		t.Errorf("the repeated shutdown returned %v, expected nil", err)
	}
}

func TestShutdownEndsAGatewayThatTheCatalogListsLate(t *testing.T) {
	f, mux := newShutdownFixture(t), http.NewServeMux()
	var hasExited atomic.Bool
	gateway := Shutdown{RunStep: func(_ context.Context, request ShutdownStepRequest) (*NodeShutdown, error) {
		hasExited.Store(request.Step == ShutdownExit)
		return &NodeShutdown{Name: "gateway"}, nil
	}}
	gateway.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	laterStatus := f.status
	laterStatus.Nodes = append(slices.Clone(f.status.Nodes),
		control.NewNodeStatus(wire.NodeInfo{Name: "gateway", Address: server.Listener.Addr().String()}))
	f.GetStatus = func(context.Context) (*control.Status, error) {
		if f.isSaving.Load() {
			return &laterStatus, nil
		}
		return &f.status, nil
	}
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		f.isSaving.Store(true)
		return nil
	}
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{}); err != nil || !hasExited.Load() {
		t.Errorf("the shutdown returned %v with hasExited=%t, expected nil and true", err, hasExited.Load())
	}
}
