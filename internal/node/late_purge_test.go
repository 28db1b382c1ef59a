package node

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestBrokerPurgesNothingForAnExpiredTicket(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 6})
	countPurgedShards := func(ticketAge time.Duration) (shardCount int) {
		for _, broker := range cluster.FindNodes(devcluster.RoleBroker) {
			var ticket struct {
				Issuer uint64        `json:"issuer"`
				Uptime time.Duration `json:"uptime"`
			}
			var progress admin.PurgeProgress
			postToPeer(t, broker, "/v1/purge-ticket", nil, &ticket)
			ticket.Uptime -= ticketAge
			postToPeer(t, broker, admin.PurgePath, map[string]any{"filter": "#", "tickets": []any{ticket}}, &progress)
			shardCount += len(progress.DoneShards)
		}
		return shardCount
	}
	waitUntil(t, "current tickets purge a shard", func() bool { return countPurgedShards(0) > 0 })
	if shardCount := countPurgedShards(15 * time.Second); shardCount != 0 {
		t.Errorf("%d shards were purged with expired tickets, expected 0", shardCount)
	}
}
