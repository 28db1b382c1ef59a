package node

import (
	"encoding/json"
	"errors"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPurgeRemovesTheMessagesThatSurvivedARecreation(t *testing.T) {
	const topic, messageCount, payloadBytes = "rider/1", 20, 100 << 10
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 1}), newTestContext(t)
	gateway := cluster.FindNodes(devcluster.RoleEgress)[0]
	conn, err := client.Connect(ctx, []string{gateway.ClientAddress})
	requireSuccess(t, err)
	defer conn.Close()
	first, err := conn.Publish(ctx, topic, nil)
	for range messageCount {
		requireSuccess(t, err)
		_, err = conn.Publish(ctx, topic, make([]byte, payloadBytes))
	}
	requireSuccess(t, err)
	brokers := cluster.FindNodes(devcluster.RoleBroker)
	waitUntil(t, "the survivor has applied every message", func() bool { return sumSeries("broker_retained_bytes", brokers[0]) >= messageCount*payloadBytes })
	for _, victim := range brokers[1:] {
		requireSuccess(t, victim.Kill())
	}
	for _, victim := range brokers[1:] {
		requireSuccess(t, victim.Start())
	}
	waitUntil(t, "the shard has a new generation", func() bool {
		position, err := conn.Publish(ctx, "other", nil)
		return err == nil && wire.GetGeneration(position) > wire.GetGeneration(first)
	})

	waitUntil(t, "the usage counts the surviving messages", func() bool {
		var usage admin.Usage
		_, output := runCommand(t, "usage", "--json", "--admin", gateway.AdminAddress)
		return json.Unmarshal([]byte(output), &usage) == nil && usage.Total.MessageBytes >= messageCount*payloadBytes
	})
	var report admin.PurgeReport
	waitUntil(t, "the purge succeeds", func() bool {
		exitCode, output := runCommand(t, "purge", "rider/#", "--yes", "--json", "--admin", gateway.AdminAddress)
		return exitCode == 0 && json.Unmarshal([]byte(output), &report) == nil
	})
	resumed, err := conn.Subscribe(ctx, topic, client.WithResumeAfter(first))
	requireSuccess(t, err)
	for _, err := range resumed.ReceiveMessages(ctx) {
		if _, isGap := errors.AsType[*client.GapError](err); !isGap {
			t.Fatalf("error = %v after a purge of %d bytes, expected a gap and no message", err, report.PurgedBytes)
		}
		break
	}
}
