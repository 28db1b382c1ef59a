package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// reportLateFailure fails a call after the end of its join, and returns the worker's next join without advancing the
// time after the report.
func (h *harness) reportLateFailure(retryDelay time.Duration, successors ...string) *topicWorker {
	w := h.joinTopicWorker(1)
	h.process.Call(func() { w.member.GrantCredit(1+len(successors), 4) })
	h.publishWithTimestamp(findTopic(0), append([]string{"failing"}, successors...)...)
	batch := w.takeBatch()
	h.checkEqual("deliveries", len(batch), 1+len(successors))
	message := batch[0]
	call := wire.GroupCall{Shard: message.Shard, Key: wire.ComputeTopicKey(message.Topic)}
	w.closeMember(group.Moved)
	w = h.joinTopicWorker(1, call)
	h.runFor(time.Second)
	h.process.Call(func() {
		w.member.HandleLateFailures(wire.LateFailures(nil).Add(wire.LateFailure{
			Shard: message.Shard, Digest: wire.ComputeMessageDigest(message.Topic, message.Position),
			Attempt: message.Attempt, CallSize: uint32(len(batch)), SuccessorCount: uint32(len(successors)),
			DelayMillis: uint32(retryDelay.Milliseconds()), DurationMillis: 1000, Token: message.Token,
		}))
		w.member.EndCalls([]wire.GroupCall{call})
	})
	return w
}

// The handover delays cover the round trips between the report and the owner's reread of the message.
func TestSecondHandoverKeepsTheRetryDelayOfALateFailure(t *testing.T) {
	const retryDelay, caseCount, delayStep = 20 * time.Second, 20, 250 * time.Microsecond
	for _, reason := range []group.CloseReason{group.Left, group.Moved} {
		for index := range caseCount {
			handoverDelay := time.Duration(index) * delayStep
			t.Run(fmt.Sprint("reason ", reason, " after ", handoverDelay), func(t *testing.T) {
				h := newHarness(t, 0, 0)
				w := h.reportLateFailure(retryDelay)
				h.runFor(handoverDelay)
				w.closeMember(reason)
				w.expectBatch("")
				next := h.joinTopicWorker(2)
				h.runFor(retryDelay - time.Second)
				next.expectBatch("")
				if h.runFor(2 * time.Second); reason == group.Moved {
					h.runFor(time.Second) // A member that has moved keeps its shards for a moment.
				}
				next.expectBatch("failing#2")
			})
		}
	}
}

func TestLateFailureOfABatchCountsForEachMessage(t *testing.T) {
	const retryDelay = 10 * time.Second
	for _, hasHandover := range []bool{false, true} {
		t.Run(fmt.Sprint("hasHandover=", hasHandover), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			w := h.reportLateFailure(retryDelay, "second", "third")
			h.publishWithTimestamp(findTopic(0), "later")
			if h.runFor(time.Second); hasHandover {
				w.closeMember(group.Left)
				w = h.joinTopicWorker(2)
			}
			h.runFor(retryDelay)
			var deliveries []string
			for batch := w.takeBatch(); len(batch) > 0; batch = w.takeBatch() {
				for _, message := range batch {
					deliveries = append(deliveries, message.String())
				}
				w.finishBatch(wire.GroupAcknowledged, batch...)
			}
			h.checkEqual("deliveries", deliveries, "[failing#2 second#2 third#2 later#1]")
		})
	}
}
