package control

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// zonedCluster has four brokers in each of three zones.
type zonedCluster struct {
	*testCluster
	firstZone, survivors []*testBroker
	// queueing are the brokers that report queues.
	queueing                       []*testBroker
	busyPercent, throughputPercent int
	margin                         time.Duration
}

func newZonedCluster(t *testing.T) *zonedCluster {
	const brokerCount, zoneSize = 12, 4
	c := &zonedCluster{testCluster: newEmptyCluster(t, brokerCount, 3), margin: 2 * minQueueMargin}
	for index := range brokerCount {
		c.addBroker().Info.Zone = fmt.Sprint("zone-", index/zoneSize)
	}
	c.firstZone, c.survivors = c.brokers[:zoneSize], c.brokers[zoneSize:]
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		report.HasFastLinks, report.BusyPercent = !slices.Contains(c.queueing, broker), c.busyPercent
		report.QueueingMargin, report.ThroughputPercent = c.margin, c.throughputPercent
	}
	c.settle()
	return c
}

func (c *zonedCluster) countUnderReplicated() int { return c.getStatus().UnderReplicatedShardCount }

func (c *zonedCluster) reportsWait() bool {
	return slices.ContainsFunc(c.getStatus().ProblemDetails, func(found problem.Problem) bool {
		return strings.Contains(found.Text, "wait for spare capacity")
	})
}

func TestZoneThatReturnsHostByHostIsCopiedOnce(t *testing.T) {
	c := newZonedCluster(t)
	memberCount := len(c.admitted)
	c.kill(c.firstZone...)
	c.run(10 * time.Second)
	for _, broker := range c.firstZone {
		c.run(4 * time.Second)
		c.start(broker)
	}
	c.settle()
	checkEqual(t, "new members", len(c.admitted)-memberCount, testShardCount)
}

func TestRepairOfAZoneWaitsForSpareCapacity(t *testing.T) {
	c := newZonedCluster(t)
	c.queueing = c.survivors
	c.kill(c.firstZone...)
	c.run(5 * time.Minute)
	checkEqual(t, "under-replicated shards without spare capacity", c.countUnderReplicated(), testShardCount)
	checkEqual(t, "status reports the wait", c.reportsWait(), true)

	c.queueing = nil
	c.run(minFastLinksDuration + stepInterval/2)
	if count := testShardCount - c.countUnderReplicated(); count == 0 || count > len(c.survivors) {
		t.Errorf("the first step has repaired %d shards, expected 1 to %d", count, len(c.survivors))
	}
	if duration := c.settle(); duration > 15*time.Second {
		t.Errorf("the repair took %s with spare capacity, expected at most 15 s", duration)
	}
	checkEqual(t, "status reports the wait", c.reportsWait(), false)
}

func TestRepairOfAZoneLeavesSlack(t *testing.T) {
	for _, load := range []struct{ busyPercent, throughputPercent int }{{95, 0}, {10, 80}} {
		c := newZonedCluster(t)
		c.busyPercent, c.throughputPercent = load.busyPercent, load.throughputPercent
		c.kill(c.firstZone...)
		c.run(time.Minute)
		checkEqual(t, fmt.Sprintf("under-replicated shards at %+v", load), c.countUnderReplicated(), testShardCount)
		c.busyPercent, c.throughputPercent = 80, 60
		c.settle()
	}
}

func TestBrokenLinksOfIdleBrokersDoNotDelayTheRepairOfAZone(t *testing.T) {
	c := newZonedCluster(t)
	c.queueing, c.margin = c.brokers, time.Millisecond
	c.kill(c.firstZone...)
	c.run(NewDefaultOptions().MassFailureDelay + 15*time.Second)
	checkEqual(t, "under-replicated shards", c.countUnderReplicated(), 0)
}

func TestNoisyMachinesDoNotStopTheRepairOfAZone(t *testing.T) {
	c := newZonedCluster(t)
	c.queueing = []*testBroker{c.survivors[0], c.survivors[len(c.survivors)-1]}
	c.kill(c.firstZone...)
	c.run(3 * time.Minute)
	checkEqual(t, "under-replicated shards", c.countUnderReplicated(), 0)
}

func TestRepairOnANoisyNetworkWaitsOnlyForQueuesThatHaveGrown(t *testing.T) {
	c := newZonedCluster(t)
	c.queueing, c.margin = c.brokers, 120*time.Millisecond
	c.kill(c.firstZone...)
	c.run(NewDefaultOptions().MassFailureDelay + 2*stepInterval)
	c.margin *= 2
	c.run(stepInterval)
	waitingCount := c.countUnderReplicated()
	if waitingCount == 0 || waitingCount == testShardCount {
		t.Fatalf("%d shards wait after two steps, expected some of the %d", waitingCount, testShardCount)
	}
	c.run(5 * time.Minute)
	checkEqual(t, "under-replicated shards with longer queues", c.countUnderReplicated(), waitingCount)
	c.margin /= 2
	c.settle()
}

