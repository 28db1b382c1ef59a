package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestAttemptOmitsTheLaterFailuresOfAnEarlierMessage(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinTopicWorker(1)
	h.publish(0, "a", "b")
	w.finishBatch(wire.GroupFailed, w.takeBatch()...)
	h.runFor(time.Second)
	batch := w.expectBatch("a#2 b#2")
	w.finishBatch(wire.GroupFailed, batch[0])
	w.finishBatch(wire.GroupReturned, batch[1])
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("a#3")...)
	w.expectBatch("b#2")
}

func TestThirdAttemptsUseAllCallsBesideASlowOne(t *testing.T) {
	const topicCount = 60
	for _, cause := range []string{"retries", "kills"} {
		t.Run(cause, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			join := func() *topicWorker {
				w := h.joinTopicWorker(1)
				w.grantCredit(1, 100)
				h.runFor(time.Second)
				return w
			}
			w := join()
			for _, topic := range findTopics(0, topicCount) {
				h.publishTo(topic, "trip")
			}
			for round := range 2 {
				batch := w.takeBatch()
				if round == 1 {
					h.publish(1, "slow")
					w.takeBatch()
				}
				if cause == "kills" {
					w.closeMember(group.Failed)
					w = join()
					continue
				}
				for _, message := range batch {
					w.requestRetry(message, time.Second)
				}
				h.runFor(2 * time.Second)
			}
			thirdAttempts := slices.DeleteFunc(w.received, func(m receivedMessage) bool { return m.Attempt != 3 })
			h.checkEqual("third attempts in flight", len(thirdAttempts), topicCount)
		})
	}
}

func TestExclusiveAttemptBehindASlowCallStopsNoOtherTopic(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publish(0, "poison")
	for range wire.DefaultMaxAttemptCount - 1 {
		h.startWorker().killAtNextAttempt()
	}
	h.publish(2, "slow")
	h.publish(1, "evidence")
	w := h.startWorker()
	isSlow := func(message receivedMessage) bool { return message.Shard == 2 }
	slow := w.received[slices.IndexFunc(w.received, isSlow)]
	w.finishBatch(wire.GroupAcknowledged, slices.DeleteFunc(w.takeBatch(), isSlow)...)
	h.runFor(2 * time.Second)
	h.publish(1, "valid")
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("valid#1")...)
	w.finishBatch(wire.GroupAcknowledged, slow)
	h.publish(1, "valid")
	w.expectBatch("poison#5")
}

func (h *harness) publishWithTimestamp(topic string, payloads ...string) {
	var contents []wire.Content
	for _, payload := range payloads {
		contents = append(contents, wire.Content{UnixMicro: h.process.Clock.UnixMicro, Payload: []byte(payload)})
	}
	h.publishContents(topic, contents...)
}

func TestFailedMessageBecomesADeadLetterBeforeItExpires(t *testing.T) {
	const retention, topicCount = 30 * time.Second, 40
	for name, fail := range map[string]func(w *topicWorker){
		"outage": func(w *topicWorker) {
			w.isValid = func(string) bool { return false }
			for _, message := range w.takeBatch() {
				w.requestRetry(message, 0)
			}
		},
		"delay beyond the window": func(w *topicWorker) {
			for _, message := range w.takeBatch() {
				w.requestRetry(message, time.Hour)
			}
		},
		"no free call": func(w *topicWorker) {
			for _, message := range w.takeBatch() {
				w.requestRetry(message, 5*time.Second)
			}
			w.grantCredit(1, 1)
			w.publish(1, repeatPayload(20)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, retention, 0)
			w := h.joinTopicWorker(1)
			w.grantCredit(1, topicCount)
			for _, topic := range findTopics(0, topicCount) {
				h.publishWithTimestamp(topic, "failing")
			}
			fail(w)
			h.runFor(retention * 2 / 3)
			h.checkEqual("dead letters at 2/3 of the window", h.gateway.Groups.GetStatistics().DeadLetterCount, 0)
			h.runFor(retention / 4)
			h.checkEqual("dead letters near its end", h.gateway.Groups.GetStatistics().DeadLetterCount, topicCount)
		})
	}
}

// The member handles 60 messages per second. One topic has half of the 40 that arrive.
func TestCatchUpServesTheOldestMessagesFirst(t *testing.T) {
	const retention, stepDuration, stepCount = 20 * time.Second, 100 * time.Millisecond, 450
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	var w *worker
	coldTopics, handledCount := findTopics(1, 2*stepCount), 0
	for step := 0; handledCount < 4*stepCount; step++ {
		stepEnd := h.world.Now() + stepDuration
		if step < stepCount {
			h.publishWithTimestamp(findTopic(0), "hot", "hot")
			h.publishWithTimestamp(coldTopics[2*step], "cold")
			h.publishWithTimestamp(coldTopics[2*step+1], "cold")
		}
		if w == nil && step > int(retention*8/10/stepDuration) {
			w = h.startWorker()
		}
		if w != nil {
			batch := w.received[:min(len(w.received), 6)]
			w.received, handledCount = w.received[len(batch):], handledCount+len(batch)
			if slices.ContainsFunc(batch, func(message receivedMessage) bool { return message.Gap != wire.GapNone }) {
				t.Fatalf("step %d has a gap notice among %v", step, batch)
			}
			w.finishBatch(wire.GroupAcknowledged, batch...)
		}
		h.runFor(max(stepEnd-h.world.Now(), 0))
	}
}

// Each invalid message would block the topic for 20 s, and one arrives every 4 s.
func TestTopicWithManyInvalidMessagesKeepsUp(t *testing.T) {
	const stepDuration, maxLag = time.Second, wire.MinGroupFailureDuration + 10*time.Second
	h := newHarness(t, 0, 0)
	w := &worker{harness: h, isValid: func(payload string) bool { return payload == "valid" }}
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: 1, Timeout: wire.DefaultGroupTimeout,
			MaxAttemptCount: wire.DefaultMaxAttemptCount, MinFailureDuration: wire.MinGroupFailureDuration,
			LacksRecall: true,
		})
	})
	for step := range 180 {
		h.publishWithTimestamp(findTopic(0), []string{"invalid", "valid", "valid", "valid"}[step%4])
		h.publishWithTimestamp(findTopic(1), "valid")
		h.runFor(stepDuration)
		if lag := time.Duration(w.member.Describe().LagMillis) * time.Millisecond; lag > maxLag {
			t.Fatalf("the lag is %v at step %d, expected at most %v", lag, step, maxLag)
		}
	}
}
