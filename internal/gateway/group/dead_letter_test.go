package group_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// causeDeadLetter gives the failing workers a message that they give up.
func (h *harness) causeDeadLetter() {
	h.publish(0, "poison")
	h.publish(1, "valid")
	h.runFor(2 * time.Second)
}

func TestMessageThatIsGivenUpAgainAfterASeekIsANewDeadLetter(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startFailingWorker()
	h.causeDeadLetter()
	reader.finishBatch(wire.GroupAcknowledged, reader.expectBatch("poison#1")...)
	w.closeMember(group.Left)
	h.checkEqual("error", h.seekGroup(time.Hour), nil)
	w = h.startFailingWorker()
	for _, message := range w.takeBatch() {
		w.finishBatch(wire.GroupFailed, message)
	}
	for range 10 {
		h.publish(1, "valid")
		h.runFor(500 * time.Millisecond)
	}
	reader.expectBatch("poison#1")
}

func TestRetryOfALargeMessageMakesNoDeadLetterWhileAMemberAcceptsItsSize(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, small, large := h.startDeadLetterReader(), h.startWorker(), h.startWorker()
	small.maxPayloadBytes, large.maxPayloadBytes = 1, 5
	attemptCounts := make(map[string]int)
	large.isValid = func(payload string) bool {
		attemptCounts[payload]++
		return attemptCounts[payload] > 2
	}
	for shard := range shardCount {
		h.publish(shard, findTopic(shard)[len("job/"):]+"xx")
	}
	h.runFor(10 * time.Second)
	reader.expectBatch("")
	for payload, count := range attemptCounts {
		h.checkEqual("attempts of "+payload, count, 3)
	}
	h.checkEqual("handled messages", len(attemptCounts), shardCount)
	for shard := range shardCount {
		h.publish(shard, "too large")
	}
	h.runFor(time.Second)
	h.checkEqual("dead letters that no member accepts", len(reader.takeBatch()), shardCount)
}

func TestRedeliveryToAnAbsentGroupFails(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.joinGroup("job/#", "work").isValid = func(payload string) bool { return payload == "valid" }
	h.causeDeadLetter()
	_, err := h.redeliverDeadLetters()
	h.checkEqual("error", err, "there is no such group")
}

func TestRedeliveryOmitsTheDeadLettersOfAnotherGroupWithTheSameName(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	w.isValid = func(string) bool { return true }
	h.joinGroup("job/#", "work").isValid = func(payload string) bool { return payload == "valid" }
	h.causeDeadLetter()
	reader.expectBatch("poison#1")
	w.expectBatch("poison#1 valid#1")
	count, err := h.redeliverDeadLetters()
	h.checkEqual("count and error", []any{count, err}, "[0 <nil>]")
	w.expectBatch("")
}

// startSharedSubscription joins as an MQTT client does.
func (h *harness) startSharedSubscription() *worker {
	w := &worker{harness: h}
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: 1, StartsAtEnd: true,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	h.runFor(300 * time.Millisecond)
	return w
}

// A coordinator refuses new groups until the messages before the abandoned group's cursors have expired.
func TestEvictedGroupThatStartedAtTheEndGetsNoOlderMessage(t *testing.T) {
	const retention = time.Hour
	for name, idleDuration := range map[string]time.Duration{"within the window": 0, "after it": 2 * retention} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithMemoryLimit(t, retention, 0, 4<<20)
			h.publish(0, "older")
			h.startSharedSubscription().closeMember(group.Left)
			h.runFor(idleDuration)
			isRefused := false
			for count := 0; count < 10_000 && h.hasCoordinator() && !isRefused; count++ {
				r := h.startJoinAtEnd(fmt.Sprint("abandoned", count), false)
				r.runFor(settleDuration)
				r.closeMember(group.Left)
				isRefused = r.result == wire.StatusSubjectQuota.String()
			}
			h.runFor(10 * time.Second)
			h.checkEqual("the group is stored", h.hasCoordinator(), idleDuration == 0)
			h.publish(0, "next")
			w := h.startWorker()
			h.runFor(time.Second)
			if w.received[0].Gap != wire.GapNone {
				w.finishBatch(wire.GroupAcknowledged, w.takeBatch()...)
			}
			w.expectBatch("next#1")
		})
	}
}

func (h *harness) hasCoordinator() bool {
	state, _ := h.broker.FindLedState(wire.HashToShard([]byte(wire.GroupMembersPrefix+workGroupID), shardCount))
	return state.GetGroups().Contains(workGroupID)
}