func TestReturnedZoneIsRefilledInStepsWhateverTheQueues(t *testing.T) {
	for _, downDuration := range []time.Duration{time.Second, time.Minute} {
		c := newZonedCluster(t)
		c.queueing = c.brokers
		c.kill(c.firstZone...)
		c.run(downDuration)
		for _, broker := range c.firstZone {
			c.start(broker)
		}
		c.run(maxRefillInterval / 2)
		if count := testShardCount - c.countUnderReplicated(); count > len(c.firstZone) {
			t.Errorf("after %s, the first step has refilled %d shards, expected at most %d",
				downDuration, count, len(c.firstZone))
		}
		c.settle()
	}
}

func TestReturnedZoneGetsItsLeadershipsFirst(t *testing.T) {
	c := newZonedCluster(t)
	c.queueing = c.brokers
	c.kill(c.firstZone...)
	c.run(time.Second)
	for _, broker := range c.firstZone {
		c.start(broker)
	}
	c.run(maxRefillInterval + maxRefillInterval/2)
	refilledCount := 0
	for id, shard := range c.state.Shards {
		for rank, member := range shard.Target {
			isReturned := func(broker *testBroker) bool { return broker.Info.ID == member.Node }
			if !slices.ContainsFunc(c.firstZone, isReturned) {
				continue
			}
			if refilledCount++; rank > 0 {
				t.Errorf("shard %d got a member of rank %d in the first two steps, expected only leaders", id, rank)
			}
		}
	}
	checkEqual(t, "refilled shards", refilledCount, 2*len(c.firstZone))
}

func TestStepsOfARefillDoNotGrowWhileItsSourcesAreFull(t *testing.T) {
	countRefilled := func(hasFullSources bool) int {
		c := newZonedCluster(t)
		c.kill(c.firstZone...)
		c.run(time.Second)
		c.editReport = func(broker *testBroker, report *assignment.Report) {
			report.HasFastLinks, report.HasFullSources = true, hasFullSources
			for index := range report.Replicas {
				report.Replicas[index].MissingBytes = int64(countIf(slices.Contains(c.firstZone, broker)))
			}
		}
		memberCount := len(c.admitted)
		for _, broker := range c.firstZone {
			c.start(broker)
		}
		c.run(2*stepInterval + stepInterval/2)
		return (len(c.admitted) - memberCount) / len(c.firstZone)
	}
	checkEqual(t, "replicas per broker after three steps", countRefilled(false), 1+2+4)
	checkEqual(t, "replicas per broker after three steps with full sources", countRefilled(true), 1+1+1)
}

// The replicas stay in their zone, whose three other brokers each get a third more.
func TestRepairOfOneMachineIsPacedOnlyIfItsReceiversLackTheCPUTime(t *testing.T) {
	for busyPercent, expected := range map[int]bool{60: false, 80: true} {
		c := newZonedCluster(t)
		c.busyPercent = busyPercent
		c.kill(c.brokers[0])
		c.run(DefaultRepairDelay + time.Second)
		checkEqual(t, fmt.Sprintf("a wait at %d%%", busyPercent), c.countUnderReplicated() > 0, expected)
		c.run(10 * time.Second)
		checkEqual(t, "under-replicated shards", c.countUnderReplicated(), 0)
	}
}

func TestReturnOfABrokerEndsTheIncompleteCopiesOfItsReplicas(t *testing.T) {
	c := newZonedCluster(t)
	held := map[wire.MemberID]bool{}
	for id := range c.admitted {
		held[id] = true
	}
	c.editReport = func(_ *testBroker, report *assignment.Report) {
		for index := range report.Replicas {
			if replica := &report.Replicas[index]; !held[replica.Member] {
				replica.MissingBytes = 1 << 20
			}
		}
	}
	c.kill(c.brokers[0])
	c.run(2 * DefaultRepairDelay)
	c.start(c.brokers[0])
	c.run(10 * time.Second)
	for id, shard := range c.state.Shards {
		for _, member := range shard.Members {
			if !held[member.ID] && !slices.Contains(shard.Target, member) {
				t.Fatalf("shard %d keeps the incomplete member %v beside its target %v", id, member, shard.Target)
			}
		}
	}
}

// No copy ends, so each step takes stepInterval.
func TestStepsOfAReturnedZoneDoubleUnlessManyMachinesQueue(t *testing.T) {
	for queueingCount, expectsGrowth := range map[int]bool{0: true, 2: true, 8: false} {
		c := newZonedCluster(t)
		memberCount, editReport := len(c.admitted), c.editReport
		held := maps.Clone(c.admitted)
		c.editReport = func(broker *testBroker, report *assignment.Report) {
			editReport(broker, report)
			for index := range report.Replicas {
				if _, isHeld := held[report.Replicas[index].Member]; !isHeld {
					report.Replicas[index].MissingBytes = 1 << 20
				}
			}
		}
		c.queueing = c.survivors[:queueingCount]
		c.kill(c.firstZone...)
		c.run(10 * time.Second)
		for _, broker := range c.firstZone {
			c.start(broker)
		}
		c.run(5 * stepInterval)
		checkEqual(t, fmt.Sprintf("all replicas have started with %d queueing brokers", queueingCount),
			len(c.admitted)-memberCount == testShardCount, expectsGrowth)
	}
}
