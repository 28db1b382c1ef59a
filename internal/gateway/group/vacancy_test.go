package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

const vacancyRetention = time.Minute

func (w *topicWorker) failMessage(topic string) {
	w.publishWithTimestamp(topic, "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], vacancyRetention/2)
}

func TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter(t *testing.T) {
	for _, reason := range []group.CloseReason{group.Left, group.Failed, group.Moved} {
		t.Run(fmt.Sprint("reason ", reason), func(t *testing.T) {
			h := newHarness(t, vacancyRetention, 0)
			w := h.joinTopicWorker(1)
			for _, topic := range findTopics(0, 2) {
				h.runFor(vacancyRetention / 4)
				w.failMessage(topic)
			}
			w.closeMember(reason)
			h.runFor(vacancyRetention / 2)
			h.checkEqual("dead letters while a worker could return", h.countStoredDeadLetters(), 0)
			h.runFor(2 * vacancyRetention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 2)
			h.checkEqual("members", h.gateway.Groups.GetStatistics().MemberCount, 0)
			w = h.joinTopicWorker(2)
			h.runFor(time.Second)
			w.expectBatch("")
		})
	}
}

func TestFailedBatchOfAGroupWithoutMembersBecomesDeadLetters(t *testing.T) {
	h := newHarness(t, vacancyRetention, 0)
	w := h.joinTopicWorker(1)
	for _, payload := range []string{"first", "second"} {
		h.runFor(vacancyRetention / 4)
		h.publishWithTimestamp(findTopic(0), payload)
	}
	w.expectBatch("first#1 second#1")
	w.closeMember(group.Failed)
	h.runFor(2 * vacancyRetention)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 2)
}

func TestFailedMessageOfAGroupWithoutMembersOutlastsItsGateway(t *testing.T) {
	h := newHarness(t, vacancyRetention, 0)
	other := h.addGateway()
	w := other.joinTopicWorker(1)
	w.failMessage(findTopic(0))
	w.closeMember(group.Left)
	other.process.Kill()
	h.runFor(2 * vacancyRetention)
	count := h.countStoredDeadLetters()
	knownbug.Expect(t, "GRP7-6d", count == 0, "%d dead letters", count)
}

func TestGroupWithoutMembersEndsItsChecksOnceAFailedMessageIsGone(t *testing.T) {
	// This memory has room for ten dead letters of that size.
	const limitBytes, payloadBytes, storedCount = 50 << 20, wire.MaxPayloadBytes / 2, 10
	h := newHarnessWithMemoryLimit(t, vacancyRetention, 0, limitBytes)
	w := h.startWorker()
	w.fillShardWithDeadLetters(storedCount, payloadBytes)
	h.publishWithTimestamp(findTopics(0, storedCount+1)[storedCount], string(make([]byte, payloadBytes)))
	h.runFor(time.Second)
	w.closeMember(group.Left)
	hasMember := func() bool { return h.gateway.Groups.GetStatistics().MemberCount > 0 }
	h.runFor(time.Second)
	h.checkEqual("a placeholder has joined", h.world.RunUntil(vacancyRetention, hasMember), true)
	h.runFor(vacancyRetention / 2)
	h.checkEqual("one has joined after the expiry", h.world.RunUntil(2*vacancyRetention, hasMember), false)
}

func TestVacancyCheckCreatesNoDeletedGroup(t *testing.T) {
	h := newHarness(t, vacancyRetention, 0)
	w := h.joinTopicWorker(1)
	w.failMessage(findTopic(0))
	w.closeMember(group.Left)
	deleteGroup := func() (outcome error) {
		h.runOnGateway(func() {
			h.gateway.Groups.Delete(group.ComputeID("job/+", "work"), func(err error) { outcome = err })
		})
		h.runFor(2 * vacancyRetention)
		return outcome
	}
	h.checkEqual("error of the first deletion", deleteGroup(), nil)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
	h.checkEqual("error of the second", deleteGroup(), "there is no such group")
}
