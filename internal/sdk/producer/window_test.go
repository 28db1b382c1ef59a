package producer

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func (h *harness) addTopics(t *testing.T, topicCount int) {
	for index := range topicCount {
		h.addPublishes(t, fmt.Sprint(index))
	}
}

func (h *harness) expectAttempts(t *testing.T, expectedCount int) []attempt {
	t.Helper()
	attempts := h.takeAttempts()
	if len(attempts) != expectedCount {
		t.Fatalf("%d attempts at %s, expected %d", len(attempts), h.now, expectedCount)
	}
	return attempts
}

func TestEveryEndOfAnAttemptFreesTheWindow(t *testing.T) {
	for name, endAttempt := range map[string]func(h *harness, last attempt){
		"refused":      func(h *harness, last attempt) { h.answerAttempt(last, wire.StatusTopicQuota) },
		"busy":         func(h *harness, last attempt) { h.answerAttempt(last, wire.StatusBusy) },
		"abandoned":    func(h *harness, last attempt) { h.Abandon(h.now, last.Counter, context.Canceled) },
		"disconnected": func(h *harness, _ attempt) { h.HandleDisconnect() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{IsRemote: true})
			h.addTopics(t, 3*minWindowCost)
			endAttempt(h, h.expectAttempts(t, minWindowCost)[minWindowCost-1])
			h.expectAttempts(t, minWindowCost)
		})
	}
}

func TestUnsentPublishIsRefusedAtHalfOfItsTimeout(t *testing.T) {
	h := newHarness(t, Config{IsRemote: true})
	h.addTopics(t, minWindowCost+1)
	h.expectAttempts(t, minWindowCost)
	h.now = h.GetDeadline()
	h.expectAttempts(t, 0)
	if h.now != DefaultTimeout/2 || len(h.outcomes) != 1 || h.outcomes[minWindowCost+1].Kind != Refused {
		t.Errorf("outcomes at %s are %v, expected only the last publish refused at %s", h.now, h.outcomes, DefaultTimeout/2)
	}
}

func TestWindowDelaysOnlyRetriesAfterBusy(t *testing.T) {
	const topicCount = 1000
	h := newHarness(t, Config{})
	h.addTopics(t, topicCount)
	for _, status := range []wire.Status{wire.StatusRetry, wire.StatusBusy} {
		for _, sent := range h.expectAttempts(t, topicCount) {
			h.answerAttempt(sent, status)
		}
	}
	h.now += maxBusyDelay
	// An acknowledgment enlarges the window, which shortens the interval after the next burst.
	for _, windowSize := range []time.Duration{minWindowCost, minWindowCost + 1, minWindowCost + 2} {
		retries := h.expectAttempts(t, 64)
		h.answerAttempt(retries[0], wire.StatusAcknowledged)
		h.expectAttempts(t, 0)
		expected := h.now + windowPeriod*64/windowSize
		if h.now = h.GetDeadline(); h.now != expected {
			t.Fatalf("GetDeadline() = %s, expected %s", h.now, expected)
		}
	}
}

// A limit of 100 retries per second would make these topics wait for 3 and 5 s.
func TestSmallBurstsDelayNoRetryAfterBusy(t *testing.T) {
	for topicCount, maxWait := range map[int]time.Duration{250: time.Second, 500: 2 * time.Second} {
		h, attemptedAt := newHarness(t, Config{}), make(map[uint64]time.Duration)
		h.addTopics(t, topicCount)
		startedAt, attemptCount := h.now, 0
		for ; h.now < startedAt+10*time.Second; h.now = h.GetDeadline() {
			for _, sent := range h.takeAttempts() {
				if previous, found := attemptedAt[sent.Counter]; found && h.now-previous > maxWait {
					t.Fatalf("one of %d topics waited %s, expected at most %s", topicCount, h.now-previous, maxWait)
				}
				attemptedAt[sent.Counter] = h.now
				attemptCount++
				h.answerAttempt(sent, wire.StatusBusy)
			}
		}
		if retryCount := attemptCount - topicCount; retryCount < 9*minWindowCost || retryCount > 11*minWindowCost {
			t.Errorf("%d topics had %d retries in 10 s, expected about %d", topicCount, retryCount, 10*minWindowCost)
		}
	}
}

func TestWriteIntervalHoldsOnlySmallBatches(t *testing.T) {
	const interval = 2 * time.Second
	h := newHarness(t, Config{IsRemote: true})
	h.SetWriteInterval(h.now, interval)
	h.addPublishes(t, "a", "a")
	h.expectAttempts(t, 0)
	if h.now = h.GetDeadline(); h.now < interval/2 || h.now > interval || h.IsAwaitingAnswer() {
		t.Fatalf("the batch is due at %s and IsAwaitingAnswer() = %t, expected the upper half of %s and false", h.now, h.IsAwaitingAnswer(), interval)
	}
	h.expectAttempts(t, 2)
	h.addTopics(t, fullBatchCost)
	h.expectAttempts(t, fullBatchCost)
	h.addPublishes(t, "a")
	h.expectAttempts(t, 0)
	h.SetWriteInterval(h.now, 0)
	h.expectAttempts(t, 1)
}

func TestBatchWaitsOnlyWhileAttemptsAreUnanswered(t *testing.T) {
	const latency = 80 * time.Millisecond
	h := newHarness(t, Config{IsRemote: true})
	for range 2 {
		h.addPublishes(t, "a")
		sent := h.expectAttempts(t, 1)[0]
		h.now += latency
		h.answerAttempt(sent, wire.StatusAcknowledged)
	}
	h.addPublishes(t, "a")
	h.expectAttempts(t, 1)
	h.addPublishes(t, "a", "b")
	h.expectAttempts(t, 0)
	h.now += latency / batchesPerLatency
	if deadline := h.GetDeadline(); deadline != h.now {
		t.Fatalf("GetDeadline() = %s, expected %s", deadline, h.now)
	}
	h.answerAttempt(h.expectAttempts(t, 2)[1], wire.StatusAcknowledged)
	h.addPublishes(t, "c")
	h.expectAttempts(t, 1)
}

func TestLingerSpacesBatchesOnlyWhileAttemptsAreUnanswered(t *testing.T) {
	const linger = 750 * time.Microsecond
	h := newHarness(t, Config{IsRemote: true})
	h.SetLinger(linger)
	for range 2 {
		h.addPublishes(t, "a")
		h.answerAttempt(h.expectAttempts(t, 1)[0], wire.StatusAcknowledged)
	}
	h.addPublishes(t, "a")
	h.expectAttempts(t, 1)
	h.addPublishes(t, "a", "b")
	h.expectAttempts(t, 0)
	h.now += linger
	if deadline := h.GetDeadline(); deadline != h.now {
		t.Fatalf("GetDeadline() = %s, expected %s", deadline, h.now)
	}
	h.expectAttempts(t, 2)

	h.HandleDisconnect()
	h.expectAttempts(t, 3)
	h.addPublishes(t, "c")
	h.expectAttempts(t, 1)
}
