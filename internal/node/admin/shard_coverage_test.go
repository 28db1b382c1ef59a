package admin

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const mockShardCount = 3

// startMockBrokers starts a broker for each element of ledShards.
func startMockBrokers(t *testing.T, ledShards [][]wire.ShardID) *Topology {
	status := &control.Status{ShardCount: mockShardCount}
	for _, ids := range ledShards {
		list := ConsumerList{Consumers: []Consumer{{ID: "1", Name: "work", Filter: "#"}}, AnsweredShardCount: len(ids)}
		usage := Usage{SampledShardCount: len(ids)}
		list.LedShards, usage.LedShards = ids, ids
		answers := map[string]any{ConsumersPath: list, backlogsPath: list, UsagePath: usage}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_ = json.NewEncoder(writer).Encode(answers[request.URL.Path])
		}))
		t.Cleanup(server.Close)
		status.Nodes = append(status.Nodes, control.NodeStatus{
			Address: server.Listener.Addr().String(), Roles: []string{"broker"}, Reachable: true,
		})
	}
	return NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	)
}

func mustListConsumers(t *testing.T, topology *Topology) *ConsumerList {
	list, err := (&Consumers{Topology: topology}).List(t.Context(), ConsumersRequest{})
	if err != nil {
		t.Fatal(err)
	}
	return list
}

// A leader that was cut off answers beside its successor.
func TestBacklogThatTwoLeadersReportIsIncomplete(t *testing.T) {
	for _, test := range []struct {
		name                 string
		ledShards            [][]wire.ShardID
		expectedMissingCount int
	}{
		{"one leader each", [][]wire.ShardID{{0, 2}, {1}}, 0},
		{"duplicate shard", [][]wire.ShardID{{0, 2}, {0, 1}}, 1},
		{"duplicate and missing shard", [][]wire.ShardID{{0, 2}, {0}}, 2},
	} {
		topology := startMockBrokers(t, test.ledShards)
		list := mustListConsumers(t, topology)
		err := list.CheckComplete()
		if list.MissingShardCount != test.expectedMissingCount || (err == nil) != (test.expectedMissingCount == 0) {
			t.Errorf("%s: MissingShardCount = %d with error %v, expected %d",
				test.name, list.MissingShardCount, err, test.expectedMissingCount)
		}
		usage, err := (&Storage{Topology: topology}).readClusterUsage(t.Context(), UsageRequest{Depth: 1})
		expectedCount := mockShardCount - test.expectedMissingCount
		if err != nil || usage.SampledShardCount != expectedCount {
			t.Errorf("%s: readClusterUsage() = %+v, %v, expected SampledShardCount=%d", test.name, usage, err, expectedCount)
		}
	}
}
