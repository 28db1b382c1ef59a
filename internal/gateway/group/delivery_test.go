package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func repeatPayload(count int) []string { return slices.Repeat([]string{"x"}, count) }

func TestGrantedCreditDoesNotDependOnTheHandlingTime(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publish(0, repeatPayload(300)...)
	w := h.startWorker()
	w.grantCredit(50, 1)
	h.checkEqual("deliveries in flight", w.acknowledgeBatches(5*time.Second), []int{100, 100, 100})
}

func TestMeasuredCreditGrowsAndEndsWithItsPeriod(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publish(0, repeatPayload(64)...)
	w := h.startWorker()
	w.finishBatch(wire.GroupAcknowledged, w.takeBatch()...)
	h.checkEqual("deliveries in flight of a fast handler", w.acknowledgeBatches(0), []int{8, 16, 32})
	h.runFor(time.Second)
	h.publish(0, repeatPayload(24)...)
	h.checkEqual("deliveries in flight of a slow handler", w.acknowledgeBatches(time.Second), []int{8, 8, 8})
}

func TestShardDoesNotWaitForTheBacklogOfAnother(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	// The backlog exceeds the member's queues.
	for range 20 {
		h.publish(0, slices.Repeat([]string{string(make([]byte, 1000))}, 100)...)
	}
	h.publish(1, "other")
	w.finishBatch(wire.GroupAcknowledged, w.takeBatch()[:1]...)
	w.expectBatch("other#1")
}

func TestOneShardLeavesCreditForTheOtherConcurrentCalls(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	w.grantCredit(1, 4)
	h.publish(0, repeatPayload(20)...)
	h.publish(1, "other")
	w.expectBatch("x#1 x#1 other#1")
}

func TestCursorStopsAtTheFirstUnacknowledgedMessageOfEachShard(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	h.publish(0, "a", "b", "c")
	h.publish(1, "d")
	batch := w.expectBatch("a#1 b#1 c#1 d#1")
	w.finishBatch(wire.GroupAcknowledged, batch[3], batch[2], batch[0])
	w.closeMember(group.Left)
	h.startWorker().expectBatch("b#1 c#1")
}

func TestDrainMovesEachShardAfterItsLastResult(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained, isRemoved := h.startWorker(), false
	h.publish(0, "running", "waiting")
	h.publish(1, "other")
	batch := drained.takeBatch()
	h.runOnGateway(func() { drained.member.Drain(func() { isRemoved = true }) })
	h.checkEqual("recalled shards", drained.recalledShards, []int{0, 1})
	drained.finishBatch(wire.GroupReturned, batch[1:]...)
	successor := h.startWorker()
	h.runFor(15 * time.Second)
	successor.expectBatch("other#1")
	h.checkEqual("removed during the call", isRemoved, false)
	drained.finishBatch(wire.GroupAcknowledged, batch[0])
	h.runFor(100 * time.Millisecond)
	successor.expectBatch("waiting#1")
	h.checkEqual("removed after the call", isRemoved, true)
}

func TestGapsShareOneNoticeThatIsRepeatedUntilItIsAcknowledged(t *testing.T) {
	const retention, notice = 10 * time.Second, "expired[0 1 2 3 4 5 6 7]"
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	for shard := range shardCount {
		h.publish(shard, "old")
	}
	h.runFor(2 * retention)
	h.publish(0, "new")
	w := h.startWorker()
	h.runFor(time.Second)
	w.expectBatch(notice)
	w.closeMember(group.Failed)
	w = h.startWorker()
	h.runFor(time.Second)
	w.finishBatch(wire.GroupFailed, w.expectBatch(notice)...)
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch(notice)...)
	w.expectBatch("new#1")
	w.closeMember(group.Left)
	h.startWorker().expectBatch("new#1")
}

func TestInterruptedDrainDelaysTheShardsOfRunningCalls(t *testing.T) {
	const callDuration = 3 * time.Second
	h := newHarness(t, 0, 0)
	drained, isRemoved := h.startWorker(), false
	drained.mayFail = true
	for shard, payload := range []string{"finished", "running", "queued"} {
		h.publish(shard, payload)
	}
	h.runOnGateway(func() { drained.member.Drain(func() { isRemoved = true }) })
	successor := h.startWorker()
	h.runFor(callDuration)
	drained.finishBatch(wire.GroupAcknowledged, drained.received[0])
	h.runOnGateway(h.gateway.Groups.InterruptMembers)
	h.checkEqual("removed after the interruption", isRemoved, true)
	h.runFor(2 * callDuration)
	successor.expectBatch("")
	h.runFor(time.Second)
	successor.expectBatch("queued#1")
	h.runFor(wire.DefaultGroupTimeout - 3*callDuration)
	successor.expectBatch("")
	h.runFor(callDuration)
	successor.expectBatch("running#1")
}
