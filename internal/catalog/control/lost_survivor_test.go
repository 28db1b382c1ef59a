package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// recoverBesideUnreachableSurvivor restarts four of six brokers, pauses or partitions broker 3, and declares the other
// two lost. Broker 3 is the only survivor of waitingCount shards, which inherit until it is declared lost.
func recoverBesideUnreachableSurvivor(
	t *testing.T, isStopped, isPartitioned bool,
) (c *testCluster, impact LossImpact, waitingCount int) {
	c = newTestCluster(t, 6, 3)
	c.restartFromFiles(4, isStopped)
	c.run(2 * AbsentBrokerTimeout)
	addFiles, survivor, survivorID := c.editReport, c.brokers[3], c.brokers[3].Info.ID
	needsSurvivor := func(shard assignment.Shard) bool { return slices.Equal(shard.Survivors, []wire.NodeID{survivorID}) }
	isWaiting := func(shard assignment.Shard) bool {
		record, exists := c.state.FindBroker(survivor.Info.Name)
		return exists && !record.Lost && record.Info.ID == survivorID && needsSurvivor(shard)
	}
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		addFiles(broker, report)
		for _, peer := range c.brokers[:4] {
			if isPartitioned && (peer == survivor) != (broker == survivor) {
				report.UnlinkedBrokers = append(report.UnlinkedBrokers, peer.Info.ID)
			}
		}
		for index := range report.Replicas {
			replica, shard := &report.Replicas[index], c.state.Shards[report.Replicas[index].Shard]
			replica.IsInheriting = isWaiting(shard)
			replica.HasMissedStop = isStopped && needsSurvivor(shard) && !replica.IsInheriting
		}
	}
	var unresponsive []wire.NodeID
	if isPartitioned {
		c.run(time.Minute)
	} else {
		// The command polls the brokers first.
		c.setPaused(true, survivor)
		unresponsive = append(unresponsive, survivorID)
	}
	c.declareLost("broker-4", "broker-5")
	impact = c.controller.NewView(c.now, c.state, unresponsive...).EstimateLossImpact()
	c.run(time.Minute)
	if waitingCount = countMatches(c.state.Shards, isWaiting); waitingCount == 0 {
		t.Fatal("waitingCount = 0, expected a shard whose only survivor is broker 3")
	}
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, waitingCount)
	return c, impact, waitingCount
}

func (c *testCluster) isLossListed() bool {
	status := c.getStatus()
	new(History).CompleteStatus(time.Unix(c.controller.unixSeconds, 0), status, nil)
	return slices.ContainsFunc(status.ProblemDetails, func(listed problem.Problem) bool {
		return listed.Reason == problem.MessagesLost
	})
}

func checkContains(t *testing.T, name string, actual any, expected string) {
	t.Helper()
	if !strings.Contains(fmt.Sprint(actual), expected) {
		t.Fatalf("%s = %v, expected it to contain %q", name, actual, expected)
	}
}

func TestStatusListsTheLossOfAStoppedShardsLastSurvivor(t *testing.T) {
	for _, isStopped := range []bool{true, false} {
		t.Run(fmt.Sprint("isStopped=", isStopped), func(t *testing.T) {
			c, _, waitingCount := recoverBesideUnreachableSurvivor(t, isStopped, false)
			c.now += lossReportDuration
			c.run(time.Minute)
			checkEqual(t, "the status lists a loss during the wait", c.isLossListed(), false)
			checkEqual(t, "ErasedShardCount", c.declareLost("broker-3").ErasedShardCount, waitingCount)
			c.settle()
			checkEqual(t, "the status lists the loss", c.isLossListed(), true)
			c.now += lossReportDuration
			c.run(time.Minute)
			checkEqual(t, "the status lists the loss after lossReportDuration", c.isLossListed(), false)
		})
	}
}

