package group_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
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

func (h *harness) countCoordinatedGroups() (count int) {
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		count += state.GetGroups().CountGroups()
	}
	return count
}

func (h *harness) countGroupRecords() int {
	return h.countCoordinatedGroups() + h.countRecords(wire.GroupLeasePrefix) +
		h.countRecords(wire.GroupMembersPrefix) + h.countRecords(wire.GroupNamePrefix)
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

// deleteGroupOfLaterJoin follows a deletion. A join that a coordinator has confirmed only since is ordered after it,
// so it must be the working member of a new group.
func (r *joinRecorder) deleteGroupOfLaterJoin(wasConfirmed bool) {
	if !wasConfirmed && r.result == "confirmed" {
		r.checkEqual("records of the new group", r.countGroupRecords(), 1)
		r.checkEqual("a deletion finds the member", strings.Contains(fmt.Sprint(r.deleteGroup()), "connected members"), true)
		r.expectBatch("")
		r.closeMember(group.Left)
		r.checkEqual("error", r.deleteGroup(), nil)
	}
}

// The gateway is paused after each of the first steps of a join, which creates the group and acquires its leases.
func TestPausedJoinDoesNotUndoADeletion(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			paused := h.addGateway()
			h.publish(3, "stored")
			join := paused.startJoinAtEnd("work", false)
			h.waitUntilGroupIsStored()
			h.runFor(delay)
			wasConfirmed := join.result != ""
			h.checkEqual("error", h.deleteGroupDuringPause(paused), nil)
			join.deleteGroupOfLaterJoin(wasConfirmed)
			h.checkEqual("records", h.countGroupRecords(), 0)
			h.startWorker().expectBatch("stored#1")
		})
	}
}

// deleteGroupDuringSlowJoin throttles a gateway's output at delay after its join has written the membership record, so
// that its link survives and its heartbeat expires. It returns the number of records that outlast a successful deletion.
func deleteGroupDuringSlowJoin(t *testing.T, delay time.Duration) int {
	h := newHarness(t, 0, 0)
	slow := h.addGateway()
	for shard := range shardCount {
		h.publish(shard, "stored")
	}
	join := slow.startJoinAtEnd("work", false)
	h.waitUntilGroupIsStored()
	h.runFor(delay)
	slow.process.Output = simnet.Bottleneck{BytesPerSecond: 100, PacketBytes: 16}
	err := h.deleteGroup()
	wasConfirmed := join.result != ""
	if err != nil && strings.Contains(err.Error(), "connected members") {
		return 0 // A renewal of the heartbeat has arrived in time.
	}
	h.checkEqual("error", err, nil)
	slow.process.Output = simnet.Bottleneck{}
	h.runFor(40 * time.Second)
	join.deleteGroupOfLaterJoin(wasConfirmed)
	recordCount := h.countGroupRecords()
	w := h.startWorker()
	w.grantCredit(shardCount, shardCount)
	h.checkEqual("deliveries to a new group", w.takeBatch(), slices.Repeat([]string{"stored#1"}, shardCount))
	return recordCount
}

func TestDelayedCreationLeavesNoRecordAfterADeletion(t *testing.T) {
	for delay := time.Duration(0); delay < 5*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			if recordCount := deleteGroupDuringSlowJoin(t, delay); recordCount > 0 {
				t.Errorf("the deleted group has %d records, expected 0", recordCount)
			}
		})
	}
}

// The deletion has found the group vacant before the join, and its writes arrive after each of the join's first steps.
func TestCreationOutlastsAConcurrentDeletion(t *testing.T) {
	for delay := time.Duration(0); delay < 2*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			h.publish(3, "stored")
			sendDeletion := func() { h.proposeToCoordinator(wire.GroupDelete) }
			h.world.Schedule(delay, func() { h.process.Call(sendDeletion) })
			h.startWorker().expectBatch("stored#1")
			h.checkEqual("records", h.countGroupRecords(), 1)
		})
	}
}

func (h *harness) proposeToCoordinator(operation wire.GroupOperation) {
	h.proposeGroupCommand(&wire.GroupCommand{Operation: operation, GroupID: workGroupID})
}

func (h *harness) proposeGroupCommand(command *wire.GroupCommand) {
	homeShard := wire.HashToShard([]byte(wire.GroupMembersPrefix+workGroupID), shardCount)
	h.gateway.Ingress.Propose(h, ingress.Tag{}, homeShard, command.Append(nil))
}

// waitUntilGroupIsStored returns at the first write of a creation.
func (h *harness) waitUntilGroupIsStored() {
	isStored := func() bool { return h.countRecords(wire.GroupMembersPrefix)+h.countCoordinatedGroups() > 0 }
	h.checkEqual("the group is stored", h.world.RunUntil(time.Second, isStored), true)
}
