package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/driver/affinity"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

const testTimeout = time.Minute

func TestMain(m *testing.M) { devclustertest.Main(m) }

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func startHosts(t *testing.T, options devcluster.Options) []*devcluster.Node {
	options.Shards, options.NodeArguments = 8, append(options.NodeArguments, "--spin=off")
	return devclustertest.Start(t, options).Nodes
}

// startHost starts a cluster of one host, whose node 0 is the broker and whose nodes 1 and 2 are gateways.
func startHost(t *testing.T) *devcluster.Node {
	return startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 3, BrokerCores: 1})[0]
}

func listProcesses(t *testing.T, h *devcluster.Node) []host.ProcessStatus {
	t.Helper()
	status, err := h.GetHostStatus(t.Context())
	requireSuccess(t, err)
	return status.Nodes
}

// pauseProcess returns once the process has stopped. SIGSTOP takes effect only when the thread that gets it runs, and
// on a busy machine the others can answer a request until then.
func pauseProcess(t *testing.T, h *devcluster.Node, processID int) {
	t.Helper()
	requireSuccess(t, h.SignalProcess(processID, syscall.SIGSTOP))
	waitUntil(t, "the process stops", func() bool {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
		return err != nil || strings.Contains(string(stat), ") T ")
	})
}

// expectAnswer checks that the answer or the error of an admin path contains each of expected.
func expectAnswer(t *testing.T, h *devcluster.Node, path string, expected ...string) {
	t.Helper()
	body, err := h.FetchAdminPath(t.Context(), path)
	if err != nil {
		body = []byte(err.Error())
	}
	for _, text := range expected {
		if !strings.Contains(string(body), text) {
			t.Errorf("%s lacks %q: %.500s", path, text, body)
		}
	}
}

func runCommand(t *testing.T, arguments ...string) (output string, err error) {
	command := exec.CommandContext(newTestContext(t), devclustertest.BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	data, err := command.CombinedOutput()
	return string(data), err
}

func expectOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, _ := runCommand(t, arguments...); !strings.Contains(output, expected) {
		t.Fatalf("%q printed %q, expected %q", arguments, output, expected)
	}
}

// connectMQTT returns a connection whose CONNECT, without a keepalive, has been accepted.
func connectMQTT(t *testing.T, address string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", address)
	requireSuccess(t, err)
	t.Cleanup(func() { conn.Close() })
	requireSuccess(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(conn, "\x10\x0c\x00\x04MQTT\x04\x02\x00\x00\x00\x00")
	requireSuccess(t, err)
	answer := make([]byte, 4)
	if _, err := io.ReadFull(conn, answer); err != nil || string(answer) != "\x20\x02\x00\x00" {
		t.Fatalf("CONNACK is %q, %v", answer, err)
	}
	return conn
}

func TestWatchdogResetsTheClientsOfOneHungGateway(t *testing.T) {
	t.Parallel()
	h := startHost(t)
	before := listProcesses(t, h)
	client := connectMQTT(t, h.MQTTAddress)
	hungIndex := -1
	waitUntil(t, "a gateway has the client", func() bool {
		hungIndex = slices.IndexFunc(listProcesses(t, h), func(process host.ProcessStatus) bool { return process.ConnectionCount > 0 })
		return hungIndex >= 0
	})
	pauseProcess(t, h, before[0].PID)
	pauseProcess(t, h, before[hungIndex].PID)
	pausedAt := time.Now()
	if _, err := client.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the client of the hung gateway is still connected")
	}
	t.Logf("the connection ended %s after the pause", time.Since(pausedAt))

	// /readyz waits for the paused nodes for longer than the watchdog would.
	pauseProcess(t, h, before[3-hungIndex].PID)
	expectAnswer(t, h, "/readyz", "node host-0-0: the process does not answer")
	expectAnswer(t, h, "/healthz", "ok")
	for index, process := range listProcesses(t, h) {
		if isKilled := process.PID != before[index].PID; isKilled != (index == hungIndex) || isKilled != (process.WatchdogKillCount == 1) {
			t.Errorf("node %d is %+v, expected that only node %d was killed", index, process, hungIndex)
		}
	}
	requireSuccess(t, h.Resume())
	requireSuccess(t, h.WaitUntilReady(newTestContext(t)))
}

func TestPauseOfTheWholeHostKillsNoNode(t *testing.T) {
	t.Parallel()
	h := startHost(t)
	requireSuccess(t, h.SignalSupervisor(syscall.SIGSTOP))
	gateway := listProcesses(t, h)[1]
	pauseProcess(t, h, gateway.PID)
	if _, err := h.FetchAdminPath(t.Context(), "/healthz"); err == nil {
		t.Error("/healthz succeeds while the supervisor is paused")
	}
	// The supervisor ticks before the gateway runs again.
	requireSuccess(t, h.SignalSupervisor(syscall.SIGCONT))
	expectAnswer(t, h, "/healthz", "ok")
	requireSuccess(t, h.Resume())
	requireSuccess(t, h.WaitUntilReady(newTestContext(t)))
	if process := listProcesses(t, h)[1]; process.PID != gateway.PID {
		t.Errorf("the gateway is %+v, expected PID %d", process, gateway.PID)
	}
}

