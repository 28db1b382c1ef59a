package admin

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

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
		FinalizedVersion: wire.PeerProtocolVersion, ShardCount: 1, Catalog: control.CatalogStatus{Available: true},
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

// servePeer returns a node that answers with runStep.
func servePeer(t *testing.T, name string, runStep func(step ShutdownStep) (*NodeShutdown, error)) wire.NodeInfo {
	peer, mux := new(Shutdown), http.NewServeMux()
	peer.RunStep = func(_ context.Context, request ShutdownStepRequest) (*NodeShutdown, error) {
		return runStep(request.Step)
	}
	peer.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return wire.NodeInfo{ID: 7, Name: name, Address: server.Listener.Addr().String()}
}

func TestShutdownDrainsAGatewayThatTheCatalogDoesNotList(t *testing.T) {
	f := newShutdownFixture(t)
	var drainCount atomic.Int32
	gateway := servePeer(t, "gateway", func(ShutdownStep) (*NodeShutdown, error) {
		return &NodeShutdown{Name: "gateway", IsDrained: drainCount.Add(1) >= 3}, nil
	})
	f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(
		servePeer(t, "seed", func(ShutdownStep) (*NodeShutdown, error) {
			return &NodeShutdown{Name: "seed", IsDrained: true, StartedNodes: []wire.NodeInfo{gateway}}, nil
		})))
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		if count := drainCount.Load(); count < 3 {
			t.Errorf("the saves started after %d calls of the gateway, expected them to wait for its drain", count)
		}
		f.isSaving.Store(true)
		return nil
	}
	if report, err := f.shutDownCluster(t.Context(), ShutdownRequest{}); err != nil || report.NodeCount != 3 {
		t.Errorf("the shutdown returned %+v and %v, expected 3 nodes", report, err)
	}
}

// The other broker has saved the only shard.
func TestShutdownEndsWhateverOneBrokerDoes(t *testing.T) {
	var callCount atomic.Int32
	for name, answer := range map[string]func() (*NodeShutdown, error){
		"dies":     func() (*NodeShutdown, error) { return nil, errors.New("connection refused") },
		"restarts": func() (*NodeShutdown, error) { return &NodeShutdown{Name: "other", ID: 2, IsBroker: true}, nil },
		"saves without end": func() (*NodeShutdown, error) {
			pendingCount := 1 + int(callCount.Add(1)%2)
			return &NodeShutdown{Name: "other", ID: 1, IsBroker: true, HasStarted: true, PendingCount: pendingCount}, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newShutdownFixture(t)
			f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(
				servePeer(t, "other", func(ShutdownStep) (*NodeShutdown, error) {
					if f.isSaving.Load() {
						return answer()
					}
					return &NodeShutdown{Name: "other", ID: 1, IsBroker: true, IsDrained: true}, nil
				})))
			f.Advance = func(context.Context, control.ShutdownPhase) error {
				f.isSaving.Store(true)
				return nil
			}
			timeout := saveStallTimeout
			if name == "saves without end" {
				timeout *= 2
			}
			watchdog := time.AfterFunc(timeout, func() { panic(fmt.Sprintf("the shutdown has not ended after %s", timeout)) })
			defer watchdog.Stop()
			report, err := f.shutDownCluster(t.Context(), ShutdownRequest{})
			if err != nil || !slices.Equal(slices.Concat(report.UnsavedBrokers, report.UnreachableNodes), []string{"other"}) {
				t.Errorf("the shutdown returned %+v and %v, expected a warning about the other broker", report, err)
			}
		})
	}
}

func TestShutdownGoesOnWithoutItsCommand(t *testing.T) {
	f := newShutdownFixture(t)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	var drainCount atomic.Int32
	f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(
		servePeer(t, "gateway", func(step ShutdownStep) (*NodeShutdown, error) {
			if step == ShutdownDrain && drainCount.Add(1) == 1 {
				interrupt()
			}
			return &NodeShutdown{Name: "gateway", IsDrained: drainCount.Load() > 1}, nil
		})))
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		f.isSaving.Store(true)
		return nil
	}
	if report, err := f.shutDownCluster(ctx, ShutdownRequest{}); err != nil || report.NodeCount != 2 {
		t.Errorf("the interrupted shutdown returned %+v and %v, expected the exit of 2 nodes", report, err)
	}
}

func TestShutdownRefusesAStartThatDoesNotFitUnlessForced(t *testing.T) {
	f := newShutdownFixture(t)
	info := servePeer(t, "full", func(step ShutdownStep) (*NodeShutdown, error) {
		if step != ShutdownCheck {
			t.Errorf("the broker got the step %s, expected only checks", step)
		}
		return &NodeShutdown{Name: "full", IsBroker: true, StartPercent: 91, IsFullAfterStart: true}, nil
	})
	f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(info))
	_, err := f.shutDownCluster(t.Context(), ShutdownRequest{})
	if err == nil || !strings.Contains(err.Error(), "full would use up to 91%") {
		t.Errorf("the shutdown returned %v, expected a refusal that names the broker", err)
	}
	report, err := f.shutDownCluster(t.Context(), ShutdownRequest{DryRun: true, Force: true})
	if err != nil || report.StartPercent != 91 || !slices.Equal(report.FullBrokers, []string{"full"}) {
		t.Errorf("the forced check returned %+v and %v, expected a report with the broker", report, err)
	}
}

