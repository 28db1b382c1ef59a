package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetryGivesNoNoticeForHandledMessagesOfOtherTopics(t *testing.T) {
	const retryDelay = 10 * time.Second
	h, topics := newHarness(t, 0, wire.Version6), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	h.publishTo(topics[0], "first")
	w.requestRetry(w.takeBatch()[0], retryDelay)
	h.publishTo(topics[1], "handled")
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("handled#1")...)
	h.publishTo(topics[0], "second")
	h.runOnGateway(func() {
		h.broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte(topics[1])}, func(wire.Status, wire.PurgeResult) {})
	})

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
	knownbug.Expect(t, "RTY-1", len(notices) > 0, "notices = %v, although every message was handled", notices)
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

func TestRunningRetryRereadsOnlyUpToTheNextMessageOfItsTopic(t *testing.T) {
	h, topics := newHarness(t, 0, wire.Version6), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	w.startRetryBeforeHandledMessages(topics)
	delay := w.measureDeliveryDelay(topics[1])
	h.checkEqual(fmt.Sprintf("the other topic's delay of %v is below 2 s", delay), delay < 2*time.Second, true)
}

func TestSuccessfulRetryDelaysNoOtherTopic(t *testing.T) {
	h, topics := newHarness(t, 0, wire.Version6), findTopics(0, 2)
	w := h.joinTopicWorker(1)
	retry := w.startRetryBeforeHandledMessages(topics)
	h.runFor(5 * time.Second)
	w.finishBatch(wire.GroupAcknowledged, retry...)
	delay := w.measureDeliveryDelay(topics[1])
	h.runFor(5 * time.Second)
	h.checkEqual("deliveries", len(w.acknowledgeAll()), 3)
	knownbug.Expect(t, "RTY-2", delay > 2*time.Second, "the other topic's delay is %v", delay)
}
