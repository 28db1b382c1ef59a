package control

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// checkAvailableOnTwoMachines also requires that no process of broker 2, on the machine of broker 1, has a member.
func (c *testCluster) checkAvailableOnTwoMachines() {
	c.t.Helper()
	checkEqual(c.t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, 0)
	checkEqual(c.t, "shards on brokers 0 and 1", c.countShardsOn(2, c.brokers[:2]...), testShardCount)
	checkEqual(c.t, "shards on broker 2", c.countShardsOn(1, c.brokers[2]), 0)
}

func TestShardsResumeWithADirectoryOnTheAbsentBrokersMachine(t *testing.T) {
	for _, stop := range []string{"shutdown", "power cut", "restore"} {
		t.Run(stop, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			c.brokers[1].Info.Machine = c.brokers[2].Info.Machine
			c.restartFromFiles(2, stop == "shutdown")
			c.run(8 * time.Second)
			switch stop {
			case "power cut":
				c.declareLost("broker-2")
			case "restore":
				summary := *c.state
				summary.Shards = slices.Repeat([]assignment.Shard{{Generation: wire.Generation(testStartUnix)}}, testShardCount)
				var err error
				c.state, err = summary.Rebuild(1, []string{"broker-2"})
				c.commit(nil, err)
			}
			c.run(45 * time.Second)
			c.checkAvailableOnTwoMachines()

			c.editReport = nil
			c.restartTogether(c.brokers[0])
			c.checkAvailableOnTwoMachines()

			c.brokers[2].Info.Machine = "machine-1"
			c.start(c.brokers[2])
			c.settle()
			checkEqual(t, "len(Predecessors)", len(c.state.Predecessors), 0)
		})
	}
}

func TestShardsResumeWithAMovedDirectoryAndNoSavedFiles(t *testing.T) {
	for _, machine := range []string{"new-machine", "machine-2"} {
		t.Run(machine, func(t *testing.T) {
			c := newTestCluster(t, 3, 3)
			c.kill(c.brokers...)
			c.replaceController()
			c.brokers[1].Info.Machine = machine
			c.start(c.brokers[0])
			c.start(c.brokers[1])
			c.run(8 * time.Second)
			c.declareLost("broker-2")
			c.run(45 * time.Second)
			checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, 0)
			c.addBroker()
			c.run(10 * time.Second)
			checkEqual(t, "UnavailableShardCount with a third machine", c.getStatus().UnavailableShardCount, 0)
		})
	}
}

func TestPausedBrokerSharesNoShardWithADirectoryThatMovedToItsMachine(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.setPaused(true, c.brokers[2])
	c.brokers[1].Info.Machine = c.brokers[2].Info.Machine
	c.restartTogether(c.brokers[:2]...)
	c.declareLost("broker-2")
	c.run(45 * time.Second)
	c.checkAvailableOnTwoMachines()
	c.setPaused(false, c.brokers[2])
	c.run(45 * time.Second)
	c.checkAvailableOnTwoMachines()
	c.addBroker()
	c.settle()
}
