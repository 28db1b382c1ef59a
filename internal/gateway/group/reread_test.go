package group_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetryGivesNoNoticeForHandledMessagesOfOtherTopics(t *testing.T) {
	const retryDelay = 10 * time.Second
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	h.publishTo(topics[0], "first")
	w.requestRetry(w.takeBatch()[0], retryDelay)
	h.publishTo(topics[1], "handled")
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("handled#1")...)
	h.publishTo(topics[0], "second")
	h.purgeTopic(topics[1])

	var messages, notices []receivedMessage
	for h.runFor(retryDelay); len(w.received) > 0; h.runFor(time.Second) {
		batch := w.takeBatch()
		for _, delivery := range batch {
			if delivery.Gap == wire.GapNone {
				messages = append(messages, delivery)
			} else {
				notices = append(notices, delivery)
			}
		}
		w.finishBatch(wire.GroupAcknowledged, batch...)
	}
	h.checkEqual("messages", messages, "[first#2 second#1]")
	h.checkEqual("notices", notices, "[]")
}

// startRetryBeforeHandledMessages returns the third attempt on topics[0], whose last message follows 3 MB of
// handled messages of topics[1]. It limits the gateway's input to 1 MB/s, so a reread of those takes 3 s.
func (w *topicWorker) startRetryBeforeHandledMessages(topics []string) []receivedMessage {
	const retryDelay = 10 * time.Second
	w.publishTo(topics[0], "first")
	w.requestRetry(w.takeBatch()[0], time.Millisecond)
	w.requestRetry(w.expectBatch("first#2")[0], retryDelay)
	w.publishTo(topics[0], "second")
	for range 30 {
		w.publishTo(topics[1], listNumbers(10, 10_000)...)
		w.checkEqual("handled messages", len(w.acknowledgeAll()), 10)
	}
	w.publishTo(topics[0], "last")
	w.process.Input.BytesPerSecond = 1_000_000
	w.world.RunUntil(retryDelay, func() bool { return len(w.received) > 0 })
	return w.expectBatch("first#3")
}

// measureDeliveryDelay publishes to topic, and returns the time until the delivery, in steps of settleDuration.
func (w *topicWorker) measureDeliveryDelay(topic string) time.Duration {
	w.publishTo(topic, "probe")
	for delay := settleDuration; delay < time.Minute; delay += settleDuration {
		for _, message := range w.received {
			if string(message.Topic) == topic {
				return delay
			}
		}
		w.runFor(settleDuration)
	}
	w.Fatalf("topic %q has no delivery after one minute", topic)
	return 0
}

func TestRunningRetryDelaysNoOtherTopic(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	w.startRetryBeforeHandledMessages(topics)
	delay := w.measureDeliveryDelay(topics[1])
	h.checkEqual("the other topic's delay", delay, settleDuration)
}

func TestSuccessfulRetryDelaysNoOtherTopic(t *testing.T) {
	h, topics := newHarness(t, 0, 0), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	retry := w.startRetryBeforeHandledMessages(topics)
	h.runFor(5 * time.Second)
	w.finishBatch(wire.GroupAcknowledged, retry...)
	delay := w.measureDeliveryDelay(topics[1])
	h.runFor(5 * time.Second)
	h.checkEqual("deliveries", len(w.acknowledgeAll()), 3)
	h.checkEqual("the other topic's delay", delay, settleDuration)
}

func (h *harness) purgeTopic(topic string) {
	h.runOnGateway(func() {
		h.broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte(topic)}, func(wire.Status, wire.PurgeResult) {})
	})
}

func TestLossOfABlockedTopicGetsItsNoticeBeforeItsNextMessage(t *testing.T) {
	const retryDelay = 10 * time.Second
	for _, handover := range []string{"none", "before the retry", "during the notice"} {
		t.Run("handover "+handover, func(t *testing.T) {
			h, topics := newHarness(t, 0, 0), findTopics(0, 2)
			w := h.joinTopicWorker(1)
			h.publishTo(topics[0], "first")
			w.requestRetry(w.takeBatch()[0], retryDelay)
			h.publishTo(topics[0], "lost")
			h.purgeTopic(topics[0])
			h.publishTo(topics[0], "stored")
			h.publishTo(topics[1], "other")
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("other#1")...)
			if handover == "before the retry" {
				w.closeMember(group.Left)
				w = h.joinTopicWorker(2)
			}
			h.runFor(retryDelay + time.Second)
			notice := w.expectBatch("purged[0]")
			if handover == "during the notice" {
				w.closeMember(group.Left)
				w = h.joinTopicWorker(2)
				h.runFor(time.Second)
				notice = w.expectBatch("purged[0]")
			}
			w.finishBatch(wire.GroupAcknowledged, notice...)
			w.requestRetry(w.expectBatch("stored#1")[0], time.Millisecond)
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("stored#2")...)
			h.runFor(time.Second)
			w.expectBatch("")
		})
	}
}

func TestRereadGivesNoNoticeForExpiredMessagesOfOtherTopics(t *testing.T) {
	const retention = 10 * time.Second
	h, topics := newHarness(t, retention, 0), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	h.publishTo(topics[0], "slow")
	running := w.takeBatch()
	h.publishTo(topics[1], "handled")
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("handled#1")...)
	h.runFor(10 * retention)
	h.publishTo(topics[0], "next")
	batch := w.expectBatch("next#1")
	w.finishBatch(wire.GroupAcknowledged, running...)
	w.requestRetry(batch[0], time.Millisecond)
	h.runFor(time.Second)
	w.expectBatch("next#2")
}

