package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker needs only the cursors of the shards that it leads, so all brokers together need each cursor once.
func TestBacklogMeasurementSendsEachCursorOnce(t *testing.T) {
	const brokerCount, shardsPerBroker = 8, 16
	status := &control.Status{ShardCount: brokerCount * shardsPerBroker}
	progress := encodeProgressSummary(func(yield func(wire.ShardID, wire.ShardProgress) bool) {
		for id := range wire.ShardID(status.ShardCount) {
			if !yield(id, wire.ShardProgress{Cursor: wire.ShardCursor{Generation: 1, Offset: 1000}}) {
				return
			}
		}
	})
	var sentCursorCount atomic.Int64
	for index := range brokerCount {
		answer := admin.ConsumerList{AnsweredShardCount: shardsPerBroker}
		for offset := range shardsPerBroker {
			answer.LedShards = append(answer.LedShards, wire.ShardID(index*shardsPerBroker+offset))
		}
		stored := answer
		if index == 0 {
			stored.Consumers = []admin.Consumer{{Type: admin.ConsumerGroup, ID: "01", Filter: "a/+", Progress: progress}}
		}
		broker := &admin.Consumers{
			ListStored: func(context.Context, admin.ConsumersRequest) (*admin.ConsumerList, error) { return &stored, nil },
			MeasureBacklogs: func(_ context.Context, request admin.BacklogRequest) (*admin.ConsumerList, error) {
				for _, consumer := range request.Consumers {
					sentCursorCount.Add(int64(len(decodeProgressSummary(consumer.Progress, status.ShardCount))))
				}
				return &answer, nil
			},
		}
		mux := http.NewServeMux()
		broker.AddPeerRoutes(mux)
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		name := fmt.Sprint("broker-", index)
		status.Nodes = append(status.Nodes, control.NewNodeStatus(wire.NodeInfo{
			Name: name, Machine: name, Address: server.Listener.Addr().String(), Roles: wire.RoleBroker,
		}))
	}
	consumers := &admin.Consumers{Topology: admin.NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	)}
	list, err := consumers.List(t.Context(), admin.ConsumersRequest{})
	cursorCount := int(sentCursorCount.Load())
	if err != nil || len(list.Consumers) != 1 || list.MissingShardCount != 0 || cursorCount < status.ShardCount {
		t.Fatalf("List() = %+v, %v with cursorCount=%d, expected one group and a cursor for each of %d shards",
			list, err, cursorCount, status.ShardCount)
	}
	knownbug.Expect(t, "LAG-1", cursorCount > status.ShardCount,
		"%d brokers received %d cursors of a group with %d shards", brokerCount, cursorCount, status.ShardCount)
}
