package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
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

func TestExpiredSharedGroupGetsItsBacklogAfterManyRemovals(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.startSharedSubscription().closeMember(group.Left)
	h.applyOnAllShards(wire.GroupRecordLifetime+3*wire.GroupRenewalInterval, wire.TickCommand)
	h.checkEqual("groups", h.countCoordinatedGroups(), 0)
	for number := range 1024 {
		deletion := wire.GroupCommand{Operation: wire.GroupDelete, GroupID: fmt.Sprintf("%032d", number)}
		h.runOnGateway(func() { h.proposeGroupCommand(&deletion) })
	}
	h.publish(0, "backlog")
	w := h.startSharedSubscription()
	h.runFor(time.Second)
	batch := w.takeBatch()
	knownbug.Expect(t, "UNL-4b", len(batch) == 0, "the member got %d messages and notices", len(batch))
	if len(batch) == 0 {
		h.publish(0, "next")
		w.expectBatch("next#1")
	}
}

func TestDeletionLeavesNoDeadLettersIfAShardStallsAfterItsCommit(t *testing.T) {
	h := newHarness(t, 0, 0)
	w := h.startFailingWorker()
	h.causeDeadLetter()
	w.closeMember(group.Left)
	var outcomes []error
	h.process.Call(func() {
		h.gateway.Groups.Delete(workGroupID, func(err error) { outcomes = append(outcomes, err) })
	})
	h.world.RunUntil(time.Second, func() bool { return h.countCoordinatedGroups() == 0 })
	h.checkEqual("groups", h.countCoordinatedGroups(), 0)
	h.brokerProcess.Pause()
	h.runFor(10 * time.Second)
	h.brokerProcess.Resume()
	h.runFor(time.Minute)
	h.checkEqual("outcomes", len(outcomes), 1)
	count := h.countStoredDeadLetters()
	knownbug.Expect(t, "COG-9b", count > 0, "%d dead letters are left after the error %v", count, outcomes)
	if count > 0 {
		h.checkEqual("error of a repetition", h.deleteGroup(), nil)
		h.checkEqual("dead letters after it", h.countStoredDeadLetters(), 0)
	}
}
