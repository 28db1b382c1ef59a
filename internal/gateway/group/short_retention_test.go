package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// joinUnderRule returns a worker on a further gateway, after all nodes have got a rule with retention.
func (h *harness) joinUnderRule(retention time.Duration, lacksRecall bool) *worker {
	var rules []wire.RetentionRule
	h.setRule(&rules, retention)
	h.process.Kill()
	h.config.Self.ID += 10
	h.config.ListRetentionRules = func() []wire.RetentionRule { return rules }
	h.startNode()
	w := &worker{harness: h.addGateway()}
	w.runOnGateway(func() {
		w.member, _ = w.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: 1, LacksRecall: lacksRecall,
			Timeout: wire.DefaultGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			ListRetentionRules: h.config.ListRetentionRules,
		})
	})
	h.runFor(time.Second)
	return w
}

func TestFailedMessageUnderAShortRuleOutlastsItsGateway(t *testing.T) {
	const step = 250 * time.Millisecond
	for lacksRecall, shortest := range map[bool]time.Duration{true: wire.MinRuleRetention, false: 7 * time.Second} {
		for _, retention := range []time.Duration{shortest, 8 * time.Second, 10 * time.Second} {
			for age := 2 * step; age < retention; age += step {
				name := fmt.Sprint("lacksRecall=", lacksRecall, "/retention=", retention, "/age=", age)
				t.Run(name, func(t *testing.T) {
					h := newHarness(t, 0, 0)
					w := h.joinUnderRule(retention, lacksRecall)
					killAt := h.world.GetUnixMicro() + age.Microseconds()
					w.publishWithTimestamp(findTopic(0), "failing")
					w.requestRetry(w.expectBatch("failing#1")[0], time.Hour)
					h.runFor(time.Duration(killAt-h.world.GetUnixMicro()) * time.Microsecond)
					w.process.Kill()
					h.runFor(2 * retention)
					h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
				})
			}
		}
	}
}

func TestDelayThatEndsShortlyBeforeTheExpiryIsFollowedByAnAttempt(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinUnderRule(wire.MinRuleRetention, false)
	w.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], 3500*time.Millisecond)
	h.runFor(3500 * time.Millisecond)
	w.expectBatch("failing#2")
}

func TestFailedMessageWithAnAttemptLeftOutlastsItsGateway(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.joinUnderRule(wire.MinRuleRetention, true)
	w.publishWithTimestamp(findTopic(0), "failing")
	w.requestRetry(w.expectBatch("failing#1")[0], 3700*time.Millisecond)
	h.runFor(3500 * time.Millisecond)
	w.process.Kill()
	h.runFor(time.Minute)
	knownbug.Expect(t, "MQT9-7c", h.countStoredDeadLetters() == 0, "the failed message has no dead letter")
}
