package group_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestWaitingShardsBacklogDelaysNoOtherShard(t *testing.T) {
	for _, test := range []struct {
		name                                string
		batchSize, concurrency              int
		shardCount, count, payloadKibibytes int
		hasGap                              bool
	}{
		{"slow call", 1000, 4, 1, 3500, 1, false},
		{"slow call with large messages", 1, 4, 1, 4, 1000, false},
		{"slow calls with large batches", 1000, 4, 3, 35, 100, false},
		{"unacknowledged notice", 1, 2, 1, 20, 100, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			if test.hasGap {
				h.publishAmongPurgedMessages(0, "first")
			}
			w := h.startWorker()
			w.grantCredit(test.batchSize, test.concurrency)
			for shard := range test.shardCount {
				for part := range slices.Chunk(slices.Repeat([]string{strings.Repeat("x", test.payloadKibibytes<<10)}, test.count), 1+100/test.payloadKibibytes) {
					h.publish(shard, part...)
				}
			}
			backlog := w.takeBatch()
			h.publish(shardCount-1, "other")
			h.runFor(time.Second)
			h.checkEqual("the other shard's message has arrived", slices.ContainsFunc(w.received, func(m receivedMessage) bool { return m.Shard == shardCount-1 }), true)
			w.received = append(backlog, w.received...)
			deliveryCount, expectedCount := 0, test.shardCount*test.count+1
			for _, batchSize := range w.acknowledgeBatches(100 * time.Millisecond) {
				deliveryCount += batchSize
			}
			if test.hasGap {
				expectedCount += 2
			}
			h.checkEqual("number of deliveries", deliveryCount, expectedCount)
		})
	}
}

func TestStalledQueuesShareAPartOfTheGatewaysMemory(t *testing.T) {
	for _, stalledBy := range []string{"calls", "notices"} {
		t.Run(stalledBy, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			h.runOnGateway(func() { h.gateway.Gateway.SetMemoryLimit(32 << 20) })
			// A resumed member of a group that does not exist gets a notice.
			isResumed := stalledBy == "notices"
			first, second := h.startJoinAtEnd("first", isResumed), h.startJoinAtEnd("second", isResumed)
			h.runFor(time.Second)
			first.grantCredit(1, shardCount)
			second.grantCredit(1, shardCount)
			for shard := range 6 {
				h.publish(shard, "running", "next", strings.Repeat("x", 1<<20))
				h.runFor(time.Second)
			}
			expectedMiB := []int{4, 3}
			if stalledBy == "calls" {
				expectedMiB = []int{0, 0} // Each topic reads its messages again after its call.
			}
			totalBytes := first.member.CountBufferedBytes() + second.member.CountBufferedBytes()
			h.checkEqual("MiB of both members", totalBytes>>20, expectedMiB[0])
			first.closeMember(group.Left)
			h.runFor(time.Second)
			h.checkEqual("MiB of the remaining member", second.member.CountBufferedBytes()>>20, expectedMiB[1])
			if isResumed {
				second.finishBatch(wire.GroupAcknowledged, second.expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")...)
			}
			h.checkEqual("messages of the remaining member", len(second.acknowledgeAll()), 18)
		})
	}
}

func TestSlowCallsWithLargeMessagesDelayNoOtherShard(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	w.grantCredit(4, shardCount)
	for _, shard := range []int{0, 0, 0, 1, 2, 3, 4, 5} {
		h.publish(shard, strings.Repeat("x", 1<<20))
	}
	w.takeBatch()
	h.publish(shardCount-1, "other")
	h.runFor(time.Second)
	w.expectBatch("other#1")
}
