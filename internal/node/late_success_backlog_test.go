package node

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestBacklogOmitsTheSuccessOfAPausedWorker(t *testing.T) {
	t.Parallel()
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 3}), newTestContext(t)
	servers := cluster.GetClientAddresses(devcluster.RoleEgress)
	conn, err := client.Connect(ctx, servers)
	requireSuccess(t, err)
	defer conn.Close()
	_, err = conn.Publish(ctx, "job/1", []byte("first"))
	requireSuccess(t, err)
	runWorker := func(handler string) string {
		output, err := exec.CommandContext(ctx, devclustertest.BuildBinary(t),
			"sub", "job/+", "--group", "workers", "--count", "1", "--exec", handler, "--server", servers[0]).Output()
		requireSuccess(t, err)
		return string(output)
	}
	runWorker("cat; kill -STOP $PPID; sleep 4; kill -CONT $PPID")
	var listing string
	waitUntil(t, "the group is listed", func() bool {
		exitCode, output := runCommand(t, "groups", "workers", "--json", "--admin", cluster.Nodes[0].AdminAddress)
		listing = output
		return exitCode == 0 && strings.Contains(output, `"pending_count":`)
	})
	_, err = conn.Publish(ctx, "job/1", []byte("second"))
	requireSuccess(t, err)
	// A repeated first message would mean that its success was not stored, so that it was rightly counted.
	output := runWorker("cat")
	isCounted := !strings.Contains(listing, `"pending_count":0,`)
	if isRepeated := output != "second\n"; isCounted != isRepeated {
		t.Errorf("delivered %q after %s", output, listing)
	}
}
