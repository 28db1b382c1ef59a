package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// setSlow changes the opinion that each of observers has of the member slow.
func (c *testCluster) setSlow(isSlow bool, slow int, observers ...int) {
	for _, observer := range observers {
		set := c.getNode(observer).set
		set.links[c.getNode(slow).member.Node].Link.(*testLink).isSlow = isSlow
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

func TestSlowMembersDoNotReplaceAFasterLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	for _, id := range []int{2, 3} {
		c.links[[2]int{id, 1}].isSenderSlower = true
	}
	c.setSlow(true, 1, 2, 3)
	c.run(5 * time.Second)
	c.expectLeader(1)

	c.links[[2]int{2, 1}].isSenderSlower = false
	c.run(5 * time.Second)
	c.expectLeader(2)
}

func TestSlowLeaderIsReplacedWithinTwoTerms(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.setSlow(true, 1, 3)
	c.run(time.Second)
	c.expectLeader(1)

	// The leadership moves on to the preferred member 2, which must not return it to member 1.
	c.setSlow(true, 1, 2)
	c.run(10 * time.Second)
	c.expectLeader(2)
	if term := c.getNode(2).group.GetTerm(); term > 3 {
		t.Fatalf("term = %d, expected at most 3", term)
	}
}

func TestVoterWithTheLongerLogCampaignsAtOnceAfterAChallenge(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.setSlow(true, 1, 2, 3)
	c.getNode(3).group.challengeLeader()
	for range 6 {
		c.deliverFrame(3, 2)
		c.deliverFrame(2, 3)
	}
	if !c.getNode(2).group.IsLeader() {
		t.Error("member 2 has IsLeader() = false before any timeout, expected true")
	}
}

func TestSuspectedCandidateReplacesAQuarantinedLeaderThatItHasLost(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.setSlow(true, 1, 3)
	c.getNode(3).set.links[2].Link.(*testLink).isSuspected = true
	c.disconnect(1, 2)
	c.getNode(2).group.startPreVote()
	for range 4 {
		c.deliverFrame(2, 3)
		c.deliverFrame(3, 2)
	}
	if !c.getNode(2).group.IsLeader() {
		t.Error("member 2 has IsLeader() = false, expected true")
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

// runWithSlowLogTransfer stalls each new leader's links for transferDuration after the frame that establishes contact,
// and makes the others find it slow meanwhile. It reports whether a leader kept its term for a whole transfer.
func (c *testCluster) runWithSlowLogTransfer(transferDuration, timeout time.Duration) bool {
	leader, electedAt := 0, c.clock.Now
	setTransferring := func(isTransferring bool) {
		for other := 1; other <= len(c.nodes); other++ {
			if link := c.links[[2]int{leader, other}]; link != nil {
				for isTransferring && c.getNode(other).group.leader != c.getNode(leader).member && c.deliverFrame(leader, other) {
					continue
				}
				link.isStalled = isTransferring
				c.setSlow(isTransferring, leader, other)
			}
		}
	}
	defer setTransferring(false)
	for deadline := c.clock.Now + timeout; c.clock.Now < deadline; c.clock.Now += time.Millisecond {
		for from, n := range c.nodes {
			n.set.Poll()
			for to := range c.nodes {
				c.deliverFrame(from+1, to+1)
				if next := c.findLeader(); next != leader && next != 0 {
					setTransferring(false)
					leader, electedAt = next, c.clock.Now
					setTransferring(true)
				}
			}
		}
		if leader != 0 && c.findLeader() == leader && c.clock.Now-electedAt >= transferDuration {
			return true
		}
	}
	return false
}

func TestLeaderIsKeptForALogTransferAfterItsPredecessorsCommittedNothing(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.crash(1)
	if !c.runWithSlowLogTransfer(10*time.Second, time.Minute) {
		t.Fatalf("every leader through term %d was replaced before its first commit", c.getNode(2).group.GetTerm())
	}
	c.run(time.Second)
	leader := c.findLeader()
	c.propose(leader, "a")
	c.run(time.Second)
	c.expectApplied("a", 2, 3, 4, 5)

	// The first commit ends the grace period.
	c.setSlow(true, leader, slices.DeleteFunc([]int{2, 3, 4, 5}, func(id int) bool { return id == leader })...)
	c.run(time.Second)
	if actual := c.findLeader(); actual == leader || actual == 0 {
		t.Errorf("leader = member %d, expected a successor of the slow member %d", actual, leader)
	}
}

// The simulator covers overdue links.
func (l *testLink) IsOverdue() bool { return false }

func TestSlowLeaderIsReplacedIfAllMembersAreQuarantined(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.links[[2]int{2, 3}].wasSlow, c.links[[2]int{3, 2}].wasSlow = true, true
	c.setSlow(true, 1, 2, 3)
	if c.run(failover.MaxPause / 2); c.findLeader() <= 1 {
		t.Errorf("leader = member %d, expected member 2 or 3", c.findLeader())
	}
}

// The leader crashes before any member has compacted the entry.
func TestNewLeaderRepeatsNoLargeLogOnALinkWithAQueue(t *testing.T) {
	for _, hasQueue := range []bool{false, true} {
		c := newTestCluster(t, 1, 5)
		command := strings.Repeat("a", 2*maxUnprobedBytes)
		c.propose(1, command)
		c.settle()
		link := c.links[[2]int{2, 3}]
		link.hasQueue, link.isStalled = hasQueue, true
		c.crash(1)
		c.run(failover.MaxCampaignTimeout)
		c.expectLeader(2)
		if isRepeated := len(link.queue) > len(command); isRepeated == hasQueue {
			t.Errorf("hasQueue=%t: member 2 has sent %d bytes after an entry of %d", hasQueue, len(link.queue), len(command))
		}
		link.isStalled = false
		c.run(time.Second)
		c.expectApplied(command, 2, 3, 4, 5)
	}
}
