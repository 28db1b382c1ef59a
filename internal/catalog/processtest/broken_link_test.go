package processtest

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// pollUntil calls check until it returns true, and fails with its last output at the end of c.ctx.
func (c *processCluster) pollUntil(description string, check func() (output string, isDone bool)) {
	c.t.Helper()
	for {
		output, isDone := check()
		if isDone {
			return
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-c.ctx.Done():
			c.t.Fatalf("timeout while waiting until %s: %s", description, output)
		}
	}
}

// waitForPartitionedEnd returns the end of a broken link that the catalog gives up. That is peer while leader leads.
// A stall of the machine can fail a request for the status, and cause an election.
func (c *processCluster) waitForPartitionedEnd(leader, peer *devcluster.Node) (partitioned *devcluster.Node) {
	c.t.Helper()
	c.pollUntil("an end of the link is partitioned", func() (string, bool) {
		body, err := c.FindNode("gateway-0").FetchAdminPath(c.ctx, catalog.StatusPath)
		if err != nil {
			return err.Error(), false
		}
		var status control.Status
		c.check(json.Unmarshal(body, &status))
		for _, node := range status.Nodes {
			isExpected := node.Name == peer.Name || node.Name == leader.Name && status.Catalog.Leader != leader.Name
			if isExpected && node.State == control.NodePartitioned {
				partitioned = c.FindNode(node.Name)
			}
		}
		return string(body), partitioned != nil
	})
	return partitioned
}

func TestRepairContinuesWhileALinkToTheCatalogLeaderIsBroken(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 5, PeerProxy: true})
	leader := c.FindNode(c.waitUntilSettled().Catalog.Leader)
	others := slices.DeleteFunc(slices.Clone(c.brokers), func(node *devcluster.Node) bool { return node == leader })
	c.BlockTraffic(leader, others[0])
	partitioned := c.waitForPartitionedEnd(leader, others[0])
	// Every attempt must fail, and only the lack of a leader permits another one.
	c.pollUntil("a leader refuses the recovery", func() (string, bool) {
		_, stderr := runCommand(t, 1, c.addAdminFlag([]string{"recover", partitioned.Name, "--yes"})...)
		isRefused := strings.Contains(stderr, "is running")
		if !isRefused && !strings.Contains(stderr, "no reachable leader") {
			t.Fatalf("hivelane recover printed %q, expected it to say that the broker is running", stderr)
		}
		return stderr, isRefused
	})
	for _, failed := range others[1:3] {
		c.waitUntilSettled()
		c.kill(failed)
		c.publishToAll()
	}
	c.checkGapCount(0)
}
