package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func (c *testCluster) editReplicas(edit func(broker *testBroker, replica *assignment.ReplicaReport)) {
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		for index := range report.Replicas {
			edit(broker, &report.Replicas[index])
		}
	}
}

func (c *testCluster) restartTogether(brokers ...*testBroker) {
	c.kill(brokers...)
	for _, broker := range brokers {
		c.start(broker)
	}
	c.run(10 * time.Second)
}

// newInheritingCluster returns shards that inherit from broker 0 until editReport is cleared. Its drain has moved all replicas away.
func newInheritingCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 3, 3)
	c.editReplicas(func(_ *testBroker, replica *assignment.ReplicaReport) {
		replica.IsInheriting = c.state.Shards[replica.Shard].Inherits
	})
	c.restartTogether(c.brokers[1:]...)
	checkEqual(t, "re-created shards", c.countRecreatedShards(), testShardCount)
	c.addBroker()
	c.run(time.Second)
	c.commit(c.state.SetDraining([]string{c.brokers[0].Info.Name}, true))
	c.run(10 * time.Second)
	checkEqual(t, "shards on the survivor", c.countShardsOn(1, c.brokers[0]), 0)
	return c
}

func TestInheritingShardIsUnavailableAndKeepsItsSurvivor(t *testing.T) {
	c := newInheritingCluster(t)
	survivor, names := c.brokers[0], []string{c.brokers[0].Info.Name}
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, testShardCount)
	checkEqual(t, "Settled", c.getStatus().Settled, false)
	checkEqual(t, "Safe", c.getView().CheckStop(names).Safe, false)
	checkEqual(t, "State", c.getNodeStatus(survivor).State, NodeDraining)

	c.editReport = nil
	c.settle()
	checkEqual(t, "Safe after the inheritance", c.getView().CheckStop(names).Safe, true)
	checkEqual(t, "State after the inheritance", c.getNodeStatus(survivor).State, NodeDrained)
}

func TestRecreationDuringAnInheritanceKeepsTheEarlierSurvivor(t *testing.T) {
	c := newInheritingCluster(t)
	previous := c.state.Shards[0].Generation
	c.restartTogether(c.brokers[1:3]...)
	if shard := c.state.Shards[0]; shard.Generation == previous || !slices.Contains(shard.Survivors, c.brokers[0].Info.ID) {
		t.Fatalf("shard = %+v, expected a generation after %d with broker 0 among the survivors", shard, previous)
	}
}

func TestLossOfTheLastCompleteCopyIsPredictedAndReported(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.editReplicas(func(_ *testBroker, replica *assignment.ReplicaReport) { replica.MissingBytes = 1 })
	c.kill(c.brokers[0])
	c.run(5 * time.Second)
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{c.brokers[0].Info.Name}))
	impact := c.getView().EstimateLossImpact()
	checkEqual(t, "RepairedShardCount", impact.RepairedShardCount, 0)
	checkEqual(t, "IncompleteShardCount", impact.IncompleteShardCount, testShardCount)

	c.editReplicas(func(_ *testBroker, replica *assignment.ReplicaReport) { replica.HasLostMessages = true })
	c.run(2 * time.Second)
	isLoss := func(listed problem.Problem) bool { return listed.Reason == problem.MessagesLost }
	checkEqual(t, "the status lists the loss", slices.ContainsFunc(c.getStatus().ProblemDetails, isLoss), true)
}

func TestRecreationKeepsAnEarlierSurvivorWhileItsMessagesCanBeStored(t *testing.T) {
	for interval, isExpected := range map[time.Duration]bool{0: true, 2 * time.Minute: false} {
		c := newInheritingCluster(t)
		c.editReport = nil
		c.settle()
		c.run(interval)
		c.restartTogether(c.brokers[1:3]...)
		shard, survivor := c.state.Shards[0], c.brokers[0].Info.ID
		checkEqual(t, "broker 0 is among Survivors", slices.Contains(shard.Survivors, survivor), false)
		checkEqual(t, "broker 0 is among EarlierSurvivors", slices.Contains(shard.EarlierSurvivors, survivor), isExpected)
	}
}

