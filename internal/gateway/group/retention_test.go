package group_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// joinWithRules returns a member that sees each change of rules.
func (h *harness) joinWithRules(rules *[]wire.RetentionRule) *worker {
	w := &worker{harness: h}
	h.lastID++
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: h.lastID << 32,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			ListRetentionRules: func() []wire.RetentionRule { return *rules },
		})
	})
	h.runFor(time.Second)
	return w
}

func (h *harness) checkDeadLetterCount(when string, expected int) {
	h.Helper()
	h.checkEqual("dead letters "+when, h.gateway.Groups.GetStatistics().DeadLetterCount, expected)
}

func TestChangedRetentionRuleAppliesToFailedMessages(t *testing.T) {
	const retention, retryDelay = 20 * time.Second, time.Minute
	matching := []wire.RetentionRule{{Filter: findTopic(0), Retention: retention}}
	other := []wire.RetentionRule{{Filter: findTopic(1), Retention: retention}}
	for name, test := range map[string]struct {
		before, after   []wire.RetentionRule
		expectedCount   int
		expectedRetries string
	}{
		"set":                   {after: matching, expectedCount: 1},
		"unset":                 {before: matching, expectedRetries: "failing#2"},
		"set for another topic": {after: other, expectedRetries: "failing#2"},
	} {
		for memberName, replacesMember := range map[string]bool{"same member": false, "next member": true} {
			t.Run(name+", "+memberName, func(t *testing.T) {
				h, rules := newHarness(t, 0, 0), test.before
				w := h.joinWithRules(&rules)
				h.publishWithTimestamp(findTopic(0), "failing")
				failedAt := h.world.Now()
				w.requestRetry(w.expectBatch("failing#1")[0], retryDelay)
				if replacesMember {
					w.closeMember(group.Left)
				}
				if rules = test.after; replacesMember {
					w = h.joinWithRules(&rules)
				}
				h.runFor(failedAt + retention/2 - h.world.Now())
				h.checkDeadLetterCount("at half of the retention", 0)
				h.runFor(retention * 4 / 10)
				h.checkDeadLetterCount("near its end", test.expectedCount)
				h.runFor(failedAt + retryDelay - time.Second - h.world.Now())
				w.expectBatch("")
				h.runFor(2 * time.Second)
				w.expectBatch(test.expectedRetries)
			})
		}
	}
}

// fillQueues publishes a backlog that exceeds the member's queues and its credit.
func (w *topicWorker) fillQueues() {
	w.grantCredit(1, 1)
	for shard := 1; shard < shardCount; shard++ {
		for _, topic := range findTopics(shard, 2) {
			w.publishWithTimestamp(topic, slices.Repeat([]string{strings.Repeat("x", 200<<10)}, 2)...)
		}
	}
}

func TestFullQueuesLetNoFailedMessageExpire(t *testing.T) {
	// The failed messages exceed the reserve for retries.
	const retention, topicCount, batchSize, payloadBytes = 30 * time.Second, 20, 3, 30 << 10
	for _, retryDelay := range []time.Duration{5 * time.Second, time.Hour} {
		t.Run(retryDelay.String(), func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			w.grantCredit(batchSize, topicCount)
			startedAt := h.world.Now()
			for _, topic := range findTopics(0, topicCount) {
				h.publishWithTimestamp(topic, slices.Repeat([]string{strings.Repeat("f", payloadBytes)}, batchSize)...)
			}
			batch := w.takeBatch()
			h.checkEqual("first attempts", len(batch), topicCount*batchSize)
			for _, message := range batch {
				w.requestRetry(message, retryDelay)
			}
			w.fillQueues()
			h.runFor(startedAt + retention*2/3 - h.world.Now())
			h.checkDeadLetterCount("at 2/3 of the window", 0)
			h.runFor(retention * 3 / 10)
			h.checkDeadLetterCount("near its end", topicCount*batchSize)
		})
	}
}

func TestRetryIsQueuedBesideAFullBacklog(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinTopicWorker(1)
	h.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], 3*time.Second)
	w.fillQueues()
	bufferedBytes := w.member.CountBufferedBytes()
	h.runFor(4 * time.Second)
	if addedBytes := w.member.CountBufferedBytes() - bufferedBytes; addedBytes <= 0 {
		t.Errorf("the member has queued %d bytes since the end of the delay, expected the retry", addedBytes)
	}
}