func TestManyBlockedTopicsOfACrowdedShardAreReadInOrder(t *testing.T) {
	const blockedCount, messageCount = 40, 30
	h, topics := newHarness(t, 0, 0), findTopics(0, 400)
	w := h.joinTopicWorker(1)
	for index, topic := range topics {
		if h.publishTo(topic, "first"); index < blockedCount {
			w.requestRetry(w.takeBatch()[0], time.Minute)
		}
		w.acknowledgeAll()
	}
	backlog := listNumbers(messageCount, 2000)
	for part := range slices.Chunk(backlog, 10) {
		for _, topic := range topics[:blockedCount] {
			h.publishTo(topic, part...)
		}
	}
	h.runFor(time.Minute)
	payloads := make(map[string][]string)
	for len(w.received) > 0 {
		batch := w.takeBatch()
		for _, message := range batch {
			payloads[string(message.Topic)] = append(payloads[string(message.Topic)], string(message.content.Payload))
		}
		w.finishBatch(wire.GroupAcknowledged, batch...)
	}
	for _, topic := range topics[:blockedCount] {
		h.checkEqual(fmt.Sprint("messages of ", topic), payloads[topic], append([]string{"first"}, backlog...))
	}
}

// Slow calls make the member drop and reread their topics' queues. A page of a reread can then arrive while the feed is
// blocked, and the queues are no longer quite full.
func TestRereadDuringFullQueuesDoesNotStallTheFeed(t *testing.T) {
	const topicsPerShard, messagesPerTopic = 4, 40
	const expectedCount = 2 * topicsPerShard * messagesPerTopic
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h, random := newHarness(t, 0, 0), rand.New(rand.NewPCG(seed, 0))
			topics := append(findTopics(0, topicsPerShard), findTopics(1, topicsPerShard)...)
			for range messagesPerTopic {
				for _, topic := range topics {
					h.publishTo(topic, listNumbers(1, 30_000)...)
				}
			}
			w, acknowledgedCount := h.joinTopicWorker(1), 0
			h.process.Input.BytesPerSecond = 8_000_000
			for step := 0; step < 3000 && acknowledgedCount < expectedCount; step++ {
				h.runFor(20 * time.Millisecond)
				topic := topics[random.IntN(len(topics))]
				index := slices.IndexFunc(w.received, func(m receivedMessage) bool { return string(m.Topic) == topic })
				if index >= 0 {
					finished := w.received[index]
					w.received = slices.Delete(w.received, index, index+1)
					w.finishBatch(wire.GroupAcknowledged, finished)
					acknowledgedCount++
				}
			}
			if acknowledgedCount != expectedCount {
				t.Errorf("the deliveries end after %d messages, expected %d", acknowledgedCount, expectedCount)
			}
		})
	}
}

// The topic's next message waits for a call, during which the shard forgets that topic and another one.
func TestCallThatOutlastsTheRetentionWindowGivesNoNeedlessNotice(t *testing.T) {
	const retention = 10 * time.Second
	for _, test := range []struct {
		name string
		// Each step is a publish of "next", a move of the shard, or the end of the call.
		steps []string
	}{
		{"move before the publish", []string{"move", "publish", "finish"}},
		{"move after the publish", []string{"publish", "move", "finish"}},
		{"two moves", []string{"move", "publish", "move", "finish"}},
		{"move after a later acknowledgment", []string{"move", "publish", "other", "move", "finish"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h, topics := newHarness(t, retention, 0), findTopics(0, 2)
			caller := h.joinTopicWorker(1)
			caller.grantCredit(1, 1)
			h.publishTo(topics[0], "slow")
			running, owner := caller.takeBatch(), caller
			h.publishTo(topics[1], "handled")
			caller.finishBatch(wire.GroupAcknowledged, caller.expectBatch("handled#1")...)
			h.runFor(10 * retention)
			for _, step := range test.steps {
				switch step {
				case "move":
					h.runOnGateway(func() { owner.member.Drain(nil) })
					owner.finishBatch(wire.GroupReturned, owner.takeBatch()...)
					owner = h.joinTopicWorker(owner.client + 1)
				case "publish":
					h.publishTo(topics[0], "next")
				case "other":
					h.publishTo(topics[1], "other")
					owner.finishBatch(wire.GroupAcknowledged, owner.expectBatch("other#1")...)
				case "finish":
					caller.finishBatch(wire.GroupAcknowledged, running...)
				}
				h.runFor(time.Second)
			}
			owner.expectBatch("next#1")
		})
	}
}

func TestMessageThatExpiresDuringACallGetsItsNotice(t *testing.T) {
	const retention = 10 * time.Second
	h, topic := newHarness(t, retention, 0), findTopic(0)
	caller := h.joinTopicWorker(1)
	h.publishTo(topic, "slow")
	running := caller.takeBatch()
	h.runOnGateway(func() { caller.member.Drain(nil) })
	owner := h.joinTopicWorker(2)
	for _, payload := range []string{"lost", "next"} {
		h.runFor(10 * retention)
		h.publishTo(topic, payload)
	}
	caller.finishBatch(wire.GroupAcknowledged, running...)
	h.runFor(time.Second)
	owner.finishBatch(wire.GroupAcknowledged, owner.expectBatch("expired[0]")...)
	owner.expectBatch("next#1")
}
