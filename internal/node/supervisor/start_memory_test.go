package supervisor

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestHostRefusesMoreCoresThanItsShutdownFitsInto(t *testing.T) {
	t.Parallel()
	const topicCount, payloadBytes = 128, 256 << 10
	options := devcluster.Options{Hosts: 1, Replicas: 1, Cores: 1, Shards: 8, BrokerMemoryBytes: 64 << 20}
	cluster, ctx := devclustertest.Start(t, options), newTestContext(t)
	h := cluster.Nodes[0]
	conn, err := client.Connect(ctx, []string{h.ClientAddress})
	requireSuccess(t, err)
	defer conn.Close()
	for index := range topicCount {
		_, err := conn.Publish(ctx, fmt.Sprint("trip/", index), make([]byte, payloadBytes))
		requireSuccess(t, err)
	}
	cluster.ExpectExits()
	expectOutput(t, "the fullest broker uses about 50%", "shutdown", "--yes", "--admin", h.AdminAddress)
	waitUntil(t, "the host exits", func() bool { return !h.IsRunning() })

	command := exec.CommandContext(ctx, h.Command[0], slices.Concat(h.Command[1:], []string{"--cores=2"})...)
	output, _ := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 2 || !strings.Contains(string(output), "has saved 32 MiB") {
		t.Fatalf("the start with 2 cores ended with %s and %q, expected a refusal", command.ProcessState, output)
	}
	requireSuccess(t, h.Start())
	requireSuccess(t, h.WaitUntilReady(ctx))
	expectOutput(t, fmt.Sprint("trip/", topicCount-1), "history", fmt.Sprint("trip/", topicCount-1), "--json",
		"--server", h.ClientAddress)
}
