package group_test

import (
	"fmt"
	"slices"
	"strings"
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

func TestPurgeReachesTheQueuesOfAMember(t *testing.T) {
	for _, isDisconnected := range []bool{false, true} {
		t.Run(fmt.Sprint("isDisconnected=", isDisconnected), func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(0, 2)
			w := h.startSharedSubscription()
			w.grantCredit(1, 1)
			h.publishTo(topics[0], slices.Repeat([]string{"purged"}, 1000)...)
			running := w.takeBatch()
			h.publishTo(topics[1], "kept")
			if isDisconnected {
				h.process.Pause()
				h.runFor(5 * time.Second)
			}
			h.brokerProcess.Call(func() {
				h.broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte(topics[0])}, func(wire.Status, wire.PurgeResult) {})
			})
			if h.runFor(time.Second); isDisconnected {
				h.process.Resume()
			}
			h.runFor(5 * time.Second)
			h.publishTo(topics[0], "later")
			w.isValid = func(string) bool { return true }
			w.finishBatch(wire.GroupAcknowledged, append(running, w.received...)...)
			h.runFor(5 * time.Second)
			received := fmt.Sprint(w.received)
			h.checkEqual("has a notice in "+received, strings.Contains(received, "purged[0]"), true)
			for text, expectedCount := range map[string]int{"purged#": 0, "kept#1": 1, "later#1": 1} {
				h.checkEqual(fmt.Sprint("count of ", text, " in ", received), strings.Count(received, text), expectedCount)
			}
		})
	}
}

func TestPurgeRecallsTheDeliveriesThatAWorkerHasNotStarted(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinTopicWorker(1)
	w.grantCredit(4, 1)
	h.publish(0, "running", "purged")
	batch := w.expectBatch("running#1 purged#1")
	h.purge(0, findTopic(0))
	h.runFor(time.Second)
	h.checkEqual("recalled topics", w.recalledKeys, []wire.TopicKey{wire.ComputeTopicKey(batch[0].Topic)})
	w.finishBatch(wire.GroupReturned, batch[1])
	w.finishBatch(wire.GroupAcknowledged, batch[0])
	h.runFor(5 * time.Second)
	w.expectBatch("purged[0]")
}