func TestNodeStaysDownAfterThreeCrashes(t *testing.T) {
	t.Parallel()
	h, ctx := startHost(t), newTestContext(t)
	var revivals []func() error
	crashNode := func(index int) {
		revive, err := devcluster.Fault{Kind: devcluster.FaultCrashLoop, NodeIndex: index}.Start(ctx, h)
		requireSuccess(t, err)
		revivals = append(revivals, revive)
	}
	crashNode(1)
	expectAnswer(t, h, "/metrics", `hivelane_host_node_down{node="host-0-1"} 1`, `hivelane_host_node_restarts_total{node="host-0-1"} 2`,
		`hivelane_host_node_up{node="host-0-1"} 0`, `hivelane_broker_replicas{node="host-0-0"} 8`, `hivelane_connections{node="host-0-2"} 0`)
	expectOutput(t, "host-0-1 crashed three times", "status", "--admin", h.AdminAddress)
	requireSuccess(t, h.CheckReadiness(ctx))
	connectMQTT(t, h.MQTTAddress)

	crashNode(2)
	expectAnswer(t, h, "/readyz", "node host-0-1: the process is down")
	waitUntil(t, "the client port refuses connections", func() bool {
		conn, err := net.Dial("tcp", h.ClientAddress)
		if err == nil {
			conn.Close()
		}
		return errors.Is(err, syscall.ECONNREFUSED)
	})
	// The supervisor stays without any node, since its restart would start them all again.
	crashNode(0)
	expectAnswer(t, h, "/healthz", "ok")
	for _, revive := range revivals {
		requireSuccess(t, revive())
	}
	requireSuccess(t, h.WaitUntilReady(ctx))
	connectMQTT(t, h.MQTTAddress)
}

func TestChildrenEndWithTheSupervisorAndReturnWithoutCores(t *testing.T) {
	t.Parallel()
	h, ctx := startHost(t), newTestContext(t)
	status, err := h.GetHostStatus(ctx)
	requireSuccess(t, err)
	requireSuccess(t, h.SignalProcess(status.AdminPID, syscall.SIGKILL))
	waitUntil(t, "a new admin process answers", func() bool {
		current, err := h.GetHostStatus(ctx)
		return err == nil && current.AdminPID != status.AdminPID && current.Nodes[0].PID == status.Nodes[0].PID
	})
	if runtime.GOOS == "linux" {
		pauseProcess(t, h, status.Nodes[0].PID)
	}
	requireSuccess(t, h.KillSupervisor(ctx))

	index := slices.Index(h.Command, "--cores")
	h.Command = slices.Delete(h.Command, index, index+2)
	requireSuccess(t, h.Start())
	requireSuccess(t, h.WaitUntilReady(ctx))
	if processes := listProcesses(t, h); len(processes) != 3 {
		t.Errorf("the nodes are %+v, expected the saved count of 3", processes)
	}
}

func TestHostWithCredentialsGuardsItsAdminPort(t *testing.T) {
	t.Parallel()
	credentials := filepath.Join(t.TempDir(), "credentials")
	requireSuccess(t, auth.Generate(credentials, nil))
	socket, err := net.ListenPacket("unixgram", filepath.Join(t.TempDir(), "notify"))
	requireSuccess(t, err)
	defer socket.Close()
	h := startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 2, Credentials: credentials, ConfigureNode: func(h *devcluster.Node) {
		h.Environment = append(h.Environment, "NOTIFY_SOCKET="+socket.LocalAddr().String(), "HIVELANE_ZONE=rack-7")
	}})[0]
	arguments := []string{"status", "--wait", "--node=host-0", "--admin", h.AdminAddress, "--tls-ca", filepath.Join(credentials, auth.ClientCAPath)}
	expectOutput(t, "admin token", arguments...)
	expectOutput(t, "rack-7", append(arguments, "--admin-token-file", filepath.Join(credentials, auth.AdminTokenPath))...)
	expectAnswer(t, h, "/nodes/host-0-1/metrics", `name="host-0-1"`)
	expectAnswer(t, h, "/nodes/absent/metrics", "names no node")

	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	buffer := make([]byte, 64)
	if count, _, err := socket.ReadFrom(buffer); string(buffer[:count]) != "READY=1" {
		t.Errorf("the notification is %q, %v; expected READY=1", buffer[:count], err)
	}
}

