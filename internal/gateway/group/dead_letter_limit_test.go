package group_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const limitRetention, limitTopicCount = time.Minute, 3

// failAtTheLimitOfDeadLetters publishes a large failing message and then successors on each of limitTopicCount topics.
// The worker handles only small messages and notices, and the returned list has those that it has got.
func failAtTheLimitOfDeadLetters(t *testing.T, successors ...string) (w *worker, handled *[]string) {
	// This memory has room for ten dead letters of that size.
	const limitBytes, payloadBytes, storedCount = 50 << 20, wire.MaxPayloadBytes / 2, 10
	h := newHarnessWithMemoryLimit(t, limitRetention, 0, limitBytes)
	w, handled = h.startWorker(), new([]string)
	w.fillShardWithDeadLetters(storedCount, payloadBytes)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), storedCount)
	w.isValid = func(payload string) bool {
		if payload != "valid" && len(payload) < payloadBytes {
			*handled = append(*handled, w.received[len(w.received)-1].String())
		}
		return len(payload) < payloadBytes
	}
	topics := findTopics(0, storedCount+limitTopicCount)[storedCount:]
	for _, topic := range topics {
		h.publishWithTimestamp(topic, string(make([]byte, payloadBytes)))
	}
	// A successor that was delivered before the first failure would be repeated.
	h.runFor(50 * time.Millisecond)
	for _, topic := range topics {
		h.publishWithTimestamp(topic, successors...)
	}
	return w, handled
}

// runWithSuccesses gives the group its evidence that the member works.
func (w *worker) runWithSuccesses(duration time.Duration) {
	for range duration / time.Second {
		w.publish(1, "valid")
		w.runFor(time.Second)
		w.takeBatch()
	}
}

func TestMessageBehindAFailingOneOutlastsTheLimitOfDeadLetters(t *testing.T) {
	w, handled := failAtTheLimitOfDeadLetters(t, "behind")
	w.runWithSuccesses(3 * limitRetention / 4)
	w.checkEqual("deliveries while an operator can make room", fmt.Sprint(*handled), "[]")
	w.runWithSuccesses(limitRetention / 4)
	deliveries := slices.Clone(*handled)
	w.runWithSuccesses(limitRetention)
	w.checkEqual("deliveries after the expiry", fmt.Sprint((*handled)[len(deliveries):]), "[]")
	if len(deliveries) == 0 || deliveries[0] != "expired[0]" {
		t.Fatalf("deliveries = %v, expected a notice first", deliveries)
	}
	messages := slices.DeleteFunc(deliveries, func(delivery string) bool { return delivery == "expired[0]" })
	w.checkEqual("messages", fmt.Sprint(messages), fmt.Sprint(slices.Repeat([]string{"behind#1"}, limitTopicCount)))
}

func TestMessageBehindAFailingOneOutlastsTheLimitInAQuietGroup(t *testing.T) {
	w, handled := failAtTheLimitOfDeadLetters(t, "behind")
	w.runWithSuccesses(3 * time.Second)
	w.runFor(3 * limitRetention / 2)
	messages := slices.DeleteFunc(*handled, func(delivery string) bool { return delivery == "expired[0]" })
	w.checkEqual("messages", fmt.Sprint(messages), fmt.Sprint(slices.Repeat([]string{"behind#1"}, limitTopicCount)))
}

func TestFailingMessageWithoutASuccessorWaitsForRoomUntilItExpires(t *testing.T) {
	w, handled := failAtTheLimitOfDeadLetters(t)
	w.runWithSuccesses(limitRetention - 3*time.Second)
	_, err := w.discardDeadLetters()
	w.checkEqual("error", err, nil)
	w.runWithSuccesses(limitRetention)
	w.checkEqual("notices", fmt.Sprint(*handled), "[]")
	w.checkEqual("dead letters", w.countStoredDeadLetters(), limitTopicCount)
}

func TestMessageBehindADeadLetterOutlastsARefusedNotification(t *testing.T) {
	h := newHarness(t, limitRetention, 0)
	w := h.startFailingWorker()
	h.publishWithTimestamp(findTopic(0), "poison")
	h.runFor(50 * time.Millisecond)
	h.publishWithTimestamp(findTopic(0), "behind")
	handledCount := 0
	w.isValid = func(payload string) bool {
		if payload == "behind" {
			handledCount++
		}
		return payload != "poison"
	}
	// Without successes, the message is not given up yet. The quota of its notification is then full until it expires.
	h.runFor(limitRetention / 4)
	for payloadBytes := topicQuotaBytes / 8; payloadBytes > 0; payloadBytes /= 8 {
		for range 9 {
			h.publishContents("dead-letter/work/"+findTopic(0), wire.Content{Payload: make([]byte, payloadBytes)})
		}
	}
	w.runWithSuccesses(2 * limitRetention)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
	h.checkEqual("deliveries of the successor", handledCount, 1)
}

func TestRefusedDeadLetterIsRepeatedAtTheLongestBackoff(t *testing.T) {
	const duration, maxBackoff = 10 * time.Second, 2 * time.Second
	w, _ := failAtTheLimitOfDeadLetters(t)
	w.runWithSuccesses(duration)
	w.runFor(duration)
	if count, maxCount := len(w.received), limitTopicCount*int(duration/maxBackoff); count == 0 || count > maxCount {
		t.Errorf("%d attempts in %s, expected 1 to %d", count, duration, maxCount)
	}
}

func TestMessageBehindAFailingOneOutlastsTheLimitIfAllTopicsAreBlocked(t *testing.T) {
	w, handled := failAtTheLimitOfDeadLetters(t, "behind")
	w.runFor(limitRetention - 7*time.Second)
	w.checkEqual("deliveries while an outage could end", fmt.Sprint(*handled), "[]")
	w.runFor(limitRetention)
	messages := slices.DeleteFunc(*handled, func(delivery string) bool { return delivery == "expired[0]" })
	w.checkEqual("messages", fmt.Sprint(messages), fmt.Sprint(slices.Repeat([]string{"behind#1"}, limitTopicCount)))
}
