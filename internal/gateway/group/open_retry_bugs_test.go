package group_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
