package node

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestBrokerPurgesNothingForAnExpiredTicket(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 6})
	peerClient := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return eventloop.PeerDialer{}.DialService(ctx, address, eventloop.ServiceTelemetry)
	}}}
	postJSON := func(url string, body, result any) {
		encoded, err := json.Marshal(body)
		requireSuccess(t, err)
		request, err := http.NewRequestWithContext(newTestContext(t), http.MethodPost, url, bytes.NewReader(encoded))
		requireSuccess(t, err)
		response, err := peerClient.Do(request)
		requireSuccess(t, err)
		defer response.Body.Close()
		requireSuccess(t, json.NewDecoder(response.Body).Decode(result))
	}
	countPurgedShards := func(ticketAge time.Duration) (shardCount int) {
		for _, broker := range cluster.FindNodes(devcluster.RoleBroker) {
			var ticket struct {
				Issuer uint64        `json:"issuer"`
				Uptime time.Duration `json:"uptime"`
			}
			var progress admin.PurgeProgress
			postJSON("http://"+broker.PeerAddress+"/v1/purge-ticket", nil, &ticket)
			ticket.Uptime -= ticketAge
			postJSON("http://"+broker.PeerAddress+admin.PurgePath, map[string]any{"filter": "#", "tickets": []any{ticket}}, &progress)
			shardCount += len(progress.DoneShards)
		}
		return shardCount
	}
	waitUntil(t, "current tickets purge a shard", func() bool { return countPurgedShards(0) > 0 })
	if shardCount := countPurgedShards(15 * time.Second); shardCount != 0 {
		t.Errorf("%d shards were purged with expired tickets, expected 0", shardCount)
	}
}
