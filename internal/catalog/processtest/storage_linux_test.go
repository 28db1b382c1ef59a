package processtest

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// limitFileSize makes every write beyond limitBytes fail in the node's process.
func (c *processCluster) limitFileSize(node *devcluster.Node, limitBytes uint64) {
	c.t.Helper()
	c.check(unix.Prlimit(node.GetPID(), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: limitBytes, Max: unix.RLIM_INFINITY}, nil))
}

func TestBrokersServeThroughAnElectionWithFailedDisks(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	status := c.waitUntilSettled()
	leader := c.FindNode(status.Catalog.Leader)
	for _, broker := range c.brokers {
		c.limitFileSize(broker, 0)
	}
	c.check(leader.Pause())
	c.run(1, "has failed, so it keeps its replicas", "status", "--wait", "--timeout", "7s")
	c.check(leader.Resume())
	c.checkGapCount(0)
	for _, broker := range c.brokers {
		c.limitFileSize(broker, unix.RLIM_INFINITY)
	}
	c.waitUntilSettled()
}
