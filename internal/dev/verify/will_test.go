package verify

import (
	"context"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// Each host has a replica of every shard, and one of them starts from a snapshot.
func TestReplicasAgreeOnWillsAfterARestart(t *testing.T) {
	const willCount = 200
	options := devcluster.Options{Hosts: 3, Cores: 2, Shards: testShardCount, NodeArguments: []string{"--spin=off"}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	f := &fixture{t: t, ctx: ctx, cluster: devclustertest.Start(t, options)}
	config := Config{Limits: history.Limits{Retention: node.DefaultRetention}}
	config.SetServers(f.cluster)
	f.Run = NewRun(config)
	defer f.Close()
	f.check(f.StartWorkload(ctx, Workload{TripCount: 4, PublishRate: 10, WillClientCount: 4, Seed: 1}))
	waitForWills := func(count int) {
		for expected := f.GetReport().WillCount + count; f.GetReport().WillCount < expected; {
			f.check(Sleep(ctx, 100*time.Millisecond))
		}
	}
	waitForWills(willCount / 5)
	restart := Fault{Fault: devcluster.Fault{Kind: devcluster.FaultKill}, Nodes: f.cluster.Nodes[:1]}
	f.check(f.holdFault(ctx, f.cluster, restart, func() error { return nil }))
	waitForWills(willCount)
	f.finish()
}
