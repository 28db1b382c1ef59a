package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// restartFromFiles kills all brokers and starts the first runningCount, which report a file of each earlier replica.
func (c *testCluster) restartFromFiles(runningCount int, isStopped bool) {
	files := map[*testBroker][]assignment.SavedShard{}
	for _, broker := range c.brokers {
		for _, replica := range c.world.BuildReport(broker.Info.ID).Replicas {
			saved := assignment.SavedShard{Shard: replica.Shard, Generation: replica.Generation, IsStopped: isStopped}
			files[broker] = append(files[broker], saved)
		}
	}
	c.editReport = func(broker *testBroker, report *assignment.Report) { report.SavedShards = files[broker] }
	c.kill(c.brokers...)
	c.now += time.Minute
	c.replaceController()
	for _, broker := range c.brokers[:runningCount] {
		c.start(broker)
	}
}

func (c *testCluster) declareLost(names ...string) LossImpact {
	c.commit(c.controller.DeclareLost(c.now, c.state, names))
	return c.getView().EstimateLossImpact()
}

func TestBrokerWithTheFilesOfAWaitingShardIsNotReleased(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprint("isStopped=", isStopped), func(t *testing.T) {
			c := newTestCluster(t, 6, 3)
			holder, names := c.brokers[3], []string{"broker-3"}
			checkEqual(t, "has last copies", c.countShardsOn(3, c.brokers[3:]...) > 0, true)
			c.restartFromFiles(4, isStopped)
			c.commit(c.state.SetDraining(names, true))
			c.run(2 * AbsentBrokerTimeout)
			view := c.getView()
			if reasons := view.CheckStop(names).Reasons; !strings.Contains(fmt.Sprint(reasons), "saved files") {
				t.Errorf("the reasons of CheckStop are %q, expected the saved files", reasons)
			}
			if view.HoldNothing(names) || view.CheckRestart(names...).Safe {
				t.Error("the stop after a signal is admitted, expected a refusal")
			}
			checkEqual(t, "State", c.getNodeStatus(holder).State, NodeDraining)

			c.declareLost("broker-4", "broker-5")
			c.settle()
			checkEqual(t, "State after the recovery", c.getNodeStatus(holder).State, NodeDrained)
			checkEqual(t, "Safe after the recovery", c.getView().CheckStop(names).Safe, true)
			checkEqual(t, "HoldNothing after the recovery", c.getView().HoldNothing(names), true)
		})
	}
}

func TestHungHolderOfFilesMayBeRestarted(t *testing.T) {
	c, names := newTestCluster(t, 3, 3), []string{"broker-1"}
	c.restartFromFiles(2, false)
	c.run(time.Second)
	c.setPaused(true, c.brokers[1])
	c.run(2 * SilenceTimeout)
	checkEqual(t, "HoldNothing", c.getView().HoldNothing(names), true)
	checkEqual(t, "Safe", c.getView().CheckStop(names).Safe, false)
}

func TestRecoveryKeepsTheFilesOfAStoppedBrokerThatItDoesNotName(t *testing.T) {
	for _, test := range []struct{ isStopped, hasNewLeader, isHolderLost bool }{
		{}, {isStopped: true}, {hasNewLeader: true}, {isHolderLost: true},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newTestCluster(t, 6, 3)
			holder, lastCopyCount := c.brokers[3], c.countShardsOn(3, c.brokers[3:]...)
			c.restartFromFiles(4, test.isStopped)
			c.run(2 * AbsentBrokerTimeout)
			c.kill(holder)
			if test.hasNewLeader {
				c.replaceController()
				c.run(time.Second)
			}
			impact := c.declareLost("broker-4", "broker-5")
			checkEqual(t, "BlockingNodes", fmt.Sprint(impact.BlockingNodes), "[broker-3]")
			checkEqual(t, "the last copies count as blocked", impact.BlockedShardCount >= lastCopyCount, true)
			c.run(3 * AbsentBrokerTimeout)
			checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount-impact.BlockedShardCount)
			status := c.getStatus()
			checkEqual(t, "UnavailableShardCount", status.UnavailableShardCount, impact.BlockedShardCount)
			if !strings.Contains(fmt.Sprint(status.Problems), "hivelane recover broker-3") {
				t.Errorf("the problems are %q, expected advice on broker-3", status.Problems)
			}

			expectedEmptyCount := 0
			if test.isHolderLost {
				expectedEmptyCount = lastCopyCount
				checkEqual(t, "ErasedShardCount", c.declareLost("broker-3").ErasedShardCount, lastCopyCount)
			} else {
				c.start(holder)
			}
			c.settle()
			emptyCount := countMatches(c.state.Shards, func(shard assignment.Shard) bool { return !shard.Inherits })
			checkEqual(t, "shards without an inheritance", emptyCount, expectedEmptyCount)
		})
	}
}

// Two brokers exit just before the recovery, so they are not Down yet.
func TestRecreatedShardGetsNoMajorityOfExitedFounders(t *testing.T) {
	c := newTestCluster(t, 6, 3)
	c.restartFromFiles(5, false)
	c.editReport = nil // Without files, no shard waits for those brokers.
	c.run(2 * AbsentBrokerTimeout)
	wasRecreated := make([]bool, testShardCount)
	for id, shard := range c.state.Shards {
		wasRecreated[id] = shard.Recreated
	}
	c.kill(c.brokers[3:5]...)
	c.declareLost("broker-5")
	c.run(2 * AbsentBrokerTimeout)
	view := c.getView()
	for id := range c.state.iterateShardIDs() {
		if !wasRecreated[id] && !view.getShardHealth(id).isAvailable {
			t.Errorf("shard %d is unavailable with the founders %v", id, c.state.Shards[id].Founders)
		}
	}
}

func TestSummaryOfThreeMachinesResumesOnTwo(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.restartFromFiles(2, false)
	summary := *c.state
	summary.Shards = slices.Repeat([]assignment.Shard{{Generation: wire.Generation(testStartUnix)}}, testShardCount)
	var err error
	c.state, err = summary.Rebuild(1, []string{"broker-2"})
	c.commit(nil, err)
	c.run(2 * AbsentBrokerTimeout)
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, 0)
	checkEqual(t, "Inherits", c.state.Shards[0].Inherits, true)
	c.addBroker()
	c.settle()
}
