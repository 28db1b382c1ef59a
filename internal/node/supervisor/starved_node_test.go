package supervisor

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// The gateway gets a tenth of a core, so an iteration with 300 ms of work takes 3 s.
func TestStarvedGatewayIsNeitherResetNorKilled(t *testing.T) {
	const cpuTimePerTick, iterationDuration = tickInterval / 10, 3 * time.Second
	n := &supervisedNode{
		plan: &NodePlan{Roles: wire.RoleIngress | wire.RoleEgress}, entry: new(hoststate.Table).AddNode("gateway"),
	}
	var isReset, isKilled bool
	for tick := range iterationDuration / tickInterval {
		n.progress.recordTick(1)
		isReset = n.progress.checkResetDue(func() time.Duration { return tick * cpuTimePerTick }) || isReset
		isKilled = isKilled || n.isKillDue()
	}
	knownbug.Expect(t, "UNL-37", isReset || isKilled, "isReset=%t and isKilled=%t", isReset, isKilled)
}
