package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestSubKeepsSavingBesideAnUnavailableShard(t *testing.T) {
	t.Parallel()
	f := &groupFixture{cluster: devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Replicas: 1, Shards: 6})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	// The first batch ends only after its shard has become unavailable, so every later save includes that shard.
	markerPath := filepath.Join(t.TempDir(), "killed")
	command := fmt.Sprintf("cat >&2; until [ -e %q ] || ! kill -0 $PPID; do sleep 0.05; done", markerPath)
	process := exec.CommandContext(ctx, devclustertest.BuildBinary(t), "sub", "job/+", "--checkpoint", "loader", "--exec", command, "--server", f.servers[0])
	stderr, _ := process.StderrPipe()
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	lines := bufio.NewScanner(stderr)
	waitForLine := func(prefix string) (suffix string) {
		t.Helper()
		for lines.Scan() {
			if suffix, found := strings.CutPrefix(lines.Text(), prefix); found {
				return suffix
			}
		}
		t.Fatalf("stderr has ended without a line that starts with %q", prefix)
		return ""
	}
	f.publish(ctx, t, "job/0", "started")
	waitForLine("started")
	_, description, _ := executeInProcess(t, "topic", "job/0", "--json", "--admin", f.cluster.Nodes[0].AdminAddress)
	leader := regexp.MustCompile(`"leader":"([^"]+)"`).FindStringSubmatch(description)
	if leader == nil {
		t.Fatalf("topic printed %q, expected a leader", description)
	}
	if err := errors.Join(f.cluster.FindNode(leader[1]).Kill(), os.Mkdir(markerPath, 0o700)); err != nil {
		t.Fatal(err)
	}
	waitForLine("save checkpoint")
	var publishes sync.WaitGroup
	for index := range 20 {
		topic := fmt.Sprint("job/", index)
		publishes.Go(func() { _, _ = f.conn.Publish(ctx, topic, []byte("saved "+topic)) }) // The unavailable shards refuse theirs.
	}
	topic := waitForLine("saved ")
	f.publish(ctx, t, topic, "later batch")
	waitForLine("later batch")
	// The first save may have taken its cursor before the earlier batch had ended.
	for range 2 {
		waitForLine("save checkpoint")
	}
	_ = process.Process.Kill()
	f.publish(ctx, t, topic, "next")
	subscription, err := f.conn.Subscribe(ctx, "job/+", client.WithCheckpoint("loader"))
	if err != nil {
		t.Fatal(err)
	}
	var first string
	for message, err := range subscription.ReceiveMessages(ctx) {
		if err == nil && message.Topic == topic && string(message.Payload) != "later batch" {
			first = string(message.Payload)
			break
		}
	}
	if first != "next" {
		t.Errorf("topic %q resumes with %q, expected the message after the exit", topic, first)
	}
	cancel()
	publishes.Wait()
}
