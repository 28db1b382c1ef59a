package node

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// postToPeer calls path on the peer port of node, as another node does.
func postToPeer(t *testing.T, node *devcluster.Node, path string, body, result any) {
	dialPeer := func(ctx context.Context, _, address string) (net.Conn, error) {
		return eventloop.PeerDialer{}.DialService(ctx, address, eventloop.ServiceTelemetry)
	}
	peerClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: dialPeer}}
	encoded, err := json.Marshal(body)
	requireSuccess(t, err)
	url := "http://" + node.PeerAddress + path
	request, err := http.NewRequestWithContext(newTestContext(t), http.MethodPost, url, bytes.NewReader(encoded))
	requireSuccess(t, err)
	response, err := peerClient.Do(request)
	requireSuccess(t, err)
	defer response.Body.Close()
	requireSuccess(t, json.NewDecoder(response.Body).Decode(result))
}

// Without LedShards, a shard with two leaders would hide one that has none.
func TestBrokerNamesTheShardsThatItHasRead(t *testing.T) {
	t.Parallel()
	broker := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 3}).Nodes[0]
	for path, request := range map[string]any{
		admin.ConsumersPath:     admin.ConsumersRequest{},
		"/v1/consumer-backlogs": admin.BacklogRequest{},
		admin.UsagePath:         admin.UsageRequest{Depth: 1},
	} {
		waitUntil(t, path+" names the shards 0 to 2", func() bool {
			var answer struct {
				LedShards []wire.ShardID `json:"led_shards"`
			}
			postToPeer(t, broker, path, request, &answer)
			return slices.Equal(answer.LedShards, []wire.ShardID{0, 1, 2})
		})
	}
}

// A shard without cursors in the request would count all of its messages as pending.
func TestBacklogOfAShardWithoutCursorsIsUnanswered(t *testing.T) {
	t.Parallel()
	broker := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 3}).Nodes[0]
	waitUntil(t, "the broker leads its replicas of the shards 0 to 2", func() bool {
		var answer admin.ConsumerList
		postToPeer(t, broker, admin.ConsumersPath, admin.ConsumersRequest{}, &answer)
		return answer.AnsweredShardCount == 3 && slices.Equal(answer.ReplicaShards, []wire.ShardID{0, 1, 2})
	})
	for _, shards := range [][]wire.ShardID{{}, {0, 2}, {0, 1, 2}} {
		var answer admin.ConsumerList
		request := admin.BacklogRequest{Consumers: []admin.Consumer{{ID: "01", Name: "work", Filter: "#"}}, Shards: shards}
		postToPeer(t, broker, "/v1/consumer-backlogs", request, &answer)
		if answer.AnsweredShardCount != len(shards) {
			t.Errorf("AnsweredShardCount = %d with cursors for the shards %v", answer.AnsweredShardCount, shards)
		}
	}
}
