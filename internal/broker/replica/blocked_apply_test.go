package replica

import (
	"strconv"
	"testing"
	"time"
)

// blockNextEntry makes the member unable to apply the entry after its last applied one.
func (n *testNode) blockNextEntry() {
	index := n.group.commitIndex
	n.group.SetApplyGuard(func(time.Duration) bool { return n.group.commitIndex != index })
}

func TestBlockedMemberGetsASnapshot(t *testing.T) {
	tests := []struct {
		name    string
		crashed int
	}{{"no failure", 0}, {"the leader has no quorum without it", 3}, {"only it has the last entry of the leader", 1}}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3)
			blocked := c.getNode(2)
			blocked.blockNextEntry()
			c.propose(1, "a")
			c.deliverFrame(1, 2)
			if !blocked.group.IsBlocked() {
				t.Fatal("member 2 has applied the entry")
			}
			if test.crashed != 0 {
				c.crash(test.crashed)
			}
			c.run(600 * time.Millisecond)
			c.propose(c.findLeader(), "b")
			c.run(400 * time.Millisecond)
			c.expectApplied("a b", 2, c.findLeader())
			if blocked.group.guard.canApply == nil {
				t.Fatal("member 2 has continued without a snapshot")
			}
		})
	}
}

func TestGroupContinuesIfAllSurvivorsAreBlocked(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.getNode(2).blockNextEntry()
	c.getNode(3).blockNextEntry()
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.crash(1)
	c.run(15 * time.Second)
	c.expectApplied("a", 2, 3)
}

func TestRandomSchedulesWithBlockedMembers(t *testing.T) {
	for seed := range *seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			c := newTestCluster(t, seed, 3+2*int(seed%2))
			for step := range 2000 {
				if n := c.nodes[c.random.IntN(len(c.nodes))]; step%100 == 0 && !n.group.IsLeader() {
					n.blockNextEntry()
				}
				c.takeRandomStep(step)
			}
			c.heal()
			c.replaceCrashedMembers()
			for range 30 {
				c.run(time.Second)
				if leader := c.findLeader(); leader != 0 {
					c.propose(leader, "last")
				}
			}
			c.run(time.Second)
			c.checkConvergence(c.getNode(int(c.record.Target[0].ID)))
		})
	}
}
