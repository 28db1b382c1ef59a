package replica

import (
	"testing"
	"time"
)

func TestIdleFollowerLearnsOfACommitAfterItsChainLostFrames(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.getNode(4).group.SetHasReaders(true)
	c.settle()
	// Member 4 stores the entry as the head of a chain, so it cannot tell that the entry is committed.
	c.links[[2]int{4, 1}].isStalled = true
	c.propose(1, "a")
	c.run(2 * maxReportDelay)
	c.expectApplied("", 4)
	// It now follows member 3 in a chain, and their session loses what it holds.
	c.crash(2)
	c.links[[2]int{3, 4}].isStalled, c.links[[2]int{4, 1}].isStalled = true, false
	c.run(3 * tickInterval)
	c.disconnect(3, 4)
	c.heal()
	c.run(time.Second)
	c.expectApplied("a", 1, 3, 4, 5)
	if frameCount := c.run(time.Second); frameCount != 0 {
		t.Errorf("the idle group sent %d frames, expected 0", frameCount)
	}
}
