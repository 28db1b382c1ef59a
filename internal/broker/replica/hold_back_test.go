package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// startBacklog makes the leader, member 1, find a backlog on its link to id. The link delivers nothing for a tick.
func (c *testCluster) startBacklog(id int, text string) {
	link := c.links[[2]int{1, id}]
	c.setSlow(true, id, 1)
	link.hasBacklog, link.isStalled = true, true
	c.propose(1, text)
	c.run(2 * tickInterval)
	link.isStalled = false
	c.run(time.Second)
}

func (c *testCluster) expectInSync(expected ...wire.MemberID) {
	c.t.Helper()
	if actual := c.getNode(1).group.BuildReport().InSync; !slices.Equal(actual, expected) {
		c.t.Fatalf("InSync = %v, expected %v", actual, expected)
	}
}

func TestHeldBackFollowerIsNotInSyncUntilItHasCaughtUp(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	c.propose(1, "b")
	c.run(5 * time.Second)
	c.expectApplied("a b", 1, 2)
	c.expectApplied("a", 3)
	c.expectInSync(1, 2)

	c.links[[2]int{1, 3}].hasBacklog = false
	c.run(time.Second)
	c.expectApplied("a b", 3)
	c.expectInSync(1, 2, 3)
}

func TestFollowersThatAreNotHeldBackAreAQuorum(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	c.startBacklog(2, "b")
	c.propose(1, "c")
	c.run(time.Second)
	c.expectApplied("a b c", 1, 2)
	c.expectApplied("a", 3)
}

func TestHeldBackFollowerCatchesUpOnceACommitNeedsIt(t *testing.T) {
	for _, crashedID := range []int{1, 2} {
		c, survivorID := newTestCluster(t, 1, 3), 3-crashedID
		c.startBacklog(3, "a")
		c.links[[2]int{2, 3}].hasBacklog = true
		c.propose(1, "b")
		c.run(time.Second)
		c.crash(crashedID)
		c.run(3 * tickInterval)
		c.propose(survivorID, "c")
		c.run(tickInterval)
		c.expectApplied("a b c", survivorID, 3)
	}
}

func TestHeldBackFollowerWithReadersGetsItsEntries(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	c.propose(1, "b")
	c.getNode(3).group.SetHasReaders(true)
	c.run(3 * tickInterval)
	c.expectApplied("a b", 3)
}

func TestVoteCountsAfterTheCampaignsTimeout(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.crash(1)
	candidate := c.getNode(2).group
	candidate.startCampaign(roleCandidate)
	c.deliverFrame(2, 3)
	candidate.handleTimer()
	if c.deliverFrame(3, 2); !candidate.IsLeader() || candidate.GetTerm() != 2 {
		t.Errorf("IsLeader() = %t in term %d, expected true in term 2", candidate.IsLeader(), candidate.GetTerm())
	}
}

func TestLateVoteElectsNoLeaderThatHasResigned(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	candidate := c.getNode(2).group
	candidate.startCampaign(roleCandidate)
	c.deliverFrame(2, 3)
	c.deliverFrame(3, 2)
	c.expectLeader(2)
	c.deliverFrame(2, 1)
	candidate.becomeFollower(candidate.term)
	candidate.startPreVote()
	for c.deliverFrame(1, 2) {
		if candidate.IsLeader() {
			t.Fatalf("member 2 leads term %d a second time", candidate.term)
		}
	}
}

func TestBrokerIsNeededOnceAnotherMemberIsUnreachable(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	for _, expected := range []bool{false, true} {
		if actual := c.getNode(1).set.NeedsBroker(3); actual != expected {
			t.Errorf("NeedsBroker(3) = %t, expected %t", actual, expected)
		}
		c.crash(2)
	}
}

func TestHeldBackFollowerGetsASnapshotAboveThePartOfTheMemoryLimit(t *testing.T) {
	const limitBytes = 64 << 10
	c := newTestCluster(t, 1, 3)
	leader := c.getNode(1)
	leader.set.SetMemoryLimit(logMemoryDivisor * limitBytes)
	c.startBacklog(3, "a")
	for range 100 {
		c.propose(1, strings.Repeat("b", limitBytes/8))
		c.run(tickInterval)
		if leader.group.TrimLog(); leader.set.totalLogBytes > 2*limitBytes {
			t.Fatalf("totalLogBytes = %d, expected at most %d", leader.set.totalLogBytes, 2*limitBytes)
		}
	}
	c.links[[2]int{1, 3}].hasBacklog = false
	c.run(time.Second)
	c.expectApplied(strings.Join(leader.applied, " "), 3)
}

// A forwarded append names no leader to follow, but it can change the configuration in which the votes count.
func TestLateVotesCountOnlyForTheLogOfTheirRequest(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	loser := c.getNode(3).group
	for _, key := range [][2]int{{2, 3}, {3, 1}, {3, 2}, {3, 4}, {3, 5}} {
		c.links[key].isStalled = true
	}
	loser.startCampaign(roleCandidate)
	c.getNode(2).group.startCampaign(roleCandidate)
	c.settle()
	c.expectLeader(2)
	if loser.startPreVote(); loser.log.lastTerm != 2 || loser.election.termLeader != 0 {
		t.Fatalf("lastTerm = %d and termLeader = %d, expected 2 and 0", loser.log.lastTerm, loser.election.termLeader)
	}
	if loser.awaitsVotes() {
		t.Error("awaitsVotes() = true after an entry of the term's leader, expected false")
	}
}

func TestQuarantinedVoterIsNoPartOfAFastQuorum(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	set := c.getNode(1).set
	if set.LacksFastQuorumWithout(3) {
		t.Error("LacksFastQuorumWithout(3) = true while member 2 is fast, expected false")
	}
	c.startBacklog(2, "b")
	for _, node := range []wire.NodeID{2, 3} {
		if lacksQuorum, isNeeded := set.LacksFastQuorumWithout(node), set.NeedsBroker(node); !lacksQuorum || isNeeded {
			t.Errorf("node %d: LacksFastQuorumWithout = %t, NeedsBroker = %t, expected true and false",
				node, lacksQuorum, isNeeded)
		}
	}
}

func TestPreVoteThatCrossesTheFirstAppendDoesNotStopThePreviousLeadersEntries(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.getNode(2).group.startCampaign(roleCandidate)
	c.setSlow(true, 1, 2)
	c.setSlow(true, 3, 2)
	c.deliverFrame(2, 3)
	c.deliverFrame(3, 2)
	c.expectLeader(2)
	c.links[[2]int{2, 3}].isStalled, c.links[[2]int{1, 3}].isStalled = true, true
	// Member 1 reads the vote request, and campaigns before it reads the append.
	c.deliverFrame(2, 1)
	c.links[[2]int{2, 1}].isStalled = true
	c.getNode(1).group.startPreVote()
	c.settle()

	// The commit must take one pass through the queue, and no reply.
	c.propose(2, "a")
	c.links[[2]int{1, 2}].isStalled, c.links[[2]int{2, 1}].isStalled = true, false
	c.run(tickInterval)
	c.expectApplied("a", 1)
}
