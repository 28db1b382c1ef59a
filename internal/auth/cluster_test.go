package auth_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// runCommand runs hivelane and returns its stdout and stderr together, and its exit code.
func runCommand(t *testing.T, arguments ...string) (output string, exitCode int) {
	t.Helper()
	binary := devclustertest.BuildBinary(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binary, arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	combined, err := command.CombinedOutput()
	if err != nil && !errors.As(err, new(*exec.ExitError)) {
		t.Fatal(err)
	}
	return string(bytes.TrimSpace(combined)), command.ProcessState.ExitCode()
}

func expectCommand(t *testing.T, expectedExitCode int, expectedText string, arguments ...string) string {
	t.Helper()
	output, exitCode := runCommand(t, arguments...)
	if exitCode != expectedExitCode || !strings.Contains(output, expectedText) {
		t.Fatalf("hivelane %.200q: exit code %d with output %q, expected %d with %q", arguments, exitCode, output, expectedExitCode, expectedText)
	}
	return output
}

func TestSecuredClusterEnforcesTokens(t *testing.T) {
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	expectCommand(t, 0, "--credentials "+getPath(auth.NodeDirectory), "credentials", directory)
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Credentials: directory})
	gateway := cluster.Nodes[len(cluster.Nodes)-1]
	signToken := func(keyPath string, arguments ...string) string {
		return expectCommand(t, 0, "", append([]string{"token", "--key", keyPath, "--subject", "ann"}, arguments...)...)
	}
	asClient := func(token string, arguments ...string) []string {
		return append(arguments, "--server", gateway.ClientAddress, "--tls-ca", getPath(auth.ClientCAPath), "--token", token)
	}
	token := signToken(getPath(auth.SigningKeyPath), "--publish", "user/{sub}", "--subscribe", "user/#")

	expectCommand(t, 0, "", asClient(token, "pub", "user/ann", "hello")...)
	expectCommand(t, 0, `"publisher":"ann"`, asClient(token, "sub", "user/ann", "--earliest", "--count", "1", "--json")...)
	expectCommand(t, 1, `"user/bob"`, asClient(token, "pub", "user/bob", "hello")...)
	expectCommand(t, 1, "does not permit", asClient(token, "sub", "admin/log")...)
	expectCommand(t, 1, "does not permit", asClient(token, "sub", "user/#")...)
	expectCommand(t, 1, "token is required", asClient("", "pub", "user/ann", "hello")...)

	foreignDirectory := t.TempDir()
	expectCommand(t, 0, "", "credentials", foreignDirectory)
	foreignToken := signToken(filepath.Join(foreignDirectory, auth.SigningKeyPath), "--publish", "#")
	expectCommand(t, 1, "signature", asClient(foreignToken, "pub", "user/ann", "hello")...)

	// The subscription ends only when its token expires.
	shortToken := signToken(getPath(auth.SigningKeyPath), "--subscribe", "#", "--valid-for", "2s")
	expectCommand(t, 1, "expired", asClient(shortToken, "sub", "user/ann")...)

	undrain := []string{"undrain", "broker-0", "--admin", gateway.AdminAddress, "--tls-ca", getPath(auth.ClientCAPath)}
	expectCommand(t, 1, "admin token", undrain...)
	expectCommand(t, 0, "", append(undrain, "--admin-token-file", getPath(auth.AdminTokenPath))...)
}

// --check-config applies the same validation as a start, and dials nothing.
func TestListenerBeyondLoopbackNeedsCredentials(t *testing.T) {
	directory := t.TempDir()
	expectCommand(t, 0, "", "credentials", directory)
	for _, flag := range []string{"--listen", "--client-listen", "--admin-listen", "--mqtt-listen", "--websocket-listen"} {
		node := []string{
			"node", "--check-config", "--name", "a", "--machine", "a", "--roles", "ingress,egress",
			"--join", "127.0.0.1:1", "--advertise", "127.0.0.1:2", flag, "0.0.0.0:9000",
		}
		expectCommand(t, 2, "--insecure", node...)
		expectCommand(t, 0, "", append(node, "--insecure")...)
		expectCommand(t, 0, "", append(node, "--credentials", filepath.Join(directory, auth.NodeDirectory))...)
	}
}

func TestJWKSWithoutAnAudienceIsAUsageError(t *testing.T) {
	node := []string{
		"node", "--check-config", "--name", "a", "--machine", "a", "--roles", "ingress,egress", "--join", "127.0.0.1:1",
		"--credentials", t.TempDir(), "--jwks-url", "https://provider.test/keys",
	}
	expectCommand(t, 2, "--token-audience", node...)
}

func TestCredentialCommandsRejectBadInput(t *testing.T) {
	directory := t.TempDir()
	key := filepath.Join(directory, auth.SigningKeyPath)
	expectCommand(t, 1, "server-cert.pem", "credentials", directory, "--renew")
	expectCommand(t, 1, key, "token", "--key", key, "--subject", "ann", "--publish", "a")
	expectCommand(t, 0, "", "credentials", directory)
	expectCommand(t, 1, "not empty", "credentials", directory)
	expectCommand(t, 1, "use --renew --host", "credentials", directory, "--host", "balancer.example.com")
	expectCommand(t, 2, "permit nothing", "token", "--key", key, "--subject", "ann")
	expectCommand(t, 2, `"a/#/b"`, "token", "--key", key, "--subject", "ann", "--publish", "a/#/b")
	expectCommand(t, 2, `"a/b"`, "token", "--key", key, "--subject", "a/b", "--publish", "user/{sub}")
}
