package node

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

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

func TestBacklogOmitsALateSuccessOfARedeliveredMessage(t *testing.T) {
	t.Parallel()
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 3}), newTestContext(t)
	servers, adminAddress := cluster.GetClientAddresses(devcluster.RoleEgress), cluster.Nodes[0].AdminAddress
	conn, err := client.Connect(ctx, servers)
	requireSuccess(t, err)
	defer conn.Close()
	publishMessage := func(topic, payload string) {
		_, err := conn.Publish(ctx, topic, []byte(payload))
		requireSuccess(t, err)
	}
	var listing string
	isListed := func(text string) bool {
		exitCode, output := runCommand(t, "groups", "workers", "--json", "--admin", adminAddress)
		listing = output
		return exitCode == 0 && strings.Contains(output, text)
	}
	runWorker := func(handler string) string {
		output, err := exec.CommandContext(ctx, devclustertest.BuildBinary(t),
			"sub", "job/+", "--group", "workers", "--count", "1", "--exec", handler, "--server", servers[0]).Output()
		requireSuccess(t, err)
		return string(output)
	}

	member, err := conn.JoinGroup(ctx, "job/+", "workers", client.WithMaxAttempts(2))
	requireSuccess(t, err)
	consumeContext, cancelConsume := context.WithCancel(ctx)
	defer cancelConsume()
	consumeResult := make(chan error, 1)
	go func() {
		consumeResult <- member.Consume(consumeContext, func(message client.GroupMessage, _ *client.GapError) error {
			if message.Topic == "job/valid" {
				return nil
			}
			return client.RetryAfter(time.Millisecond)
		})
	}()
	publishMessage("job/1", "first")
	waitUntil(t, "the message is a dead letter", func() bool {
		publishMessage("job/valid", "") // A group gives a message up only if others succeed.
		return isListed(`"dead_letter_count":1`)
	})
	waitUntil(t, "the backlog is empty", func() bool { return isListed(`"pending_count":0,`) })
	cancelConsume()
	requireSuccess(t, <-consumeResult)
	if exitCode, output := runCommand(t, "group", "redeliver", "workers", "--admin", adminAddress); exitCode != 0 {
		t.Fatalf("redeliver: exitCode=%d, output %q", exitCode, output)
	}

	if output := runWorker("cat; kill -STOP $PPID; sleep 4; kill -CONT $PPID"); output != "first\n" {
		t.Fatalf("delivered %q, expected the dead letter", output)
	}
	waitUntil(t, "the group is listed", func() bool { return isListed(`"pending_count":`) })
	isCounted := !strings.Contains(listing, `"pending_count":0,`)
	publishMessage("job/1", "second")
	// A repeated first message would mean that its success was not stored, so that it was rightly counted.
	output := runWorker("cat")
	if isRepeated := output != "second\n"; isCounted != isRepeated {
		t.Errorf("delivered %q after %s", output, listing)
	}
}
