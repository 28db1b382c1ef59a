package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// The pause keeps the gateway from creating the record again before the other one has probed it.
func TestMemberKeepsItsLeasesWithOneHeartbeatRecord(t *testing.T) {
	for lostShard := range wire.ShardID(shardCount) {
		t.Run(fmt.Sprint(lostShard), func(t *testing.T) {
			h := newHarness(t, 0, wire.MinPeerProtocolVersion)
			paused := h.addGateway()
			holder, other := paused.startWorker(), h.startWorker()
			for shard := range shardCount {
				h.publish(shard, "running")
			}
			h.checkEqual("deliveries", []int{len(holder.takeBatch()), len(other.takeBatch())}, []int{shardCount / 2, shardCount / 2})
			paused.process.Pause()
			deletion := wire.RecordCommand{Operation: wire.RecordDelete, Key: wire.AppendUint64([]byte(wire.GroupHeartbeatPrefix), uint64(paused.config.Self.ID))}
			h.runOnGateway(func() { h.gateway.Ingress.Propose(h, ingress.Tag{}, lostShard, deletion.Append(nil)) })
			h.runFor(2 * time.Second)
			paused.process.Resume()
			h.runFor(5 * time.Second)
			other.expectBatch("")
		})
	}
}
