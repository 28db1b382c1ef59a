package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestValidMessageOutlastsALongOutage(t *testing.T) {
	h := newHarness(t, 0, 0)
	reader, w := h.startDeadLetterReader(), h.startWorker()
	isAvailable, handledCount := false, 0
	w.isValid = func(string) bool {
		if isAvailable {
			handledCount++
		}
		return isAvailable
	}
	h.publish(0, "valid")
	h.runFor(3 * time.Minute)
	isAvailable = true
	h.runFor(5 * time.Second)
	h.checkEqual("handled messages and dead letters", handledCount+len(reader.received), 1)
	knownbug.Expect(t, "K6", handledCount == 0, "the dead letters are %v", reader.received)

	_, err := h.redeliverDeadLetters()
	h.checkEqual("handled messages and error after a redelivery", []any{handledCount, err}, "[1 <nil>]")
}

func TestSharedSubscriptionEndsWithItsLastMember(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startSharedSubscription().closeMember(group.Left)
	h.publish(0, "earlier")
	w := h.startSharedSubscription()
	h.publish(0, "later")
	received := w.takeBatch()
	if fmt.Sprint(received) != "[later#1]" {
		h.checkEqual("deliveries", received, "[earlier#1 later#1]")
	}
	knownbug.Expect(t, "K15", len(received) == 2, "a new member got %v", received)
}

func TestDrainThatTimesOutRepeatsNoCall(t *testing.T) {
	h := newHarness(t, 0, 0)
	slow := h.startWorker()
	slow.mayFail = true
	h.publish(0, "slow")
	slow.expectBatch("slow#1")
	other := h.addGateway().startWorker()
	h.runOnGateway(func() { slow.member.Drain(nil) })
	h.runFor(19 * time.Second)
	h.runOnGateway(h.gateway.Groups.InterruptMembers)
	h.runFor(wire.DefaultGroupTimeout - time.Second)
	other.expectBatch("")
	h.publish(0, "next")
	h.runFor(2 * time.Second)
	received := other.takeBatch()
	if fmt.Sprint(received) != "[next#1]" {
		h.checkEqual("deliveries", received, "[slow#1 next#1]")
	}
	knownbug.Expect(t, "K18b", len(received) == 2, "the other member got %v", received)
}

func (w *worker) reportLateBatch(batch []receivedMessage) {
	report := wire.GroupLateAcknowledgment{Shard: batch[0].Shard, Token: batch[0].Token}
	for _, message := range batch {
		report.Digests = wire.AppendMessageDigest(report.Digests, message.Topic, message.Position)
	}
	w.runOnGateway(func() { w.member.HandleLateAcknowledgment(&report) })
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
	received := successor.takeBatch()
	if fmt.Sprint(received) != "[next#1]" {
		h.checkEqual("deliveries", received, "[purged[0] next#1]")
	}
	knownbug.Expect(t, "VGR-6", len(received) == 2, "the next member got %v", received)
}

func TestAcknowledgmentThatCrossesTheInterruptionRepeatsNoCall(t *testing.T) {
	h := newHarness(t, 0, 0)
	drained := h.startWorker()
	h.publish(0, "slow")
	batch, successor := drained.expectBatch("slow#1"), interruptBatch(drained)
	drained.finishBatch(wire.GroupAcknowledged, batch...)
	h.publish(0, "next")
	h.runFor(wire.DefaultGroupTimeout + time.Second)
	received := successor.takeBatch()
	if fmt.Sprint(received) != "[next#1]" {
		h.checkEqual("deliveries", received, "[slow#1 next#1]")
	}
	knownbug.Expect(t, "VGR-8", len(received) == 2, "the next member got %v", received)
}
