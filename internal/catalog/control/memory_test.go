package control

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

const testLimitBytes = 96_000_000

// memoryCluster is a cluster whose shards all have the size shardBytes.
type memoryCluster struct {
	*testCluster
	shardBytes int64
	// limitPercents has the brokers whose limit is not testLimitBytes.
	limitPercents map[*testBroker]int64
	// peakPercent is the highest use that a broker has reported since the last call of fillTo.
	peakPercent int64
}

// newMemoryCluster returns a settled cluster in which broker i is on machine i % machineCount.
func newMemoryCluster(t *testing.T, brokerCount, machineCount, replicaCount int, usedPercent int64) *memoryCluster {
	t.Helper()
	c := &memoryCluster{testCluster: newEmptyCluster(t, brokerCount, replicaCount), limitPercents: map[*testBroker]int64{}}
	for index := range brokerCount {
		c.addBroker().Info.Machine = fmt.Sprint("machine-", index%machineCount)
	}
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		report.MemoryLimitBytes = testLimitBytes / 100 * cmp.Or(c.limitPercents[broker], 100)
		report.ReplicaBytes = slices.Repeat([]int64{c.shardBytes}, len(report.Replicas))
		report.CompleteBytes = c.shardBytes * int64(len(report.Replicas))
		c.peakPercent = max(c.peakPercent, 100*report.CompleteBytes/report.MemoryLimitBytes)
	}
	c.settle()
	c.fillTo(usedPercent)
	return c
}

// fillTo sets the size of the shards to that at which an even placement takes usedPercent of testLimitBytes.
func (c *memoryCluster) fillTo(usedPercent int64) {
	replicaCount := int64(testShardCount * c.state.Cluster.ReplicaCount)
	c.shardBytes, c.peakPercent = testLimitBytes/100*usedPercent*int64(len(c.brokers))/replicaCount, 0
	c.step()
}

func (c *memoryCluster) expectNoRoom(expectedShardCount int) {
	c.t.Helper()
	status := c.getStatus()
	checkEqual(c.t, "shards without room", status.NoRoomShardCount, expectedShardCount)
	checkEqual(c.t, "a problem names the lack of room", strings.Contains(strings.Join(status.Problems, ";"), "has room"), true)
	checkEqual(c.t, "settled", status.Settled, false)
	if c.peakPercent > assignment.PlacementPercent {
		c.t.Fatalf("a broker used %d%% of its limit, expected at most %d%%", c.peakPercent, assignment.PlacementPercent)
	}
}

func TestRepairStopsBelowRefusalsAndContinuesAfterExpiry(t *testing.T) {
	for _, test := range []struct {
		name                      string
		brokerCount, machineCount int
		usedPercent               int64
		expectedShardCount        int
	}{
		// The sibling has room for 14 of 32 replicas.
		{"one node of three hosts", 6, 3, 47, 18},
		// Each survivor has room for 5 of 16.
		{"one host of four", 4, 4, 61, 33},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newMemoryCluster(t, test.brokerCount, test.machineCount, 3, test.usedPercent)
			verdict := c.getView().CheckStop([]string{"broker-0"})
			checkEqual(t, "safe to stop", verdict.Safe, true)
			checkEqual(t, "warning count", len(verdict.Warnings), 1)
			c.kill(c.brokers[0])
			c.run(DefaultRepairDelay + testStep)
			c.expectNoRoom(test.expectedShardCount)
			c.run(time.Minute)
			c.replaceController()
			version := c.state.Version
			c.run(time.Minute)
			c.expectNoRoom(test.expectedShardCount)
			checkEqual(t, "version while nothing changes", c.state.Version, version)
			checkEqual(t, "under-replicated shards", c.getStatus().UnderReplicatedShardCount, test.expectedShardCount)
			c.fillTo(30)
			c.settle()
		})
	}
}

func TestRestartedBrokerOfAFullClusterGetsItsReplicasBack(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Minute} {
		c := newMemoryCluster(t, 4, 4, 3, assignment.RefusalPercent+1)
		for _, broker := range c.brokers {
			c.kill(broker)
			c.run(downtime)
			c.start(broker)
			c.settle()
			c.checkBalance()
		}
	}
}

func TestFullHostThatRestartsWithMoreCoresGetsItsReplicasBack(t *testing.T) {
	for _, test := range []struct {
		oldCount, newCount int
		// siblingDelay is the time between the starts of the host's brokers.
		siblingDelay time.Duration
	}{{1, 4, 0}, {1, 4, time.Second}, {2, 3, 0}, {2, 3, time.Second}} {
		c := newMemoryCluster(t, 3*test.oldCount, 3, 3, 77)
		for _, machine := range []string{"machine-0", "machine-1", "machine-2"} {
			limitPercent := int64(100 * test.oldCount / test.newCount)
			for _, broker := range c.brokers {
				if broker.Info.Machine == machine {
					c.kill(broker)
					c.limitPercents[broker] = limitPercent
					c.start(broker)
				}
			}
			for range test.newCount - test.oldCount {
				c.run(test.siblingDelay)
				broker := c.addBroker()
				broker.Info.Machine, c.limitPercents[broker] = machine, limitPercent
			}
			c.settle()
			if c.peakPercent > assignment.RestartPercent {
				t.Fatalf("%+v: a broker used %d%% of its limit, expected at most %d%%", test, c.peakPercent, assignment.RestartPercent)
			}
		}
	}
}

