package replica

import (
	"strings"
	"testing"
	"time"
)

func TestHotShardNeedsOneSnapshotOnALinkThatIsOnlySlightlyFaster(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	leader, command := c.getNode(1), strings.Repeat("x", 200<<10)
	c.isolate(3)
	for range 3 * maxLogBytes / 2 / len(command) {
		c.propose(1, command)
		c.run(10 * time.Millisecond)
	}
	c.run(time.Second)
	c.heal()
	link, creditBytes := c.links[[2]int{1, 3}], 0
	for step := 0; len(c.getNode(3).applied) < len(leader.applied); step++ {
		if count := leader.set.statistics.SnapshotCount; count > 1 || step > 1000 {
			t.Fatalf("member 3 is behind after %d snapshots and %d steps, expected it to catch up with one", count, step)
		}
		link.isStalled = true
		// The shard is idle while the snapshot is encoded, since the test's clock has coarse steps.
		if !leader.group.isEncodingSnapshot() {
			c.propose(1, command)
		}
		c.run(10 * time.Millisecond)
		link.isStalled, creditBytes = false, min(creditBytes, 0)+len(command)*5/4
		for queuedBytes := len(link.queue); creditBytes > 0 && c.deliverFrame(1, 3); queuedBytes = len(link.queue) {
			creditBytes -= queuedBytes - len(link.queue)
		}
	}
}
