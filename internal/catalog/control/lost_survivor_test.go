package control

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// recoverBesidePausedSurvivor restarts four of six brokers after a shutdown, pauses broker 3, and declares the other
// two lost. Broker 3 is the only survivor of waitingCount shards, which inherit until it is declared lost.
func recoverBesidePausedSurvivor(t *testing.T) (c *testCluster, impact LossImpact, waitingCount int) {
	c = newTestCluster(t, 6, 3)
	c.restartFromFiles(4, true)
	addFiles, survivor := c.editReport, c.brokers[3]
	isWaiting := func(shard assignment.Shard) bool {
		record, _ := c.state.FindBroker(survivor.Info.Name)
		return !record.Lost && !shard.HasInherited && slices.Equal(shard.Survivors, []wire.NodeID{survivor.Info.ID})
	}
	c.editReport = func(broker *testBroker, report *assignment.Report) {
		addFiles(broker, report)
		for index := range report.Replicas {
			replica := &report.Replicas[index]
			replica.IsInheriting = isWaiting(c.state.Shards[replica.Shard])
		}
	}
	c.run(2 * AbsentBrokerTimeout)
	c.setPaused(true, survivor)
	impact = c.declareLost("broker-4", "broker-5")
	c.run(time.Minute)
	if waitingCount = countMatches(c.state.Shards, isWaiting); waitingCount == 0 {
		t.Fatal("waitingCount = 0, expected a shard whose only survivor is broker 3")
	}
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, waitingCount)
	return c, impact, waitingCount
}

func TestStatusListsTheLossOfAStoppedShardsLastSurvivor(t *testing.T) {
	c, _, waitingCount := recoverBesidePausedSurvivor(t)
	checkEqual(t, "ErasedShardCount", c.declareLost("broker-3").ErasedShardCount, waitingCount)
	c.settle()
	status := c.getStatus()
	new(History).CompleteStatus(time.Unix(c.controller.unixSeconds, 0), status, nil)
	isLoss := func(listed problem.Problem) bool { return listed.Reason == problem.MessagesLost }
	knownbug.Expect(t, "STA9-1b", !slices.ContainsFunc(status.ProblemDetails, isLoss),
		"the problems are %q after %d shards were erased, expected messages_lost", status.Problems, waitingCount)
}

func TestRecoveryCountsAShardThatWaitsForASurvivorAsBlocked(t *testing.T) {
	_, impact, waitingCount := recoverBesidePausedSurvivor(t)
	knownbug.Expect(t, "STA9-1b", impact.BlockedShardCount < waitingCount && impact.RecreatedShardCount > 0,
		"impact = %+v, expected BlockedShardCount >= %d", impact, waitingCount)
}

func TestRemoveRefusesTheDeadLastSurvivorOfAWaitingShard(t *testing.T) {
	c, _, waitingCount := recoverBesidePausedSurvivor(t)
	c.setPaused(false, c.brokers[3])
	c.kill(c.brokers[3])
	c.run(time.Minute)
	checkEqual(t, "UnavailableShardCount", c.getStatus().UnavailableShardCount, waitingCount)
	_, err := c.controller.RemoveBrokers(c.now, c.state, []string{"broker-3"})
	knownbug.Expect(t, "LAS9-1", err == nil,
		"RemoveBrokers returned err = %v while %d shards wait for broker-3, expected a refusal", err, waitingCount)
}
