package replica

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// upgradeNodes makes every other node outdated for those with the given IDs.
func (c *testCluster) upgradeNodes(ids ...int) {
	for _, id := range ids {
		n := c.getNode(id)
		n.set.SetMinLeaderVersion(wire.PeerProtocolVersion)
		for _, other := range ids {
			if link := c.links[[2]int{id, other}]; link != nil {
				link.version = wire.PeerProtocolVersion
			}
		}
		n.group.following.hasOutdatedLeader = n.set.isOutdated(n.group.following.leaderLink)
	}
}

func TestUpgradedMemberLeadsFromItsPromotionUntilItLeaves(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.setTarget(1, 2, 4)
	c.addNode()
	c.upgradeNodes(4)
	c.publishRecord()
	c.run(20 * time.Millisecond)
	c.expectLeader(4)
	upgraded := c.getNode(4)
	term := upgraded.group.term
	c.run(time.Minute)
	if report := upgraded.group.BuildReport(); report.Term != term || !report.KeepsLeadership {
		t.Fatalf("report = %+v, expected KeepsLeadership in term %d", report, term)
	}
	upgraded.set.Leave()
	c.run(time.Minute)
	c.expectLeader(1)
}

func TestTakeoverThatLacksAnEntryIsRepeatedAtOnce(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.upgradeNodes(3)
	c.getNode(3).group.SetHasReaders(true)
	c.deliverFrame(3, 1)
	c.propose(1, "a")
	c.propose(1, "b")
	c.deliverFrame(1, 3)
	c.run(20 * time.Millisecond)
	c.expectLeader(3)
	c.run(time.Second)
	c.expectApplied("a b", 1, 2, 3)
}

func TestLeavingLeaderPrefersAnUpgradedSuccessor(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.upgradeNodes(2, 3)
	c.propose(1, "a")
	c.run(5 * time.Second)
	c.expectLeader(2)
	term := c.getNode(2).group.term
	c.getNode(2).set.Leave()
	c.run(time.Second)
	if successor := c.leaders[term+1]; successor != 3 {
		t.Fatalf("the successor is member %d, expected member 3", successor)
	}
}

func TestRandomSchedulesWithOutdatedMembers(t *testing.T) {
	for seed := range uint64(100) {
		c := newTestCluster(t, seed, 3+2*int(seed%2))
		c.upgradeNodes(3)
		for step := range 1000 {
			c.takeRandomStep(step)
		}
		c.heal()
		c.replaceCrashedMembers()
		c.run(2 * maxTakeoverDelay)
		if containsMember(c.record.Target, 3) {
			c.expectLeader(3)
		}
		c.propose(c.findLeader(), "last")
		c.run(time.Second)
		c.checkConvergence(c.getNode(c.findLeader()))
	}
}

func TestOnlyASlowMemberDelaysItsTakeoversFurther(t *testing.T) {
	for _, hasFastLinks := range []bool{true, false} {
		c := newTestCluster(t, 1, 3)
		c.upgradeNodes(3)
		c.getNode(3).set.SetHasFastLinks(hasFastLinks)
		c.propose(1, "a")
		for range 6 {
			c.run(2 * maxTakeoverDelay)
			c.expectLeader(3)
			c.isolate(3)
			c.run(time.Second)
			c.heal()
		}
		c.run(2 * minTakeoverDelay)
		if leader := c.findLeader(); (leader == 3) != hasFastLinks {
			t.Errorf("member %d leads with hasFastLinks=%t", leader, hasFastLinks)
		}
	}
}
