package group_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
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
	for _, hasLeft := range []bool{true, false} {
		t.Run(fmt.Sprint("the member has left ", hasLeft), func(t *testing.T) {
			h := newHarness(t, vacancyRetention, 0)
			other := h.addGateway()
			w := other.joinTopicWorker(1)
			w.failMessage(findTopic(0))
			if h.runFor(time.Second); hasLeft {
				w.closeMember(group.Left)
			}
			other.process.Kill()
			h.runFor(vacancyRetention * 3 / 4)
			h.checkEqual("dead letters while a worker could return", h.countStoredDeadLetters(), 0)
			// This gateway knows by now when the message is due.
			h.process.Kill()
			h.config.Self.ID += 10
			h.startNode()
			h.runFor(2 * vacancyRetention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
			w = h.joinTopicWorker(2)
			h.runFor(time.Second)
			w.expectBatch("")
		})
	}
}

// countDeadLettersAfterKill kills the gateway of a group's only member, leadTime before a failed message expires.
func countDeadLettersAfterKill(t *testing.T, retention, leadTime time.Duration) int {
	h := newHarness(t, retention, 0)
	other := h.addGateway()
	w := other.joinTopicWorker(1)
	w.publishWithTimestamp(findTopic(0), "failing")
	expiresAt := h.world.GetUnixMicro() + retention.Microseconds()
	w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
	h.runFor(time.Duration(expiresAt-h.world.GetUnixMicro())*time.Microsecond - leadTime)
	other.process.Kill()
	h.runFor(2 * retention)
	return h.countStoredDeadLetters()
}

func TestFailedMessageWithAShortRetentionOutlastsItsGateway(t *testing.T) {
	for leadTime := time.Second; leadTime < 8*time.Second; leadTime += 250 * time.Millisecond {
		t.Run(leadTime.String(), func(t *testing.T) {
			if count := countDeadLettersAfterKill(t, 20*time.Second, leadTime); count != 1 {
				t.Errorf("a kill %s before the expiry leaves %d dead letters", leadTime, count)
			}
		})
	}
}

func TestFailedMessageWithARetentionOfSecondsOutlastsItsGateway(t *testing.T) {
	const step = 250 * time.Millisecond
	for retention := 4 * time.Second; retention <= 6*time.Second; retention += time.Second {
		for leadTime := step; leadTime < retention-step; leadTime += step {
			t.Run(fmt.Sprint("retention=", retention, "/leadTime=", leadTime), func(t *testing.T) {
				if count := countDeadLettersAfterKill(t, retention, leadTime); count != 1 {
					t.Errorf("%d dead letters, expected 1", count)
				}
			})
		}
	}
}

// The home keeps a placeholder whose leave is lost, so the next check finds a member.
func TestVacancyCheckOutlastsAnOutageOfTheHomeDuringAPlaceholder(t *testing.T) {
	const retention = 5 * time.Minute
	for outage := 2 * time.Second; outage < 24*time.Second; outage += 500 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			for _, topic := range findTopics(0, 2) {
				h.runFor(12 * time.Second)
				w.publishWithTimestamp(topic, "failing")
				w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
			}
			w.closeMember(group.Left)
			hasDeadLetter := func() bool { return h.gateway.Groups.GetStatistics().DeadLetterCount > 0 }
			h.checkEqual("a placeholder has given up a message", h.world.RunUntil(retention, hasDeadLetter), true)
			h.world.Block("gateway", "broker")
			h.runFor(outage)
			h.world.Unblock("gateway", "broker")
			h.runFor(retention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 2)
		})
	}
}

func TestFailedMessagesBeyondTheRoomOfAShardBecomeDeadLettersBeforeTheyExpire(t *testing.T) {
	const topicCount = 4000
	h := newHarness(t, vacancyRetention, 0)
	w := h.startFailingWorker()
	content := wire.Content{UnixMicro: h.world.GetUnixMicro()}
	for topics := range slices.Chunk(findTopics(0, topicCount), 100) {
		h.runOnGateway(func() {
			for _, topic := range topics {
				h.proposePublish(topic, content)
			}
		})
	}
	h.runFor(vacancyRetention / 2)
	w.closeMember(group.Left)
	h.runFor(vacancyRetention)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), topicCount)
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

