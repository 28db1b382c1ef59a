package catalog

import (
	"context"
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
)

// startWithoutAwaitedFiles returns a cluster whose broker 2 has started with an empty directory, after its previous
// process has reported the only files of shard 0.
func startWithoutAwaitedFiles(t *testing.T, isSaveOff bool) *testCluster {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	files := []assignment.SavedShard{{Generation: c.brokers[0].getState().Shards[0].Generation}}
	for _, broker := range c.brokers {
		broker.kill()
	}
	holder := c.brokers[2].start()
	holderID, agent := holder.config.Self.ID, holder.Agent
	holder.AttachBroker(func(context.Context) (assignment.Report, error) {
		report := c.world.BuildReport(holderID)
		report.SavedShards = files
		return report, nil
	}, func(table *assignment.Table) { c.world.ApplyTable(holderID, table) })
	c.brokers[0].start()
	waitUntil(t, func() error {
		var verdict control.StopVerdict
		q := query{Operation: operationSafeToStop, Names: []string{"broker-2"}}
		err := agent.queryLeader(t.Context(), q, &verdict)
		return matchError(fmt.Errorf("err = %w, Reasons = %q", err, verdict.Reasons), "saved files")
	})
	holder.kill()
	holder.eraseDirectory()
	holder.config.IsSaveOff = isSaveOff
	c.startAll(c.brokers[1:])
	return c
}

func TestRecoverWorksOnTheBrokerWhoseRegistrationWaitsForIt(t *testing.T) {
	refused := startWithoutAwaitedFiles(t, false).brokers[2]
	refused.waitForConnectError("hivelane recover broker-2")
	waitUntil(t, func() error {
		_, err := refused.recoverBrokers(t.Context(), RecoverRequest{Nodes: []string{"broker-2"}})
		return err
	})
	refused.waitUntilSettled()
}

func TestEmptyDirectoryWithSaveOffJoinsWithoutRecover(t *testing.T) {
	c := startWithoutAwaitedFiles(t, true)
	c.brokers[2].waitUntilSettled()
	if count := c.brokers[2].countRecreatedShards(); count != c.brokers[2].config.Cluster.ShardCount {
		t.Fatalf("countRecreatedShards = %d, expected every shard", count)
	}
}
