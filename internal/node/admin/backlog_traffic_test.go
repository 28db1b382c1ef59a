package admin

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each cursor goes only to the hosts with a replica of its shard, so the bytes sent do not grow with the hosts. A host
// with a broker that does not name its replicas gets all cursors.
func TestBacklogMeasurementSendsEachCursorToItsReplicas(t *testing.T) {
	// More than maxDirectCallCount brokers are called through relays.
	for _, layout := range []struct{ brokerCount, brokersPerHost int }{{8, 1}, {8, 2}, {maxDirectCallCount + 2, 2}} {
		for version, contentType := range map[int]string{wire.Version7 - 1: "", wire.Version7: string(binaryEncoding)} {
			t.Run(fmt.Sprintf("%+v,version=%d", layout, version), func(t *testing.T) {
				checkSentCursors(t, layout.brokerCount, layout.brokersPerHost, version, contentType)
			})
		}
	}
}

func checkSentCursors(t *testing.T, brokerCount, brokersPerHost, version int, expectedContentType string) {
	const shardsPerBroker, replicaCount, releaseIndex = 16, 3, 5
	emptyIndex := brokerCount
	status := &control.Status{ShardCount: brokerCount * shardsPerBroker, FinalizedVersion: version}
	topology := NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	)
	var relayCount atomic.Int32
	encoder := newSummaryEncoder()
	for id := range wire.ShardID(status.ShardCount) {
		cursor := wire.ShardCursor{Generation: wire.Generation(1 + id%5), Offset: 1000 + uint64(id)}
		encoder.startShard(id, cursor, []uint64{7, uint64(id)}[:id%3], int(id%3))
		for key := range wire.TopicKey(id % 3) {
			encoder.appendTopic(key, wire.ShardCursor{Generation: 1, Offset: uint64(key)})
		}
	}
	consumers := []Consumer{{ID: "01", Filter: "a/+", Progress: encoder.getText()}, {ID: "02", Filter: "b/+"}}
	summary := DecodeProgressSummary(consumers[0].Progress)

	requests := make([]chan BacklogRequest, brokerCount+1)
	replicaShards := make([][]wire.ShardID, brokerCount+1)
	for index := range requests {
		requests[index], replicaShards[index] = make(chan BacklogRequest, 1), []wire.ShardID{}
		var answer ConsumerList
		if index != emptyIndex {
			for offset := range replicaCount * shardsPerBroker {
				id := wire.ShardID((index*shardsPerBroker + offset) % status.ShardCount)
				replicaShards[index] = append(replicaShards[index], id)
			}
			answer = ConsumerList{AnsweredShardCount: shardsPerBroker, LedShards: replicaShards[index][:shardsPerBroker]}
		}
		stored := answer
		if stored.Consumers = consumers; index != releaseIndex {
			stored.ReplicaShards = replicaShards[index]
		}
		broker := &Consumers{
			ListStored: func(context.Context, ConsumersRequest) (*ConsumerList, error) { return &stored, nil },
			MeasureBacklogs: func(_ context.Context, request BacklogRequest) (*ConsumerList, error) {
				requests[index] <- request
				return &answer, nil
			},
		}
		mux := http.NewServeMux()
		broker.AddPeerRoutes(mux)
		mux.Handle(relayPath, topology.newRelayHandler("127.0.0.1:0"))
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if contentType := request.Header.Get("Content-Type"); contentType != expectedContentType {
				t.Errorf("%s has Content-Type %q, expected %q", request.URL, contentType, expectedContentType)
			}
			if request.URL.Path == relayPath {
				relayCount.Add(1)
			}
			mux.ServeHTTP(response, request)
		}))
		t.Cleanup(server.Close)
		name, machine := fmt.Sprint("broker-", index), fmt.Sprint("host-", index/brokersPerHost)
		status.Nodes = append(status.Nodes, control.NewNodeStatus(wire.NodeInfo{
			Name: name, Machine: machine, Address: server.Listener.Addr().String(), Roles: wire.RoleBroker,
		}))
	}
	if list := mustListConsumers(t, topology); len(list.Consumers) != 2 || list.MissingShardCount != 0 {
		t.Fatalf("List() = %+v, expected two consumers and no missing shard", list)
	}
	if count := relayCount.Load(); (count > 0) != (brokerCount > maxDirectCallCount) {
		t.Errorf("%d brokers got %d requests to relay", brokerCount, count)
	}

	for index := range requests {
		request, hostIndex := <-requests[index], index/brokersPerHost
		firstIndex := hostIndex * brokersPerHost
		hostShards := slices.Concat(replicaShards[firstIndex:min(firstIndex+brokersPerHost, len(replicaShards))]...)
		expected := slices.DeleteFunc(slices.Clone(summary), func(shard ShardSummary) bool {
			isExpected := hostIndex == releaseIndex/brokersPerHost || slices.Contains(hostShards, shard.id)
			if request.HasCursors(shard.id) != isExpected {
				t.Errorf("broker %d: HasCursors(%d) = %t", index, shard.id, !isExpected)
			}
			return !isExpected
		})
		if received := DecodeProgressSummary(request.Consumers[0].Progress); !reflect.DeepEqual(received, expected) {
			t.Errorf("broker %d received the cursors %v, expected %v", index, received, expected)
		}
		if progress := request.Consumers[1].Progress; progress != "" {
			t.Errorf("broker %d received progress=%q for a group without a coordinator", index, progress)
		}
	}
}