func TestBrokerThatReturnsTooSmallBlocksNoOtherRestart(t *testing.T) {
	c := newMemoryCluster(t, 5, 5, 5, 64)
	c.kill(c.brokers[0])
	c.limitPercents[c.brokers[0]] = 50
	c.start(c.brokers[0])
	// The catalog plans between the registration and the first report.
	c.commit(c.controller.Register(c.now, c.state, c.brokers[0].Registration))
	checkEqual(t, "change before the first report", c.controller.Plan(c.now, c.getUnixSeconds(), c.state), nil)
	c.run(time.Second)
	c.expectNoRoom(testShardCount - 34)
	c.kill(c.brokers[1])
	c.start(c.brokers[1])
	c.run(time.Second)
	checkEqual(t, "shards on the second restarted broker", c.countShardsOn(1, c.brokers[1]), testShardCount)
	c.addBroker()
	c.settle()
}

func TestDrainWaitsForRoom(t *testing.T) {
	c := newMemoryCluster(t, 4, 4, 3, 61)
	c.commit(c.state.SetDraining([]string{"broker-0"}, true))
	c.run(time.Minute)
	c.expectNoRoom(33)
	checkEqual(t, "healthy", c.getStatus().Healthy, true)
	c.addBroker()
	c.settle()
	checkEqual(t, "state", c.getNodeStatus(c.brokers[0]).State, NodeDrained)
}

func TestStatusProjectsTheLossOfAMachine(t *testing.T) {
	for _, test := range []struct {
		name                                 string
		brokerCount, machineCount, zoneCount int
		expectedPercent                      int64
	}{
		{"no spare machine", 6, 3, 1, 30},
		{"four machines", 8, 4, 1, 40},
		{"one spare machine in each zone", 6, 6, 3, 60},
	} {
		c := newMemoryCluster(t, test.brokerCount, test.machineCount, 3, 0)
		for index, broker := range c.brokers {
			c.kill(broker)
			broker.Info.Zone = fmt.Sprint("zone-", index%test.zoneCount)
			c.start(broker)
			c.settle()
		}
		c.fillTo(30)
		checkEqual(t, test.name+": projected bytes", c.getNodeStatus(c.brokers[0]).ProjectedMemoryBytes, testLimitBytes/100*test.expectedPercent)
		checkEqual(t, test.name+": warning count", len(c.getView().CheckStop([]string{"broker-0"}).Warnings), 0)
	}
}

func TestBrokerThatRestartsWithLessMemoryLeavesNoShardUnderReplicated(t *testing.T) {
	restartSmaller := func(c *memoryCluster) {
		c.kill(c.brokers[0])
		c.limitPercents[c.brokers[0]] = 25
		c.start(c.brokers[0])
		c.run(time.Minute)
	}
	withSpare := newMemoryCluster(t, 4, 4, 3, 40)
	restartSmaller(withSpare)
	checkEqual(t, "under-replicated shards with a spare machine", withSpare.getStatus().UnderReplicatedShardCount, 0)

	c := newMemoryCluster(t, 3, 3, 3, 40)
	restartSmaller(c)
	shardCount := c.getStatus().UnderReplicatedShardCount
	knownbug.Expect(t, "K26b", shardCount > 0, "%d shards are under-replicated", shardCount)
	c.expectNoRoom(shardCount)
}

func TestReplicasReturnToTheirZoneOnceItHasRoom(t *testing.T) {
	c := newMemoryCluster(t, 6, 6, 3, 0)
	for index, broker := range c.brokers {
		c.kill(broker)
		broker.Info.Zone = fmt.Sprint("zone-", index%3)
		c.start(broker)
		c.settle()
	}
	c.fillTo(43)
	c.kill(c.brokers[0])
	for _, hasRoom := range []bool{false, true} {
		c.run(time.Minute)
		for _, zone := range [][]string{{"broker-1", "broker-4"}, {"broker-2", "broker-5"}} {
			checkEqual(t, "a zone is safe to stop", c.getView().CheckStop(zone).Safe, hasRoom)
		}
		checkEqual(t, "a problem names the zones", strings.Contains(strings.Join(c.getStatus().Problems, ";"), "in one zone"), !hasRoom)
		version := c.state.Version
		c.run(time.Minute)
		checkEqual(t, "version while nothing changes", c.state.Version, version)
		c.fillTo(10)
	}
}
