package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLateAcknowledgmentOfABatchSkipsNoOtherTopic(t *testing.T) {
	for shard := range shardCount {
		t.Run(fmt.Sprint(shard), func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(shard, 2)
			first := h.joinTopicWorker(1)
			first.grantCredit(10, 1)
			h.publishTo(topics[1], "b0")
			first.requestRetry(first.takeBatch()[0], 10*time.Second)
			h.publishTo(topics[0], "a1")
			h.publishTo(topics[1], "b1")
			h.publishTo(topics[0], "a2")
			batch := first.expectBatch("a1#1 a2#1")
			first.closeMember(group.Moved)
			report := wire.GroupLateAcknowledgment{Shard: wire.ShardID(shard), Token: batch[0].Token}
			for _, message := range batch {
				report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
			}
			// As leavesAfterJoin does.
			call := wire.GroupCall{Shard: wire.ShardID(shard), Key: wire.ComputeTopicKey([]byte(topics[0]))}
			first = h.joinTopicWorker(1, call)
			h.runOnGateway(func() { first.member.HandleLateAcknowledgment(&report); first.member.Close(group.Left, nil) })
			// Two workers start together.
			var workers []*topicWorker
			h.runOnGateway(func() {
				for client := range uint64(2) {
					w := &topicWorker{worker: &worker{harness: h}, tenures: make(map[wire.ShardID]wire.Position)}
					w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
						Filter: "job/+", Name: "work", Principal: "service", Client: 2 + client, TopicWorker: w,
						Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
					})
					w.member.GrantCredit(10, 1)
					workers = append(workers, w)
				}
			})
			h.runFor(15 * time.Second)
			handled := slices.Concat(workers[0].acknowledgeAll(), workers[1].acknowledgeAll())
			if !slices.Equal(handled, []string{"b0", "b1"}) {
				t.Errorf("shard %d: handled = %v, expected [b0 b1]", shard, handled)
			}
		})
	}
}

// startCallsAndKillGateway returns a delivery of each payload, of which the coordinator knows nothing.
func (h *harness) startCallsAndKillGateway(topic string, payloads ...string) []receivedMessage {
	killed := h.addGateway()
	w := killed.joinTopicWorker(1)
	w.grantCredit(len(payloads), 1)
	h.publishTo(topic, payloads...)
	h.checkEqual("deliveries", len(w.received), len(payloads))
	killed.process.Kill()
	return w.takeBatch()
}

// The worker reports a call while its topic waits for another. The shard delivers a second topic, and then moves.
func TestLateAcknowledgmentOutlastsAMoveAfterAnotherDelivery(t *testing.T) {
	for name, reason := range map[string]group.CloseReason{"leave": group.Left, "reconnect": group.Moved} {
		t.Run(name, func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(0, 2)
			batch := h.startCallsAndKillGateway(topics[0], "handled")
			w := h.joinTopicWorker(1, wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)})
			w.reportLateBatch(batch)
			h.publishTo(topics[1], "other")
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("other#1")...)
			h.runFor(time.Second)
			w.closeMember(reason)
			w = h.joinTopicWorker(1)
			h.publishTo(topics[0], "next")
			h.runFor(time.Second)
			w.expectBatch("next#1")
		})
	}
}

// A worker that has had "a" again must also get "b" again, or the topic would end with an older message.
func TestLateAcknowledgmentPassesNoMessageAfterARepeatedOneOfAnEarlierOwner(t *testing.T) {
	h := newHarness(t, 0, 0)
	batch := h.startCallsAndKillGateway(findTopic(0), "a", "b")
	call := wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)}
	w := h.joinTopicWorker(1, call)
	w.reportLateBatch(batch[1:])
	h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("a#1 b#1")[0])
	w.closeMember(group.Left)
	h.joinTopicWorker(2).expectBatch("b#1")
}

