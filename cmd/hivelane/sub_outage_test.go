package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func (f *groupFixture) findLeader(t *testing.T, topic string) *devcluster.Node {
	t.Helper()
	_, description, _ := executeInProcess(t, "topic", topic, "--json", "--admin", f.cluster.Nodes[0].AdminAddress)
	leader := regexp.MustCompile(`"leader":"([^"]+)"`).FindStringSubmatch(description)
	if leader == nil {
		t.Fatalf("topic printed %q, expected a leader", description)
	}
	return f.cluster.FindNode(leader[1])
}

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
	if err := errors.Join(f.findLeader(t, "job/0").Kill(), os.Mkdir(markerPath, 0o700)); err != nil {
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

func TestSubSavesEveryFilterAtItsExitBesideAnUnavailableShard(t *testing.T) {
	t.Parallel()
	checkExitSavesEveryFilter(t, func() {})
}

// A gateway that misses the leaders calls itself isolated, and asks its clients to reconnect.
func TestSubSavesEveryFilterAtItsExitAcrossAReconnect(t *testing.T) {
	t.Parallel()
	const outageDuration = time.Second
	var mutex sync.Mutex
	var streams []net.Conn
	var outageEndsAt time.Time
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Now().Before(outageEndsAt) {
			return nil, errors.New("the gateway is unreachable")
		}
		stream, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			streams = append(streams, stream)
		}
		return stream, err
	}
	checkExitSavesEveryFilter(t, func() {
		mutex.Lock()
		defer mutex.Unlock()
		outageEndsAt = time.Now().Add(outageDuration)
		for _, stream := range streams {
			stream.Close()
		}
	}, client.WithDialer(dial))
}

// checkExitSavesEveryFilter calls injectFault between the kill of another shard's broker and the exit.
func checkExitSavesEveryFilter(t *testing.T, injectFault func(), options ...client.Option) {
	const filterCount, shardCount = 3 * concurrentSaveCount, 6
	f := &groupFixture{cluster: devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Replicas: 1, Shards: shardCount})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t, options...)
	// receiveFirst returns the first payload after the checkpoint of filter, and a subscription whose cursor covers it.
	receiveFirst := func(filter string) (payload string, subscription *client.Subscription) {
		subscription, err := f.conn.Subscribe(ctx, filter, client.WithCheckpoint("loader"), client.WithCheckpointInterval(0))
		if err != nil {
			return err.Error(), nil
		}
		for message, err := range subscription.ReceiveMessages(ctx) {
			if payload = string(message.Payload); err != nil {
				payload = err.Error()
			}
			subscription.Close()
		}
		return payload, subscription
	}
	var topics []string
	var lostTopic string
	for number := 0; len(topics) < filterCount || lostTopic == ""; number++ {
		if topic := fmt.Sprint("job/", number); wire.HashToShard([]byte(topic), shardCount) == 0 {
			topics = append(topics, topic)
		} else if lostTopic == "" && len(topics) > 0 && f.findLeader(t, topic) != f.findLeader(t, topics[0]) {
			lostTopic = topic
		}
	}
	sources := make([]execSource, len(topics))
	for index, topic := range topics {
		f.publish(ctx, t, topic, "handled", "next")
		payload, subscription := receiveFirst(topic + "/#")
		if payload != "handled" {
			t.Fatalf("topic %q starts with %q, expected its first message", topic, payload)
		}
		sources[index].messageSource = &messageSource{isFilter: true, subscription: subscription}
		sources[index].acknowledgedCursor.Store(new(subscription.Cursor()))
	}
	if err := f.findLeader(t, lostTopic).Kill(); err != nil {
		t.Fatal(err)
	}
	injectFault()
	if err := (&batchExecutor{options: &subOptions{checkpoint: "loader"}}).recordCursors(ctx, sources); err == nil {
		t.Error("recordCursors() = nil, expected an error for the unavailable shard")
	}
	var reads sync.WaitGroup
	for _, topic := range topics {
		reads.Go(func() {
			if payload, _ := receiveFirst(topic + "/#"); payload != "next" {
				t.Errorf("topic %q resumes with %q, expected its second message", topic, payload)
			}
		})
	}
	reads.Wait()
}