func TestRecreationKeepsASurvivorThatReportsAnArchiveWhateverTheWallClock(t *testing.T) {
	c := newInheritingCluster(t)
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		if broker == c.brokers[0] {
			report.Archives = []assignment.ArchiveReport{{Shard: 0, Generation: 1, EndOffset: 1}}
		}
	}
	c.settle()
	c.run(2 * time.Minute)
	c.restartTogether(c.brokers[1:3]...)
	isKept := slices.Contains(c.state.Shards[0].EarlierSurvivors, c.brokers[0].Info.ID)
	checkEqual(t, "broker 0 is among EarlierSurvivors", isKept, true)
}

func TestRecreationKeepsASilentSurvivorWhateverTheWallClock(t *testing.T) {
	c := newInheritingCluster(t)
	c.editReport = nil
	c.settle()
	c.kill(c.brokers[0])
	c.run(2 * time.Minute)
	c.replaceController()
	c.restartTogether(c.brokers[1:3]...)
	isKept := slices.Contains(c.state.Shards[0].EarlierSurvivors, c.brokers[0].Info.ID)
	checkEqual(t, "broker 0 is among EarlierSurvivors", isKept, true)
}

func TestLossOfAllMembersInheritsFromAnEarlierSurvivorOnlyIfTheInheritanceWasUnfinished(t *testing.T) {
	for _, test := range []struct {
		name                          string
		version                       int
		isFinished, expectedToInherit bool
	}{
		{"finished", wire.PeerProtocolVersion, true, false},
		{"unfinished", wire.PeerProtocolVersion, false, true},
		{"finished before the finalization", wire.MinPeerProtocolVersion, true, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newInheritingCluster(t)
			c.state.FinalizedVersion = test.version
			if test.isFinished {
				c.editReport = nil
				c.settle()
			}
			previous := c.state.Shards[0].Generation
			c.restartTogether(c.brokers[1:]...)
			if shard := c.state.Shards[0]; shard.Generation == previous || shard.Inherits != test.expectedToInherit {
				t.Fatalf("shard = %+v, expected a generation after %d with Inherits=%t", shard, previous, test.expectedToInherit)
			}
		})
	}
}

func TestShardWithASavedFileIsNotPredictedToBeErased(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.editReport = func(_ *testBroker, report *assignment.Report) {
		report.SavedShards = []assignment.SavedShard{{Shard: 0, Generation: c.state.Shards[0].Generation}}
	}
	c.kill(c.brokers[0])
	c.restartTogether(c.brokers[1:]...)
	c.run(5 * time.Second)
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{c.brokers[0].Info.Name}))
	checkEqual(t, "ErasedShardCount", c.getView().EstimateLossImpact().ErasedShardCount, testShardCount-1)
	impact := c.getView().EstimateLossImpact(assignment.SavedShard{Shard: 1})
	checkEqual(t, "ErasedShardCount with an unregistered file", impact.ErasedShardCount, testShardCount-2)
}

func TestUnreachableSurvivorBlocksItsShardsUntilItIsDeclaredLost(t *testing.T) {
	c := newInheritingCluster(t)
	survivor := c.brokers[0]
	c.setPaused(true, survivor)
	c.run(time.Minute)
	if problems := fmt.Sprint(c.getStatus().Problems); !strings.Contains(problems, "hivelane recover broker-0") {
		t.Errorf("the problems are %s, expected advice on broker-0", problems)
	}
	checkEqual(t, "LostBrokers", len(c.state.BuildTable().LostBrokers), 0)
	checkEqual(t, "ErasedShardCount", c.declareLost("broker-0").ErasedShardCount, testShardCount)
	isLost := slices.Contains(c.state.BuildTable().LostBrokers, survivor.Info.ID)
	checkEqual(t, "broker 0 is among LostBrokers", isLost, true)
}