// The first report names a message that the cursor has passed, so its digest stays unread.
func TestLateAcknowledgmentAppliesAfterAnEarlierOneAndADelivery(t *testing.T) {
	h, topic := newHarness(t, 0, 0), findTopic(0)
	w := h.joinTopicWorker(1)
	h.publishTo(topic, "first")
	batch := w.takeBatch()
	w.finishBatch(wire.GroupAcknowledged, batch...)
	w.reportLateBatch(batch)
	h.publishTo(topic, "second")
	batch = w.expectBatch("second#1")
	w.requestRetry(batch[0], time.Second)
	w.reportLateBatch(batch)
	h.publishTo(topic, "third")
	h.runFor(2 * time.Second)
	w.expectBatch("third#1")
}

func TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice(t *testing.T) {
	const retention = 10 * time.Second
	h := newHarness(t, retention, 0)
	batch := h.startCallsAndKillGateway(findTopic(0), "handled")
	h.runFor(2 * retention)
	call := wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)}
	w := h.joinTopicWorker(1, call)
	w.reportLateBatch(batch)
	h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	h.runFor(time.Second)
	w.expectBatch("")
}

// Each case adds a real loss to the history of RTY-3. The worker's report is the same.
func TestLateAcknowledgmentHidesNoOtherExpiredMessage(t *testing.T) {
	const retention = 10 * time.Second
	topics := findTopics(0, 2)
	for name, published := range map[string]struct {
		topics       []string
		handledIndex int
	}{
		"earlier message of another topic": {[]string{topics[1], topics[0]}, 1},
		"later message of another topic":   {[]string{topics[0], topics[1]}, 0},
		"later message of the same topic":  {[]string{topics[0], topics[0]}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, retention, 0)
			killed := h.addGateway()
			w := killed.joinTopicWorker(1)
			w.grantCredit(2, 2)
			for _, topic := range published.topics {
				h.publishTo(topic, "job")
			}
			handled := w.expectBatch("job#1 job#1")[published.handledIndex]
			killed.process.Kill()
			h.runFor(2 * retention)
			call := wire.GroupCall{Key: wire.ComputeTopicKey(handled.Topic)}
			w = h.joinTopicWorker(1, call)
			w.reportLateBatch([]receivedMessage{handled})
			h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
			h.runFor(time.Second)
			w.expectBatch("expired[0]")
		})
	}
}

// The worker dies with its gateway, so nobody knows whether its call has succeeded.
func TestExpiredMessageWithAnUnknownResultGivesANotice(t *testing.T) {
	const retention = 10 * time.Second
	h := newHarness(t, retention, 0)
	h.startCallsAndKillGateway(findTopic(0), "unknown")
	h.runFor(2 * retention)
	w := h.joinTopicWorker(2)
	// The group's clock has stood still without a member, so the dead one times out only now.
	h.runFor(3 * time.Second)
	w.expectBatch("expired[0]")
}

// The gateway dies during a call on "handled", and the worker joins again at once. The call ends after its message
// has been removed.
func TestLateAcknowledgmentOfALongCallDecidesTheNotice(t *testing.T) {
	const retention = 10 * time.Second
	for _, test := range []struct {
		name string
		// joinDelay precedes the next join, and endDelay follows it. Above 2 * retention, the topic is forgotten.
		joinDelay, endDelay time.Duration
		hasSucceeded        bool
		expected            string
	}{
		{"expires after the join", 0, retention + 2*time.Second, true, "next#1"},
		{"expires before the join", retention + 2*time.Second, time.Second, true, "next#1"},
		{"forgotten after the join", 0, 3 * retention, true, "next#1"},
		{"forgotten before the join", 3 * retention, time.Second, true, "next#1"},
		{"fails after the join", 0, retention + 2*time.Second, false, "expired[0]"},
		{"fails after an expiry before the join", retention + 2*time.Second, time.Second, false, "expired[0]"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, topics := newHarness(t, retention, 0), findTopics(0, 2)
			batch := h.startCallsAndKillGateway(topics[0], "handled")
			h.runFor(test.joinDelay)
			call := wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)}
			w := h.joinTopicWorker(1, call)
			h.publishTo(topics[1], "other")
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("other#1")...)
			h.runFor(test.endDelay)
			h.publishTo(topics[0], "next")
			w.expectBatch("")
			if test.hasSucceeded {
				w.reportLateBatch(batch)
			}
			h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
			h.runFor(time.Second)
			w.expectBatch(test.expected)
		})
	}
}

