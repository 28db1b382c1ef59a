package producer

import (
	"context"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetryIsNotAnsweredByAnAbandonedAttempt(t *testing.T) {
	for _, lateStatus := range []wire.Status{wire.StatusUnavailable, wire.StatusRetry} {
		h := newHarness(t, Config{IsRemote: true})
		h.addPublishes(t, "a")
		abandoned := h.takeAttempts()[0]
		h.Abandon(h.now, abandoned.Counter, context.Canceled)
		retry := h.outcomes[abandoned.Counter].Request
		delete(h.outcomes, abandoned.Counter)
		if _, err := h.Add(h.now, &retry); err != nil {
			t.Fatal(err)
		}
		repeated := h.takeAttempts()[0]
		h.answerAttempt(abandoned, lateStatus)
		h.answerAttempt(repeated, wire.StatusAcknowledged)
		if outcome, found := h.outcomes[abandoned.Counter]; !found || outcome.Kind != Acknowledged {
			t.Errorf("after a late %q: outcome = %+v (found=%t), expected an acknowledgment", lateStatus, outcome, found)
		}
	}
}