func TestExpiredRedeliveryKeepsItsDeadLetter(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startFailingWorker()
	h.causeDeadLetter()
	w.dropsMessages = true
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, []any{1, nil})
	h.runFor(time.Second)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
}

// The worker has started only one of two retries when both are to be given up.
func TestExpiringRetryIsRecalledFromItsWorker(t *testing.T) {
	const retention = 30 * time.Second
	h := newHarness(t, retention, 0)
	w, topics := h.joinTopicWorker(1), findTopics(0, 2)
	h.publishWithTimestamp(topics[0], "running")
	h.publishWithTimestamp(topics[1], "queued")
	for _, message := range w.takeBatch() {
		w.requestRetry(message, retention/2)
	}
	h.runFor(retention * 2 / 3)
	retries := w.expectBatch("running#2 queued#2")
	w.recalledKeys = nil
	h.runFor(retention / 6)
	h.checkEqual("recall", slices.Contains(w.recalledKeys, wire.ComputeTopicKey([]byte(topics[1]))), true)
	w.finishBatch(wire.GroupReturned, retries[1])
	w.finishBatch(wire.GroupAcknowledged, retries[0])
	h.runFor(time.Second)
	h.checkDeadLetterCount("after the results", 1)
	h.publishWithTimestamp(topics[0], "next")
	w.expectBatch("next#1")
}

// setRule gives the broker and the workers of joinWithRules the same rule.
func (h *harness) setRule(rules *[]wire.RetentionRule, retention time.Duration) {
	*rules = []wire.RetentionRule{{Filter: "job/+", Retention: retention}}
	table := h.table
	table.Version, table.RetentionPolicy = 2, wire.RetentionPolicy{Version: 2, Rules: *rules}
	h.brokerProcess.Call(func() { h.broker.ApplyTable(&table) })
}

func TestMessageWithAnOldTimestampUnderARuleIsGivenUpByTheTimeOfItsFirstFailure(t *testing.T) {
	const retention = time.Minute
	var rules []wire.RetentionRule
	h := newHarness(t, 0, 0)
	h.setRule(&rules, retention)
	w := h.joinWithRules(&rules)
	timestamp := h.world.GetUnixMicro() - time.Hour.Microseconds()
	h.publishContents(findTopic(0), wire.Content{UnixMicro: timestamp, Payload: []byte("failing")})
	w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
	h.runFor(retention / 2)
	h.checkDeadLetterCount("at half of the retention", 0)
	h.runFor(retention / 2)
	h.checkDeadLetterCount("at the expiry", 1)
}

func TestFailedMessageBecomesADeadLetterIfItsGatewayLearnsOfARuleLate(t *testing.T) {
	var rules []wire.RetentionRule
	h := newHarness(t, 0, 0)
	w := h.joinWithRules(&rules)
	h.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
	h.runFor(5 * time.Minute)
	var brokerRules []wire.RetentionRule
	h.setRule(&brokerRules, 5*time.Second)
	h.runFor(7 * time.Second)
	rules = brokerRules
	h.runFor(time.Minute)
	count := h.countStoredDeadLetters()
	knownbug.Expect(t, "GRP7-6d", count == 0, "%d dead letters", count)
}

// The oldest stored messages are slightly older than the window, and each would block the next until that is too.
func TestMessagesThatFailAtTheEdgeOfTheWindowBecomeDeadLetters(t *testing.T) {
	const retention, interval = time.Minute, 500 * time.Millisecond
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	publishFor := func(duration time.Duration) {
		for range duration / interval {
			h.publishWithTimestamp(findTopic(0), "failing")
			h.runFor(interval - settleDuration)
		}
	}
	publishFor(retention * 6 / 5)
	w := h.startWorker()
	w.isValid = func(payload string) bool { return payload == "" }
	for _, message := range w.takeBatch() {
		outcome := wire.GroupFailed
		if message.Gap != wire.GapNone {
			outcome = wire.GroupAcknowledged
		}
		w.finishBatch(outcome, message)
	}
	publishFor(2 * retention)
	// These are the messages of one window before the worker's return, and of one after it.
	if count, expected := h.countStoredDeadLetters(), int(2*retention/interval); count < expected {
		t.Errorf("%d dead letters, expected at least %d", count, expected)
	}
}
