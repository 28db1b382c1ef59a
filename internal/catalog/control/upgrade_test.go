package control

import (
	"testing"
	"time"
)

func TestFinalizationIsRepeatedOnlyIfABrokerRemembersIt(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	forgetful := *c.state
	forgetful.FinalizedVersion = 0
	c.state = &forgetful
	c.run(time.Minute)
	checkEqual(t, "IsFinalized without a request", c.state.BuildTable().IsFinalized, false)

	report := c.world.BuildReport(c.brokers[1].Info.ID)
	report.IsFinalized = true
	c.controller.HandleReport(c.now, report)
	c.commit(c.controller.Plan(c.now, c.getUnixSeconds(), c.state), nil)
	checkEqual(t, "IsFinalized after the report", c.state.BuildTable().IsFinalized, true)

	rebuilt, err := c.state.Rebuild(1, nil)
	checkEqual(t, "error of Rebuild", err, nil)
	checkEqual(t, "IsFinalized after a rebuild", rebuilt.IsFinalized(), true)
}
