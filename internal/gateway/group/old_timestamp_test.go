package group_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A timestamp also counts the outages of its shard, and the error of its gateway's wall clock.
func TestOldTimestampDoesNotDecideWhenAFailedMessageIsGivenUp(t *testing.T) {
	const retention = 30 * time.Second
	for _, extraAge := range []time.Duration{retention / 2, 2 * retention} {
		t.Run(extraAge.String(), func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			unixMicro := h.process.Clock.UnixMicro - extraAge.Microseconds()
			h.publishContents(findTopic(0), wire.Content{UnixMicro: unixMicro, Payload: []byte("failing")})
			w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
			h.runFor(retention * 2 / 3)
			h.checkEqual("dead letters at 2/3 of the window", h.countStoredDeadLetters(), 0)
			h.runFor(retention / 4)
			h.checkEqual("dead letters near its end", h.countStoredDeadLetters(), 1)
			h.runFor(retention)
			w.expectBatch("")
		})
	}
}
