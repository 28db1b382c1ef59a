package node

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// startDev runs `hivelane dev` with three brokers and a gateway, and returns once the state file exists.
func startDev(t *testing.T, arguments ...string) (*exec.Cmd, []devcluster.NodeState) {
	t.Helper()
	directory := t.TempDir()
	statePath := filepath.Join(directory, "state.json")
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), append([]string{
		"dev", "--brokers=3", "--gateways=1", "--shards=16", "--base-port=0", "--state-file", statePath, "--data-dir", directory,
	}, arguments...)...)
	command.Stderr = t.Output()
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	requireSuccess(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })

	var data []byte
	waitUntil(t, "the state file exists", func() bool {
		data, _ = os.ReadFile(statePath)
		return data != nil
	})
	var state devcluster.State
	requireSuccess(t, json.Unmarshal(data, &state))
	return command, state.Nodes
}

func waitUntilStopped(t *testing.T, nodes []devcluster.NodeState) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, node.Name+" has stopped", func() bool {
			status, _ := fetchURL("http://" + node.AdminAddress + "/healthz")
			return status == 0
		})
	}
}

func TestDevOutlivesANodeAndItsCommandRestartsIt(t *testing.T) {
	dev, nodes := startDev(t)
	broker, gateway := nodes[0], nodes[3]
	if exitCode, output := runCommand(t, "pub", "trip/42", "first", "--server", gateway.ClientAddress); exitCode != 0 {
		t.Fatalf("pub: %s", output)
	}
	requireSuccess(t, syscall.Kill(broker.PID, syscall.SIGKILL))
	waitUntilStopped(t, nodes[:1])

	restarted := exec.CommandContext(t.Context(), broker.Command[0], broker.Command[1:]...)
	requireSuccess(t, restarted.Start())
	t.Cleanup(func() { _ = restarted.Wait() })
	waitUntil(t, "the restarted broker is ready", func() bool {
		status, _ := fetchURL("http://" + broker.AdminAddress + "/readyz")
		return status == http.StatusOK
	})
	if _, output := runCommand(t, "sub", "trip/42", "--earliest", "--count=1", "--server", gateway.ClientAddress); output != "first\n" {
		t.Errorf("sub printed %q, expected the message from before the restart", output)
	}

	requireSuccess(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
	requireSuccess(t, dev.Process.Signal(syscall.SIGINT))
	requireSuccess(t, dev.Wait())
	waitUntilStopped(t, nodes[1:])
}

func TestNodesDieWithDev(t *testing.T) {
	dev, nodes := startDev(t)
	requireSuccess(t, dev.Process.Kill())
	waitUntilStopped(t, nodes)
}

func TestTopReachesEveryNodeOfASecuredCluster(t *testing.T) {
	credentials := t.TempDir()
	requireSuccess(t, auth.Generate(credentials, nil))
	_, nodes := startDev(t, "--credentials", credentials)
	exitCode, output := runCommand(t, "top", "--admin", nodes[3].AdminAddress, "--tls-ca", filepath.Join(credentials, auth.ClientCAPath),
		"--admin-token-file", filepath.Join(credentials, auth.AdminTokenPath))
	if exitCode != 0 || strings.Count(output, "%") != len(nodes) {
		t.Errorf("exit code %d, expected 0 and the CPU use of %d nodes:\n%s", exitCode, len(nodes), output)
	}
	if exitCode, output := runCommand(t, "top", "--admin", nodes[3].AdminAddress); exitCode != 1 || !strings.Contains(output, "--tls-ca") {
		t.Errorf("without TLS: exit code %d, output %q; expected a failure that names --tls-ca", exitCode, output)
	}
}
