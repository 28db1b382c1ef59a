package group_test

import (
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

func TestLateFailureOfABatchCountsForEachMessage(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.reportLateFailure(time.Second, "successor")
	h.runFor(2 * time.Second)
	var deliveries []string
	for range 2 {
		batch := w.takeBatch()
		for _, message := range batch {
			deliveries = append(deliveries, message.String())
		}
		w.finishBatch(wire.GroupAcknowledged, batch...)
	}
	if len(deliveries) != 2 || deliveries[0] != "failing#2" {
		t.Fatalf("deliveries = %v, expected failing#2 and its successor", deliveries)
	}
	knownbug.Expect(t, "GRP7-1c", deliveries[1] == "successor#1", "the deliveries are %v", deliveries)
}
