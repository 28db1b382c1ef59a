package replica

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// These rules back up others, so no simulated fault reveals their removal.

func TestFrameForAnotherMemberIsNotStored(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	successor := c.getNode(2)
	successor.set.RemoveGroup(successor.group)
	successor.group = successor.set.AddGroup(0, wire.Member{ID: 9, Node: 2}, c.record, successor)
	c.propose(1, "a")
	c.run(time.Second)
	if g := successor.group; g.HasState() || g.GetTerm() != 0 {
		t.Fatalf("member 9 has commitIndex=%d and term=%d from frames for member 2, expected 0 for both", g.commitIndex, g.term)
	}
}

func TestConfigurationWaitsForTheNoOp(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.crash(1)
	g := c.getNode(2).group
	for g.startPreVote(); !g.IsLeader(); {
		if !c.deliverFrame(2, 3) || !c.deliverFrame(3, 2) {
			t.Fatal("the election stalled, expected member 2 to win")
		}
	}
	c.setTarget(2, 3, 1)
	c.publishRecord()
	g.advanceMembership()
	if actual := g.BuildReport().TargetVersion; actual != 0 {
		t.Fatalf("targetVersion = %d before the no-op has committed, expected 0", actual)
	}
	c.run(time.Second)
	if actual := g.BuildReport().TargetVersion; actual != 1 {
		t.Fatalf("targetVersion = %d, expected 1", actual)
	}
}

func TestSnapshotKeepsTheEntriesAfterIt(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	leader, follower := c.getNode(1).group, c.getNode(2).group
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	leader.commitThrough(leader.log.lastIndex)
	recipient := leader.leadership.findFollower(follower.self.ID)
	leader.startSnapshot(recipient)
	leader.continueEncoding(recipient)
	snapshot := &wire.SnapshotChunk{IsLast: true, Data: recipient.snapshot.parts[0]}
	// The second entry reaches the follower without the news that the first has committed.
	leader.commitIndex--
	c.propose(1, "b")
	c.deliverFrame(1, 2)
	if err := follower.readSnapshotChunk(snapshot); err != nil || follower.log.lastIndex != leader.log.lastIndex {
		t.Fatalf("lastIndex = %d with error %v, expected %d", follower.log.lastIndex, err, leader.log.lastIndex)
	}
	c.expectApplied("a", 2)
}

func TestLeaderLearnsOfALaterTermAtTheEndOfItsOnlyChain(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.crash(4)
	c.crash(5)
	c.run(time.Second)
	// The vote requests of member 3's campaign were lost.
	g := c.getNode(3).group
	g.becomeFollower(g.term + 1)
	c.propose(1, "a")
	c.settle()
	if actual := c.getNode(1).group.term; actual < g.term {
		t.Fatalf("member 1 has term=%d, expected term=%d", actual, g.term)
	}
}
