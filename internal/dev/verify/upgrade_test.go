package verify

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// upgradeFixture is a loaded cluster whose nodes run this build or the previous release.
type upgradeFixture struct {
	*fixture
	previousBinary, currentBinary string
}

// plainUpgradeOptions has three brokers, so that every group has a member of each broker's release.
var plainUpgradeOptions = devcluster.Options{Brokers: 3, Gateways: 2}

func selectEveryNode(*devcluster.Node) bool { return true }

func startUpgradeFixture(t *testing.T, options devcluster.Options, groupWorkerCount int, isPrevious func(*devcluster.Node) bool) *upgradeFixture {
	f := &upgradeFixture{previousBinary: devclustertest.BuildPreviousRelease(t), currentBinary: devclustertest.BuildBinary(t)}
	options.ConfigureNode = func(node *devcluster.Node) {
		if isPrevious(node) {
			node.Command[0] = f.previousBinary
		}
	}
	f.fixture = startFixtureWithGroup(t, options, groupWorkerCount)
	return f
}

// replace stops the named nodes one at a time, and starts each with binary.
func (f *upgradeFixture) replace(binary string, names ...string) {
	f.t.Helper()
	for _, name := range names {
		node := f.cluster.FindNode(name)
		f.MarkFault("replace " + name)
		if node.IsRunning() {
			f.check(node.Terminate(f.ctx))
		}
		node.Command[0] = binary
		f.check(node.Start())
		f.check(WaitUntilRepaired(f.ctx, f.cluster))
	}
}

func (f *upgradeFixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.ctx, arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	return command
}

// runAdminCommand runs this build's command against the named node.
func (f *upgradeFixture) runAdminCommand(name string, arguments ...string) (output string, err error) {
	arguments = slices.Concat([]string{f.currentBinary}, arguments, []string{"--admin", f.cluster.FindNode(name).AdminAddress})
	combined, err := f.newCommand(arguments...).CombinedOutput()
	return string(combined), err
}

func (f *upgradeFixture) expectSuccess(name string, arguments ...string) (output string) {
	f.t.Helper()
	output, err := f.runAdminCommand(name, arguments...)
	if err != nil {
		f.t.Fatalf("%v printed %q and ended with %v", arguments, output, err)
	}
	return output
}

func (f *upgradeFixture) getUpgradeStatus(name string) (status catalog.UpgradeStatus) {
	f.t.Helper()
	f.check(json.Unmarshal([]byte(f.expectSuccess(name, "upgrade", "status", "--json")), &status))
	return status
}

// expectVersions checks that the named node knows which binary each node runs.
func (f *upgradeFixture) expectVersions(name string) {
	f.t.Helper()
	status := f.getUpgradeStatus(name)
	for _, node := range f.cluster.Nodes {
		expected := wire.PeerProtocolVersion
		if node.Command[0] == f.previousBinary {
			expected = wire.MinPeerProtocolVersion
		}
		if !slices.ContainsFunc(status.Nodes, func(listed catalog.NodeVersion) bool { return listed.Name == node.Name && listed.Version == expected }) {
			f.t.Errorf("upgrade status lists %+v, expected %s with version %d", status.Nodes, node.Name, expected)
		}
	}
}

func (f *upgradeFixture) expectFinalizationRefused(name, expectedReason string) {
	f.t.Helper()
	if output, err := f.runAdminCommand(name, "upgrade", "finalize"); err == nil || !strings.Contains(output, expectedReason) {
		f.t.Fatalf("upgrade finalize printed %q and ended with %v, expected a refusal with %q", output, err, expectedReason)
	}
}

// expectFinalized checks both commands that show the state.
func (f *upgradeFixture) expectFinalized(name string, expected bool) {
	f.t.Helper()
	if status := f.getUpgradeStatus(name); status.Finalized != expected || (status.PendingReplicaCount == 0) != expected {
		f.t.Errorf("upgrade status is %+v, expected finalized=%t for the cluster and its replicas", status, expected)
	}
	if output := f.expectSuccess(name, "status"); strings.Contains(output, "Upgrade: not finalized") == expected {
		f.t.Errorf("status printed %q, expected finalized=%t", output, expected)
	}
}

