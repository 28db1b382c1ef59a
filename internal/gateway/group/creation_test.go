package group_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func (h *harness) startJoinAtEnd(name string, isResumed bool) *joinRecorder {
	r := &joinRecorder{worker: worker{harness: h}}
	h.process.Call(func() {
		r.member, _ = h.gateway.Groups.Join(r, group.JoinRequest{
			Filter: "job/+", Name: name, Principal: "service", StartsAtEnd: true, IsResumed: isResumed,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	return r
}

// The first member starts at the end, and its gateway dies at each step of the creation.
func TestCreationIsStoredWholeOrNotAtAll(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 100 * time.Microsecond {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			first := h.addGateway()
			for shard := range shardCount {
				h.publish(shard, "before")
			}
			first.startJoinAtEnd("work", false)
			h.runFor(delay)
			first.process.Kill()
			for shard := range shardCount {
				h.publish(shard, "after")
			}
			expectedCount := (2 - h.countCoordinatedGroups()) * shardCount
			w := h.startWorker()
			h.runFor(4 * time.Second)
			h.checkEqual("deliveries", len(w.acknowledgeAll()), expectedCount)
		})
	}
}

func TestResumedMemberOfAnExpiredGroupGetsItsBacklog(t *testing.T) {
	h := newHarness(t, 0, 0)
	h.publish(0, "backlog")
	w := h.startJoinAtEnd("work", true)
	h.runFor(time.Second)
	w.finishBatch(wire.GroupAcknowledged, w.expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")...)
	w.expectBatch("backlog#1")
}

func TestAbandonedCoordinatedGroupsMakeRoomOnceTheirMessagesHaveExpired(t *testing.T) {
	const retention = 2 * time.Minute
	h := newHarnessWithMemoryLimit(t, retention, 0, 1<<20)
	w := h.startWorker()
	h.publish(0, "handled")
	w.acknowledgeAll()
	w.closeMember(group.Left)
	createGroups := func(prefix string, count int) (results []string) {
		for index := 0; index < count && !slices.Contains(results, wire.StatusSubjectQuota.String()); index++ {
			r := h.startJoinAtEnd(fmt.Sprint(prefix, index), false)
			r.runFor(settleDuration)
			r.closeMember(group.Left)
			results = append(results, r.result)
		}
		return slices.Compact(results)
	}
	h.checkEqual("results", createGroups("abandoned", 2000), []string{"confirmed", wire.StatusSubjectQuota.String()})
	h.runFor(2 * retention)
	h.checkEqual("results after the window", createGroups("later", 100), "[confirmed]")

	h.publish(0, "stored")
	evicted := h.startJoinAtEnd("work", false)
	h.runFor(time.Second)
	evicted.finishBatch(wire.GroupAcknowledged, evicted.expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")...)
	evicted.expectBatch("stored#1")
}

func TestCreationsOfOnePrincipalDelayNoOther(t *testing.T) {
	const groupCount = 900
	h := newHarness(t, 0, 0)
	h.world.Conditions.Latency = time.Millisecond
	h.startJoins("heavy", groupCount)
	light := h.startRecordedJoin()
	h.world.RunUntil(time.Second, func() bool { return light.result != "" })
	if count := h.countCoordinatedGroups(); light.result != "confirmed" || count > groupCount/2 {
		t.Errorf("the join is %q after %d creations, expected confirmed before half of them", light.result, count)
	}
	h.runFor(2 * time.Second)
	h.checkEqual("groups", h.countCoordinatedGroups(), groupCount+1)
}

// Its member subscribes in a new session, so only the cluster can know that the group has existed.
func TestSharedGroupThatHasExpiredOrLostItsTombstoneGetsItsBacklog(t *testing.T) {
	for _, hasExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("hasExpired=", hasExpired), func(t *testing.T) {
			h := newHarness(t, 0, 0)
			h.startSharedSubscription().closeMember(group.Left)
			if hasExpired {
				// The witnesses have expired too.
				h.applyOnAllShards(wire.GroupRecordLifetime+3*wire.GroupRenewalInterval, wire.TickCommand)
			} else {
				h.runOnGateway(func() { h.proposeToCoordinator(wire.GroupEvict) })
				for number := range 1024 {
					deletion := wire.GroupCommand{Operation: wire.GroupDelete, GroupID: fmt.Sprintf("%032d", number)}
					h.runOnGateway(func() { h.proposeGroupCommand(&deletion) })
				}
			}
			h.checkEqual("groups", h.countCoordinatedGroups(), 0)
			h.publish(0, "backlog")
			w := h.startSharedSubscription()
			h.runFor(time.Second)
			w.finishBatch(wire.GroupAcknowledged, w.expectBatch("no_checkpoint[0 1 2 3 4 5 6 7]")...)
			w.expectBatch("backlog#1")
		})
	}
}

// applyOnAllShards applies command outside the log, which only a shard with one replica permits.
func (h *harness) applyOnAllShards(logTime time.Duration, command []byte) {
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		state.Apply(logTime, command)
	}
}
