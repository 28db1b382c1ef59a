package admin

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestCheckpointWithoutACursorIsNotListed(t *testing.T) {
	name, cursor := Consumer{ID: "1", Name: "loader", LacksCursor: true}, Consumer{ID: "1"}
	for _, test := range []struct {
		name     string
		list     ConsumerList
		expected []Consumer
	}{
		{"name alone", ConsumerList{Consumers: []Consumer{name}}, nil},
		{"missing shard", ConsumerList{Consumers: []Consumer{name}, MissingShardCount: 1}, []Consumer{name}},
		{"name first", ConsumerList{Consumers: []Consumer{name, cursor}}, []Consumer{{ID: "1", Name: "loader"}}},
		{"cursor first", ConsumerList{Consumers: []Consumer{cursor, name}}, []Consumer{{ID: "1", Name: "loader"}}},
	} {
		selectConsumers(&test.list, ConsumersRequest{})
		if !slices.Equal(test.list.Consumers, test.expected) {
			t.Errorf("%s: consumers = %+v, expected %+v", test.name, test.list.Consumers, test.expected)
		}
	}
}

// A leader that was cut off answers beside its successor, so each of the two brokers reports the only shard.
func TestBacklogThatTwoLeadersReportIsIncomplete(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		consumer := Consumer{ID: "1", Name: "work", Filter: "#"}
		_ = json.NewEncoder(writer).Encode(ConsumerList{Consumers: []Consumer{consumer}, AnsweredShardCount: 1})
	}))
	defer server.Close()
	address := server.Listener.Addr().String()
	leader := control.NodeStatus{Address: address, Roles: []string{"broker"}, Reachable: true}
	for leaderCount, expectedToBeComplete := range map[int]bool{1: true, 2: false} {
		consumers := Consumers{Topology: NewTopology(
			func(context.Context) (*control.Status, error) {
				return &control.Status{ShardCount: 1, Nodes: slices.Repeat([]control.NodeStatus{leader}, leaderCount)}, nil
			},
			func(ctx context.Context, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			},
		)}
		list, err := consumers.List(t.Context(), ConsumersRequest{})
		if err != nil {
			t.Fatal(err)
		}
		if err := list.CheckComplete(); (err == nil) != expectedToBeComplete {
			t.Errorf("CheckComplete() with %d leaders = %v, expected success=%t", leaderCount, err, expectedToBeComplete)
		}
	}
}
