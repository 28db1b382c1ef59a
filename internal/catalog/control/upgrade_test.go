package control

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFinalizationIsRepeatedOnlyIfABrokerRemembersIt(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	forgetful := *c.state
	forgetful.FinalizedVersion = 0
	c.state = &forgetful
	c.run(time.Minute)
	checkEqual(t, "FinalizedVersion without a request", c.state.FinalizedVersion, wire.MinPeerProtocolVersion)

	report := c.world.BuildReport(c.brokers[1].Info.ID)
	report.FinalizedVersion = wire.MinPeerProtocolVersion
	c.controller.HandleReport(c.now, report)
	checkEqual(t, "change after a report of the previous release", c.controller.planFinalization(c.state), nil)

	report.FinalizedVersion = wire.PeerProtocolVersion
	c.controller.HandleReport(c.now, report)
	c.commit(c.controller.Plan(c.now, c.getUnixSeconds(), c.state), nil)
	checkEqual(t, "FinalizedVersion after the report", c.state.BuildTable().FinalizedVersion, wire.PeerProtocolVersion)

	rebuilt, err := c.state.Rebuild(1, nil)
	checkEqual(t, "error of Rebuild", err, nil)
	checkEqual(t, "FinalizedVersion after a rebuild", rebuilt.FinalizedVersion, wire.PeerProtocolVersion)
}
