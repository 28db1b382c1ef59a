package node

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/dev/verify"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { devclustertest.Main(m) }

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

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

// runCommand runs the binary to its end and returns its exit code and all of its output.
func runCommand(t *testing.T, arguments ...string) (exitCode int, output string) {
	t.Helper()
	command := exec.CommandContext(newTestContext(t), devclustertest.BuildBinary(t), arguments...)
	command.Env = append(command.Environ(), "GORACE=atexit_sleep_ms=0")
	data, err := command.CombinedOutput()
	if err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), string(data)
}

// fetchURL returns status 0 if nothing answers.
func fetchURL(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	data, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(data)
}

func TestRollingRestartLosesNothing(t *testing.T) {
	// With three brokers, a restart before the previous broker has caught up would lose a majority.
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2})
	ctx := newTestContext(t)
	servers := cluster.GetClientAddresses(devcluster.RoleIngress)
	run := verify.NewRun(verify.Config{
		PublishServers: servers, SubscribeServers: servers,
		Limits: history.Limits{Retention: DefaultRetention, MaxPause: 2 * time.Second},
	})
	defer run.Close()
	requireSuccess(t, run.StartWorkload(ctx, verify.Workload{TripCount: 50, PublishRate: 500, PayloadBytes: 200, RiderCount: 2, Seed: 1}))

	for _, node := range cluster.Nodes {
		deliveredCount := run.GetReport().DeliveredCount
		waitUntil(t, "messages flow", func() bool { return run.GetReport().DeliveredCount > deliveredCount+200 })
		run.MarkFault("restart " + node.Name)
		requireSuccess(t, node.Terminate(ctx))
		if log := node.ReadLogTail(); strings.Contains(log, "in time") {
			t.Errorf("node %s did not drain:\n%s", node.Name, log)
		}
		requireSuccess(t, node.Start())
		requireSuccess(t, node.WaitUntilReady(ctx))
	}

	report, err := run.Finish(ctx)
	requireSuccess(t, errors.Join(err, report.Err()))
	if report.AcknowledgedCount != report.PublishedCount || report.GapCount != 0 {
		t.Errorf("%d of %d publishes were acknowledged, with %d gap notices; expected all and none", report.AcknowledgedCount, report.PublishedCount, report.GapCount)
	}
	for _, fault := range report.Faults {
		t.Logf("%s: the longest pause was %s", fault.Detail, fault.MaxPause)
	}
}

func TestNodeWithoutClusterIsHealthyButNotReady(t *testing.T) {
	cluster, err := devcluster.Plan(devcluster.Options{Binary: devclustertest.BuildBinary(t), Brokers: 3, Gateways: 1})
	requireSuccess(t, err)
	defer cluster.Close()
	for _, node := range []*devcluster.Node{cluster.FindNode("broker-0"), cluster.FindNode("gateway-0")} {
		requireSuccess(t, node.Start())
		waitUntil(t, "/healthz succeeds", func() bool {
			status, _ := fetchURL(node.GetAdminURL() + "/healthz")
			return status == http.StatusOK
		})
		if status, body := fetchURL(node.GetAdminURL() + "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, "not joined") {
			t.Errorf("/readyz of %s = %d %q, expected 503 and the reason", node.Name, status, body)
		}
		if _, body := fetchURL(node.GetAdminURL() + "/metrics"); !strings.Contains(body, "\nhivelane_node_serving 0\n") {
			t.Errorf("/metrics of %s lacks hivelane_node_serving 0", node.Name)
		}
		requireSuccess(t, node.Terminate(newTestContext(t)))
	}
}

func TestPortInUseIsNamed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	for _, flag := range []string{"--listen", "--client-listen", "--admin-listen", "--mqtt-listen", "--websocket-listen"} {
		exitCode, output := runCommand(t, "node", "--name", "a", "--machine", "m", "--roles", "ingress,egress", "--join", address, "--listen", "127.0.0.1:0", flag, address)
		if exitCode != 1 || !strings.Contains(output, flag+":") || !strings.Contains(output, address) {
			t.Errorf("exit code %d, output %q; expected a failure that names %s and %s", exitCode, output, flag, address)
		}
	}
}

func TestSystemdIsNotifiedOfReadiness(t *testing.T) {
	socket, err := net.ListenPacket("unixgram", filepath.Join(t.TempDir(), "notify"))
	requireSuccess(t, err)
	defer socket.Close()
	devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, ConfigureNode: func(node *devcluster.Node) {
		node.Environment = append(node.Environment, "NOTIFY_SOCKET="+socket.LocalAddr().String())
	}})
	requireSuccess(t, socket.SetReadDeadline(time.Now().Add(testTimeout)))
	buffer := make([]byte, 64)
	count, _, err := socket.ReadFrom(buffer)
	if string(buffer[:count]) != "READY=1" {
		t.Errorf("the notification is %q, %v; expected READY=1", buffer[:count], err)
	}
}