// The shard forgets more topics than it can list. The earliest of them has the unhandled message.
func TestLateAcknowledgmentHidesNoMessageOfAnUnlistedTopic(t *testing.T) {
	const retention = 10 * time.Second
	h, topics := newHarness(t, retention, 0), findTopics(0, 2)
	killed := h.addGateway()
	w := killed.joinTopicWorker(1)
	w.grantCredit(2, 2)
	h.publishTo(topics[1], "lost")
	for number, count := 0, 0; count < 200; number++ {
		if topic := fmt.Sprint("other/", number); wire.HashToShard([]byte(topic), shardCount) == 0 {
			h.publishTo(topic, "")
			count++
		}
	}
	h.publishTo(topics[0], "handled")
	handled := w.expectBatch("lost#1 handled#1")[1]
	killed.process.Kill()
	h.runFor(3 * retention)
	call := wire.GroupCall{Key: wire.ComputeTopicKey(handled.Topic)}
	w = h.joinTopicWorker(1, call)
	w.reportLateBatch([]receivedMessage{handled})
	h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	h.runFor(time.Second)
	w.expectBatch("expired[0]")
}

// The shard's stream has a purged message, a stored one, and another purged one. The worker joins while the broker is
// still erasing earlier messages, so a reread of the first gap does not find the second.
func TestLateAcknowledgmentDecidesTheNoticeOfAPurgeBehindAStoredMessage(t *testing.T) {
	for expected, hasSucceeded := range map[string]bool{"": true, "purged[0]": false} {
		t.Run(fmt.Sprint("hasSucceeded=", hasSucceeded), func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(0, 3)
			// Passing these takes the erasure about 100 ms.
			for number, count := 0, 0; count < 100; number++ {
				if topic := fmt.Sprint("other/", number); wire.HashToShard([]byte(topic), shardCount) == 0 {
					h.publishTo(topic, make([]string, 2000)...)
					count++
				}
			}
			killed := h.addGateway()
			w := killed.joinTopicWorker(1)
			w.grantCredit(3, 3)
			h.publishTo(topics[1], "stored")
			h.runFor(time.Second)
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("stored#1")...)
			h.runFor(time.Second)
			h.publishTo(topics[0], "first")
			h.publishTo(topics[1], strings.Repeat("x", 10_000))
			h.publishTo(topics[2], "last")
			batch := w.takeBatch()
			killed.process.Kill()
			h.purge(0, topics[0], topics[2])
			w = h.joinTopicWorker(1, wire.GroupCall{Key: wire.WholeShardKey})
			if w.reportLateBatch(batch[:2]); hasSucceeded {
				w.reportLateBatch(batch[2:])
			}
			h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{{Key: wire.WholeShardKey}}) })
			h.runFor(time.Second)
			w.expectBatch(expected)
		})
	}
}

func TestLateAcknowledgmentsOfManyTopicsDecideTheNotice(t *testing.T) {
	const topicCount = 300
	for expected, reportedCount := range map[string]int{"": topicCount, "purged[0]": topicCount - 1} {
		t.Run(fmt.Sprint(reportedCount), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			killed := h.addGateway()
			w := killed.joinTopicWorker(1)
			w.grantCredit(1, topicCount)
			for _, topic := range findTopics(0, topicCount) {
				h.publishTo(topic, "job")
			}
			batch, wholeShard := w.takeBatch(), wire.GroupCall{Key: wire.WholeShardKey}
			killed.process.Kill()
			h.purge(0, "job/+")
			w = h.joinTopicWorker(1, wholeShard)
			w.reportLateBatch(batch[:reportedCount])
			h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{wholeShard}) })
			h.runFor(time.Second)
			w.expectBatch(expected)
		})
	}
}

