package main

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devclustertest"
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
		shards = append(shards, wire.HashToShard([]byte(topic), administeredShardCount))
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
