package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

const administeredShardCount = 64

// runAdmin returns stdout and stderr.
func (f *groupFixture) runAdmin(t *testing.T, expectedExitCode int, arguments string) string {
	t.Helper()
	exitCode, stdout, stderr := executeInProcess(t, append(strings.Fields(arguments), "--admin", f.cluster.Nodes[0].AdminAddress)...)
	if exitCode != expectedExitCode {
		t.Fatalf("%s: exit code %d with stderr %q, expected %d", arguments, exitCode, stderr, expectedExitCode)
	}
	return stdout + stderr
}

// waitUntilListed repeats `groups` until it has the expected type, name, pending count and dead letter count of each row.
func (f *groupFixture) waitUntilListed(ctx context.Context, t *testing.T, arguments string, expected ...string) (rows []consumerRow) {
	t.Helper()
	for {
		var summaries []string
		rows = nil
		for line := range strings.Lines(f.runAdmin(t, 0, "groups --json "+arguments)) {
			var row consumerRow
			if err := json.Unmarshal([]byte(line), &row); err != nil {
				t.Fatal(err)
			}
			if row.Type != "member" {
				rows = append(rows, row)
				summaries = append(summaries, fmt.Sprintf("%s %s %d %d", row.Type, row.Name, row.PendingCount, row.DeadLetterCount))
			}
		}
		if slices.Equal(summaries, expected) {
			return rows
		}
		select {
		case <-time.After(50 * time.Millisecond):
		case <-ctx.Done():
			t.Fatalf("groups %s lists %q, expected %q", arguments, summaries, expected)
		}
	}
}

func startAdministeredCluster(t *testing.T) (context.Context, *groupFixture) {
	t.Parallel()
	options := devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: administeredShardCount}
	return startGroupFixture(t, options)
}

func startGroupFixture(t *testing.T, options devcluster.Options) (context.Context, *groupFixture) {
	f := &groupFixture{cluster: devclustertest.Start(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	return ctx, f
}

func TestGroupListingSeekAndDeletion(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	f.publish(ctx, t, "trip/0", "handled")
	f.publish(ctx, t, "bill/0", "handled")
	f.runSub(ctx, t, 0, "trip/+", "--group", "rides", "--exec", "cat", "--count", "1")
	f.runSub(ctx, t, 0, "bill/+", "--checkpoint", "billing", "--exec", "cat", "--count", "1")
	f.publish(ctx, t, "trip/1", slices.Repeat([]string{"stale"}, 150)...)
	f.publish(ctx, t, "trip/0", "stale")
	f.publish(ctx, t, "bill/0", "a", "b")
	f.waitUntilListed(ctx, t, "", "checkpoint billing 2 0", "group rides 151 0")
	rides := f.waitUntilListed(ctx, t, "--sort lag", "group rides 151 0", "checkpoint billing 2 0")[0]

	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+f.cluster.Nodes[0].AdminAddress+"/metrics", nil)
	expected := fmt.Sprintf("hivelane_consumer_pending_messages{id=%q,type=\"group\"} 151\n", rides.ID)
	var metrics []byte
	// A scrape returns the latest periodic measurement.
	for ticks := time.Tick(50 * time.Millisecond); ctx.Err() == nil && !strings.Contains(string(metrics), expected); <-ticks {
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		metrics, _ = io.ReadAll(response.Body)
		response.Body.Close()
	}
	if !strings.Contains(string(metrics), expected) || strings.Contains(string(metrics), "rides\"") {
		t.Errorf("the metrics lack %q, or have the group's name:\n%s", expected, metrics)
	}

	f.runAdmin(t, 0, "group seek rides --to latest")
	f.publish(ctx, t, "trip/1", "fresh")
	if output := f.runSub(ctx, t, 0, "trip/+", "--group", "rides", "--exec", "cat", "--count", "1"); output != "fresh\n" {
		t.Errorf("after the seek, the group got %q, expected the fresh message", output)
	}
	f.runSub(ctx, t, 0, "bill/+", "--group", "rides", "--exec", "cat", "--count", "3")
	for _, step := range []struct {
		arguments        string
		expectedExitCode int
		expectedText     string
	}{
		{"groups --sort size", exitUsage, "--sort"},
		{"group seek rides", exitUsage, "--to"},
		{"group seek rides --to -1s", exitUsage, "--to"},
		{"group delete rides #/a", exitUsage, "#/a"},
		{"group delete billing", 1, "no group has the name"},
		{"group delete rides other/+", 1, "no such group"},
		{"group delete rides", 1, "2 groups have the name"},
		{"group delete rides bill/+", 0, "deleted"},
		{"group delete " + rides.ID, 0, `"trip/+"`},
	} {
		if output := f.runAdmin(t, step.expectedExitCode, step.arguments); !strings.Contains(output, step.expectedText) {
			t.Errorf("%s printed %q, expected %q", step.arguments, output, step.expectedText)
		}
	}
	if err := f.conn.DeleteCheckpoint(ctx, "bill/+", "billing"); err != nil {
		t.Fatal(err)
	}
	f.waitUntilListed(ctx, t, "")
}

func TestGroupDeadLetterCommands(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	var isFixed atomic.Bool
	member, redelivered := f.join(ctx, t, "job/+", client.WithMaxAttempts(2)), make(chan string, 2)
	go func() {
		_ = member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
			switch {
			case string(message.Payload) == "valid":
			case !isFixed.Load():
				return client.RetryAfter(time.Millisecond)
			default:
				redelivered <- message.Topic + " " + string(message.Payload)
			}
			return nil
		})
	}()
	causeDeadLetter := func(payload string) {
		f.publish(ctx, t, "job/1", payload)
		f.publish(ctx, t, "job/2", slices.Repeat([]string{"valid"}, 200)...)
		f.waitUntilListed(ctx, t, "workers", "group workers 0 1")
	}
	expectOutput := func(expectedExitCode int, arguments, expected string) {
		t.Helper()
		if output := f.runAdmin(t, expectedExitCode, arguments); !strings.Contains(output, expected) {
			t.Errorf("%s printed %q, expected %q", arguments, output, expected)
		}
	}
	causeDeadLetter("obsolete\x1b")
	expectOutput(0, "group dead-letters workers", `"obsolete\x1b"`)
	expectOutput(1, "group dead-letters workers other/+", "no such group")
	expectOutput(1, "group discard workers other/+", "no such group")
	expectOutput(0, "group discard workers", "discarded 1 dead letters")
	f.waitUntilListed(ctx, t, "workers", "group workers 0 0")

	causeDeadLetter("poison")
	expectOutput(0, "group dead-letters workers --json", `"payload":"poison"`)
	isFixed.Store(true)
	expectOutput(0, "group redeliver workers --json", `"redelivered_count":1`)
	f.waitUntilListed(ctx, t, "workers", "group workers 0 0")
	if len(redelivered) != 1 || <-redelivered != "job/1 poison" {
		t.Error("the handler did not get only the second dead letter, on its original topic")
	}
}

