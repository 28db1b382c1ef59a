package control

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// markFaulty edits the reports of members, which belong to shard 0.
func (c *testCluster) markFaulty(members []wire.Member, edit func(replica *assignment.ReplicaReport)) {
	c.editReport = func(_ *testBroker, report *assignment.Report) {
		for index := range report.Replicas {
			if replica := &report.Replicas[index]; slices.Contains(members, wire.Member{ID: replica.Member, Node: report.Node}) {
				edit(replica)
			}
		}
	}
}

func (c *testCluster) countRemaining(members []wire.Member) int {
	return countMatches(members, func(member wire.Member) bool { return slices.Contains(c.state.Shards[0].Members, member) })
}

func TestDivergedReplicasAreReportedAndReplacedOneAtATime(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	followers := c.state.Shards[0].Target[1:]
	c.world.SetBackfillPaused(true)
	c.markFaulty(followers, func(replica *assignment.ReplicaReport) { replica.IsDiverged = true })
	c.run(5 * time.Second)
	checkEqual(t, "diverged members during the first copy", c.countRemaining(followers), 1)
	status := c.getStatus()
	if status.Healthy || !strings.Contains(strings.Join(status.Problems, " "), "differ from their leaders'") {
		t.Fatalf("Healthy = %t with the problems %q, expected the divergence", status.Healthy, status.Problems)
	}
	c.world.SetBackfillPaused(false)
	c.run(5 * time.Second)
	checkEqual(t, "diverged members", c.countRemaining(followers), 0)
	checkEqual(t, "Healthy", c.getStatus().Healthy, true)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), 0)
}

func TestDivergedReplicaStaysWhileAnotherBrokerStops(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	target := c.state.Shards[0].Target
	c.markFaulty(target[1:2], func(replica *assignment.ReplicaReport) { replica.IsDiverged = true })
	markDiverged := c.editReport
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		markDiverged(broker, report)
		report.IsStopping = report.Node == target[2].Node
	}
	c.run(5 * time.Second)
	checkEqual(t, "diverged members", c.countRemaining(target[1:2]), 1)
}

func TestReplicaThatHaltsAloneIsReplaced(t *testing.T) {
	c := newTestCluster(t, 5, 5)
	halted := c.state.Shards[0].Target[3:]
	c.markFaulty(halted, func(replica *assignment.ReplicaReport) { replica.Fenced = true })
	c.run(5 * time.Second)
	checkEqual(t, "halted members", c.countRemaining(halted), 0)
	checkEqual(t, "Settled", c.getStatus().Settled, true)
}
