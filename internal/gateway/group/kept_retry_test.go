package group_test

import (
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
