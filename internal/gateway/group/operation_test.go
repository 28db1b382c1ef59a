package group_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

var workGroupID = group.ComputeID("job/+", "work")

func (h *harness) runOperation(start func(groups *group.Groups, done func(error))) error {
	errRunning := errors.New("the operation has not finished")
	outcome := errRunning
	h.runOnGateway(func() { start(h.gateway.Groups, func(err error) { outcome = err }) })
	h.world.RunUntil(time.Minute, func() bool { return !errors.Is(outcome, errRunning) })
	return outcome
}

func (h *harness) deleteGroup() error {
	return h.runOperation(func(groups *group.Groups, done func(error)) { groups.Delete(workGroupID, done) })
}

func (h *harness) seekGroup(age time.Duration) error {
	return h.runOperation(func(groups *group.Groups, done func(error)) { groups.Seek(workGroupID, age, done) })
}

func (h *harness) removeDeadLetters(remove func(*group.Groups, string, string, func(int, error))) (int, error) {
	count := 0
	err := h.runOperation(func(groups *group.Groups, done func(error)) {
		remove(groups, "job/+", "work", func(removedCount int, err error) {
			count = removedCount
			done(err)
		})
	})
	h.runFor(settleDuration)
	return count, err
}

func (h *harness) redeliverDeadLetters() (int, error) {
	return h.removeDeadLetters((*group.Groups).Redeliver)
}

func (h *harness) discardDeadLetters() (int, error) {
	return h.removeDeadLetters((*group.Groups).Discard)
}

func TestSeek(t *testing.T) {
	for _, test := range []struct {
		name     string
		age      time.Duration
		expected string
	}{
		{"latest", 0, "next#1"},
		{"into the backlog", 15 * time.Second, "new#1 next#1"},
		{"earliest", 24 * time.Hour, "handled#1 old#1 new#1 next#1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			w := h.startWorker()
			h.publish(3, "handled")
			w.acknowledgeBatches(0)
			w.closeMember(group.Left)
			for _, payload := range []string{"old", "new"} {
				h.publish(3, payload)
				h.runFor(10 * time.Second)
			}
			h.checkEqual("error", h.seekGroup(test.age), nil)
			h.publish(3, "next")
			h.startWorker().expectBatch(test.expected)
		})
	}
}

// A long history has coarse samples at the age that the command reaches while it waits.
func TestSeekToLatestKeepsNoBacklogAfterAWait(t *testing.T) {
	const publishInterval, maxBacklog = 25 * time.Millisecond, 100 * time.Millisecond
	const waitCount = 120
	h := newHarness(t, 0, 0)
	publishMessages := func(count int, payload string) {
		for range count {
			h.runFor(publishInterval - settleDuration)
			h.publish(0, payload)
		}
	}
	for interval := time.Minute; interval > publishInterval; interval -= interval / 50 {
		h.publish(0, "earlier")
		h.runFor(interval)
	}
	w, outcome := h.startWorker(), errors.New("the seek has not finished")
	publishMessages(100, "earlier")
	h.runOnGateway(func() { h.gateway.Groups.Seek(workGroupID, 0, func(err error) { outcome = err }) })
	publishMessages(waitCount, "later")
	w.closeMember(group.Left)
	h.runFor(time.Second)
	h.checkEqual("error", outcome, nil)
	w = h.startWorker()
	w.grantCredit(1000, 1)
	received := fmt.Sprint(w.received)
	h.checkEqual("later messages", strings.Count(received, "later"), waitCount)
	if backlog := time.Duration(strings.Count(received, "earlier")) * publishInterval; backlog > maxBacklog {
		t.Errorf("the group has a backlog of %v from before the seek, expected at most %v", backlog, maxBacklog)
	}
}

func TestDeletionLeavesNoRecord(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startWorker().closeMember(group.Left)
	h.checkEqual("error", h.deleteGroup(), nil)
	h.runFor(5 * time.Second)
	h.checkEqual("records", h.countRecords("group/"), 0)
	h.checkEqual("error of a second deletion", h.deleteGroup(), "there is no such group")
	h.checkEqual("error of a seek", h.seekGroup(0), "there is no such group")
}

func TestOperationsLeaveAGroupWithAMemberUnchanged(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	h.publish(0, "a")
	const expected = "the group has 1 connected members; stop its workers first"
	h.checkEqual("error of a deletion", h.deleteGroup(), expected)
	h.checkEqual("error of a seek", h.seekGroup(0), expected)
	w.closeMember(group.Left)
	h.startWorker().expectBatch("a#1")
}

