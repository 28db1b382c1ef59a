package auth_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestLimitsAndBansHoldOnEveryGateway(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	check(t, auth.Generate(directory, nil))
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 2, Replicas: 1, Credentials: directory})
	first, second := wrapNode(t, cluster.FindNode("gateway-0"), directory), wrapNode(t, cluster.FindNode("gateway-1"), directory)
	adminFlags := []string{
		"--admin", cluster.Nodes[0].AdminAddress, "--tls-ca", filepath.Join(directory, auth.ClientCAPath),
		"--admin-token-file", filepath.Join(directory, auth.AdminTokenPath),
	}
	runAdminCommand := func(expectedOutput string, arguments ...string) {
		t.Helper()
		expectCommand(t, 0, expectedOutput, append(arguments, adminFlags...)...)
	}
	token := strings.TrimSpace(expectCommand(t, 0, "", "token", "--key", filepath.Join(directory, auth.SigningKeyPath),
		"--subject", "eve", "--publish", "#", "--subscribe", "#", "--max-connections", "3", "--max-byte-rate", "1KiB"))

	spender, err := first.connect(first.ctx, token)
	check(t, err)
	other, err := second.connect(second.ctx, token)
	check(t, err)
	mqtt, _, err := second.connectMQTT(token)
	check(t, err)
	if _, _, err := first.connectMQTT(token); err == nil {
		t.Fatal("a fourth connection was admitted")
	}
	// The command asks the gateways of a cached status, which can omit one that has just started.
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		output, _ := runCommand(t, append([]string{"clients", "eve", "--json"}, adminFlags...)...)
		if strings.Contains(output, "gateway-0") && strings.Contains(output, "gateway-1") {
			break
		}
	}
	runAdminCommand(`"protocol":"mqtt"`, "clients", "eve", "--json")

	// This uses up the bytes of the next 15 minutes.
	_, err = spender.Publish(first.ctx, "a", make([]byte, 900<<10))
	check(t, err)
	for !errors.Is(err, client.ErrRateLimit) {
		check(t, err)
		_, err = other.Publish(second.ctx, "a", nil)
	}
	runAdminCommand(`gateway-1: subject "eve" is above its token's limit`, "status")

	runAdminCommand(`Connections of "eve" closed: 3`, "disconnect", "eve")
	second.waitUntilClosed(mqtt)
	subscription, err := other.Subscribe(second.ctx, "b")
	check(t, err)
	runAdminCommand("is banned", "ban", "eve")
	for _, err := range subscription.ReceiveMessages(second.ctx) {
		if !errors.Is(err, client.ErrForbidden) {
			t.Fatalf("the subscription has the error %v, expected the ban", err)
		}
	}
	check(t, first.Kill())
	check(t, first.Start())
	check(t, first.WaitUntilReady(first.ctx))
	if _, err := first.connect(first.ctx, token); !errors.Is(err, client.ErrForbidden) || !strings.Contains(err.Error(), "banned") {
		t.Fatalf("the restarted gateway answered %v, expected the ban", err)
	}
	runAdminCommand(`"eve"`, "bans")
	runAdminCommand("no longer banned", "unban", "eve")
	ctx, cancel := context.WithTimeout(first.ctx, 10*time.Second)
	defer cancel()
	for err = client.ErrForbidden; errors.Is(err, client.ErrForbidden); {
		_, err = first.connect(ctx, token)
	}
	check(t, err)
}
