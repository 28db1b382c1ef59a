package replica

import (
	"testing"
	"time"
)

// newClusterWithFullVoter returns a group in which member 3 has applied "a", and discards the snapshots that have "b".
func newClusterWithFullVoter(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.run(time.Second)
	c.isolate(3)
	c.propose(1, "b")
	c.run(time.Second)
	c.getNode(3).lacksRoom = true
	c.heal()
	c.run(time.Second)
	return c
}

func TestCrashedVoterIsReplacedBesideOneWithoutRoom(t *testing.T) {
	for _, test := range []struct{ crashed, survivor int }{{1, 2}, {2, 1}} {
		c := newClusterWithFullVoter(t)
		c.crash(test.crashed)
		c.run(500 * time.Millisecond)
		c.propose(test.survivor, "c")
		c.run(2 * time.Second)
		// One copy is not enough, whatever member 3 promises.
		c.expectApplied("a b", test.survivor)
		c.replaceCrashedMembers()
		c.run(time.Second)
		c.expectApplied("a b c", test.survivor, 4)
		c.expectApplied("a", 3)
		if report := c.getNode(test.survivor).group.BuildReport(); !report.Converged || report.TargetVersion != c.record.TargetVersion {
			t.Errorf("leader's report = %+v, expected convergence at targetVersion=%d", report, c.record.TargetVersion)
		}
	}
}

func TestVoteFloorElectsNoMemberThatLacksItsEntry(t *testing.T) {
	c := newClusterWithFullVoter(t)
	c.isolate(2)
	c.propose(1, "c")
	c.replaceMember(1)
	c.isolate(2)
	c.publishRecord()
	c.run(time.Second)
	c.expectApplied("a b c", 1, 4)
	// Members 2 and 3 are a majority of the only configuration that they know.
	c.isolate(1)
	c.isolate(4)
	c.connect(2, 3)
	c.run(10 * time.Second)
	c.expectLeader(0)
	c.crash(1)
	c.getNode(3).lacksRoom = false
	c.heal()
	c.run(10 * time.Second)
	c.expectApplied("a b c", 2, 3, 4)
}