func TestSharedSubscriptionKeepsItsBacklog(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startSharedSubscription().closeMember(group.Left)
	h.publish(0, "earlier")
	w := h.startSharedSubscription()
	h.publish(0, "later")
	h.checkEqual("deliveries", w.takeBatch(), "[earlier#1 later#1]")
}

// The gateway dies before the next heartbeat that a tick would send.
func TestSuccessBehindADeadLetterIsNotRepeatedAfterAGatewaysDeath(t *testing.T) {
	for _, isQueuedBehind := range []bool{false, true} {
		t.Run(fmt.Sprint("isQueuedBehind=", isQueuedBehind), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			first := h.addGateway()
			w := first.joinTopicWorker(1)
			w.isValid = func(payload string) bool { return payload != "poison" }
			h.publish(0, "poison")
			if isQueuedBehind {
				h.publish(0, "charge")
			}
			h.publish(1, "valid")
			h.world.RunUntil(time.Minute, func() bool { return first.gateway.Groups.GetStatistics().DeadLetterCount > 0 })
			w.takeBatch()
			w.isValid = nil
			if !isQueuedBehind {
				h.publish(0, "charge")
			}
			h.world.RunUntil(time.Second, func() bool { return len(w.received) > 0 })
			first.process.Kill()

			moved := h.joinTopicWorker(1, wire.GroupCall{Key: wire.ComputeTopicKey([]byte(findTopic(0)))})
			moved.isValid = func(payload string) bool { return payload != "poison" }
			moved.reportLateBatch(w.takeBatch())
			h.runOnGateway(func() {
				moved.member.EndCalls([]wire.GroupCall{{Key: wire.ComputeTopicKey([]byte(findTopic(0)))}})
			})
			h.runFor(10 * time.Second)
			moved.expectBatch("")
		})
	}
}

// The coordinator drops a report above its limits, but passes on the results of the calls that it has covered.
func TestResultBeyondTheStoredProgressIsDeliveredAgain(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startWorker()
	h.publish(0, "first")
	first := w.expectBatch("first#1")[0]
	h.runOnGateway(func() {
		w.member.HandleResult(&wire.GroupResult{
			Outcome: wire.GroupFailed, FirstSequence: first.Sequence, LastSequence: first.Sequence, DelayMillis: 5000,
		})
	})
	w.closeMember(group.Left)
	state, generation := h.broker.FindLedState(0)
	h.publish(0, "second")
	retryEnd := wire.ShardCursor{Generation: generation, Offset: state.GetEndOffset()}
	// The result has the stored failure and its delay, but for a call of both messages.
	home, _ := h.broker.FindLedState(wire.HashToShard([]byte(wire.GroupMembersPrefix+workGroupID), shardCount))
	topic := slices.Collect(maps.Collect(home.GetGroups().ListProgress(workGroupID))[0].Topics.All)[0]
	encodedEnd := wire.AppendPosition(nil, retryEnd.ConvertToPosition())
	topic.Failure = append(encodedEnd, topic.Failure[len(encodedEnd):]...)
	command := wire.GroupCommand{GroupID: workGroupID, Worker: 7, Attachment: 7}
	command.Results = []wire.CallResult{{Topics: wire.BlockedTopics(nil).Add(&topic)}}
	for _, command.Operation = range []wire.GroupOperation{wire.GroupJoin, wire.GroupLeave} {
		command.Sequence++
		h.runOnGateway(func() { h.proposeGroupCommand(&command) })
	}
	// The member leaves before its feed has passed the second message.
	r := h.startJoinAtEnd("work", false)
	h.world.RunUntil(time.Second, func() bool { return r.result != "" })
	h.process.Call(func() { r.member.Close(group.Left, nil) })
	h.runFor(time.Second)
	h.startWorker().expectBatch("first#1 second#1")
}

func TestDeadLettersBeyondTheLimitOfRecentOnesWait(t *testing.T) {
	const messageCount, recentLimit = 3000, 2048
	h := newHarness(t, 0, 0)
	w := h.startSharedSubscription()
	w.maxPayloadBytes = 1
	for range messageCount / 100 {
		h.publish(0, slices.Repeat([]string{"large"}, 100)...)
	}
	h.runFor(15 * time.Second)
	h.checkEqual("dead letters before the first is saved", h.countStoredDeadLetters(), recentLimit)
	h.runFor(40 * time.Second)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), messageCount)
	home, _ := h.broker.FindLedState(wire.HashToShard([]byte(wire.GroupMembersPrefix+workGroupID), shardCount))
	h.checkEqual("bytes in the progress", len(maps.Collect(home.GetGroups().ListProgress(workGroupID))[0].Topics), 0)
}