// electCatalogLeader restarts the catalog's leader until a broker that runs binary wins the election. The cluster
// must still not be finalized once that leader has the reports of all brokers.
func (f *upgradeFixture) electCatalogLeader(binary string) {
	f.t.Helper()
	for {
		status := f.waitForStatus(func(status *control.Status) bool { return status.Healthy })
		if status.FinalizedVersion != wire.MinPeerProtocolVersion {
			f.t.Fatalf("%s reports the finalized version %d, expected %d",
				status.Catalog.Leader, status.FinalizedVersion, wire.MinPeerProtocolVersion)
		}
		index := slices.IndexFunc(status.Nodes, func(node control.NodeStatus) bool { return node.Name == status.Catalog.Leader })
		isLeader := func(node *devcluster.Node) bool { return node.Machine == status.Nodes[index].Machine }
		leader := f.cluster.Nodes[slices.IndexFunc(f.cluster.Nodes, isLeader)]
		if leader.Command[0] == binary {
			return
		}
		f.replace(leader.Command[0], leader.Name)
	}
}

// waitForTunnels returns once every host has a link that sends through a trunk.
func (f *upgradeFixture) waitForTunnels() {
	f.t.Helper()
	pattern := regexp.MustCompile(`\nhivelane_tunnels(\{.*\})? [1-9]`)
	for _, host := range f.cluster.Nodes {
		for {
			if metrics, err := host.FetchAdminPath(f.ctx, "/metrics"); err == nil && pattern.Match(metrics) {
				break
			}
			if err := Sleep(f.ctx, statusInterval); err != nil {
				f.t.Fatalf("%s has no tunnel: %v", host.Name, err)
			}
		}
	}
}

// finalize also waits for the data directories, which the brokers write in the background.
func (f *upgradeFixture) finalize(name string) {
	f.t.Helper()
	f.expectSuccess(name, "upgrade", "finalize")
	for _, broker := range f.cluster.FindNodes(devcluster.RoleBroker) {
		for {
			identity, err := os.ReadFile(filepath.Join(broker.DataDirectory, "identity.json"))
			f.check(err)
			if strings.Contains(string(identity), `"format_version":6`) {
				break
			}
			f.check(Sleep(f.ctx, pollInterval))
		}
	}
}

// expectRollbackRefused starts the previous release in place of the named node, which it then restores.
func (f *upgradeFixture) expectRollbackRefused(name, expectedReason string) {
	f.t.Helper()
	node := f.cluster.FindNode(name)
	f.check(node.Kill())
	output, err := f.newCommand(slices.Concat([]string{f.previousBinary}, node.Command[1:])...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedReason) {
		f.t.Fatalf("the previous release printed %q as %s and ended with %v, expected a failure with %q", output, name, err, expectedReason)
	}
	f.replace(f.currentBinary, name)
}