func TestEachNodeIsPinnedToItsCore(t *testing.T) {
	t.Parallel()
	cpus, err := affinity.ListCPUs()
	requireSuccess(t, err)
	if len(cpus) < 2 {
		t.Skip("pinning needs Linux and two CPUs")
	}
	h := startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 2, ConfigureNode: func(h *devcluster.Node) { h.CPUs = cpus[:2] }})[0]
	expectCPU := func(process host.ProcessStatus, cpu int) {
		status, err := os.ReadFile("/proc/" + strconv.Itoa(process.PID) + "/status")
		expected := "Cpus_allowed_list:\t" + strconv.Itoa(cpu) + "\n"
		if err != nil || !strings.Contains(string(status), expected) {
			t.Errorf("the node has the status %s, %v; expected %q", status, err, expected)
		}
	}
	processes := listProcesses(t, h)
	for index, process := range processes {
		expectCPU(process, cpus[index])
	}

	// The host loses the CPU of node 1, as when its cpuset shrinks.
	requireSuccess(t, exec.Command("taskset", "-apc", strconv.Itoa(cpus[0]), strconv.Itoa(h.GetPID())).Run())
	requireSuccess(t, h.SignalProcess(processes[1].PID, syscall.SIGKILL))
	restarted, err := h.WaitForProcess(newTestContext(t), 1, func(process host.ProcessStatus) bool {
		return process.PID != 0 && process.PID != processes[1].PID
	})
	requireSuccess(t, err)
	expectCPU(restarted, cpus[0])
}

func TestHostFailsWhenNoNodeCanStart(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	output, err := runCommand(t, "serve", "--cores=1", "--machine=m", "--roles=egress", "--join", address, "--listen", address,
		"--client-listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0")
	if exitError, ok := errors.AsType[*exec.ExitError](err); !ok || exitError.ExitCode() != 1 || strings.Count(output, "address already in use") != 3 {
		t.Errorf("serve ended with %v and printed %q, expected exit code 1 after three failures", err, output)
	}
}

func TestHostsThatAreTerminatedTogetherStopInTurn(t *testing.T) {
	hosts, ctx := startHosts(t, devcluster.Options{Hosts: 3, Cores: 2, WaitsForSafeStop: true}), newTestContext(t)
	adminFlag := "--admin=" + hosts[0].AdminAddress
	expectOutput(t, "acknowledged", "pub", "trip/42", "first", "--json", "--server", hosts[0].ClientAddress)
	expectOutput(t, "safe to stop: host-1-0, host-1-1\n", "safe-to-stop", "--wait", "host-1", adminFlag)
	expectOutput(t, "not safe", "safe-to-stop", "host-1", "host-2", adminFlag)
	expectOutput(t, "cannot drain host-1-0, host-1-1", "drain", "host-1", adminFlag)

	exits := make(chan error, len(hosts))
	for _, h := range hosts {
		go func() { exits <- h.Terminate(ctx) }()
	}
	isStopped := func(h *devcluster.Node) bool { return !h.IsRunning() }
	for remaining := slices.Clone(hosts); len(remaining) > 0; {
		requireSuccess(t, <-exits)
		index := slices.IndexFunc(remaining, isStopped)
		stopped := remaining[index]
		remaining = slices.Delete(remaining, index, index+1)
		for _, h := range remaining {
			// A host that waits keeps all of its nodes.
			requireSuccess(t, h.CheckReadiness(ctx))
			expectOutput(t, "acknowledged", "pub", "trip/42", "later", "--json", "--server", h.ClientAddress)
		}
		if slices.ContainsFunc(remaining, isStopped) {
			t.Fatalf("a second host stopped while %s was down", stopped.Name)
		}
		requireSuccess(t, stopped.Start())
	}
	requireSuccess(t, hosts[0].WaitUntilReady(ctx))
	expectOutput(t, "first", "sub", "trip/42", "--earliest", "--count=1", "--server", hosts[0].ClientAddress)
}

func TestHostShrinksOnlyAfterADrain(t *testing.T) {
	t.Parallel()
	h, ctx := startHosts(t, devcluster.Options{Hosts: 1, Replicas: 1, Cores: 2})[0], newTestContext(t)
	h.Command = append(h.Command, "--cores=1")
	expectOutput(t, "not drained", append(h.Command[1:], "--check-config")...)
	expectOutput(t, "host-0-1: drained", "drain", "host-0-1", "--admin", h.AdminAddress)
	requireSuccess(t, h.Terminate(ctx))
	requireSuccess(t, h.Start())
	_, err := h.WaitForProcess(ctx, 0, func(process host.ProcessStatus) bool { return process.State == host.ProcessRunning })
	requireSuccess(t, err)
	if processes := listProcesses(t, h); len(processes) != 1 || processes[0].Name != "host-0-0" {
		t.Errorf("the nodes are %+v, expected only host-0-0", processes)
	}
}
