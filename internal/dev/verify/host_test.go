package verify

import (
	"context"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// waitForStatus polls the last host or node until the cluster's status meets condition.
func (f *fixture) waitForStatus(condition func(*control.Status) bool) (status control.Status) {
	f.t.Helper()
	for callAdmin(f.ctx, f.cluster.Nodes[len(f.cluster.Nodes)-1], catalog.StatusPath, &status) != nil || !condition(&status) {
		if err := Sleep(f.ctx, statusInterval); err != nil {
			f.t.Fatalf("%v; the status is %+v", err, status)
		}
	}
	return status
}

func TestHostsSurviveTheirFaultsUnderLoad(t *testing.T) {
	hasProxy := runtime.GOOS == "linux"
	f := startFixture(t, devcluster.Options{Hosts: 3, Cores: 2, PeerProxy: hasProxy, NodeArguments: []string{"--spin=off", "--repair-delay=2s"}})
	kinds := []devcluster.FaultKind{devcluster.FaultKillNode, devcluster.FaultPauseNode, devcluster.FaultKillSupervisor, devcluster.FaultKill}
	if hasProxy {
		kinds = append(kinds, devcluster.FaultPartition)
	}
	for index, kind := range kinds {
		f.surviveFault(devcluster.Fault{Kind: kind, NodeIndex: index % 2}, f.cluster.Nodes[index%3])
	}
	// The replicas of the node that stays down are rebuilt on its sibling.
	crashLoop := Fault{Fault: devcluster.Fault{Kind: devcluster.FaultCrashLoop}, Nodes: f.cluster.Nodes[:1]}
	f.check(f.holdFault(f.ctx, f.cluster, crashLoop, func() error {
		f.waitForStatus(func(status *control.Status) bool {
			return status.UnderReplicatedShardCount == 0 && status.Nodes[0].State == control.NodeDown
		})
		return nil
	}))
	f.check(f.cluster.CheckHostLogs())
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

// planPlainNodes returns the processes that ran on a host's machine before `hivelane serve`: a founder with the
// client ports and a data directory inside the host's, and a second broker with one outside.
func planPlainNodes(t *testing.T, binary string, h *devcluster.Node) (nodes []*devcluster.Node) {
	founders := h.Command[slices.Index(h.Command, "--bootstrap")+1]
	port, reservation, err := devcluster.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reservation.Close() })
	for index, arguments := range [][]string{
		{
			"--data-dir", filepath.Join(h.DataDirectory, "first"), "--roles=broker,ingress,egress", "--bootstrap", founders, "--shards", strconv.Itoa(testShardCount),
			"--listen", h.PeerAddress, "--admin-listen", h.AdminAddress, "--client-listen", h.ClientAddress, "--mqtt-listen", h.MQTTAddress, "--websocket-listen=off",
		},
		{"--data-dir", h.DataDirectory + "-second", "--roles=broker", "--join", founders, "--listen", net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), "--admin-listen=off"},
	} {
		name := "old-" + h.Name + "-" + string(rune('a'+index))
		n := &devcluster.Node{Environment: h.Environment, NodeState: devcluster.NodeState{
			Name: name, AdminAddress: h.AdminAddress, LogPath: h.LogPath,
			Command: append([]string{binary, "node", "--name", name, "--machine", h.Machine, "--memory-limit=256MiB"}, arguments...),
		}}
		t.Cleanup(func() { _ = n.Kill() })
		nodes = append(nodes, n)
	}
	h.Command = append(h.Command, "--adopt", h.DataDirectory+"-second")
	return nodes
}

func TestMachinesMoveToServeByARollingRestart(t *testing.T) {
	for name, buildBinary := range map[string]func(testing.TB) string{"this release": devclustertest.BuildBinary, "the previous release": devclustertest.BuildPreviousRelease} {
		t.Run(name, func(t *testing.T) { checkMoveToServe(t, buildBinary(t)) })
	}
}

func checkMoveToServe(t *testing.T, nodeBinary string) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	f := &fixture{t: t, ctx: ctx}
	var err error
	f.cluster, err = devcluster.Plan(devcluster.Options{
		Binary: devclustertest.BuildBinary(t), Directory: t.TempDir(), Hosts: 3, Cores: 3, NodeArguments: []string{"--spin=off"},
		ConfigureNode: func(h *devcluster.Node) { h.Environment = []string{"GORACE=atexit_sleep_ms=0"} },
	})
	f.check(err)
	t.Cleanup(func() { f.cluster.Close() })
	plainNodes := map[*devcluster.Node][]*devcluster.Node{}
	for _, h := range f.cluster.Nodes {
		plainNodes[h] = planPlainNodes(t, nodeBinary, h)
		for _, n := range plainNodes[h] {
			f.check(n.Start())
		}
	}
	before := f.waitForStatus(func(status *control.Status) bool { return status.Settled && len(status.Nodes) == 6 })
	f.startLoad()
	topic := f.FormatTopic("payment", 0)
	position, err := f.publisher.PublishAndWait(f.ctx, topic, 0)
	f.check(err)

	for _, h := range f.cluster.Nodes {
		f.MarkFault("move " + h.Name)
		for _, n := range plainNodes[h] {
			f.check(n.Terminate(f.ctx))
		}
		f.check(h.Start())
		// Only the host's own readiness precedes the next stop.
		f.check(h.WaitUntilReady(f.ctx))
	}

	after := f.waitForStatus(func(status *control.Status) bool { return status.Settled })
	adoptedCount := 0
	for _, node := range after.Nodes {
		if strings.HasPrefix(node.Name, "old-") && node.State == control.NodeUp {
			adoptedCount++
		}
	}
	if after.ClusterID != before.ClusterID || len(after.Nodes) != 9 || adoptedCount != 6 {
		t.Errorf("the status is %+v, expected cluster %s with 6 adopted and 3 new nodes", after, before.ClusterID)
	}
	conn, err := f.Connect(f.ctx, f.config.SubscribeServers)
	f.check(err)
	subscription, err := conn.Subscribe(f.ctx, topic, client.WithEarliest())
	f.check(err)
	for message, err := range subscription.ReceiveMessages(f.ctx) {
		if err != nil || message.Position != position {
			t.Errorf("the oldest message is %+v, %v; expected the one at %v from before the move", message, err, position)
		}
		break
	}
	f.check(f.cluster.CheckHostLogs())
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}
