package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
)

// After a call of 2.4 s, a retention of 5 s has no time for another and for the dead letter.
func TestSilenceOfACrashedWorkerIsNoPartOfItsCall(t *testing.T) {
	const retention, crashDelay = 5 * time.Second, 2400 * time.Millisecond
	for silence, expected := range map[time.Duration]string{0: "", 1400 * time.Millisecond: "valid#2"} {
		t.Run(fmt.Sprint("silence of ", silence), func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			h.publishWithTimestamp(findTopic(0), "valid")
			w.expectBatch("valid#1")
			h.runFor(crashDelay - settleDuration)
			h.process.Call(func() {
				w.silence = silence
				w.member.Close(group.Failed, nil)
			})
			w = h.joinTopicWorker(2)
			h.runFor(settleDuration)
			w.expectBatch(expected)
			h.checkEqual("has a dead letter", h.countStoredDeadLetters() > 0, expected == "")
		})
	}
}
