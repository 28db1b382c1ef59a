package admin

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func failStatus(context.Context) (*control.Status, error) { return nil, net.ErrClosed }

func TestOverviewSumsTheNodesThatAnswer(t *testing.T) {
	serveActivity := func(name, topic string, latency time.Duration) *httptest.Server {
		activity := &Activity{Name: name, Traffic: Traffic{DeliveriesPerSecond: 10, ConnectionCount: 2}}
		activity.DeliveredTopics = []telemetry.Load{{Name: topic, MessageCount: 6}, {Name: "shared", MessageCount: 4}}
		activity.DeliveryLatency.Observe(latency)
		server := httptest.NewServer(NewPeerHandler(nil, "", func(context.Context) (*Activity, error) { return activity, nil }))
		t.Cleanup(server.Close)
		return server
	}
	first := serveActivity("first", "a", time.Millisecond).Listener.Addr().String()
	second := serveActivity("second", "b", 20*time.Millisecond).Listener.Addr().String()
	getOverview := NewOverviewSource(NewTopology(
		func(context.Context) (*control.Status, error) {
			return &control.Status{Nodes: []control.NodeStatus{
				{Name: "first", Address: first}, {Name: "second", Address: second},
				{Name: "replaced", Address: first}, {Name: "dead", Address: "dead:1"},
			}}, nil
		},
		func(ctx context.Context, address string) (net.Conn, error) {
			if address == "dead:1" {
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	), failStatus)

	overview, err := getOverview(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if expected := (Traffic{DeliveriesPerSecond: 20, ConnectionCount: 4}); overview.Total != expected {
		t.Errorf("Total = %+v, expected %+v", overview.Total, expected)
	}
	expectedTopics := []telemetry.Load{{Name: "shared", MessageCount: 8}, {Name: "a", MessageCount: 6}, {Name: "b", MessageCount: 6}}
	if !slices.Equal(overview.DeliveredTopics, expectedTopics) {
		t.Errorf("DeliveredTopics = %v, expected %v", overview.DeliveredTopics, expectedTopics)
	}
	if latency := overview.DeliveryLatency; latency.P50Milliseconds != 1 || latency.P99Milliseconds < 19 {
		t.Errorf("DeliveryLatency = %+v, expected p50 = 1 and p99 near 20", latency)
	}
	for index, expected := range []string{"", "", `belongs to node "first"`, "no answer"} {
		if node := overview.Nodes[index]; !strings.Contains(node.Error, expected) || (node.Error == "") != (expected == "") {
			t.Errorf("error of node %s = %q, expected %q", node.Name, node.Error, expected)
		}
	}
}

func TestOverviewWaitsForAHungCatalogLeaderOnlyWithoutARecentStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const electionDuration = 3 * time.Second
		callCount := 0
		getOverview := NewOverviewSource(NewTopology(func(context.Context) (*control.Status, error) {
			callCount++
			time.Sleep(electionDuration)
			return &control.Status{ShardCount: callCount}, nil
		}, nil), failStatus)
		for _, step := range []struct {
			idleTime, expectedDuration time.Duration
			expectedShardCount         int
		}{
			{0, electionDuration, 1},
			{time.Second, statusWait, 1},
			{electionDuration, statusWait, 2},
			{electionDuration + maxStatusAge, electionDuration, 4},
		} {
			time.Sleep(step.idleTime)
			startedAt := time.Now()
			overview, err := getOverview(t.Context())
			if duration := time.Since(startedAt); err != nil || duration != step.expectedDuration || overview.ShardCount != step.expectedShardCount {
				t.Errorf("getOverview() = %+v, %v after %s, expected %+v", overview, err, duration, step)
			}
		}
	})
}

func TestOverviewThatSpansAPauseIsSampledAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statusCount := 0
		node := control.NewNodeStatus(wire.NodeInfo{Name: "broker", Address: "broker:1", Roles: wire.RoleBroker})
		topology := NewTopology(func(context.Context) (*control.Status, error) {
			statusCount++
			return &control.Status{ShardCount: statusCount, Nodes: []control.NodeStatus{node}}, nil
		}, nil)
		sampleCount := 0
		topology.client.Transport = roundTripFunc(func(*http.Request) (*http.Response, error) {
			if sampleCount++; sampleCount == 1 {
				time.Sleep(20 * time.Second) // As in a pause, no timeout ends this call.
			}
			body := fmt.Sprintf(`{"name": "broker", "leader_count": %d}`, sampleCount)
			return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
		})
		overview, err := NewOverviewSource(topology, failStatus)(t.Context())
		if err != nil || overview.ShardCount != 2 || overview.Total.LeaderCount != 2 {
			t.Errorf("getOverview() = %+v, %v, expected the second status and the second sample", overview, err)
		}
	})
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestConcurrentViewersShareOneSample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		callCount := 0
		sample := shareCalls(func(ctx context.Context) (int, error) {
			callCount++
			time.Sleep(SampleWindow)
			return callCount, ctx.Err()
		})
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		var viewers sync.WaitGroup
		for _, ctx := range []context.Context{cancelled, t.Context(), t.Context()} {
			viewers.Go(func() {
				if value, err := sample(ctx); value != 1 || err != nil {
					t.Errorf("sample() = %d, %v, expected the result of the first call", value, err)
				}
			})
			synctest.Wait()
		}
		viewers.Wait()
	})
}

func TestFirstOverviewWaitsForAHungCatalogLeaderOnlyInTheInspection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The dashboard shows "No data" after dashboardTimeout.
		const inspectionDuration, dashboardTimeout = time.Second, 2500 * time.Millisecond
		topology := NewTopology(func(context.Context) (*control.Status, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		}, func(context.Context, string) (net.Conn, error) {
			<-t.Context().Done()
			return nil, t.Context().Err()
		})
		startedAt := time.Now()
		overview, err := NewOverviewSource(topology, func(context.Context) (*control.Status, error) {
			time.Sleep(inspectionDuration)
			return &control.Status{Nodes: []control.NodeStatus{{Name: "leader", Address: "leader:1"}}}, nil
		})(t.Context())
		if duration := time.Since(startedAt); err != nil || overview.Nodes[0].Error == "" || duration+SampleWindow > dashboardTimeout {
			t.Errorf("getOverview() = %+v, %v after %s, expected a silent leader and time for a sample within %s", overview, err, duration, dashboardTimeout)
		}
	})
}
