package control

import (
	"fmt"
	"testing"
	"time"
)

func TestPurgeIsUnconfirmedByAnUnreachableBrokerWhoseReplicasWereRebuilt(t *testing.T) {
	c := newTestCluster(t, 4, 3)
	replaced := c.brokers[3]
	c.kill(replaced)
	c.run(time.Minute)
	checkEqual(t, "shards on the unreachable broker", c.countShardsOn(1, replaced), 0)
	change, err := c.state.RecordPurge("trip/#", c.listPurgeEntries(10))
	c.commit(change, err)
	c.run(time.Minute)
	checkEqual(t, "unpurged brokers", fmt.Sprint(c.getView().ListUnpurgedBrokers(change.Purge)), "[broker-3]")
	// The broker deletes those replicas with its next table, so the catalog need not keep the purge.
	c.checkPurgeFilters()
	c.start(replaced)
	c.settle()
	checkEqual(t, "unpurged brokers after the return", fmt.Sprint(c.getView().ListUnpurgedBrokers(change.Purge)), "[]")
}
