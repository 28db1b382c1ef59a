package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// startLongSnapshot adds member 4, for which member 1 starts a snapshot that does not end while isEncodingHeld is set.
func (c *testCluster) startLongSnapshot() (leader *testNode) {
	leader = c.getNode(1)
	leader.hasLongSnapshot, leader.isEncodingHeld = true, true
	c.setTarget(1, 2, 4)
	c.addNode()
	c.publishRecord()
	c.run(2 * time.Millisecond)
	if !leader.group.IsDelegating() {
		c.t.Fatal("IsDelegating() = false during a long snapshot, expected true")
	}
	return leader
}

func TestLongSnapshotIsNoStall(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	leader := c.startLongSnapshot()
	const proposalCount = 5 * maxStallCount
	for index := range proposalCount {
		if status := c.propose(1, "a"); status != wire.StatusAcknowledged {
			t.Fatalf("status of proposal %d = %v, expected it to be appended", index, status)
		}
		c.run(tickInterval)
	}
	if count := len(c.getNode(2).acknowledged); count != proposalCount || len(leader.applied) > 0 {
		t.Fatalf("member 2 acknowledged %d entries and the leader applied %d, expected %d and 0",
			count, len(leader.applied), proposalCount)
	}
	if count := leader.set.statistics.BypassCount; count > 0 {
		t.Errorf("BypassCount = %d, expected 0", count)
	}
	leader.isEncodingHeld = false
	c.run(5 * time.Second)
	learner := c.getNode(4)
	if leader.group.IsDelegating() || len(leader.applied) != proposalCount || len(learner.applied) != proposalCount {
		t.Errorf("IsDelegating() = %t, and members 1 and 4 applied %d and %d entries, expected false and %d each",
			leader.group.IsDelegating(), len(leader.applied), len(learner.applied), proposalCount)
	}
}

func TestStallDuringALongSnapshotIsCongestion(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startLongSnapshot()
	c.propose(1, "a")
	c.run(time.Second)
	c.links[[2]int{1, 2}].isStalled, c.links[[2]int{1, 3}].isStalled = true, true
	c.propose(1, "b")
	c.run(time.Duration(maxStallCount+2) * tickInterval)
	if status := c.propose(1, "c"); status != wire.StatusBusy {
		t.Errorf("status = %v without a commit, expected %v", status, wire.StatusBusy)
	}
}

func TestLongSnapshotWaitsForEntriesInFlightUnlessTheyStall(t *testing.T) {
	for stall, expected := range map[time.Duration][]string{tickInterval / 2: {"a"}, 3 * tickInterval: nil} {
		c := newTestCluster(t, 1, 3)
		c.links[[2]int{1, 2}].isStalled, c.links[[2]int{1, 3}].isStalled = true, true
		c.propose(1, "a")
		leader := c.startLongSnapshot()
		c.run(stall)
		c.heal()
		c.run(time.Second)
		if !leader.group.isEncodingSnapshot() || !slices.Equal(leader.applied, expected) {
			t.Errorf("after a stall of %s, isEncodingSnapshot() = %t and the leader applied %q, expected true and %q",
				stall, leader.group.isEncodingSnapshot(), leader.applied, expected)
		}
	}
}

func TestLeaderThatIsTheOnlyCommitPointDoesNotDelegate(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	leader := c.startLongSnapshot()
	c.setSlow(true, 2, 1)
	c.setSlow(true, 3, 1)
	if leader.group.IsDelegating() {
		t.Error("IsDelegating() = true without a commit chain, expected false")
	}
}