func TestRedeliveryReachesOnlyItsGroupAndOnlyOnce(t *testing.T) {
	h := newHarness(t, 0, 0)
	w, other := h.startFailingWorker(), h.joinGroup("job/#", "other")
	h.publishContents(findTopic(0), wire.Content{Publisher: []byte("phone"), Headers: wire.Headers(nil).Add("trace", "7"), Payload: []byte("poison")})
	h.publish(1, "valid")
	h.runFor(2 * time.Second)
	original := other.expectBatch("poison#1 valid#1")[0]

	// The first copy fails too, and becomes a second dead letter.
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error before the fix", []any{count, err}, "[1 <nil>]")
	h.publish(1, "valid")
	h.runFor(2 * time.Second)
	other.expectBatch("valid#1")
	w.takeBatch()
	w.isValid = func(string) bool { return true }

	count, err = h.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, "[1 <nil>]")
	copied := w.expectBatch("poison#1")[0]
	h.checkEqual("topic", string(copied.Topic), findTopic(0))
	h.checkEqual("position", copied.Position, original.Position)
	h.checkEqual("publisher", string(copied.content.Publisher), "phone")
	h.checkEqual("headers", copied.content.Headers, wire.Headers(nil).Add("trace", "7").Add("dead-letter-position", original.Position.String()))

	// By now the shard has forgotten the producer of the copy.
	h.runFor(4 * time.Minute)
	count, err = h.redeliverDeadLetters()
	h.checkEqual("count and error of a second redelivery", []any{count, err}, "[0 <nil>]")
	h.publish(0, "next")
	w.expectBatch("next#1")
	other.expectBatch("next#1")
	h.joinGroup(findTopic(0), "scanner").expectBatch("poison#1 next#1")
}

func TestDeadLetterOfTheLongestTopicIsRedelivered(t *testing.T) {
	h := newHarness(t, 0, 0)
	w, topic := h.startFailingWorker(), "job/"+strings.Repeat("x", wire.MaxTopicBytes-len("job/"))
	h.publishContents(topic, wire.Content{Payload: []byte("poison")})
	h.publish((int(wire.HashToShard([]byte(topic), shardCount))+1)%shardCount, "valid")
	h.runFor(2 * time.Second)
	w.closeMember(group.Left)
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, "[1 <nil>]")
	h.checkEqual("topic", string(h.startWorker().expectBatch("poison#1")[0].Topic), topic)
}

func TestRedeliveryIgnoresThePublishersHeadersInADeadLetterOfThePreviousRelease(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	for _, topic := range []string{"other/1", "job/1"} {
		headers := wire.Headers(nil).Add("dead-letter-topic", topic).Add("dead-letter-position", "1:1").Add("dead-letter-attempts", "5").
			Add("dead-letter-topic", "job/forged").Add("dead-letter-publisher", "forged")
		h.publishContents("dead-letter/work", wire.Content{Publisher: []byte("phone"), Headers: headers, Payload: []byte(topic)})
	}
	_, err := h.redeliverDeadLetters()
	h.checkEqual("error", err, nil)
	copied := w.expectBatch("job/1#1")[0]
	h.checkEqual("topic and publisher", []string{string(copied.Topic), string(copied.content.Publisher)}, "[job/1 phone]")
}

// A member joins at each step of the deletion.
func TestFailedDeletionKeepsTheDeadLetters(t *testing.T) {
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			w := h.startFailingWorker()
			h.causeDeadLetter()
			w.closeMember(group.Left)
			h.world.Schedule(delay, func() { h.startJoinAtEnd("work", false) })
			err := h.deleteGroup()
			h.checkEqual(fmt.Sprint("has its dead letter after the error ", err), h.countStoredDeadLetters() == 1, err != nil)
		})
	}
}

func TestSeekDeliversNoLessAfterALateAnswer(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startWorker().closeMember(group.Left)
	h.publish(0, "older")
	h.runFor(10 * time.Second)
	h.publish(0, "requested")
	h.runFor(2 * time.Second)
	h.brokerProcess.Pause()
	h.world.Schedule(1100*time.Millisecond, h.brokerProcess.Resume)
	h.checkEqual("error", h.seekGroup(2200*time.Millisecond), nil)
	h.startWorker().expectBatch("requested#1")
}

// The operator has given up on the command by then.
func TestDiscardEndsAfterAPauseOfItsGateway(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			paused := h.addGateway()
			h.startFailingWorker()
			hasStarted := false
			paused.process.Call(func() {
				hasStarted = true
				paused.gateway.Groups.Discard("job/+", "work", func(int, error) {})
			})
			h.world.RunUntil(time.Second, func() bool { return hasStarted })
			h.runFor(delay)
			paused.process.Pause()
			h.runFor(time.Minute)
			h.causeDeadLetter()
			paused.process.Resume()
			h.runFor(10 * time.Second)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
		})
	}
}