func TestSubPrintsOneLineForTheGapsOfAllShards(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	modes := []string{"--checkpoint", "--group"}
	f.publish(ctx, t, "trip/0", "creates the consumers")
	for _, mode := range modes {
		f.runSub(ctx, t, 0, "trip/+", mode, "service", "--exec", "cat", "--count", "1")
	}
	var expected []int
	for index := range 40 {
		topic := fmt.Sprint("trip/", index)
		f.publish(ctx, t, topic, "purged")
		f.publish(ctx, t, fmt.Sprint("other/", index), "kept")
		expected = append(expected, int(wire.HashToShard([]byte(topic), administeredShardCount)))
	}
	slices.Sort(expected)
	expected = slices.Compact(expected)
	f.runAdmin(t, 0, "purge trip/# --yes")
	for index := range 40 {
		f.publish(ctx, t, fmt.Sprint("trip/", index), "new")
	}
	for _, mode := range modes {
		var shards []int
		output := f.runSub(ctx, t, 0, "trip/+", mode, "service", "--json", "--exec", "cat", "--count", "40")
		for line := range strings.Lines(output) {
			var record jsonline.Notice
			if err := json.Unmarshal([]byte(line), &record); err != nil {
				t.Fatal(err)
			}
			shards = append(shards, record.Shards...)
		}
		slices.Sort(shards)
		// A pause of a process can divide the notice.
		if count := strings.Count(output, `"type":"gap"`); count > 3 || !slices.Equal(shards, expected) {
			t.Errorf("sub %s printed %d gaps for the shards %v, expected one for %v", mode, count, shards, expected)
		}
		output = f.runSub(ctx, t, 0, "trip/+", mode, "new-service", "--json", "--exec", "cat", "--count", "40")
		if strings.Count(output, `"type":"gap"`) != 1 || !strings.Contains(output, `"reason":"no_checkpoint"`) {
			t.Errorf("sub %s of a new consumer printed %q, expected one gap with the reason no_checkpoint", mode, output)
		}
	}
}

func TestStatusNamesAReaderOfOnlyTheParentDeadLetterTopic(t *testing.T) {
	ctx, f := startAdministeredCluster(t)
	for _, pattern := range []string{"dead-letter/old", "dead-letter/both", "dead-letter/both/#"} {
		if _, err := f.conn.Subscribe(ctx, pattern); err != nil {
			t.Fatal(err)
		}
	}
	if output := f.runAdmin(t, 0, "status --wait"); !strings.Contains(output, `"dead-letter/old/#"`) || strings.Contains(output, "both") {
		t.Errorf("status printed %q, expected a problem for dead-letter/old alone", output)
	}
}

func TestCheckpointBehindTheWindowHasAGapOnlyIfItsMessageExpired(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 1, Retention: 2 * time.Second}
	ctx, f := startGroupFixture(t, options)
	// handleMessage reports whether a gap notice precedes a new message.
	handleMessage := func(prefix string) bool {
		f.publish(ctx, t, prefix+"/0", "handled")
		output := f.runSub(ctx, t, 0, prefix+"/+", "--checkpoint", prefix, "--json", "--exec", "cat", "--count", "1")
		return strings.Contains(output, `"type":"gap"`)
	}
	handleMessage("quiet")
	handleMessage("busy")
	f.publish(ctx, t, "busy/0", "expires")
	f.waitUntilListed(ctx, t, "busy", "checkpoint busy 0 0")
	if quietHasGap, busyHasGap := handleMessage("quiet"), handleMessage("busy"); quietHasGap || !busyHasGap {
		t.Errorf("quietHasGap=%t and busyHasGap=%t, expected false and true", quietHasGap, busyHasGap)
	}
}
