package replica

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// setSlow changes the opinion that each of observers has of the member slow.
func (c *testCluster) setSlow(isSlow bool, slow int, observers ...int) {
	for _, observer := range observers {
		set := c.getNode(observer).set
		set.links[c.getNode(slow).member.Node].(*testLink).isSlow = isSlow
		set.HandleQuarantineChange()
	}
}

func TestOnlyAMajorityOfVotersReplacesASlowLeader(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.setSlow(true, 1, 2, 3)
	c.propose(1, "a")
	c.run(5 * time.Second)
	c.expectLeader(1)
	c.expectApplied("a", 1, 2, 3, 4, 5)
	if term := c.getNode(1).group.GetTerm(); term != 1 {
		t.Fatalf("term = %d after challenges by two of five voters, expected 1", term)
	}

	c.setSlow(true, 1, 4)
	c.run(5 * time.Second)
	c.expectLeader(2)

	c.setSlow(false, 1, 2, 3, 4)
	c.run(5 * time.Second)
	c.expectLeader(1)
}

func TestGatewayReportConfirmsAChallenge(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	voter := c.getNode(2).set
	voter.SetReportedNodes([]wire.NodeID{1})
	c.run(time.Second)
	c.expectLeader(1)

	voter.SetReportedNodes([]wire.NodeID{1, 3})
	c.setSlow(true, 1, 3)
	c.run(time.Second)
	c.expectLeader(1)

	// The leadership moves on to the preferred member 2, which must not return it to member 1.
	voter.SetReportedNodes([]wire.NodeID{1})
	c.run(10 * time.Second)
	c.expectLeader(2)
	if term := c.getNode(2).group.GetTerm(); term > 3 {
		t.Fatalf("term = %d, expected at most 3", term)
	}
}

func TestQuarantinedFollowerLeavesTheChainsAndStillVotes(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.setSlow(true, 2, 1, 3)
	if commitPoints := c.getNode(1).group.AppendCommitPoints(nil); len(commitPoints) != 1 || commitPoints[0] != 3 {
		t.Fatalf("commit points = %v, expected only node 3", commitPoints)
	}
	c.crash(3)
	c.propose(1, "a")
	c.run(time.Second)
	c.expectApplied("a", 1, 2)
}

func TestQuarantinedMemberLeadsIfOnlyItHasTheLog(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.disconnect(1, 3)
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.setSlow(true, 2, 3)
	c.crash(1)
	c.run(failover.RankDelay)
	c.expectLeader(2)
	c.expectApplied("a", 2, 3)
}

func TestQuarantinedSurvivorDoesNotDelayTheElection(t *testing.T) {
	for _, quarantined := range []int{2, 3} {
		c := newTestCluster(t, 1, 3)
		c.setSlow(true, quarantined, 5-quarantined)
		c.crash(1)
		c.run(failover.RankDelay)
		if c.findLeader() == 0 {
			t.Errorf("member %d is quarantined: no leader %s after the crash", quarantined, failover.RankDelay)
		}
	}
}