func TestNodeOfTheCommandOutlastsASlowExitCall(t *testing.T) {
	f := newShutdownFixture(t)
	var hasAnswered atomic.Bool
	hasOutlasted := make(chan bool, 1)
	f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(
		servePeer(t, "slow", func(step ShutdownStep) (*NodeShutdown, error) {
			if step == ShutdownExit {
				go func() {
					f.WaitForExitCalls()
					hasOutlasted <- hasAnswered.Load()
				}()
				time.Sleep(200 * time.Millisecond)
				hasAnswered.Store(true)
			}
			return &NodeShutdown{Name: "slow", IsDrained: true}, nil
		})))
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		f.isSaving.Store(true)
		return nil
	}
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{}); err != nil {
		t.Fatal(err)
	}
	if !<-hasOutlasted {
		t.Error("WaitForExitCalls returned before the slow node had answered")
	}
}

func TestShutdownReturnsAfterTheNodesHaveHadTheirTimeToSeal(t *testing.T) {
	f := newShutdownFixture(t)
	var exitedAt time.Time
	f.Advance = func(context.Context, control.ShutdownPhase) error {
		f.isSaving.Store(true)
		exitedAt = time.Now()
		return nil
	}
	if _, err := f.shutDownCluster(t.Context(), ShutdownRequest{}); err != nil || time.Since(exitedAt) < ExitLinger {
		t.Errorf("the shutdown returned %v after %s, expected at least %s", err, time.Since(exitedAt), ExitLinger)
	}
}

func TestShutdownWaitsForTheLastWritesOfABroker(t *testing.T) {
	for sealError, expectedNames := range map[string][]string{"": nil, "the disk does not respond": {"broker"}} {
		f := newShutdownFixture(t)
		f.isSaving.Store(true)
		f.Advance = func(context.Context, control.ShutdownPhase) error { return nil }
		var exitCallCount atomic.Int32
		const sealingCallCount = 4
		runStep, mux := f.RunStep, http.NewServeMux()
		f.RunStep = func(ctx context.Context, request ShutdownStepRequest) (*NodeShutdown, error) {
			node, err := runStep(ctx, request)
			if request.Step == ShutdownExit {
				if node.IsSealing = exitCallCount.Add(1) <= sealingCallCount; !node.IsSealing {
					node.SealError = sealError
				}
			}
			return node, err
		}
		f.AddPeerRoutes(mux)
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		f.status.Nodes[0].Address = server.Listener.Addr().String()
		report, err := f.shutDownCluster(t.Context(), ShutdownRequest{})
		if err != nil {
			t.Fatal(err)
		}
		if count := exitCallCount.Load(); count <= sealingCallCount {
			t.Errorf("the shutdown ended after %d exit calls, expected more than %d", count, sealingCallCount)
		}
		if !slices.Equal(report.UnsealedBrokers, expectedNames) {
			t.Errorf("UnsealedBrokers = %q after the error %q, expected %q",
				report.UnsealedBrokers, sealError, expectedNames)
		}
	}
}

func TestShutdownRefusesBeforeTheDrainWithoutAMajorityOfFastVoters(t *testing.T) {
	for _, test := range []struct {
		name                           string
		slowVoterCount, slowCheckCount int32
		isRefused                      bool
	}{
		{"slow majority", 2, 9, true}, {"slow minority", 1, 9, false}, {"one slow fsync", 3, 1, false},
	} {
		f := newShutdownFixture(t)
		for index := range int32(3) {
			name := fmt.Sprint("voter-", index)
			var checkCount atomic.Int32
			voter := servePeer(t, name, func(step ShutdownStep) (*NodeShutdown, error) {
				isSlow := index < test.slowVoterCount && checkCount.Add(1) <= test.slowCheckCount
				return &NodeShutdown{Name: name, IsDiskSlow: isSlow, IsDrained: step != ShutdownCheck}, nil
			})
			f.status.Nodes = append(f.status.Nodes, control.NewNodeStatus(voter))
			f.status.Catalog.Voters = append(f.status.Catalog.Voters, name)
		}
		f.Advance = func(context.Context, control.ShutdownPhase) error {
			f.isSaving.Store(true)
			return nil
		}
		_, err := f.shutDownCluster(t.Context(), ShutdownRequest{Force: true})
		if (err != nil) != test.isRefused || f.isDrained.Load() == test.isRefused {
			t.Errorf("%s: the shutdown returned %v with isDrained=%t, expected isRefused=%t",
				test.name, err, f.isDrained.Load(), test.isRefused)
		}
	}
}
