package control

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// restartTwoOfThree stops three brokers, starts two with the second one on machine, and declares the third lost.
func restartTwoOfThree(t *testing.T, machine string) *testCluster {
	c := newTestCluster(t, 3, 3)
	c.kill(c.brokers...)
	c.replaceController()
	c.brokers[1].Info.Machine = machine
	c.start(c.brokers[0])
	c.start(c.brokers[1])
	c.run(8 * time.Second)
	c.commit(c.controller.DeclareLost(c.now, c.state, []string{"broker-2"}))
	c.run(45 * time.Second)
	return c
}

func TestShardsResumeWithADirectoryOnTheAbsentBrokersMachine(t *testing.T) {
	c := restartTwoOfThree(t, "new-machine")
	checkEqual(t, "unavailable shards with a new machine", c.getStatus().UnavailableShardCount, 0)

	c = restartTwoOfThree(t, "machine-2")
	unavailableCount := c.getStatus().UnavailableShardCount
	knownbug.Expect(t, "STA9-3", unavailableCount > 0, "%d shards are unavailable", unavailableCount)
	c.addBroker()
	c.run(10 * time.Second)
	checkEqual(t, "unavailable shards with a third machine", c.getStatus().UnavailableShardCount, 0)
}
