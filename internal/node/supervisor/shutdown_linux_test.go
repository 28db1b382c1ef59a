package supervisor

import (
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestHostCanWaitForSIGTERMAfterAShutdown(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Hosts: 1, Replicas: 1, Cores: 2, NodeArguments: []string{"--wait-after-shutdown"}}
	h, ctx := startHosts(t, options)[0], newTestContext(t)
	expectOutput(t, "The cluster is shut down", "shutdown", "--yes", "--admin", h.AdminAddress)
	waitUntil(t, "the host waits", func() bool { return countLogRecords(t, h, "waiting for SIGTERM") > 0 })
	_, err := h.FetchAdminPath(ctx, "/healthz")
	requireSuccess(t, err)
	isRunning := func(process host.ProcessStatus) bool { return process.State == host.ProcessRunning }
	if processes := listProcesses(t, h); slices.ContainsFunc(processes, isRunning) || h.CheckReadiness(ctx) == nil {
		t.Errorf("the host has the nodes %+v or is ready, expected neither", processes)
	}
	requireSuccess(t, h.Terminate(ctx))
}

// systemd restarts a service that exits before READY=1, even with the code 0.
func TestHostThatWasNeverReadyNotifiesSystemdAtAShutdown(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Hosts: 3, Cores: 1, Shards: 8, NodeArguments: []string{"--spin=off"}}
	cluster, ctx := devclustertest.Start(t, options), newTestContext(t)
	requireSuccess(t, cluster.ShutDown(ctx))
	path, h := filepath.Join(t.TempDir(), "s"), cluster.Nodes[0]
	socket, err := net.ListenPacket("unixgram", path)
	requireSuccess(t, err)
	defer socket.Close()
	h.Command = append([]string{"env", "NOTIFY_SOCKET=" + path}, h.Command...)
	requireSuccess(t, h.Start())
	requireSuccess(t, cluster.Nodes[1].Start())
	readyCount := countLogRecords(t, h, "host ready")
	waitUntil(t, "two of three hosts shut down", func() bool { return cluster.ShutDown(ctx) == nil })
	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(time.Second)))
	buffer := make([]byte, 64)
	size, _, err := socket.ReadFrom(buffer)
	if string(buffer[:size]) != "READY=1" || countLogRecords(t, h, "host ready") > readyCount {
		t.Errorf("the notification is %q with %v, expected READY=1 from a host that was never ready", buffer[:size], err)
	}
}
