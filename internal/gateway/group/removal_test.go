package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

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
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")...)
	w.expectBatch("backlog#1")
}

func TestDeletionLeavesNoDeadLettersIfAShardStallsAfterItsCommit(t *testing.T) {
	for _, stallDuration := range []time.Duration{10 * time.Second, 2 * time.Minute} {
		t.Run(stallDuration.String(), func(t *testing.T) {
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
			h.runFor(stallDuration)
			h.checkEqual("dead letters during the stall", h.countStoredDeadLetters(), 1)
			h.brokerProcess.Resume()
			h.runFor(time.Minute)
			h.checkEqual("outcomes", len(outcomes), 1)
			h.checkEqual("dead letters", h.countStoredDeadLetters(), 0)
		})
	}
}

// The new group gives up the same message, while the dead letter of its predecessor is still stored.
func TestDelayedDiscardOfADeletedGroupKeepsTheDeadLetterOfItsSuccessor(t *testing.T) {
	h := newHarness(t, 0, 0)
	operator, w := h.addGateway(), h.startFailingWorker()
	h.causeDeadLetter()
	w.closeMember(group.Left)
	operator.process.Call(func() { operator.gateway.Groups.Delete(workGroupID, func(error) {}) })
	h.world.RunUntil(time.Second, func() bool { return h.countCoordinatedGroups() == 0 })
	h.world.Block("other-1", "broker")
	h.runFor(10 * time.Second)
	w = h.startFailingWorker()
	for _, message := range w.takeBatch() {
		w.finishBatch(wire.GroupFailed, message)
	}
	for range 10 {
		h.publish(1, "valid")
		h.runFor(500 * time.Millisecond)
	}
	h.checkEqual("messages given up by both groups", h.gateway.Groups.GetStatistics().DeadLetterCount, 2)
	h.world.Unblock("other-1", "broker")
	h.runFor(time.Minute)
	h.checkEqual("dead letters", h.countStoredDeadLetters(), 1)
}
