package supervisor

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// getBrokerStatus asks admin for the status of a host's first node.
func getBrokerStatus(t *testing.T, admin, h *devcluster.Node) control.NodeStatus {
	t.Helper()
	var status control.Status
	output, _ := runCommand(t, "status", "--json", "--admin", admin.AdminAddress)
	_ = json.NewDecoder(strings.NewReader(output)).Decode(&status) // The caller asks again.
	index := slices.IndexFunc(status.Nodes, func(node control.NodeStatus) bool { return node.Name == h.Name+"-0" })
	if index < 0 {
		return control.NodeStatus{}
	}
	return status.Nodes[index]
}

// The supervisor is paused between its request and the broker's answer, which it otherwise reads within 100 ms.
func TestHostWithoutReplicasGetsNoneOnceItMayStop(t *testing.T) {
	t.Parallel()
	hosts := startHosts(t, devcluster.Options{Hosts: 4, Cores: 1, WaitsForSafeStop: true})
	admin, h := hosts[0], hosts[3]
	expectOutput(t, "drained", "drain", h.Name, "--admin", admin.AdminAddress)
	// While this one is down, the catalog admits no stop of a host with replicas.
	requireSuccess(t, hosts[2].Terminate(newTestContext(t)))
	brokerID := listProcesses(t, h)[0].PID
	pauseProcess(t, h, brokerID)
	exit := make(chan error, 1)
	go func() { exit <- h.Terminate(newTestContext(t)) }()
	waitUntil(t, "the supervisor has asked", func() bool { return countLogRecords(t, h, "stop requested") > 0 })
	// On a busy machine, the supervisor can take the broker for hung, ask the catalog itself, and exit.
	_ = h.SignalSupervisor(syscall.SIGSTOP)
	_ = h.SignalProcess(brokerID, syscall.SIGCONT)
	getBrokerStatus(t, admin, h) // The broker answers meanwhile.
	expectOutput(t, h.Name, "undrain", h.Name, "--admin", admin.AdminAddress)
	var broker control.NodeStatus
	waitUntil(t, "the broker is stopping or has a replica", func() bool {
		broker = getBrokerStatus(t, admin, h)
		return broker.IsStopping || broker.ReplicaCount > 0 || !h.IsRunning()
	})
	_ = h.SignalSupervisor(syscall.SIGCONT)
	if !broker.IsStopping && h.IsRunning() && broker.ReplicaCount > 0 {
		t.Errorf("the broker has %d replicas and no claim, expected the catalog to know of its stop", broker.ReplicaCount)
	}
	requireSuccess(t, <-exit)
}

// startBlockedCall returns once a group's call runs through h. finishCall lets it end.
func startBlockedCall(t *testing.T, h *devcluster.Node) (finishCall func()) {
	started, finished := filepath.Join(t.TempDir(), "started"), filepath.Join(t.TempDir(), "finished")
	worker := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), "sub", "job/+", "--group", "reports",
		"--server", h.ClientAddress, "--exec",
		"touch "+started+"; while [ -e "+started+" ] && [ ! -e "+finished+" ]; do sleep 0.05; done")
	requireSuccess(t, worker.Start())
	t.Cleanup(func() { _ = worker.Wait() })
	waitUntil(t, "the call runs", func() bool {
		expectOutput(t, "acknowledged", "pub", "job/1", "report", "--json", "--server", h.ClientAddress)
		_, err := os.Stat(started)
		return err == nil
	})
	return func() { requireSuccess(t, os.WriteFile(finished, nil, 0o600)) }
}

func TestStopThatHasBecomeUnsafeDuringTheDrainWaits(t *testing.T) {
	for name, options := range map[string]devcluster.Options{
		"hosts":        {Hosts: 3, Cores: 2, WaitsForSafeStop: true},
		"single nodes": {Combined: 3, WaitsForSafeStop: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts, ctx := startHosts(t, options), newTestContext(t)
			stopping, crashed, survivor := hosts[0], hosts[1], hosts[2]
			finishCall := startBlockedCall(t, stopping)
			exit := make(chan error, 1)
			go func() { exit <- stopping.Terminate(ctx) }()
			waitUntil(t, "the drain starts", func() bool { return countLogRecords(t, stopping, "node stopping") > 0 })
			requireSuccess(t, crashed.Kill())
			finishCall()
			waitUntil(t, "each node has drained", func() bool {
				return countLogRecords(t, stopping, "node drained") == max(options.Cores, 1) || !stopping.IsRunning()
			})
			for topic := range strings.FieldsSeq("a b c d e f g h") {
				if !stopping.IsRunning() {
					t.Fatal("the host has exited while another one was down")
				}
				expectOutput(t, "acknowledged", "pub", topic, "x", "--json", "--server", survivor.ClientAddress)
			}
			if countLogRecords(t, stopping, "node stopped") > 0 {
				t.Fatal("a broker has stopped while another host was down")
			}
			// Two hosts that waited with their claims would count each other as gone.
			waitUntil(t, "the host has withdrawn its claim", func() bool {
				var status control.Status
				output, _ := runCommand(t, "status", "--json", "--admin", survivor.AdminAddress)
				err := json.NewDecoder(strings.NewReader(output)).Decode(&status)
				isStopping := func(node control.NodeStatus) bool { return node.IsStopping }
				return err == nil && status.Catalog.Available && !slices.ContainsFunc(status.Nodes, isStopping)
			})
			requireSuccess(t, crashed.Start())
			requireSuccess(t, <-exit)
		})
	}
}

func TestHostThatWaitsForASafeStopExitsWithItsCluster(t *testing.T) {
	for name, options := range map[string]devcluster.Options{
		"hosts":        {Hosts: 3, Cores: 1, WaitsForSafeStop: true},
		"single nodes": {Combined: 3, WaitsForSafeStop: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Shards, options.NodeArguments = 8, []string{"--spin=off"}
			cluster, ctx := devclustertest.Start(t, options), newTestContext(t)
			h := cluster.Nodes[1]
			requireSuccess(t, cluster.Nodes[2].Terminate(ctx))
			exit := make(chan error, 1)
			go func() { exit <- h.Terminate(ctx) }()
			waitUntil(t, "the host waits", func() bool { return countLogRecords(t, h, "waiting until it is safe") > 0 })
			waitUntil(t, "the cluster shuts down", func() bool { return cluster.ShutDown(ctx) == nil })
			requireSuccess(t, <-exit)
			if countLogRecords(t, h, "restarting it") > 0 || countLogRecords(t, h, "stopped with its cluster") == 0 {
				t.Errorf("the log reports a restart, or no exit with the cluster:\n%s", h.ReadLogTail())
			}
		})
	}
}
