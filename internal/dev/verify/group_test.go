package verify

import (
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestGroupSkipsNothingWhileLeadersAndGatewaysFail(t *testing.T) {
	f := startFixtureWithGroup(t, devcluster.Options{Brokers: 3, Gateways: 2}, 3)
	for index, kind := range []devcluster.FaultKind{devcluster.FaultKill, devcluster.FaultPause, devcluster.FaultRestart} {
		f.surviveFault(devcluster.Fault{Kind: kind}, f.findReplicas(f.FormatTopic("trip", index))[0], f.cluster.FindNodes(devcluster.RoleEgress)[index%2])
	}
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}
