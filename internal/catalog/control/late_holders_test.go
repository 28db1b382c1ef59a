package control

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// lateHolderShardLimit is a broker's memory limit in replicas. One of five brokers uses about 65% of it.
const lateHolderShardLimit = 60

// restartWithLateHolders cuts the power of five nearly full brokers. Two of them read their states only after they have
// become Down, and have their links linkDelay later. It returns at the end of that delay.
func restartWithLateHolders(t *testing.T, linkDelay time.Duration) *testCluster {
	const shardBytes = 1 << 20
	c := newTestCluster(t, 5, 3)
	c.restartFromFiles(5, false)
	late, addFiles, isLoading, isLinked := c.brokers[3:], c.editReport, true, false
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		isLate := slices.Contains(late, broker)
		if isLate && isLoading {
			*report = assignment.Report{Node: report.Node, TableVersion: report.TableVersion}
			return
		}
		if isLate && !isLinked {
			report.UnlinkedBrokers = []wire.NodeID{c.brokers[0].Info.ID}
		}
		addFiles(broker, report)
		report.MemoryLimitBytes = lateHolderShardLimit * shardBytes
		report.CompleteBytes = int64(len(report.Replicas)) * shardBytes
		report.ReplicaBytes = slices.Repeat([]int64{shardBytes}, len(report.Replicas))
		for _, saved := range report.SavedShards {
			if c.state.Shards[saved.Shard].Generation == saved.Generation {
				pending := assignment.EarlierState{Shard: saved.Shard, PendingBytes: shardBytes, StateBytes: shardBytes}
				report.EarlierStates = append(report.EarlierStates, pending)
			}
		}
	}
	c.run(2 * NewDefaultOptions().RepairDelay)
	checkEqual(t, "brokers that are Down", countMatches(c.state.Brokers, func(b Broker) bool { return b.Down }), 2)
	isLoading = false
	c.run(linkDelay)
	isLinked = true
	return c
}

func TestRecreationOverfillsNoBrokerWhileLateHoldersLink(t *testing.T) {
	const maxShardCount = lateHolderShardLimit * assignment.RefusalPercent / 100
	for _, linkDelay := range []time.Duration{0, 3 * testStep, DefaultRepairDelay - testStep} {
		c := restartWithLateHolders(t, linkDelay)
		c.run(2 * testStep)
		checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount)
		for _, broker := range c.brokers {
			if shardCount := c.countShardsOn(1, broker); shardCount >= maxShardCount {
				t.Errorf("%s has %d shards with linkDelay=%s, expected fewer than %d",
					broker.Info.Name, shardCount, linkDelay, maxShardCount)
			}
		}
	}
}

func TestLateHoldersThatNeverLinkBlockNoRecreation(t *testing.T) {
	c := restartWithLateHolders(t, DefaultRepairDelay+roomRetryInterval)
	checkEqual(t, "brokers that are Down", countMatches(c.state.Brokers, func(b Broker) bool { return b.Down }), 2)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount)
}