func TestRollingUpgradeFromThePreviousReleaseLosesNothing(t *testing.T) {
	f := startUpgradeFixture(t, plainUpgradeOptions, 3, selectEveryNode)
	clients := startPreviousClients(f)
	clients.checkStoredState("previous release")

	checkedCommand := slices.Concat([]string{f.currentBinary}, f.cluster.FindNode("broker-0").Command[1:])
	if output, err := f.newCommand(append(checkedCommand, "--check-config")...).CombinedOutput(); err != nil {
		t.Fatalf("--check-config printed %q and ended with %v beside the running previous release", output, err)
	}
	f.replace(f.currentBinary, "broker-0", "gateway-0")
	f.expectVersions("gateway-0")
	f.expectFinalized("broker-0", false)
	f.expectFinalizationRefused("broker-0", "the previous release still runs on broker-1, broker-2, gateway-1")
	f.expectFinalizationRefused("broker-1", "set --admin to an upgraded one")
	clients.checkStoredState("one broker upgraded")

	// The restarted broker-2 runs the previous release, and gets its snapshots from this one.
	f.replace(f.currentBinary, "broker-1")
	f.surviveFault(devcluster.Fault{Kind: devcluster.FaultKill}, f.cluster.FindNode("broker-2"))
	f.electCatalogLeader(f.currentBinary)
	clients.checkStoredState("an upgraded catalog leader")
	f.surviveFault(devcluster.Fault{Kind: devcluster.FaultKill}, f.cluster.FindNode("broker-0"), f.cluster.FindNode("gateway-1"))
	clients.checkStoredState("kills in the mixed state")

	f.replace(f.previousBinary, "broker-1", "gateway-0")
	f.replace(f.currentBinary, "broker-0")
	f.electCatalogLeader(f.previousBinary)
	f.expectVersions("broker-0")
	f.expectFinalizationRefused("broker-0", "the previous release still runs on broker-1")
	clients.checkStoredState("rollback")

	f.replace(f.currentBinary, "broker-1", "broker-2", "gateway-0")
	f.expectFinalizationRefused("broker-0", "the previous release still runs on gateway-1")
	clients.checkStoredState("one gateway left")
	f.replace(f.currentBinary, "gateway-1")
	f.check(f.cluster.FindNode("broker-2").Kill())
	f.expectFinalizationRefused("broker-0", "no answer from broker-2")
	f.replace(f.currentBinary, "broker-2")
	f.expectFinalized("gateway-1", false)

	f.finalize("gateway-1")
	f.expectFinalized("gateway-0", true)
	clients.checkStoredState("finalized")

	// Afterwards every replica has come from a snapshot in the new format.
	f.expectRollbackRefused("gateway-0", "speaks protocol versions 7 to 7")
	for _, broker := range f.cluster.FindNodes(devcluster.RoleBroker) {
		f.expectRollbackRefused(broker.Name, "has format version 6")
	}
	f.expectFinalized("broker-0", true)
	clients.checkStoredState("restarts after finalizing")

	clients.finishStream()
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

func TestRollingUpgradeOfHostsWithTrunksLosesNothing(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("trunks need rings, which only Linux has")
	}
	options := devcluster.Options{Hosts: 3, Cores: 2, NodeArguments: []string{"--spin=off", "--trunks=1"}}
	f := startUpgradeFixture(t, options, 3, selectEveryNode)
	clients := startPreviousClients(f)
	checkStage := func(stage string) {
		t.Helper()
		f.waitForTunnels()
		clients.checkStoredState(stage)
	}
	first, second, third := f.cluster.Nodes[0], f.cluster.Nodes[1], f.cluster.Nodes[2]
	checkStage("previous release")

	f.replace(f.currentBinary, first.Name, second.Name)
	f.surviveFault(devcluster.Fault{Kind: devcluster.FaultKill}, third)
	f.electCatalogLeader(f.currentBinary)
	checkStage("an upgraded catalog leader")

	f.replace(f.previousBinary, first.Name, second.Name)
	f.electCatalogLeader(f.previousBinary)
	checkStage("complete rollback")

	f.replace(f.currentBinary, first.Name, second.Name, third.Name)
	f.expectSuccess(first.Name, "upgrade", "finalize")
	f.expectFinalized(second.Name, true)
	checkStage("finalized")

	clients.finishStream()
	f.check(f.cluster.CheckHostLogs())
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

func TestFounderOfThePreviousReleaseDefersTheFinalizationAndARecoveryKeepsIt(t *testing.T) {
	// The founder with the lowest address creates the cluster, and is the only node of this build.
	var creator string
	f := startUpgradeFixture(t, plainUpgradeOptions, 0, func(node *devcluster.Node) bool {
		index := slices.Index(node.Command, "--bootstrap")
		if index < 0 || node.PeerAddress != slices.Min(strings.Split(node.Command[index+1], ",")) {
			return true
		}
		creator = node.Name
		return false
	})
	f.waitForService()
	f.expectVersions(creator)
	f.expectFinalized(creator, false)

	f.replace(f.currentBinary, "gateway-0", "gateway-1", "broker-0", "broker-1", "broker-2")
	survivor := f.cluster.FindNode("broker-2")
	summaryPath := filepath.Join(survivor.DataDirectory, "cluster.json")
	earlierSummary, err := os.ReadFile(summaryPath)
	f.check(err)
	f.finalize(creator)

	f.PermitLoss()
	for _, node := range f.cluster.Nodes {
		f.check(node.Kill())
	}
	f.check(errors.Join(os.RemoveAll(f.cluster.FindNode("broker-0").DataDirectory), os.RemoveAll(f.cluster.FindNode("broker-1").DataDirectory)))
	// The rebuild starts from the survivor's saved summary, which is not rewritten for every change.
	f.check(os.WriteFile(summaryPath, earlierSummary, 0o600))
	f.check(survivor.Start())
	for callAdmin(f.ctx, survivor, catalog.StatusPath, new(any)) != nil {
		f.check(Sleep(f.ctx, pollInterval))
	}
	f.expectSuccess(survivor.Name, "recover", "--catalog", "--yes", "broker-0", "broker-1")
	for _, node := range f.cluster.Nodes {
		if node != survivor {
			f.check(node.Start())
		}
	}
	f.check(WaitUntilRepaired(f.ctx, f.cluster))
	f.waitForService()
	f.expectFinalized("gateway-0", true)
	f.finish()
}
