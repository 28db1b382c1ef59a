package control

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// restartThreeOfFive stops every broker, and starts three under a new leader. It returns the number of shards that
// have all their members there.
func restartThreeOfFive(t *testing.T) (c *testCluster, terminatedCount int) {
	c = newTestCluster(t, 5, 3)
	if terminatedCount = c.countShardsOn(3, c.brokers[:3]...); terminatedCount == 0 {
		t.Fatal("no shard has all its members on the first three brokers")
	}
	c.kill(c.brokers...)
	c.replaceController()
	for _, broker := range c.brokers[:3] {
		c.start(broker)
	}
	c.run(AbsentBrokerTimeout - time.Second)
	checkEqual(t, "re-created shards during the wait", c.countRecreatedShards(), 0)
	return c, terminatedCount
}

func TestRecreationWithoutASurvivorWaitsUntilAbsentBrokersAreHeardOrLost(t *testing.T) {
	c, _ := restartThreeOfFive(t)
	c.start(c.brokers[3])
	c.run(2 * testStep)
	checkEqual(t, "re-created shards while one broker is absent", c.countRecreatedShards(), 0)
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{"broker-4"}))
	c.run(2 * testStep)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount)
}

// The controller has the same input after a power cut and as the revived predecessor of a rebuilt catalog.
func TestRecreationWithoutASurvivorProceedsAfterTheTimeout(t *testing.T) {
	c, terminatedCount := restartThreeOfFive(t)
	c.run(2 * time.Second)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), terminatedCount)
	knownbug.Expect(t, "ADM-2c", c.countRecreatedShards() > 0, "shards were re-created without a word from two brokers")
}

func TestRecreationWithASurvivorWaitsForNoAbsentBroker(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	expectedCount := c.countShardsOn(3, c.brokers[:3]...) + c.countShardsOn(3, c.brokers[0], c.brokers[1], c.brokers[3])
	c.kill(c.brokers[0], c.brokers[1], c.brokers[4])
	c.replaceController()
	c.start(c.brokers[0])
	c.start(c.brokers[1])
	c.run(3 * time.Second)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), expectedCount)
}

func TestRolledBackCatalogRepairsButRecreatesNothing(t *testing.T) {
	c := newTestCluster(t, 5, 3)
	c.commit(c.state.RecordRollback("broker-5"), nil)
	expectedCount := c.countShardsOn(2, c.brokers[:2]...)
	c.kill(c.brokers[:2]...)
	c.start(c.brokers[0])
	c.start(c.brokers[1])
	c.run(time.Minute)
	status := c.getStatus()
	checkEqual(t, "fenced or re-created shards", c.countRecreatedShards(), 0)
	checkEqual(t, "unavailable shards", status.UnavailableShardCount, expectedCount)
	checkEqual(t, "under-replicated shards", status.UnderReplicatedShardCount, expectedCount)
}

// A refused broker sends no report, like a killed one, but it runs and votes.
func TestRolledBackCatalogAdvisesOnlyItsRebuild(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	voters := []uint64{c.brokers[0].DirectoryID, c.brokers[1].DirectoryID, c.brokers[2].DirectoryID}
	c.controller.SetVoters(voters[0], voters)
	c.commit(c.state.RecordRollback(c.brokers[1].Info.Name), nil)
	c.kill(c.brokers[1:]...)
	c.run(time.Minute)
	status := c.getStatus()
	checkEqual(t, "catalog leader", status.Catalog.Leader, c.brokers[0].Info.Name)
	checkEqual(t, "unavailable shards", status.UnavailableShardCount, status.ShardCount)
	text := strings.Join(status.Problems, "\n")
	checkEqual(t, "advice to rebuild in "+text, strings.Contains(text, "`hivelane recover --catalog`"), true)
	for _, wrongText := range []string{"recover broker", "restart", "no reachable leader"} {
		checkEqual(t, wrongText+" in "+text, strings.Contains(text, wrongText), false)
	}
}
