package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/wire"
)

func startKeyedCluster(t *testing.T) (context.Context, *groupFixture) {
	t.Parallel()
	keys, err := wire.ParseShardKeys("trip/+", "dead-letter/+")
	if err != nil {
		t.Fatal(err)
	}
	options := devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: administeredShardCount, ShardKeys: keys}
	return startGroupFixture(t, options)
}

func expectText(t *testing.T, output, expected string) {
	t.Helper()
	if !strings.Contains(output, expected) {
		t.Errorf("the output is %q, expected it to contain %q", output, expected)
	}
}

func TestShardKeyFlagIsValidatedAndPrinted(t *testing.T) {
	const node = "node --check-config --name a --roles egress --join 127.0.0.1:1 "
	const placement = "placement --brokers 3 --shard-key trip/+ "
	for _, test := range []struct {
		arguments        string
		expectedExitCode int
		expected         string
	}{
		{node + "--shard-key trip/+ --shard-key driver/+", exitSuccess, "shard-key = ['driver/+', 'trip/+']"},
		{node + "--config " + writeTemporaryFile(t, `shard-key = ["b/+", "a/+"]`), exitSuccess, "['a/+', 'b/+']"},
		{node + "--shard-key trip/#", exitUsage, `has the level "#"`},
		{"dev --shard-key trip/+ --shard-key trip/+/leg/+", exitUsage, "overlap"},
		{placement + "--json trip/42/#", exitSuccess, `"topic":"trip/42/#","shard_key":"trip/+","shard":`},
		{placement + "--json trip/+/status", exitSuccess, `"topic":"trip/+/status","shard":null`},
		{placement + "trip/#/status", exitUsage, "invalid topic"},
	} {
		exitCode, stdout, stderr := executeInProcess(t, strings.Fields(test.arguments)...)
		if expectText(t, stdout+stderr, test.expected); exitCode != test.expectedExitCode {
			t.Errorf("%s: exit code %d, expected %d", test.arguments, exitCode, test.expectedExitCode)
		}
	}
}

func TestCommandsShowTheShardKeysAndRefuseOthers(t *testing.T) {
	_, f := startKeyedCluster(t)
	expectText(t, f.runAdmin(t, 0, "settings --json"), `"value":"[dead-letter/+,trip/+]"`)
	expectText(t, f.runAdmin(t, 0, "topic trip/42/status --json"),
		fmt.Sprintf(`"shard":%d,"shard_key":"trip/+"`, wire.HashToShard([]byte("trip/42"), administeredShardCount)))
	arguments := slices.Concat(f.cluster.Nodes[0].Command[1:], []string{"--check-config", "--shard-key=a/+"})
	exitCode, _, stderr := executeInProcess(t, arguments...)
	if expectText(t, stderr, "differs from the cluster's dead-letter/+,trip/+"); exitCode != exitUsage {
		t.Errorf("exit code %d with another key, expected %d", exitCode, exitUsage)
	}
}

func TestConfinedFilterIsInOnePartition(t *testing.T) {
	ctx, f := startKeyedCluster(t)
	for index := range 5 {
		if _, err := f.conn.Publish(ctx, fmt.Sprint("trip/42/", index), []byte("old"), client.WithRetain()); err != nil {
			t.Fatal(err)
		}
	}
	const partitionCount = 3
	ownIndex := int(wire.HashToShard([]byte("trip/42"), administeredShardCount)) % partitionCount
	starts := []client.SubscribeOption{client.WithEarliest(), client.WithRetained(), client.WithCheckpoint("c")}
	var counts [partitionCount]atomic.Int32
	received := make(chan string, 100)
	for index := range partitionCount {
		for _, start := range starts {
			handler := client.WithHandler(func(message client.Message, err error) {
				if err == nil {
					counts[index].Add(1)
					received <- string(message.Payload)
				}
			})
			subscription, err := f.conn.Subscribe(ctx, "trip/42/#", start, client.WithPartition(index, partitionCount), handler)
			if err != nil {
				t.Fatal(err)
			}
			defer subscription.Close()
		}
	}
	f.publish(ctx, t, "trip/42", "new")
	for newCount := 0; newCount < 3; {
		select {
		case payload := <-received:
			newCount += strings.Count(payload, "new")
		case <-ctx.Done():
			t.Fatalf("%d subscriptions have the new message, expected 3", newCount)
		}
	}
	for index := range counts {
		if count := counts[index].Load(); (index == ownIndex && count != 18) || (index != ownIndex && count != 0) {
			t.Errorf("partition %d has %d deliveries, expected 18 in partition %d and none elsewhere", index, count, ownIndex)
		}
	}
}

