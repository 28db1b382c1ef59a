package group_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLateAcknowledgmentOfABatchSkipsNoOtherTopic(t *testing.T) {
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			h, topics := newHarness(t, 0, wire.Version6), findTopics(shard, 2)
			first := h.joinTopicWorker(1)
			first.grantCredit(10, 1)
			h.publishTo(topics[1], "b0")
			first.requestRetry(first.takeBatch()[0], 10*time.Second)
			h.publishTo(topics[0], "a1")
			h.publishTo(topics[1], "b1")
			h.publishTo(topics[0], "a2")
			batch := first.expectBatch("a1#1 a2#1")
			first.closeMember(group.Moved)
			report := wire.GroupLateAcknowledgment{Shard: wire.ShardID(shard), Token: batch[0].Token}
			for _, message := range batch {
				report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
			}
			// As leavesAfterJoin does.
			call := wire.GroupCall{Shard: wire.ShardID(shard), Key: wire.ComputeTopicKey([]byte(topics[0]))}
			first = h.joinTopicWorker(1, call)
			h.runOnGateway(func() { first.member.HandleLateAcknowledgment(&report); first.member.Close(group.Left, nil) })
			// Two workers start together.
			var workers []*topicWorker
			h.runOnGateway(func() {
				for client := range uint64(2) {
					w := &topicWorker{worker: &worker{harness: h}, tenures: make(map[wire.ShardID]wire.Position)}
					w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
						Filter: "job/+", Name: "work", Principal: "service", Client: 2 + client, TopicWorker: w,
						Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
					})
					w.member.GrantCredit(10, 1)
					workers = append(workers, w)
				}
			})
			h.runFor(15 * time.Second)
			handled := slices.Concat(workers[0].acknowledgeAll(), workers[1].acknowledgeAll())
			if !slices.Equal(handled, []string{"b0", "b1"}) {
				t.Errorf("shard %d: handled = %v, expected [b0 b1]", shard, handled)
			}
		})
	}
}
