package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestRepairedHostDoesNotPaceTheNextRepair(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		c := newTestCluster(t, 6, 3)
		if isDrained {
			c.commit(c.state.SetDraining([]string{c.brokers[5].Info.Name}, true))
			c.settle()
		}
		c.kill(c.brokers[5])
		c.run(time.Minute)
		c.kill(c.brokers[0])
		c.run(DefaultRepairDelay + time.Second)
		if count := c.getStatus().UnderReplicatedShardCount; count > 0 {
			t.Errorf("isDrained=%t: %d shards are under-replicated, expected 0", isDrained, count)
		}
	}
}

func TestReturnOfARepairedZoneIsPacedUnderANewLeader(t *testing.T) {
	c := newZonedCluster(t)
	c.kill(c.firstZone...)
	c.run(2 * time.Minute)
	checkEqual(t, "under-replicated shards", c.countUnderReplicated(), 0)
	c.replaceController()
	c.run(10 * time.Second)
	c.queueing = c.brokers
	for _, broker := range c.firstZone {
		c.start(broker)
	}
	c.run(5 * time.Second)
	checkEqual(t, "status reports the wait", c.reportsWait(), true)
}

func TestRestartOfAllBrokersPacesNoRebalance(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	c.kill(c.brokers[3])
	c.run(time.Minute)
	c.kill(c.brokers[:3]...)
	c.replaceController()
	for _, broker := range c.brokers {
		c.start(broker)
	}
	for startedAt := c.now; c.now < startedAt+10*time.Second; {
		c.step()
		checkEqual(t, "paced shards", len(c.controller.pacer.shards), 0)
	}
	c.settle()
	c.checkBalance()
}

func TestNewLeaderFindsNoBrokerQueueingWithoutSuchAReport(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	c.editReport = func(_ *testBroker, report *assignment.Report) { report.HasFastLinks = true }
	c.replaceController()
	c.run(ReportInterval + ReportInterval/2)
	isQueueing := c.controller.measureCapacities(c.getView()).isQueueing
	checkEqual(t, "queueing brokers", len(c.state.listBrokerNames(isQueueing)), 0)
}

func TestRepairedHostWithItsOwnZoneDoesNotPaceTheNextRepair(t *testing.T) {
	c := newEmptyCluster(t, 7, 3)
	for index := range 7 {
		c.addBroker().Info.Zone = fmt.Sprint("zone-", index)
	}
	c.settle()
	c.kill(c.brokers[6])
	c.run(2 * time.Minute)
	c.kill(c.brokers[0])
	c.run(DefaultRepairDelay + time.Second)
	checkEqual(t, "under-replicated shards", c.getStatus().UnderReplicatedShardCount, 0)
}
