package producer

import (
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestBusyTopicKeepsItsRateAfterAFailover(t *testing.T) {
	const inFlightCount = 4 * int(failoverWindow)
	h := newHarness(t, Config{})
	h.addPublishes(t, slices.Repeat([]string{"a"}, inFlightCount)...)
	for _, interrupted := range h.takeAttempts() {
		h.answerAttempt(interrupted, wire.StatusRetry)
	}
	h.addPublishes(t, slices.Repeat([]string{"a"}, inFlightCount)...)
	if count := len(h.takeAttempts()); count != 2*inFlightCount {
		t.Errorf("%d attempts in the first round trip, expected %d", count, 2*inFlightCount)
	}
}

func TestSecondInterruptionHalvesABusyTopicsWindow(t *testing.T) {
	const inFlightCount = 4 * int(failoverWindow)
	h := newHarness(t, Config{})
	h.addPublishes(t, slices.Repeat([]string{"a"}, inFlightCount)...)
	h.answerAttempt(h.takeAttempts()[0], wire.StatusNotLeader)
	var frame wire.Publish
	h.TakeAttempt(h.now, &frame)
	h.answerAttempt(attempt{PublishHeader: frame.PublishHeader, number: frame.Attempt}, wire.StatusRetry)
	h.now += maxRetryDelay
	if count := len(h.takeAttempts()); count != inFlightCount {
		t.Errorf("%d attempts after the backoff, expected %d", count, inFlightCount)
	}
}

func TestBacklogFollowsTheFirstAcknowledgmentAfterAnElection(t *testing.T) {
	const backlogCount, rejectionCount = 50, 10
	h := newHarness(t, Config{})
	h.addPublishes(t, "a")
	for range rejectionCount {
		h.answerAttempt(h.takeAttempts()[0], wire.StatusNotLeader)
		h.now += maxRetryDelay
	}
	h.addPublishes(t, slices.Repeat([]string{"a"}, backlogCount)...)
	h.answerAttempt(h.takeAttempts()[0], wire.StatusAcknowledged)
	if count := len(h.takeAttempts()); count != backlogCount {
		t.Errorf("%d attempts in the second round trip, expected %d", count, backlogCount)
	}
}
