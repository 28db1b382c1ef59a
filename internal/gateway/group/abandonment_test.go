package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func (h *harness) countRecords(prefix string) (count int) {
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		for range state.ListRecords(prefix) {
			count++
		}
	}
	return count
}

// startJoins adds a member to each of count new groups, all in one call of the gateway.
func (h *harness) startJoins(principal string, count int) (members []*group.Member) {
	h.runOnGateway(func() {
		for range count {
			h.lastID++
			member, _ := h.gateway.Groups.Join(&worker{harness: h}, group.JoinRequest{
				Filter: "idle/+", Name: fmt.Sprint(h.lastID), Principal: principal, StartsAtEnd: true,
				Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			})
			members = append(members, member)
		}
	})
	return members
}

func TestJoinsOfOnePrincipalArePacedAndDelayNoOther(t *testing.T) {
	const groupCount = 900
	h := newHarness(t, 0, wire.MinPeerProtocolVersion)
	h.world.Conditions.Latency = time.Millisecond
	h.startJoins("heavy", groupCount)
	h.runFor(30 * time.Millisecond)
	w := &worker{harness: h}
	h.runOnGateway(func() {
		w.member, _ = h.gateway.Groups.Join(w, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "light", Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	h.publish(0, "a")
	w.expectBatch("a#1")
	if count := h.countRecords(wire.GroupLeasePrefix); count > groupCount*shardCount/2 {
		t.Errorf("%d leases existed when the other principal got its message, expected fewer than half", count)
	}
	h.runFor(4 * time.Second)
	h.checkEqual("leases", h.countRecords(wire.GroupLeasePrefix), (groupCount+1)*shardCount)
}

func TestGroupWithoutMembersHasAGapOnlyWhereItsMessageExpired(t *testing.T) {
	const retention = 4 * time.Second
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	for index := range 10 * shardCount {
		h.publishContents(fmt.Sprint("other/", index), wire.Content{})
	}
	h.publish(5, "expired")
	h.runFor(3 * retention)
	h.startWorker().expectBatch("expired[5]")
}

func TestEvictionTakesOnlyLeasesWhoseMessagesHaveExpired(t *testing.T) {
	const retention, abandonedCount, keptCount = 4 * time.Second, 600, 512
	h := newHarness(t, retention, wire.MinPeerProtocolVersion)
	active, w := h.joinGroup("job/+", "active"), h.startWorker()
	h.publish(0, "handled")
	w.acknowledgeBatches(0)
	active.acknowledgeBatches(0)
	w.closeMember(group.Left)
	members := h.startJoins("runaway", abandonedCount)
	h.runFor(time.Second)
	h.runOnGateway(func() {
		for _, member := range members {
			member.Close(group.Left, nil)
		}
	})
	h.runFor(retention - time.Second)
	h.checkEqual("leases within the window", h.countRecords(wire.GroupLeasePrefix), (abandonedCount+2)*shardCount)

	h.runFor(2 * retention)
	if count := h.countRecords(wire.GroupLeasePrefix); count > keptCount*shardCount || count < keptCount*shardCount*9/10 {
		t.Errorf("%d leases are left, expected just under %d", count, keptCount*shardCount)
	}
	h.checkEqual("leases of the active group", h.countRecords(wire.GroupLeasePrefix+group.ComputeID("job/+", "active")), shardCount)
	h.checkEqual("leases of the oldest abandoned group", h.countRecords(wire.GroupLeasePrefix+workGroupID), 0)
	h.publish(0, "retained")
	w = h.startWorker()
	notices := w.takeBatch()
	h.checkEqual("notices and the first reason", []any{len(notices), notices[0].Gap}, "[1 no_checkpoint]")
	w.finishBatch(wire.GroupAcknowledged, notices...)
	w.expectBatch("retained#1")
}

// abandonGroups creates count groups at once, each for another principal, and leaves them.
func (h *harness) abandonGroups(count int) {
	var members []*group.Member
	for range count {
		members = append(members, h.startJoins(fmt.Sprint("connection-", h.lastID), 1)...)
	}
	h.runFor(time.Second)
	h.runOnGateway(func() {
		for _, member := range members {
			member.Close(group.Left, nil)
		}
	})
}

func TestAbandonedGroupsMakeRoomForNewOnes(t *testing.T) {
	const limitBytes, roundCount, groupsPerRound = 4 << 20, 80, 10
	h := newHarnessWithMemoryLimit(t, time.Hour, wire.MinPeerProtocolVersion, limitBytes)
	deployed := h.startWorker()
	h.runFor(10 * time.Minute)
	h.publish(0, "handled")
	for _, w := range []*worker{deployed, h.joinGroup("job/+", "brief"), h.joinGroup("job/+", "deleted")} {
		w.acknowledgeBatches(0)
		w.closeMember(group.Left)
	}
	briefLeaseKey := wire.GroupLeasePrefix + group.ComputeID("job/+", "brief")
	for round := 0; round < roundCount && h.countRecords(briefLeaseKey) > 0; round++ {
		h.abandonGroups(groupsPerRound)
	}
	brief := h.joinGroup("job/+", "brief")
	h.runFor(time.Second)
	notices := brief.takeBatch()
	h.checkEqual("notices and the first reason", []any{len(notices), notices[0].Gap}, "[1 no_checkpoint]")
	brief.finishBatch(wire.GroupAcknowledged, notices...)
	brief.expectBatch("")

	// HandleGroupFailure fails the test if a join is refused.
	for range roundCount {
		h.abandonGroups(groupsPerRound)
	}
	if count := h.countRecords(wire.GroupNamePrefix); count >= roundCount*groupsPerRound {
		t.Errorf("%d name records are left, expected those of the oldest evicted groups to be deleted", count)
	}
	h.publish(0, "next")
	h.startWorker().expectBatch("next#1")
	brief.expectBatch("next#1")
	// Only a tombstone is left of this group, and the deletion removes it.
	err := h.runOperation(func(groups *group.Groups, done func(error)) { groups.Delete(group.ComputeID("job/+", "deleted"), done) })
	h.checkEqual("error of the deletion", err, "there is no such group")
	recreated := h.joinGroup("job/+", "deleted")
	h.runFor(time.Second)
	recreated.expectBatch("handled#1 next#1")
}

func TestGroupOfOneTopicHasAGapOnlyIfItsMessageExpired(t *testing.T) {
	const retention = 4 * time.Second
	h := newHarness(t, retention, 0)
	w := h.joinGroup(findTopic(5), "work")
	for _, expected := range []string{"", "expired[5]"} {
		w.closeMember(group.Left)
		for index := range 10 * shardCount {
			h.publishContents(fmt.Sprint("other/", index), wire.Content{})
		}
		if expected != "" {
			h.publish(5, "expired")
		}
		h.runFor(3 * retention)
		w = h.joinGroup(findTopic(5), "work")
		w.expectBatch(expected)
	}
}
