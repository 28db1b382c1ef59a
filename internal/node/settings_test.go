package node

import (
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func expectOutput(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) {
	t.Helper()
	if exitCode, output := runCommand(t, arguments...); exitCode != expectedExitCode || !strings.Contains(output, expectedText) {
		t.Fatalf("%v: exit code %d and output %q, expected %d and %q", arguments, exitCode, output, expectedExitCode, expectedText)
	}
}

func TestChangedRetentionStopsARolloutButNoBroker(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 16, Retention: time.Hour})
	broker, admin := cluster.Nodes[0], "--admin="+cluster.Nodes[3].AdminAddress
	const conflict = "--retention=30s differs from the cluster's 1h0m0s"
	requireSuccess(t, broker.Terminate(newTestContext(t)))
	broker.Command = append(broker.Command, "--retention=30s")
	expectOutput(t, 2, conflict, slices.Concat(broker.Command[1:], []string{"--check-config"})...)

	requireSuccess(t, broker.Start())
	expectOutput(t, 0, "Problem: broker-0: "+conflict, "status", "--wait", "--node=broker-0", admin)
	expectOutput(t, 0, `"retention":"1h0m0s"`, "status", "--json", admin)
	if status, body := fetchURL(broker.GetAdminURL() + "/readyz"); status != http.StatusServiceUnavailable || !strings.Contains(body, conflict) {
		t.Errorf("/readyz = %d %q, expected 503 and the conflict", status, body)
	}

	// A broker that sets nothing takes the cluster's settings, although they are not the defaults.
	requireSuccess(t, broker.Terminate(newTestContext(t)))
	broker.Command = slices.Concat(broker.Command[:slices.Index(broker.Command, "--shards")], []string{"--memory-limit=64MiB"})
	requireSuccess(t, broker.Start())
	requireSuccess(t, broker.WaitUntilReady(newTestContext(t)))

	expectOutput(t, 1, `node "broker-9" has not joined`, "status", "--wait", "--node=broker-9", "--timeout=1s", admin)
	expectOutput(t, 1, `"gateway-0" is a gateway`, "drain", "gateway-0", admin)
}

func TestDevRefusesOtherSettingsForItsDirectory(t *testing.T) {
	directory := t.TempDir()
	dev, nodes := startDev(t, "--data-dir", directory)
	requireSuccess(t, dev.Process.Signal(syscall.SIGTERM))
	waitUntilStopped(t, nodes)
	expectOutput(t, 2, "--shards=32 differs from the cluster's 16", "dev", "--brokers=3", "--shards=32", "--base-port=0", "--data-dir", directory)
}

func TestOnlyABrokerNeedsAMachineInAContainer(t *testing.T) {
	t.Setenv("KUBERNETES_SERVICE_HOST", "unused")
	arguments := []string{"node", "--check-config", "--name=a", "--join=127.0.0.1:1", "--data-dir", t.TempDir()}
	expectOutput(t, 0, "machine = 'a'", append(arguments, "--roles=ingress,egress")...)
	expectOutput(t, 2, "--machine is required", append(arguments, "--roles=broker")...)
	expectOutput(t, 2, "--zone is empty", append(arguments, "--roles=egress", "--require-zone")...)
}
