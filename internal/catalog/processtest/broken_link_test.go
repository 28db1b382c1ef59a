package processtest

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func (c *processCluster) waitForNodeState(node *devcluster.Node, expected string) {
	c.t.Helper()
	for {
		var status control.Status
		c.runJSON(&status, "status")
		if slices.ContainsFunc(status.Nodes, func(listed control.NodeStatus) bool { return listed.Name == node.Name && listed.State == expected }) {
			return
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-c.ctx.Done():
			c.t.Fatalf("%s is not %s: %+v", node.Name, expected, status)
		}
	}
}

func TestRepairContinuesWhileALinkToTheCatalogLeaderIsBroken(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 5, PeerProxy: true})
	leader := c.FindNode(c.waitUntilSettled().Catalog.Leader)
	others := slices.DeleteFunc(slices.Clone(c.brokers), func(node *devcluster.Node) bool { return node == leader })
	c.BlockTraffic(leader, others[0])
	c.waitForNodeState(others[0], control.NodePartitioned)
	c.run(1, "is running", "recover", others[0].Name, "--yes")
	for _, failed := range others[1:3] {
		c.waitUntilSettled()
		c.kill(failed)
		c.publishToAll()
	}
	c.checkGapCount(0)
}
