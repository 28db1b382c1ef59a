package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestRestartWaitsForTheOtherBrokersReplicas(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	checkEqual(t, "safe in a settled cluster", c.getView().CheckRestart("broker-1").Safe, true)
	c.world.SetBackfillPaused(true)
	c.kill(c.brokers[0])
	c.start(c.brokers[0])
	c.run(5 * time.Second)
	checkEqual(t, "safe to stop during the copying", c.getView().CheckStop([]string{"broker-1"}).Safe, true)
	checkEqual(t, "safe to restart during the copying", c.getView().CheckRestart("broker-1").Safe, false)
	checkEqual(t, "safe to restart the copying broker", c.getView().CheckRestart("broker-0").Safe, true)
	c.world.SetBackfillPaused(false)
	c.settle()
	checkEqual(t, "safe after the copying", c.getView().CheckRestart("broker-1").Safe, true)
}

func TestStatusNamesBrokersWithoutAZoneIfOthersHaveOne(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	checkEqual(t, "problems without zones", len(c.getStatus().Problems), 0)
	c.addBroker().Info.Zone = "east"
	c.settle()
	if problems := c.getStatus().Problems; len(problems) != 1 || !strings.Contains(problems[0], "broker-0, broker-1, broker-2 have none") {
		t.Fatalf("problems = %q, expected one that names the brokers without a zone", problems)
	}
}

func (c *testCluster) announceStop(stopping *testBroker) {
	id := stopping.Info.ID
	c.editReport = func(broker *testBroker, report *assignment.Report) { report.IsStopping = broker.Info.ID == id }
	c.step()
}

func TestStoppingBrokerCountsAsStoppedUnderAnyLeader(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		c := newTestCluster(t, replicaCount, replicaCount)
		c.announceStop(c.brokers[0])
		c.replaceController()
		c.run(time.Minute)
		view := c.getView()
		checkEqual(t, "safe to restart the stopping broker", view.CheckRestart("broker-0").Safe, true)
		checkEqual(t, "safe to restart another", view.CheckRestart("broker-1").Safe, false)
		checkEqual(t, "safe to stop another", view.CheckStop([]string{"broker-1"}).Safe, replicaCount == 5)
		checkEqual(t, "another is ready", view.CheckReady(c.brokers[1].Info.ID) == nil, false)
		checkEqual(t, "settled", c.getStatus().Settled, false)
	}
}

func TestStoppingBrokerGetsNoReplica(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	stopping := c.brokers[1]
	replicaCount := c.countShardsOn(1, stopping)
	c.announceStop(stopping)
	c.kill(c.brokers[0])
	c.run(10 * time.Second)
	checkEqual(t, "replicas while it is stopping", c.countShardsOn(1, stopping), replicaCount)
	c.editReport = nil
	c.settle()
	checkEqual(t, "replicas after it has withdrawn its claim", c.countShardsOn(1, stopping), testShardCount)
}

func TestRestartDoesNotWaitForReplicasOnItsOwnMachine(t *testing.T) {
	c := newEmptyCluster(t, 6, 3)
	for index := range 6 {
		c.addBroker().Info.Machine = []string{"a", "b", "c"}[index%3]
	}
	c.settle()
	c.kill(c.brokers[0])
	c.step()
	checkEqual(t, "safe to restart the sibling", c.getView().CheckRestart("broker-3").Safe, true)
	checkEqual(t, "safe to restart a broker of another machine", c.getView().CheckRestart("broker-4").Safe, false)
}

func TestShardsAreNotRecreatedOnAMajorityOfStoppingBrokers(t *testing.T) {
	for stoppingCount, expectedCount := range []int{testShardCount, testShardCount, 0, 0} {
		c := newTestCluster(t, 3, 3)
		c.kill(c.brokers...)
		for _, broker := range c.brokers {
			c.start(broker)
		}
		c.editReport = func(broker *testBroker, report *assignment.Report) {
			report.IsStopping = slices.Contains(c.brokers[:stoppingCount], broker)
		}
		c.run(10 * time.Second)
		checkEqual(t, fmt.Sprint("re-created shards with stoppingCount ", stoppingCount),
			c.countRecreatedShards(), expectedCount)
		c.editReport = nil
		c.settle()
		checkEqual(t, "re-created shards without claims", c.countRecreatedShards(), testShardCount)
	}
}
