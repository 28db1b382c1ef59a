package replica

import (
	"flag"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var seedCount = flag.Uint64("seed-count", 200, "number of random schedules")

// TestRandomSchedules interleaves single frames with link failures, crashes and reconfigurations.
// The harness checks safety at each step, and the test checks liveness once the faults stop.
func TestRandomSchedules(t *testing.T) { runRandomSchedules(t, false, false) }

func TestRandomSchedulesWithVotersWithoutRoom(t *testing.T) { runRandomSchedules(t, true, false) }

func TestRandomSchedulesWithLongSnapshots(t *testing.T) { runRandomSchedules(t, false, true) }

func runRandomSchedules(t *testing.T, isMemoryShort, areSnapshotsLong bool) {
	for seed := range *seedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			c := newTestCluster(t, seed, 3+2*int(seed%2))
			if seed%3 == 0 {
				c.linkVersions = map[[2]int]int{{1, 2}: wire.MinPeerProtocolVersion, {2, 3}: wire.MinPeerProtocolVersion}
			}
			for step := range 3000 {
				if isMemoryShort && step%300 == 0 {
					c.nodes[c.random.IntN(len(c.nodes))].lacksRoom = true
					// A vote floor takes several ticks without a fault.
					c.run(time.Duration(c.random.IntN(5)) * tickInterval)
				}
				for _, n := range c.nodes {
					n.hasLongSnapshot = areSnapshotsLong
				}
				c.takeRandomStep(step)
			}
			for _, n := range c.nodes {
				n.lacksRoom = false
			}
			c.heal()
			c.replaceCrashedMembers()
			c.run(15 * time.Second)
			leader := int(c.record.Target[0].ID)
			c.expectLeader(leader)
			for _, member := range c.record.Target {
				c.expectApplied(strings.Join(c.getNode(leader).applied, " "), int(member.ID))
			}
			c.propose(leader, "last")
			c.run(time.Second)
			c.checkConvergence(c.getNode(leader))
		})
	}
}

func (c *testCluster) takeRandomStep(step int) {
	a, b := 1+c.random.IntN(len(c.nodes)), 1+c.random.IntN(len(c.nodes))
	n := c.getNode(a)
	switch draw := c.random.IntN(1000); {
	case n.isCrashed:
	case draw < 600:
		for other := range c.nodes {
			c.deliverFrame(1+(a+other)%len(c.nodes), b)
		}
	case draw < 780:
		c.clock.Now += time.Duration(c.random.IntN(15)) * time.Millisecond
		n.set.Poll()
	case draw < 860:
		c.propose(a, strconv.Itoa(step))
	case draw < 940:
		c.connect(a, b)
	case draw < 955:
		c.disconnect(a, b)
	case draw < 958:
		c.isolate(a)
	case draw < 990:
		n.group.Update(c.record)
		n.group.SetHasReaders(draw%2 == 0)
		if link := c.links[[2]int{a, b}]; link != nil {
			link.hasBacklog = draw%3 != 0
		}
	case draw < 997 && len(c.nodes) < 9:
		c.replaceMember(c.random.IntN(len(c.record.Target)))
	case draw >= 997 && c.countCrashedNodes() < len(c.record.Founders)/2:
		c.crash(a)
	}
}

func (c *testCluster) countCrashedNodes() (count int) {
	for _, n := range c.nodes {
		if n.isCrashed {
			count++
		}
	}
	return count
}

func (c *testCluster) replaceMember(targetIndex int) {
	var ids []int
	for _, member := range c.record.Target {
		ids = append(ids, int(member.ID))
	}
	ids[targetIndex] = len(c.nodes) + 1
	c.setTarget(ids...)
	c.addNode()
}

func (c *testCluster) replaceCrashedMembers() {
	for index, member := range c.record.Target {
		if c.getNode(int(member.ID)).isCrashed {
			c.replaceMember(index)
		}
	}
	c.publishRecord()
}

func (c *testCluster) checkConvergence(leader *testNode) {
	report := leader.group.BuildReport()
	if !report.Converged || report.TargetVersion != c.record.TargetVersion || !slices.Contains(leader.applied, "last") {
		c.t.Fatalf("leader's report = %+v, expected convergence at targetVersion=%d and a new commit", report, c.record.TargetVersion)
	}
	for _, n := range c.nodes {
		if !n.isCrashed && !slices.Equal(n.applied, leader.applied) {
			c.t.Fatalf("member %d applied %q, expected %q", n.member.ID, n.applied, leader.applied)
		}
		for _, command := range n.acknowledged {
			if !slices.Contains(leader.applied, command) {
				c.t.Fatalf("member %d acknowledged %q, which is lost", n.member.ID, command)
			}
		}
	}
}
