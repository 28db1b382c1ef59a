package verify

import (
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestConfinedFiltersLoseNothingWhileLeadersAndGatewaysFail(t *testing.T) {
	f := startFixtureWithGroup(t, devcluster.Options{Brokers: 4, Gateways: 2, ShardKeys: ShardKeys}, 2)
	for index, kind := range []devcluster.FaultKind{devcluster.FaultKill, devcluster.FaultPause} {
		leader := f.findReplicas(f.FormatTopic("trip", index))[0]
		f.surviveFault(devcluster.Fault{Kind: kind}, leader, f.cluster.FindNodes(devcluster.RoleEgress)[index])
	}
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

// A new cluster is finalized from its creation.
func TestClusterWithShardKeysServesThePreviousSDKAndRefusesItsNodes(t *testing.T) {
	options := devcluster.Options{Brokers: 3, Gateways: 2}
	options.ShardKeys, _ = wire.ParseShardKeys("job", "price")
	f := startUpgradeFixture(t, options, 0, func(*devcluster.Node) bool { return false })
	clients := startPreviousClients(f)
	clients.checkStoredState("shard keys")
	clients.finishStream()

	f.expectRollbackRefused("gateway-0", "speaks protocol versions 7 to 7")
	broker := f.cluster.FindNode("broker-0")
	broker.Command = slices.DeleteFunc(broker.Command, isShardKeyFlag)
	f.expectRollbackRefused(broker.Name, "has format version 6")
	f.finish()
}

func isShardKeyFlag(argument string) bool { return strings.HasPrefix(argument, "--shard-key=") }
