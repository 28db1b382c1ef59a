package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetryThatExpiresInAWorkerWithoutRecallBecomesADeadLetter(t *testing.T) {
	for name, test := range map[string]struct {
		endDelivery   func(w *worker, retry receivedMessage)
		expectedCount int
	}{
		"success": {func(w *worker, retry receivedMessage) { w.finishBatch(wire.GroupAcknowledged, retry) }, 0},
		"failure": {func(w *worker, retry receivedMessage) { w.finishBatch(wire.GroupFailed, retry) }, 1},
		"crash":   {func(w *worker, _ receivedMessage) { w.closeMember(group.Failed) }, 1},
		"leave":   {func(w *worker, _ receivedMessage) { w.closeMember(group.Left) }, 1},
	} {
		// The message is still stored after the first wait, so its strand gives it up too.
		for _, wait := range []time.Duration{vacancyRetention - 4*time.Second, 2 * vacancyRetention} {
			t.Run(name+" after "+wait.String(), func(t *testing.T) {
				h := newHarness(t, vacancyRetention, 0)
				reader, w := h.startDeadLetterReader(), &worker{harness: h}
				h.runOnGateway(func() {
					w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
						Filter: "job/+", Name: "work", Principal: "service", Client: 1, LacksRecall: true,
						Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
					})
				})
				h.runFor(300 * time.Millisecond)
				h.publishWithTimestamp(findTopic(0), "failing")
				w.finishBatch(wire.GroupFailed, w.expectBatch("failing#1")...)
				h.runFor(wait)
				test.endDelivery(w, w.expectBatch("failing#2")[0])
				h.runFor(10 * time.Second)
				h.checkEqual("dead letters", h.countStoredDeadLetters(), test.expectedCount)
				h.checkEqual("notifications", len(reader.received), test.expectedCount)
			})
		}
	}
}

// startQueuedRetry returns a worker that lacks a recall, and the retry that it has received.
func (h *harness) startQueuedRetry() (*worker, receivedMessage) {
	w := &worker{harness: h}
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: 1, LacksRecall: true,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	h.runFor(300 * time.Millisecond)
	h.publishWithTimestamp(findTopic(0), "failing")
	w.finishBatch(wire.GroupFailed, w.expectBatch("failing#1")...)
	h.runFor(time.Second)
	return w, w.expectBatch("failing#2")[0]
}

func TestPurgedRetryBecomesNoDeadLetter(t *testing.T) {
	for purgedTopic, expectedCount := range map[string]int{findTopic(0): 0, "job/other": 1} {
		for _, wait := range []time.Duration{vacancyRetention - 5*time.Second, 2 * vacancyRetention} {
			t.Run(purgedTopic+" after "+wait.String(), func(t *testing.T) {
				h := newHarness(t, vacancyRetention, 0)
				reader := h.startDeadLetterReader()
				w, retry := h.startQueuedRetry()
				h.purge(0, purgedTopic)
				h.runFor(wait)
				w.finishBatch(wire.GroupFailed, retry)
				h.runFor(10 * time.Second)
				h.checkEqual("dead letters", h.countStoredDeadLetters(), expectedCount)
				h.checkEqual("notifications", len(reader.received), expectedCount)
			})
		}
	}
}

func TestPurgeThatOvertakesTheDeadLetterOfACopyPreventsItsNotification(t *testing.T) {
	h := newHarness(t, vacancyRetention, 0)
	reader := h.startDeadLetterReader()
	w, retry := h.startQueuedRetry()
	h.runFor(vacancyRetention - 5*time.Second)
	h.world.Block("gateway", "broker")
	h.purge(0, findTopic(0))
	w.finishBatch(wire.GroupFailed, retry)
	h.world.Unblock("gateway", "broker")
	h.runFor(10 * time.Second)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
	h.checkEqual("notifications", len(reader.received), 0)
}

func TestCopyOfAnAcknowledgedMessageBecomesNoDeadLetterOfADeletedGroup(t *testing.T) {
	for isDeleted, expectedCount := range map[bool]int{true: 0, false: 1} {
		t.Run(fmt.Sprint("isDeleted=", isDeleted), func(t *testing.T) {
			h := newHarness(t, vacancyRetention, 0)
			w, retry := h.startQueuedRetry()
			var kept *group.KeptMessage
			h.runOnGateway(func() { kept = w.member.GetKeptMessage(retry.Sequence) })
			w.finishBatch(wire.GroupAcknowledged, retry)
			if w.closeMember(group.Left); isDeleted {
				h.runOnGateway(func() { h.gateway.Groups.Delete(group.ComputeID("job/+", "work"), func(error) {}) })
			}
			h.runFor(10 * time.Second)
			h.runOnGateway(func() { w.member.GiveUpAcknowledged(kept, false) })
			h.runFor(10 * time.Second)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), expectedCount)
		})
	}
}
