package replica

import (
	"strings"
	"testing"
	"time"
)

func TestSecondaryFollowerGetsOneBatchWhenTheLeaderCommits(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.propose(1, "b")
	c.settle()
	c.expectApplied("a b", 2)
	c.expectApplied("", 3)
	c.run(2 * maxReportDelay)
	c.expectApplied("a b", 1, 2, 3)
}

func TestSecondaryFollowerIsNotDelayed(t *testing.T) {
	large := strings.Repeat("a", maxBatchedBytes)
	for _, test := range []struct {
		name, text    string
		before, after func(c *testCluster)
	}{
		{name: "with a reader", text: "a", before: func(c *testCluster) { c.getNode(3).group.SetHasReaders(true) }},
		{name: "once it has a reader", text: "a", after: func(c *testCluster) { c.getNode(3).group.SetHasReaders(true) }},
		{name: "once the first follower fails", text: "a", after: func(c *testCluster) { c.crash(2) }},
		{name: "once the leader fails", text: "a", after: func(c *testCluster) { c.crash(1) }},
		{name: "with a full batch", text: large},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3)
			if test.before != nil {
				test.before(c)
			}
			c.settle()
			c.propose(1, test.text)
			c.settle()
			if test.after != nil {
				test.after(c)
			}
			c.settle()
			c.expectApplied(test.text, 3)
		})
	}
}

func TestBatchingResumesWhenTheReaderLeaves(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.getNode(3).group.SetHasReaders(true)
	c.settle()
	c.getNode(3).group.SetHasReaders(false)
	c.propose(1, "a")
	c.run(time.Second)
	c.propose(1, "b")
	c.settle()
	c.expectApplied("a", 3)
}

func TestSecondaryFollowerCommitsWhileTheFirstIsSilent(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	for range 2 {
		c.clock.Now += tickInterval
		c.getNode(1).set.Poll()
	}
	for c.deliverFrame(1, 3) {
	}
	c.expectApplied("a", 3)
	c.expectApplied("", 2)
}
