package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestSharedSubscriptionKeepsItsBacklog(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startSharedSubscription().closeMember(group.Left)
	h.publish(0, "earlier")
	w := h.startSharedSubscription()
	h.publish(0, "later")
	h.checkEqual("deliveries", w.takeBatch(), "[earlier#1 later#1]")
}

func TestSlowCallsWithLargeMessagesDelayNoOtherShard(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	w.grantCredit(4, shardCount)
	for _, shard := range []int{0, 0, 0, 1, 2, 3, 4, 5} {
		h.publish(shard, strings.Repeat("x", 1<<20))
	}
	running := w.takeBatch()
	h.publish(shardCount-1, "other")
	h.runFor(time.Second)
	knownbug.Expect(t, "CON-8b", len(w.received) == 0, "the other shard has %d deliveries", len(w.received))
	w.finishBatch(wire.GroupAcknowledged, running...)
	w.expectBatch("other#1")
}
