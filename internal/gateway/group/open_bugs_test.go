package group_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestMessageBehindAFailingOneOutlastsTheLimitOfDeadLetters(t *testing.T) {
	// This memory has room for ten dead letters of that size.
	const retention, limitBytes, payloadBytes, failingCount = time.Minute, 50 << 20, wire.MaxPayloadBytes / 2, 11
	h := newHarnessWithMemoryLimit(t, retention, 0, limitBytes)
	w := h.startWorker()
	w.fillShardWithDeadLetters(failingCount, payloadBytes)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), failingCount-1)
	isHandled := false
	w.isValid = func(payload string) bool {
		isHandled = isHandled || payload == "behind"
		return payload == "behind"
	}
	h.publishContents(findTopics(0, failingCount)[failingCount-1], wire.Content{Payload: []byte("behind")})
	h.runFor(3 * retention / 2)
	_, err := h.discardDeadLetters()
	h.checkEqual("error", err, nil)
	h.runFor(retention / 2)
	knownbug.Expect(t, "UNL-5b", !isHandled, "isHandled=%t after over a window at the limit and a discard", isHandled)
}
