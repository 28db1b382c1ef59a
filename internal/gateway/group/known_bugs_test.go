package group_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestValidMessageOutlastsALongOutage(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	isAvailable, handledCount := false, 0
	w.isValid = func(string) bool {
		if isAvailable {
			handledCount++
		}
		return isAvailable
	}
	h.publish(0, "valid")
	h.runFor(3 * time.Minute)
	isAvailable = true
	h.runFor(5 * time.Second)
	h.checkEqual("handled messages and dead letters", handledCount+len(reader.received), 1)
	knownbug.Expect(t, "K6", handledCount == 0, "the dead letters are %v", reader.received)

	_, err := h.redeliverDeadLetters()
	h.checkEqual("handled messages and error after a redelivery", []any{handledCount, err}, "[1 <nil>]")
}

// MQTT 5, 4.8.2, discards the backlog, which would lose the messages of every deploy.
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
