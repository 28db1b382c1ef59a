package group_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter(t *testing.T) {
	const retention = 30 * time.Second
	h := newHarness(t, retention, 0)
	w := h.joinTopicWorker(1)
	h.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], retention/2)
	w.closeMember(group.Left)
	h.runFor(2 * retention)
	w = h.joinTopicWorker(2)
	h.runFor(time.Second)
	count := h.countStoredDeadLetters()
	knownbug.Expect(t, "GRP7-6b", count == 0, "%d dead letters and the deliveries %v", count, w.received)
	if count == 0 {
		w.expectBatch("expired[0]")
	}
}

// reportLateFailure fails a call after the end of its join, and returns the worker's next join without advancing the
// time after the report.
func (h *harness) reportLateFailure(retryDelay time.Duration) *topicWorker {
	w := h.joinTopicWorker(1)
	h.publishWithTimestamp(findTopic(0), "failing")
	message := w.expectBatch("failing#1")[0]
	call := wire.GroupCall{Shard: message.Shard, Key: wire.ComputeTopicKey(message.Topic)}
	w.closeMember(group.Moved)
	w = h.joinTopicWorker(1, call)
	h.runFor(time.Second)
	h.process.Call(func() {
		w.member.HandleLateFailures(wire.LateFailures(nil).Add(wire.LateFailure{
			Shard: message.Shard, Digest: wire.ComputeMessageDigest(message.Topic, message.Position),
			Attempt: message.Attempt, CallSize: 1, DelayMillis: uint32(retryDelay.Milliseconds()), DurationMillis: 1000,
		}))
		w.member.EndCalls([]wire.GroupCall{call})
	})
	return w
}

// The handover delays cover the round trips between the report and the owner's reread of the message.
func TestSecondHandoverKeepsTheRetryDelayOfALateFailure(t *testing.T) {
	const retryDelay, caseCount, delayStep = 20 * time.Second, 20, 250 * time.Microsecond
	var repetitionCount atomic.Int32
	t.Run("handover delay", func(t *testing.T) {
		for index := range caseCount {
			handoverDelay := time.Duration(index) * delayStep
			t.Run(handoverDelay.String(), func(t *testing.T) {
				h := newHarness(t, 0, 0)
				w := h.reportLateFailure(retryDelay)
				h.runFor(handoverDelay)
				w.closeMember(group.Left)
				w.expectBatch("")
				next := h.joinTopicWorker(2)
				if h.runFor(retryDelay - time.Second); len(next.received) > 0 {
					next.expectBatch("failing#1")
					repetitionCount.Add(1)
					return
				}
				h.runFor(2 * time.Second)
				next.expectBatch("failing#2")
			})
		}
	})
	count := repetitionCount.Load()
	knownbug.Expect(t, "GRP7-1b", count > 0, "%d of %d handovers repeated attempt 1 early", count, caseCount)
}
