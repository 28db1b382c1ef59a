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