func TestResultsAreConfirmedOnlyOnceTheyAreStored(t *testing.T) {
	h := newHarness(t, 0, 0)
	killed := h.addGateway()
	w := killed.joinTopicWorker(1)
	h.publishTo(findTopic(0), "handled")
	batch := w.expectBatch("handled#1")
	killed.process.Call(func() { w.sendResults(wire.GroupAcknowledged, batch...) })
	h.checkEqual("confirmed frames", w.storedFrameCount, 0)
	for range time.Second / time.Millisecond {
		if h.runFor(time.Millisecond); w.storedFrameCount > 0 {
			break
		}
	}
	h.checkEqual("confirmed frames", w.storedFrameCount, 1)
	killed.process.Kill()
	w = h.joinTopicWorker(1)
	h.runFor(time.Second)
	w.expectBatch("")
}

// The same inputs follow a call that has succeeded, if its worker reports nothing.
func TestUnreportedSuccessOfAnExpiredMessageGivesNoNotice(t *testing.T) {
	const retention = 10 * time.Second
	h := newHarness(t, retention, 0)
	killed := h.addGateway()
	w := killed.joinTopicWorker(1)
	h.publishTo(findTopic(0), "handled")
	batch := w.expectBatch("handled#1")
	h.runFor(2 * retention)
	killed.process.Call(func() { w.sendResults(wire.GroupAcknowledged, batch...) })
	killed.process.Kill()
	w = h.joinTopicWorker(2)
	h.runFor(3 * time.Second)
	deliveries := fmt.Sprint(w.takeBatch())
	knownbug.Expect(t, "RTY-3b", deliveries == "[expired[0]]", "the deliveries are %s", deliveries)
}

func TestConfirmedLateAcknowledgmentSurvivesASecondGatewayFailure(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	first, second := h.addGateway(), h.addGateway()
	w := first.joinTopicWorker(1)
	h.publishTo(topics[0], "handled")
	batch := w.expectBatch("handled#1")
	first.process.Kill()

	// The topic stays in a call, so the second gateway does not pass its message.
	call := wire.GroupCall{Key: wire.ComputeTopicKey([]byte(topics[0]))}
	w = second.joinTopicWorker(1, call)
	w.reportLateBatch(batch)
	h.publishTo(topics[1], "other")
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("other#1")...)
	h.runFor(time.Second)
	h.checkEqual("confirmed frames", w.storedFrameCount, 2)
	second.process.Kill()

	w = h.joinTopicWorker(1)
	h.runFor(time.Second)
	w.expectBatch("")
}

// The first report lacks "a", as it does once the worker has more successes than the SDK keeps.
func TestTopicEndsWithItsNewestMessageAfterTwoIncompleteReports(t *testing.T) {
	h := newHarness(t, 0, 0)
	batch := h.startCallsAndKillGateway(findTopic(0), "a", "b")
	call := wire.GroupCall{Key: wire.ComputeTopicKey(batch[0].Topic)}
	second := h.addGateway()
	w := second.joinTopicWorker(1, call)
	w.reportLateBatch(batch[1:])
	h.runFor(time.Second)
	second.process.Call(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	h.world.RunUntil(time.Second, func() bool { return len(w.received) > 0 })
	repeated := w.takeBatch()
	h.checkEqual("the second gateway's deliveries", fmt.Sprint(repeated), "[a#1 b#1]")
	second.process.Kill()

	// The worker has handled "a" again, so "b" must follow.
	w = h.joinTopicWorker(1, call)
	w.reportLateBatch(repeated[:1])
	h.runOnGateway(func() { w.member.EndCalls([]wire.GroupCall{call}) })
	h.runFor(time.Second)
	w.expectBatch("b#1")
}