// The mock broker has one message before and one after the cursor of each blocked topic.
func TestBacklogOfAGroupWithManyBlockedTopicsIsExact(t *testing.T) {
	const shardCount, topicCount = 40, 4000
	progress := make(map[wire.ShardID]wire.ShardProgress)
	for id := range wire.ShardID(shardCount) {
		shard := wire.ShardProgress{Cursor: wire.ShardCursor{Generation: 1, Offset: 1 << 40}}
		for number := range uint64(topicCount) {
			cursor := wire.ShardCursor{Generation: 1, Offset: 1<<30 + number}
			shard.Topics = shard.Topics.Add(&wire.BlockedTopic{Key: wire.TopicKey(2*number + 1), Cursor: cursor})
		}
		progress[id] = shard
	}
	stored := Consumer{ID: "1", Name: "work", Filter: "#", Progress: EncodeProgressSummary(maps.All(progress), nil)}
	broker := &Consumers{
		ListStored: func(context.Context, ConsumersRequest) (*ConsumerList, error) {
			return &ConsumerList{Consumers: []Consumer{stored}, AnsweredShardCount: shardCount}, nil
		},
		MeasureBacklogs: func(_ context.Context, request BacklogRequest) (*ConsumerList, error) {
			measured := Consumer{ID: "1", Backlog: Backlog{DeadLetterCount: 7}}
			for _, summary := range DecodeProgressSummary(request.Consumers[0].Progress) {
				if measured.PendingCount += uint64(len(summary.Topics)); summary.Cursor.Compare(progress[0].Cursor) < 0 {
					measured.PendingCount += 2 * topicCount
				}
			}
			return &ConsumerList{Consumers: []Consumer{measured}, AnsweredShardCount: shardCount}, nil
		},
	}
	mux := http.NewServeMux()
	broker.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	info := wire.NodeInfo{Name: "broker", Address: server.Listener.Addr().String(), Roles: wire.RoleBroker}
	status := &control.Status{ShardCount: shardCount, Nodes: []control.NodeStatus{control.NewNodeStatus(info)}}
	list := mustListConsumers(t, NewTopology(
		func(context.Context) (*control.Status, error) { return status, nil },
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	))
	expected := Backlog{PendingCount: shardCount * topicCount, DeadLetterCount: 7}
	if actual := list.Consumers[0].Backlog; actual != expected || list.MissingShardCount > 0 {
		t.Errorf("the backlog is %+v without %d shards, expected %+v", actual, list.MissingShardCount, expected)
	}
}

func TestDecodedProgressHasOnlyTheSelectedShards(t *testing.T) {
	encoder := newSummaryEncoder()
	for id := range wire.ShardID(1024) {
		encoder.startShard(id, wire.ShardCursor{Generation: wire.Generation(1 + id%3), Offset: uint64(id)}, nil, 0)
	}
	whole := DecodeProgressSummary(encoder.getText())
	expected := ProgressSummary{whole[0], whole[500], whole[1023]}
	actual := DecodeProgressOfShards(encoder.getText(), []wire.ShardID{0, 500, 1023})
	if !reflect.DeepEqual(actual, expected) || cap(actual) != len(expected) {
		t.Errorf("decoded %v with capacity %d, expected %v", actual, cap(actual), expected)
	}
	if empty := DecodeProgressOfShards(encoder.getText(), nil); empty == nil {
		t.Error("the progress of no shards is nil, which means a group without a coordinator")
	}
}

// Each of three hosts has every shard.
func TestProgressIsNotDecodedForAHostWithAllShards(t *testing.T) {
	const groupCount = 100
	encoder := newSummaryEncoder()
	encoder.startShard(0, wire.ShardCursor{Generation: 1}, nil, 0)
	request := BacklogRequest{Consumers: slices.Repeat([]Consumer{{Progress: encoder.getText()}}, groupCount)}
	shardsByAddress := map[string][]wire.ShardID{"a": {0}, "b": {1}}
	var built any
	count := testing.AllocsPerRun(5, func() { built = newRequestBuilder(request, shardsByAddress, 2)([]string{"a", "b"}) })
	if count >= groupCount || !reflect.DeepEqual(built, request) {
		t.Errorf("%.0f allocations for %d groups built %v, expected the unchanged request", count, groupCount, built)
	}
}
