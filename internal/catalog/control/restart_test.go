package control

import (
	"strings"
	"testing"
	"time"
)

func TestRestartWaitsForTheOtherBrokersReplicas(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	checkEqual(t, "safe in a settled cluster", c.getView().CheckRestart("broker-1").Safe, true)
	c.world.SetBackfillPaused(true)
	c.kill(c.brokers[0])
	c.start(c.brokers[0])
	c.run(5 * time.Second)
	checkEqual(t, "safe to stop during the copying", c.getView().CheckStop([]string{"broker-1"}).Safe, true)
	checkEqual(t, "safe to restart during the copying", c.getView().CheckRestart("broker-1").Safe, false)
	checkEqual(t, "safe to restart the copying broker", c.getView().CheckRestart("broker-0").Safe, true)
	c.world.SetBackfillPaused(false)
	c.settle()
	checkEqual(t, "safe after the copying", c.getView().CheckRestart("broker-1").Safe, true)
}

func TestStatusNamesBrokersWithoutAZoneIfOthersHaveOne(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	checkEqual(t, "problems without zones", len(c.getStatus().Problems), 0)
	c.addBroker().Info.Zone = "east"
	c.settle()
	if problems := c.getStatus().Problems; len(problems) != 1 || !strings.Contains(problems[0], "broker-0, broker-1, broker-2 have none") {
		t.Fatalf("problems = %q, expected one that names the brokers without a zone", problems)
	}
}
