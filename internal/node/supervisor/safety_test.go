package supervisor

import (
	"bytes"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/host"
)

func countLogRecords(t *testing.T, h *devcluster.Node, text string) int {
	t.Helper()
	log, err := os.ReadFile(h.LogPath)
	requireSuccess(t, err)
	return strings.Count(string(log), text)
}

func TestHostRunsWithAClosedStderr(t *testing.T) {
	t.Parallel()
	h, ctx := startHost(t), newTestContext(t)
	requireSuccess(t, h.Kill())
	reader, writer, err := os.Pipe()
	requireSuccess(t, err)
	defer writer.Close()
	requireSuccess(t, reader.Close())
	command := exec.CommandContext(ctx, h.Command[0], h.Command[1:]...)
	command.Stderr = writer
	requireSuccess(t, command.Start())
	waitUntil(t, "the host is ready", func() bool { return h.CheckReadiness(ctx) == nil })
	requireSuccess(t, command.Process.Signal(syscall.SIGTERM))
	requireSuccess(t, command.Wait())
}

func TestServeChangesNoDirectoryThatIsInUse(t *testing.T) {
	t.Parallel()
	for expected, options := range map[string]devcluster.Options{
		"in use by another `hivelane serve`": {Hosts: 1, Cores: 1, Replicas: 1},
		"stop it first":                      {Combined: 1, Replicas: 1},
	} {
		running := startHosts(t, options)[0]
		layoutPath := filepath.Join(running.DataDirectory, layoutFileName)
		before, _ := os.ReadFile(layoutPath) // A plain node has no layout.
		expectOutput(t, expected, "serve", "--cores=3", "--machine", running.Machine, "--data-dir", running.DataDirectory, "--join", running.PeerAddress,
			"--listen=127.0.0.1:0", "--client-listen=127.0.0.1:0", "--admin-listen=off", "--mqtt-listen=off", "--websocket-listen=off")
		if after, _ := os.ReadFile(layoutPath); !bytes.Equal(before, after) {
			t.Errorf("the layout changed from %q to %q", before, after)
		}
	}
}

func TestNodeThatStaysDownDoesNotDelayReadiness(t *testing.T) {
	t.Parallel()
	h := startHost(t)
	peerAddress := listProcesses(t, h)[2].PeerAddress
	requireSuccess(t, h.Kill())
	listener, err := net.Listen("tcp", peerAddress)
	requireSuccess(t, err)
	defer listener.Close()
	readyCount := countLogRecords(t, h, "host ready")
	requireSuccess(t, h.Start())
	waitUntil(t, "the host announces its readiness", func() bool { return countLogRecords(t, h, "host ready") > readyCount })
	if process := listProcesses(t, h)[2]; process.State != host.ProcessDown {
		t.Errorf("the node without a peer port is %+v, expected it to stay down", process)
	}
}

func TestUnsafeStopNeedsASecondSignal(t *testing.T) {
	t.Parallel()
	hosts, ctx := startHosts(t, devcluster.Options{Hosts: 3, Cores: 1, WaitsForSafeStop: true}), newTestContext(t)
	expectOutput(t, "acknowledged", "pub", "trip/42", "first", "--json", "--server", hosts[0].ClientAddress)
	requireSuccess(t, hosts[0].Terminate(ctx))
	h := hosts[1]
	broker := listProcesses(t, h)[0]
	// Some service managers signal every process, not only the supervisor.
	requireSuccess(t, h.SignalProcess(broker.PID, syscall.SIGTERM))
	requireSuccess(t, h.SignalSupervisor(syscall.SIGTERM))
	waitUntil(t, "the broker waits for itself and for its host", func() bool { return countLogRecords(t, h, "waiting until it is safe to stop") >= 2 })
	expectOutput(t, "acknowledged", "pub", "trip/42", "second", "--json", "--server", h.ClientAddress)
	if process := listProcesses(t, h)[0]; process.PID != broker.PID {
		t.Errorf("the broker is %+v, expected PID %d", process, broker.PID)
	}
	if err := h.Terminate(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("the second signal gave %v, expected an immediate exit by that signal", err)
	}
}

func pauseNodes(t *testing.T, h *devcluster.Node) {
	t.Helper()
	for _, process := range listProcesses(t, h) {
		pauseProcess(t, h, process.PID)
	}
}

func TestHostWhoseBrokersAllHangStopsOnOneSignalIfThatIsSafe(t *testing.T) {
	t.Parallel()
	credentials := filepath.Join(t.TempDir(), "credentials")
	requireSuccess(t, auth.Generate(credentials, nil))
	hosts := startHosts(t, devcluster.Options{Hosts: 3, Cores: 1, WaitsForSafeStop: true, Credentials: credentials})
	pauseNodes(t, hosts[0])
	requireSuccess(t, hosts[0].Terminate(newTestContext(t)))
	pauseNodes(t, hosts[1])
	requireSuccess(t, hosts[1].SignalSupervisor(syscall.SIGTERM))
	waitUntil(t, "the second host is refused", func() bool { return countLogRecords(t, hosts[1], "waiting until it is safe to stop") > 0 })
	if !hosts[1].IsRunning() {
		t.Error("the second host has stopped, expected it to keep its replicas")
	}
}

func TestHungHostWithOneReplicaStopsOnOneSignal(t *testing.T) {
	t.Parallel()
	h := startHosts(t, devcluster.Options{Hosts: 1, Cores: 1, Replicas: 1, WaitsForSafeStop: true})[0]
	pauseNodes(t, h)
	requireSuccess(t, h.Terminate(newTestContext(t)))
}

func TestHostWithOneReplicaStopsWithoutWaiting(t *testing.T) {
	t.Parallel()
	h := startHosts(t, devcluster.Options{Hosts: 1, Cores: 1, Replicas: 1, WaitsForSafeStop: true})[0]
	requireSuccess(t, h.Terminate(newTestContext(t)))
}

func TestPurgeNeedsConfirmationAndIsLogged(t *testing.T) {
	t.Parallel()
	h := startHost(t)
	expectOutput(t, "acknowledged", "pub", "trip/42", "first", "--json", "--server", h.ClientAddress)
	expectOutput(t, "not confirmed", "purge", "#", "--admin", h.AdminAddress)
	expectOutput(t, "first", "sub", "trip/42", "--earliest", "--count=1", "--server", h.ClientAddress)
	expectOutput(t, "Purged", "purge", "#", "--yes", "--admin", h.AdminAddress)
	waitUntil(t, "the purge is logged", func() bool { return countLogRecords(t, h, "path=/v1/purge") == 1 })
}