func TestVacancyCheckContinuesUntilTheShardHasRoomForMoreDeadLetters(t *testing.T) {
	// A shard stores 2,048 dead letters in 20 s, and the margin of this retention is 75 s.
	const retention, topicCount = 10 * time.Minute, 2500
	h := newHarness(t, retention, 0)
	w := h.startFailingWorker()
	content := wire.Content{UnixMicro: h.world.GetUnixMicro()}
	for topics := range slices.Chunk(findTopics(0, topicCount), 100) {
		h.runOnGateway(func() {
			for _, topic := range topics {
				h.proposePublish(topic, content)
			}
		})
	}
	h.runFor(time.Minute)
	w.closeMember(group.Left)
	h.runFor(retention)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), topicCount)
}

func TestVacancyCheckOutlastsAnIsolationOfItsGateway(t *testing.T) {
	const retention, isolationDuration = 100 * time.Second, 7 * time.Second
	// The check is due 20 s before the expiry. The second isolation starts within the placeholder's join.
	for _, startsAtJoin := range []bool{false, true} {
		t.Run(fmt.Sprint("starts at the join ", startsAtJoin), func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			w.failMessage(findTopic(0))
			w.closeMember(group.Left)
			h.runFor(retention - 21*time.Second)
			if startsAtJoin {
				hasMember := func() bool { return h.gateway.Groups.GetStatistics().MemberCount > 0 }
				h.checkEqual("a placeholder has joined", h.world.RunUntil(retention, hasMember), true)
			}
			h.world.Block("gateway", "broker")
			h.runFor(isolationDuration)
			h.world.Unblock("gateway", "broker")
			h.runFor(retention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
		})
	}
}

func TestVacancyCheckFollowsANewRetentionRule(t *testing.T) {
	var rules []wire.RetentionRule
	h := newHarness(t, 0, 0)
	w := h.joinWithRules(&rules)
	h.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
	w.closeMember(group.Left)
	h.runFor(5 * time.Second)
	rules = []wire.RetentionRule{{Filter: findTopic(0), Retention: vacancyRetention}}
	h.runFor(vacancyRetention / 2)
	h.checkDeadLetterCount("while a worker could return", 0)
	h.runFor(vacancyRetention/2 - 10*time.Second)
	h.checkDeadLetterCount("before the expiry", 1)
}

// The member releases its shards at once, but stays in the group until its call ends, after the first expiry.
func TestFailedMessagesBecomeDeadLettersBesideALeavingMember(t *testing.T) {
	h := newHarness(t, vacancyRetention, 0)
	w := h.joinTopicWorker(1)
	for _, topic := range findTopics(0, 2) {
		w.publishWithTimestamp(topic, "failing")
		w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
		h.runFor(vacancyRetention / 4)
	}
	h.publishWithTimestamp(findTopic(1), "slow")
	running := w.expectBatch("slow#1")
	w.runOnGateway(func() { w.member.Drain(nil) })
	h.runFor(vacancyRetention * 3 / 5)
	h.checkEqual("dead letters during the call", h.countStoredDeadLetters() >= 1, true)
	w.finishBatch(wire.GroupAcknowledged, running...)
	h.runFor(vacancyRetention)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 2)
	w = h.joinTopicWorker(2)
	h.runFor(time.Second)
	w.expectBatch("")
}

func TestRestOfAFailedBatchBecomesDeadLettersAfterTheSuccessOfItsFirstPart(t *testing.T) {
	// Before the finalization, only the member's gateway knows of the failure.
	for _, finalizedVersion := range []int{wire.MinPeerProtocolVersion, wire.Version7} {
		t.Run(fmt.Sprint("version ", finalizedVersion), func(t *testing.T) {
			h := newHarness(t, vacancyRetention, finalizedVersion)
			w := h.joinTopicWorker(1)
			w.runOnGateway(func() { w.member.GrantCredit(3, 1) })
			h.publishWithTimestamp(findTopic(0), "a", "b", "c")
			w.finishBatch(wire.GroupFailed, w.expectBatch("a#1 b#1 c#1")...)
			h.runFor(time.Second)
			retries := w.takeBatch()
			w.runOnGateway(func() { w.member.Drain(nil) })
			w.finishBatch(wire.GroupAcknowledged, retries[0])
			w.closeMember(group.Left)
			h.runFor(2 * vacancyRetention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 2)
		})
	}
}