func TestCheckpointOfAConfinedFilterSurvivesAndReportsAPurge(t *testing.T) {
	ctx, f := startKeyedCluster(t)
	readNext := func() string {
		return f.runSub(ctx, t, 0, "trip/42/#", "--checkpoint", "app", "--json", "--exec", "cat", "--count", "1")
	}
	f.publish(ctx, t, "trip/42/a", "first")
	f.publish(ctx, t, "trip/42/b", "second", "purged")
	f.publish(ctx, t, "trip/43/a", "unrelated")
	expectText(t, readNext(), "first")
	f.waitUntilListed(ctx, t, "", "checkpoint app 2 0")
	expectText(t, readNext(), "second")

	f.runAdmin(t, 0, "purge trip/42/# --yes")
	f.publish(ctx, t, "trip/42/c", "third")
	output := readNext()
	expectText(t, output, `"reason":"purged"`)
	expectText(t, output, "third")
	expectText(t, f.runSub(ctx, t, 0, "trip/43/#", "--earliest", "--count", "1"), "unrelated")

	if err := f.conn.DeleteCheckpoint(ctx, "trip/42/#", "app"); err != nil {
		t.Fatal(err)
	}
	f.waitUntilListed(ctx, t, "")
}

func TestGroupOfAConfinedFilterGetsAllItsTopics(t *testing.T) {
	ctx, f := startKeyedCluster(t)
	for _, name := range []string{"trip/42/a", "trip/43/a", "trip/42/b", "trip/42"} {
		f.publish(ctx, t, name, name)
	}
	output := f.runSub(ctx, t, 0, "trip/42/#", "--group", "rides", "--exec", "cat", "--count", "3")
	if actual := slices.Sorted(strings.FieldsSeq(output)); strings.Join(actual, " ") != "trip/42 trip/42/a trip/42/b" {
		t.Errorf("the group got %q, expected the three topics of trip/42/#", actual)
	}
}

func TestDeadLetterIsPurgedAndRedeliveredUnderShardKeys(t *testing.T) {
	ctx, f := startKeyedCluster(t)
	var isFixed atomic.Bool
	member, redelivered := f.join(ctx, t, "trip/+/+", client.WithMaxAttempts(2)), make(chan string, 1)
	go func() {
		_ = member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
			switch {
			case string(message.Payload) != "poison":
			case !isFixed.Load():
				return client.RetryAfter(time.Millisecond)
			default:
				redelivered <- message.Topic
			}
			return nil
		})
	}()
	f.publish(ctx, t, "trip/41/a", "poison")
	f.publish(ctx, t, "trip/42/a", "poison")
	f.publish(ctx, t, "trip/43/a", slices.Repeat([]string{"valid"}, 200)...)
	f.waitUntilListed(ctx, t, "workers", "group workers 0 2")
	f.runAdmin(t, 0, "purge dead-letter/workers/trip/41/# --yes")
	f.waitUntilListed(ctx, t, "workers", "group workers 0 1")
	expectText(t, f.runSub(ctx, t, 0, "dead-letter/workers/trip/42/#", "--earliest", "--count", "1"), "poison")
	isFixed.Store(true)
	expectText(t, f.runAdmin(t, 0, "group redeliver workers --json"), `"redelivered_count":1`)
	f.waitUntilListed(ctx, t, "workers", "group workers 0 0")
	if len(redelivered) == 0 || <-redelivered != "trip/42/a" {
		t.Error("the handler did not get the dead letter on its original topic")
	}
}
