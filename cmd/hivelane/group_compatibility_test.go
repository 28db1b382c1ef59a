package main

import (
	"cmp"
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// runPreviousMember handles count messages of the group rides with the SDK of 4feb343, and returns its JSON lines.
func runPreviousMember(ctx context.Context, t *testing.T, server string, count int) string {
	t.Helper()
	output, err := exec.CommandContext(ctx, devclustertest.BuildThirdRelease(t), "sub", "trip/+", "--group", "rides",
		"--json", "--exec", "cat", "--count", fmt.Sprint(count), "--server", server).CombinedOutput()
	if err != nil {
		t.Fatalf("the sub of 4feb343 printed %q and ended with %v", output, err)
	}
	return string(output)
}

func TestGroupOfThePreviousReleaseIsListedByItsID(t *testing.T) {
	t.Parallel()
	thirdBinary, previousBinary := devclustertest.BuildThirdRelease(t), devclustertest.BuildPreviousRelease(t)
	currentBinary := devclustertest.BuildBinary(t)
	options := devcluster.Options{Brokers: 3, Gateways: 1, Shards: administeredShardCount}
	options.ConfigureNode = func(node *devcluster.Node) { node.Command[0] = thirdBinary }
	f := &groupFixture{cluster: devclustertest.Start(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	runCommand := func(binary string, arguments ...string) {
		arguments = append(arguments, "--admin", f.cluster.FindNode("gateway-0").AdminAddress)
		if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
			t.Fatalf("%v printed %q and ended with %v", arguments, output, err)
		}
	}
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	f.publish(ctx, t, "trip/0", "handled")
	runPreviousMember(ctx, t, f.servers[0], 1)
	f.publish(ctx, t, "trip/0", "pending")
	for _, binary := range []string{previousBinary, currentBinary} {
		for _, node := range f.cluster.Nodes {
			runCommand(node.Command[0], "safe-to-stop", node.Name, "--wait")
			node.Command[0] = binary
			if err := cmp.Or(node.Terminate(ctx), node.Start(), node.WaitUntilReady(ctx)); err != nil {
				t.Fatal(err)
			}
		}
		runCommand(binary, "status", "--wait")
		runCommand(binary, "upgrade", "finalize")
	}

	listed := f.waitUntilListed(ctx, t, "", "group  0 0")[0]
	f.runAdmin(t, 0, "group seek "+listed.ID+" --to latest")
	f.publish(ctx, t, "trip/0", "fresh")
	if output := f.runSub(ctx, t, 0, "trip/+", "--group", "rides", "--exec", "cat", "--count", "1"); output != "fresh\n" {
		t.Errorf("after the seek, the group got %q, expected the fresh message", output)
	}
	f.waitUntilListed(ctx, t, listed.ID, "group rides 0 0")
}

func TestPreviousSDKGetsAGapNoticeForEachShard(t *testing.T) {
	// The build must not count toward the timeout of ctx.
	devclustertest.BuildThirdRelease(t)
	ctx, f := startAdministeredCluster(t)
	f.publish(ctx, t, "trip/0", "creates the group")
	runPreviousMember(ctx, t, f.servers[0], 1)
	var shards []wire.ShardID
	for index := range 10 {
		topic := fmt.Sprint("trip/", index)
		f.publish(ctx, t, topic, "purged")
		shards = append(shards, wire.FindShard([]byte(topic), administeredShardCount))
	}
	f.runAdmin(t, 0, "purge trip/# --yes")
	for index := range shards {
		f.publish(ctx, t, fmt.Sprint("trip/", index), "new")
	}
	output := runPreviousMember(ctx, t, f.servers[0], len(shards))
	slices.Sort(shards)
	if count, expected := strings.Count(output, `"type":"gap"`), len(slices.Compact(shards)); count != expected {
		t.Errorf("sub printed %d gaps, expected %d:\n%s", count, expected, output)
	}
}
