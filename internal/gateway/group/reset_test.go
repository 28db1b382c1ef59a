package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// These tests check that nothing from before a seek or a deletion affects the group afterwards.

func TestFailureOfACallFromBeforeASeekOrADeletionIsNoAttempt(t *testing.T) {
	resets := map[string]func(*harness) error{
		"seek":     func(h *harness) error { return h.seekGroup(time.Hour) },
		"deletion": (*harness).deleteGroup,
	}
	for name, resetGroup := range resets {
		for _, version := range []int{wire.MinPeerProtocolVersion, wire.Version7} {
			t.Run(fmt.Sprint(name, " at version ", version), func(t *testing.T) {
				h := newHarness(t, 0, version)
				w := h.joinTopicWorker(1)
				h.publishWithTimestamp(findTopic(0), "a")
				message := w.expectBatch("a#1")[0]
				w.closeMember(group.Failed)
				h.checkEqual("error", resetGroup(h), nil)

				call := wire.GroupCall{Shard: message.Shard, Key: wire.ComputeTopicKey(message.Topic)}
				w = h.joinTopicWorker(1, call)
				h.runFor(time.Second)
				h.runOnGateway(func() {
					w.member.HandleLateFailures(wire.LateFailures(nil).Add(wire.LateFailure{
						Shard: message.Shard, Digest: wire.ComputeMessageDigest(message.Topic, message.Position),
						Attempt: message.Attempt, CallSize: 1, DurationMillis: 1000, Token: message.Token,
					}))
					w.member.EndCalls([]wire.GroupCall{call})
				})
				h.runFor(time.Second)
				w.expectBatch("a#1")
			})
		}
	}
}

// deleteGroupWithACopy leaves the original of a dead letter, its copy and a later message in the stream of shard 0.
func (h *harness) deleteGroupWithACopy() {
	w := h.startFailingWorker()
	h.publish(0, "poison")
	h.publish(1, "valid")
	h.runFor(2 * time.Second)
	w.closeMember(group.Left)
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error of the redelivery", []any{count, err}, "[1 <nil>]")
	h.publish(0, "later")
	h.checkEqual("error of the deletion", h.deleteGroup(), nil)
}

func TestGroupGetsNoRedeliveryOfADeletedOneWithItsName(t *testing.T) {
	for _, readsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("readsAgain=", readsAgain), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			h.deleteGroupWithACopy()
			w := h.joinTopicWorker(1)
			h.runFor(time.Second)
			if readsAgain {
				// The next owner reads a blocked topic apart from its shard.
				for _, message := range w.takeBatch() {
					if string(message.content.Payload) == "poison" {
						w.requestRetry(message, time.Second)
					}
				}
				w.closeMember(group.Left)
				w = h.joinTopicWorker(2)
				h.runFor(2 * time.Second)
			}
			var payloads []string
			for batch := w.takeBatch(); len(batch) > 0; batch = w.takeBatch() {
				for _, message := range batch {
					if message.Shard == 0 {
						payloads = append(payloads, string(message.content.Payload))
					}
				}
				w.finishBatch(wire.GroupAcknowledged, batch...)
			}
			h.checkEqual("payloads", payloads, "[poison later]")
		})
	}
}

func TestGroupGetsItsOwnRedeliveryAfterADeletionFromAGatewayWithASlowClock(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.deleteGroupWithACopy()
	w := h.startFailingWorker()
	w.isValid = func(payload string) bool { return payload != "poison" }
	w.finishBatch(wire.GroupFailed, w.takeBatch()...)
	h.publish(1, "valid")
	h.runFor(4 * time.Second)
	w.takeBatch()
	w.isValid = func(string) bool { return true }
	other := h.addGateway()
	other.process.StepWallClock(-time.Minute)
	count, err := other.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, "[1 <nil>]")
	w.expectBatch("poison#1")
}

// The check is due at four fifths of the retention. The pauses fall before, between and after its inspection and the
// join of its placeholder.
func TestDeletionDuringAVacancyCheckIsFinal(t *testing.T) {
	const caseCount, latency = 16, 10 * time.Millisecond
	for index := range caseCount {
		pauseAge := vacancyRetention*4/5 + time.Duration(index-2)*latency/2
		t.Run(fmt.Sprint("pause at ", pauseAge), func(t *testing.T) {
			h := newHarness(t, vacancyRetention, 0)
			other, w := h.addGateway(), h.joinTopicWorker(1)
			publishedAt := h.world.Now()
			w.failMessage(findTopic(0))
			w.closeMember(group.Left)
			h.world.Conditions.Latency = latency
			h.runFor(publishedAt + pauseAge - h.world.Now())
			h.process.Pause()
			h.checkEqual("error of the deletion", other.deleteGroup(), nil)
			h.process.Resume()
			h.runFor(2 * vacancyRetention)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
			h.checkEqual("error of a second deletion", other.deleteGroup(), "there is no such group")
		})
	}
}
