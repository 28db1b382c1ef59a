package replica

import (
	"slices"
	"testing"
	"time"
)

// Member 1 never learns that "stored" committed. A real snapshot has no messages, so member 1 must apply
// that entry itself to keep the second copy, and must not apply "overwritten".
func TestSnapshotKeepsTheEntriesThatCountedTowardACommit(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.expectLeader(1)
	c.disconnect(1, 3)
	c.links[[2]int{2, 1}].isStalled = true
	c.propose(1, "stored")
	c.settle()
	c.links[[2]int{1, 2}].isStalled = true
	c.propose(1, "overwritten")
	c.isolate(1)
	c.run(time.Second)
	c.propose(c.findLeader(), "later")
	c.run(time.Second)
	c.expectApplied("", 1)
	c.heal()
	c.run(time.Second)
	c.expectApplied("stored later", 1, 2, 3)
	if actual := c.getNode(1).appliedBeforeRestore; !slices.Equal(actual, []string{"stored"}) {
		t.Fatalf("member 1 applied %q before the snapshot, expected only \"stored\"", actual)
	}
}