func TestRecoveryCountsAShardThatWaitsForASurvivorAsBlocked(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		t.Run(fmt.Sprint("isPartitioned=", isPartitioned), func(t *testing.T) {
			c, impact, waitingCount := recoverBesideUnreachableSurvivor(t, true, isPartitioned)
			for _, impact := range []LossImpact{impact, c.declareLost("broker-4", "broker-5")} {
				checkEqual(t, "BlockedShardCount", impact.BlockedShardCount, waitingCount)
				checkEqual(t, "BlockingNodes", fmt.Sprint(impact.BlockingNodes), "[broker-3]")
			}
		})
	}
}

func TestStatusNamesARunningSurvivorThatItsLeaderCannotReach(t *testing.T) {
	c, _, waitingCount := recoverBesideUnreachableSurvivor(t, true, true)
	expected := fmt.Sprintf("%d re-created shards wait for the state on broker-3", waitingCount)
	checkContains(t, "Problems", c.getStatus().Problems, expected)
}

func newClusterWithDeadSurvivor(t *testing.T) (c *testCluster, waitingCount int) {
	c, _, waitingCount = recoverBesideUnreachableSurvivor(t, true, false)
	c.setPaused(false, c.brokers[3])
	c.kill(c.brokers[3])
	c.run(time.Minute)
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, waitingCount)
	return c, waitingCount
}

func TestRemoveRefusesTheDeadLastSurvivorOfAWaitingShard(t *testing.T) {
	c, waitingCount := newClusterWithDeadSurvivor(t)
	_, err := c.controller.RemoveBrokers(c.now, c.state, []string{"broker-3"})
	checkContains(t, "the error of RemoveBrokers", err, "hivelane recover broker-3")
	checkEqual(t, "ErasedShardCount", c.declareLost("broker-3").ErasedShardCount, waitingCount)
	c.commit(c.controller.RemoveBrokers(c.now, c.state, []string{"broker-3"}))
	c.settle()
	checkEqual(t, "the status lists the loss", c.isLossListed(), true)
}

func TestRemoveRefusesTheDeadLastHolderOfArchivedMessages(t *testing.T) {
	c := newInheritingCluster(t)
	c.state.Cluster.Retention = time.Hour
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		if broker == c.brokers[0] {
			report.Archives = []assignment.ArchiveReport{{Shard: 0, Generation: 1, EndOffset: 1}}
		}
	}
	c.run(time.Minute)
	c.kill(c.brokers[0])
	c.run(time.Minute)
	_, err := c.controller.RemoveBrokers(c.now, c.state, []string{"broker-0"})
	checkContains(t, "the error of RemoveBrokers", err, "1 re-created shards would lose the last copy")
	c.now += time.Hour
	c.run(time.Minute)
	c.commit(c.controller.RemoveBrokers(c.now, c.state, []string{"broker-0"}))
}

func TestEmptyDirectoryDoesNotReplaceAnAwaitedSurvivor(t *testing.T) {
	inheriting, _ := newClusterWithDeadSurvivor(t)
	terminated := newTestCluster(t, 6, 3)
	terminated.restartFromFiles(4, true)
	terminated.run(2 * AbsentBrokerTimeout)
	terminated.kill(terminated.brokers[3])
	terminated.declareLost("broker-4", "broker-5")
	terminated.run(time.Minute)
	for name, c := range map[string]*testCluster{"inheriting": inheriting, "terminated": terminated} {
		t.Run(name, func(t *testing.T) {
			c.t = t
			survivor := c.brokers[3]
			c.startEmpty(survivor)
			_, err := c.controller.Register(c.now, c.state, survivor.Registration)
			checkContains(t, "the error of Register", err, "hivelane recover broker-3")
			checkEqual(t, "the error is ErrRetry", errors.Is(err, ErrRetry), true)

			copied := survivor.Registration
			copied.Revision = c.state.GetRevision()
			if _, err := c.controller.Register(c.now, c.state, copied); err != nil {
				t.Fatalf("Register returned %v for a copy of the directory, expected nil", err)
			}

			c.declareLost("broker-3")
			c.settle()
			checkEqual(t, "WasRegistered after the recovery", survivor.WasRegistered, true)
		})
	}
}
