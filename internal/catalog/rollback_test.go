package catalog

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// rolledBackCluster has three brokers. The first two have restarted from snapshots that lack testRule, and lead the
// catalog. The witness has the rule, still runs, and reaches neither.
type rolledBackCluster struct {
	*testCluster
	network  *testNetwork
	restored []*testNode
	witness  *testNode
}

func startRolledBackCluster(t *testing.T) *rolledBackCluster {
	c := &rolledBackCluster{testCluster: newTestCluster(t, 3)}
	c.network, c.restored, c.witness = newTestNetwork(c.brokers...), c.brokers[:2], c.brokers[2]
	c.startAll(c.brokers)
	c.witness.waitForVoters("broker-0", "broker-1", "broker-2")
	backups := map[*testNode]string{}
	for _, broker := range c.restored {
		broker.waitUntilReady()
		backups[broker] = filepath.Join(t.TempDir(), "backup")
		copyFiles := func() error { return os.CopyFS(backups[broker], os.DirFS(broker.config.DataDirectory)) }
		checkNoError(t, broker.dataDirectory.runWrite(copyFiles))
	}
	c.witness.runQuery(query{Operation: operationRetention, RetentionRule: testRule})
	c.witness.waitForRules(testRule)
	for _, broker := range c.restored {
		broker.kill()
		broker.restoreSnapshot(backups[broker])
		c.network.breakLink(broker, c.witness)
	}
	c.startAll(c.restored)
	// These changes take the restored catalog past the witness's version.
	for index := range 3 {
		c.restored[0].runQuery(query{Operation: operationBan, Subject: fmt.Sprint("subject-", index)})
	}
	return c
}

func isRolledBack(status *control.Status) bool {
	return slices.ContainsFunc(status.ProblemDetails, func(listed problem.Problem) bool {
		return listed.Reason == problem.CatalogRolledBack && listed.Severity == problem.Critical
	})
}

func (c *rolledBackCluster) waitForRollbackProblem() {
	c.network.repairLinks()
	for _, broker := range c.brokers {
		broker.waitForStatus(isRolledBack)
	}
}

// rebuild requires that no broker exits, and that all end with the lost rule.
func (c *rolledBackCluster) rebuild(coordinator *testNode) {
	waitUntil(c.t, func() error { return coordinator.rebuildCatalog(c.t.Context()) })
	for _, broker := range c.brokers {
		broker.waitUntilReady()
		broker.waitForRules(testRule)
	}
	status := coordinator.waitForStatus(func(status *control.Status) bool { return status.Settled })
	if isRolledBack(status) {
		c.t.Errorf("the problems after the rebuild are %q", status.Problems)
	}
}

func TestWitnessOfARollbackKeepsItsReplicasUntilTheRebuild(t *testing.T) {
	for name, coordinatorIndex := range map[string]int{"on a restored broker": 0, "on the witness": 2} {
		t.Run(name, func(t *testing.T) {
			c := startRolledBackCluster(t)
			witnessID := c.witness.config.Self.ID
			table := c.world.GetTable(witnessID)
			c.waitForRollbackProblem()
			if c.world.GetTable(witnessID) != table {
				t.Fatal("the witness has applied a table of the restored catalog")
			}
			c.rebuild(c.brokers[coordinatorIndex])
			for id, shard := range c.witness.getState().Shards {
				if !slices.Equal(shard.Survivors, []wire.NodeID{witnessID}) {
					t.Fatalf("shard %d has the survivors %v, expected the witness", id, shard.Survivors)
				}
			}
		})
	}
}

func TestRestartedBrokerProvesARollbackByItsSavedState(t *testing.T) {
	c := startRolledBackCluster(t)
	c.witness.kill()
	c.witness.start()
	c.waitForRollbackProblem()
	c.rebuild(c.restored[0])
}

func TestRebuildRefusesWhileBothSidesOfARollbackHaveReplicas(t *testing.T) {
	c := startRolledBackCluster(t)
	held := &clusterInspection{latestStates: map[uint64]*control.State{}}
	for _, broker := range []*testNode{c.restored[0], c.witness} {
		state := broker.getState()
		held.addState(state, false)
		answer := reply[inspection]{sender: broker.buildHeader(), body: inspection{Revision: state.GetRevision()}}
		held.replies = append(held.replies, answer)
	}
	held.selectState()
	_, err := held.planRebuild(1, nil)
	checkError(t, err, "broker-0 and broker-2 have replicas from different sides")
}

func TestRollbackWithoutAReachableWitnessIsReported(t *testing.T) {
	c := startRolledBackCluster(t)
	status := c.restored[0].waitForStatus(func(status *control.Status) bool { return status.Catalog.Available })
	rules := c.restored[0].ListRetentionRules()
	knownbug.Expect(t, "ADM-3d", len(rules) == 0 && !isRolledBack(status), "the rules are %v, and the problems %q",
		rules, status.Problems)
}

func TestRebuildCountsTheReplicasOfRestartedBrokersAsLost(t *testing.T) {
	c := startRolledBackCluster(t)
	c.waitForRollbackProblem()
	var response *RecoverResponse
	waitUntil(t, func() (err error) {
		response, err = c.witness.recoverBrokers(t.Context(), RecoverRequest{Catalog: true, DryRun: true})
		return err
	})
	impact, shardCount := response.LossImpact, len(c.witness.getState().Shards)
	if impact.RecreatedShardCount != shardCount || impact.ErasedShardCount != 0 || impact.BlockedShardCount != 0 {
		t.Errorf("the impact is %+v, expected %d shards that are re-created from the witness", impact, shardCount)
	}
}
