package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// interruptBatch ends drained as a stopping gateway does, and returns a member on another gateway.
func interruptBatch(drained *worker) (successor *worker) {
	drained.mayFail = true
	drained.runOnGateway(func() { drained.member.Drain(nil) })
	successor = drained.addGateway().startWorker()
	drained.runOnGateway(drained.gateway.Groups.InterruptMembers)
	return successor
}

func TestLateAcknowledgmentPassesExactlyItsMessages(t *testing.T) {
	for _, test := range []struct {
		name            string
		reportedIndexes []int
		isEarlierToken  bool
		// expectedAtOnce precedes the end of the delay.
		expectedAtOnce, expectedLater string
	}{
		{"whole call", []int{0, 1}, false, "c#1", ""},
		{"first message", []int{0}, false, "b#1 c#1", ""},
		{"second message", []int{1}, false, "a#1 b#1 c#1", ""},
		{"token from before the group", []int{0, 1}, true, "", "a#1 b#1 c#1"},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			drained := h.startWorker()
			h.publish(0, "a", "b")
			batch, successor := drained.expectBatch("a#1 b#1"), interruptBatch(drained)
			h.publish(0, "c")
			report := wire.GroupLateAcknowledgment{Token: batch[0].Token}
			if test.isEarlierToken {
				report.Token.Sequence = 0
			}
			for _, index := range test.reportedIndexes {
				report.Digests = wire.AppendMessageDigest(report.Digests, batch[index].Topic, batch[index].Position)
			}
			successor.runOnGateway(func() { successor.member.HandleLateAcknowledgment(&report) })
			h.runFor(time.Second)
			successor.expectBatch(test.expectedAtOnce)
			h.runFor(wire.DefaultGroupTimeout)
			successor.expectBatch(test.expectedLater)
			successor.closeMember(group.Left)
			h.startWorker().expectBatch(test.expectedAtOnce + test.expectedLater)
		})
	}
}

func TestInterruptedBatchDelaysAllOfItsShards(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained := h.startWorker()
	drained.grantCredit(2, 1)
	h.publish(0, "running")
	h.publish(1, "running")
	successor := interruptBatch(drained)
	h.runFor(wire.DefaultGroupTimeout - 2*time.Second)
	successor.expectBatch("")
	h.runFor(2 * time.Second)
	successor.expectBatch("running#1 running#1")
}

// The holder leaves at each step of passing a batch that takes several scans.
func TestLateAcknowledgmentOutlastsAHandover(t *testing.T) {
	const messageCount = 16
	for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 200 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			drained := h.startWorker()
			drained.grantCredit(messageCount, 1)
			h.publish(0, slices.Repeat([]string{strings.Repeat("x", 40<<10)}, messageCount)...)
			batch, successor := drained.takeBatch(), interruptBatch(drained)
			h.checkEqual("batch size", len(batch), messageCount)
			report := wire.GroupLateAcknowledgment{Token: batch[0].Token}
			for _, message := range batch {
				report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
			}
			successor.process.Call(func() { successor.member.HandleLateAcknowledgment(&report) })
			h.world.RunUntil(time.Second, func() bool { return successor.gateway.Filters.GetStatistics().DeliveryCount > 0 })
			h.runFor(delay)
			successor.closeMember(group.Left)
			h.publish(0, "next")
			h.checkEqual("number of deliveries", len(h.startWorker().received), 1)
		})
	}
}

func describeLateBatch(batch []receivedMessage) *wire.GroupLateAcknowledgment {
	report := &wire.GroupLateAcknowledgment{Shard: batch[0].Shard, Token: batch[0].Token}
	for _, message := range batch {
		report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
		report.Keys = wire.AppendUint64(report.Keys, uint64(wire.ComputeTopicKey(message.Topic)))
	}
	return report
}

// reportLateBatch omits the keys, as the previous release's SDK does.
func (w *worker) reportLateBatch(batch []receivedMessage) {
	report := describeLateBatch(batch)
	report.Keys = nil
	w.runOnGateway(func() { w.member.HandleLateAcknowledgment(report) })
}

func (w *topicWorker) reportLateBatch(batch []receivedMessage) {
	w.runOnGateway(func() { w.member.HandleLateAcknowledgment(describeLateBatch(batch)) })
}

func TestLateAcknowledgmentCoversARemovedMessage(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained := h.startWorker()
	h.publishAmongPurgedMessages(0, "a", "b")
	batch, successor := drained.expectBatch("#1 a#1 #1 b#1"), interruptBatch(drained)
	h.publish(0, "next")
	successor.isValid = func(string) bool { return true }
	successor.reportLateBatch(batch)
	h.runFor(2 * time.Second)
	successor.expectBatch("next#1")
}

func TestLateAcknowledgmentOfAnEarlierCallPassesNoMessage(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained := h.startWorker()
	h.publish(0, "a", "b", "c", "d")
	earlierCall := drained.expectBatch("a#1 b#1 c#1 d#1")[:2]
	drained.finishBatch(wire.GroupAcknowledged, earlierCall...)
	successor := interruptBatch(drained)
	successor.reportLateBatch(earlierCall)
	h.runFor(time.Second)
	successor.expectBatch("c#1 d#1")
}

func TestLateAcknowledgmentWaitsForTheStoppingGatewaysWrite(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained, other := h.startWorker(), h.addGateway()
	client := h.lastID << 32
	drained.mayFail = true
	h.publish(0, "slow")
	batch, successor := drained.expectBatch("slow#1"), &worker{harness: other}
	h.process.Pause()
	other.runOnGateway(func() {
		successor.member, _ = other.gateway.Groups.Join(successor, group.JoinRequest{
			Filter: "job/+", Name: "work", Client: client, Timeout: time.Minute, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	successor.reportLateBatch(batch)
	h.process.Resume()
	h.runOnGateway(h.gateway.Groups.InterruptMembers)
	h.publish(0, "next")
	h.runFor(time.Second)
	successor.expectBatch("next#1")
}

func TestLateAcknowledgmentOutlastsItsMember(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained := h.startWorker()
	h.publish(0, "slow")
	batch, successor := drained.expectBatch("slow#1"), interruptBatch(drained)
	successor.runOnGateway(func() {
		digests := wire.AppendMessageDigest(nil, batch[0].Topic, batch[0].Position)
		successor.member.HandleLateAcknowledgment(&wire.GroupLateAcknowledgment{Token: batch[0].Token, Digests: digests})
		successor.member.Close(group.Left, nil)
	})
	h.publish(0, "next")
	h.runFor(5 * time.Minute)
	h.startWorker().expectBatch("next#1")
}
