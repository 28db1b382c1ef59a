package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// deleteGroupDuringPause deletes the group through h while the gateway of paused does not run.
func (h *harness) deleteGroupDuringPause(paused *harness) error {
	paused.process.Pause()
	h.runFor(4 * time.Second)
	err := h.deleteGroup()
	paused.process.Resume()
	h.runFor(15 * time.Second)
	return err
}

func (h *harness) countGroupRecords() int {
	return h.countRecords(wire.GroupLeasePrefix) + h.countRecords(wire.GroupMembersPrefix) + h.countRecords(wire.GroupNamePrefix)
}

func TestPausedGatewayDoesNotUndoADeletion(t *testing.T) {
	for name, hasPendingCommit := range map[string]bool{"idle": false, "pending commit": true} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 0, 0)
			paused := h.addGateway()
			w := paused.startWorker()
			w.mayFail = true
			h.publish(3, "handled")
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("handled#1")...)
			if !hasPendingCommit {
				h.runFor(time.Second)
			}
			h.checkEqual("error", h.deleteGroupDuringPause(paused), nil)
			h.checkEqual("records", h.countGroupRecords(), 0)
			h.startWorker().expectBatch("handled#1")
		})
	}
}

// The gateway is paused after each of the first steps of a join, which creates the group and acquires its leases.
func TestPausedJoinDoesNotUndoADeletion(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			paused := h.addGateway()
			h.publish(3, "stored")
			paused.process.Call(func() {
				_, _ = paused.gateway.Groups.Join(&worker{harness: paused, mayFail: true}, group.JoinRequest{
					Filter: "job/+", Name: "work", Principal: "service", StartsAtEnd: true,
					Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
				})
			})
			h.world.RunUntil(time.Second, func() bool { return h.countRecords(wire.GroupMembersPrefix) > 0 })
			h.runFor(delay)
			h.checkEqual("error", h.deleteGroupDuringPause(paused), nil)
			h.checkEqual("records", h.countGroupRecords(), 0)
			h.startWorker().expectBatch("stored#1")
		})
	}
}
