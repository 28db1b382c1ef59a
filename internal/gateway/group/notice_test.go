package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// publishAmongPurgedMessages leaves a purged match of job/+ before each payload.
func (h *harness) publishAmongPurgedMessages(shard int, payloads ...string) {
	purgedTopic := "job/purged"
	for wire.HashToShard([]byte(purgedTopic), shardCount) != wire.ShardID(shard) {
		purgedTopic += "-"
	}
	for _, payload := range payloads {
		h.publishContents(purgedTopic, wire.Content{})
		h.publish(shard, payload)
	}
	h.purge(shard, purgedTopic)
	h.runFor(2 * time.Second)
}

func (h *harness) purge(shard int, topics ...string) {
	h.process.Call(func() {
		for _, topic := range topics {
			command := &wire.PurgeCommand{Filter: []byte(topic)}
			h.broker.ProposePurge(wire.ShardID(shard), command, func(wire.Status, wire.PurgeResult) {})
		}
	})
}

func TestNewGroupGetsOneNoticeForAllRemovedMessages(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publishAmongPurgedMessages(2, "a", "b")
	h.publishAmongPurgedMessages(5, "c")
	w := h.startWorker()
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("no_checkpoint[2 5]")...)
	w.expectBatch("a#1 c#1 b#1")
}

func TestNextMemberGetsNoSecondNoticeForAPurge(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startWorker().closeMember(group.Left)
	h.publishAmongPurgedMessages(2, "a", "b")
	w := h.startWorker()
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("purged[2]")...)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("a#1 b#1")[0])
	w.closeMember(group.Left)
	h.startWorker().expectBatch("b#1")
}

func TestOneNoticeCoversTheShardsThatASlowBrokerReportsLate(t *testing.T) {
	const retention = 4 * time.Second
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	for shard := range shardCount {
		h.publish(shard, fmt.Sprint(shard))
	}
	h.runFor(3 * retention)
	h.process.Input.BytesPerSecond, h.world.Conditions.SplitProbability = 800, 1
	w := h.startWorker()
	h.runFor(30 * time.Second)
	w.expectBatch("expired[0 1 2 3 4 5 6 7]")
}
