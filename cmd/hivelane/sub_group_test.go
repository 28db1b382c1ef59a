package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// groupFixture is a cluster with two gateways, and a connection to it.
type groupFixture struct {
	cluster *devcluster.Cluster
	servers []string
	conn    *client.Conn
}

func (f *groupFixture) connect(ctx context.Context, t *testing.T, options ...client.Option) *client.Conn {
	t.Helper()
	conn, err := client.Connect(ctx, f.servers, options...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func (f *groupFixture) publish(ctx context.Context, t *testing.T, topic string, payloads ...string) {
	t.Helper()
	for _, payload := range payloads {
		if _, err := f.conn.Publish(ctx, topic, []byte(payload)); err != nil {
			t.Fatal(err)
		}
	}
}

func (f *groupFixture) join(ctx context.Context, t *testing.T, pattern string, options ...client.GroupOption) *client.GroupMember {
	t.Helper()
	member, err := f.connect(ctx, t).JoinGroup(ctx, pattern, "workers", options...)
	if err != nil {
		t.Fatal(err)
	}
	return member
}

func (f *groupFixture) runSub(ctx context.Context, t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	root := newRootCommand()
	root.SetArgs(append([]string{"sub", "--server", strings.Join(f.servers, ",")}, arguments...))
	root.SetOut(&stdout)
	root.SetErr(&stderr)
	if exitCode := executeCommand(ctx, root); exitCode != expectedExitCode {
		t.Fatalf("%q: exit code %d with stderr %q, expected %d", arguments, exitCode, &stderr, expectedExitCode)
	}
	return stdout.String()
}

func TestConsumerGroups(t *testing.T) {
	f := &groupFixture{cluster: devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 2, Replicas: 1})}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	t.Run("a rolling deploy repeats nothing", func(t *testing.T) { testRollingDeploy(ctx, t, f) })
	t.Run("a leaving member frees its idle shards", func(t *testing.T) { testLeaveDuringACall(ctx, t, f) })
	t.Run("a hung handler loses its share", func(t *testing.T) { testHungHandler(ctx, t, f) })
	t.Run("a hung command is killed", func(t *testing.T) { testHungCommand(ctx, t, f) })
	t.Run("a failing command gives a dead letter", func(t *testing.T) { testFailingCommand(ctx, t, f) })
	t.Run("exit code 75 repeats a batch", func(t *testing.T) { testRetryExitCode(ctx, t, f) })
	t.Run("concurrent calls keep the order through retries", func(t *testing.T) { testConcurrentRetries(ctx, t, f) })
}

func testRollingDeploy(ctx context.Context, t *testing.T, f *groupFixture) {
	const topicCount, roundCount = 50, 8
	var mutex sync.Mutex
	lastNumbers, handled := make(map[string]int), make(chan struct{}, topicCount*roundCount)
	handleMessage := func(message client.GroupMessage, gap *client.GapError) error {
		mutex.Lock()
		defer mutex.Unlock()
		if number, _ := strconv.Atoi(string(message.Payload)); gap != nil || number != lastNumbers[message.Topic]+1 {
			t.Errorf("topic %q has message %d after %d, with gap %v", message.Topic, number, lastNumbers[message.Topic], gap)
		}
		lastNumbers[message.Topic]++
		handled <- struct{}{}
		return nil
	}
	var workers errgroup.Group
	var stops []context.CancelFunc
	for round := 1; round <= roundCount; round++ {
		member := f.join(ctx, t, "deploy/+")
		workerContext, stop := context.WithCancel(ctx)
		stops = append(stops, stop)
		workers.Go(func() error { return member.Consume(workerContext, handleMessage) })
		for topic := range topicCount {
			if topic == topicCount/2 && round > 3 {
				stops[round-4]()
			}
			f.publish(ctx, t, fmt.Sprint("deploy/", topic), fmt.Sprint(round))
		}
	}
	for index := range cap(handled) {
		select {
		case <-handled:
		case <-ctx.Done():
			t.Fatalf("%d messages were handled, expected %d", index, cap(handled))
		}
	}
	_, listing, _ := executeInProcess(t, "groups", "workers", "--json", "--admin", f.cluster.Nodes[0].AdminAddress)
	if count := strings.Count(listing, `"filter":"deploy/+"`); count < 3 {
		t.Errorf("groups lists %d members, expected at least 3:\n%s", count, listing)
	}
	for _, stop := range stops {
		stop()
	}
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}

func testHungHandler(ctx context.Context, t *testing.T, f *groupFixture) {
	f.publish(ctx, t, "hung/1", "job")
	hungMember, deliveries := f.join(ctx, t, "hung/+", client.WithGroupTimeout(200*time.Millisecond)), make(chan client.GroupMessage, 1)
	hungContext, stop := context.WithCancel(ctx)
	defer stop()
	var workers errgroup.Group
	workers.Go(func() error {
		return hungMember.Consume(hungContext, func(message client.GroupMessage, _ *client.GapError) error {
			deliveries <- message
			<-hungContext.Done()
			return nil
		})
	})
	first, errHandled := <-deliveries, errors.New("handled")
	err := f.join(ctx, t, "hung/+").Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
		if message.Attempt != 2 || !first.FencingToken.Before(message.FencingToken) {
			t.Errorf("attempt %d has the token %s, expected attempt 2 with one above %s", message.Attempt, message.FencingToken, first.FencingToken)
		}
		return errHandled
	})
	hungErr := workers.Wait()
	if !errors.Is(err, errHandled) || !strings.Contains(fmt.Sprint(hungErr), "have not returned") {
		t.Errorf("Consume returned %v and %v, expected the handler's error and one about the hung call", err, hungErr)
	}
}

func testHungCommand(ctx context.Context, t *testing.T, f *groupFixture) {
	f.publish(ctx, t, "kill/1", "job")
	// The descendant in another process group would keep the command's output open.
	const script = `if mkdir %q 2>/dev/null; then timeout 600 sleep 600; fi; cat`
	output := f.runSub(ctx, t, exitSuccess, "kill/+", "--group", "kill", "--group-timeout", "2s", "--count", "1",
		"--exec", fmt.Sprintf(script, filepath.Join(t.TempDir(), "hung")))
	if output != "job\n" {
		t.Errorf("the command handled %q, expected job", output)
	}
}

func testFailingCommand(ctx context.Context, t *testing.T, f *groupFixture) {
	f.publish(ctx, t, "exec/1", "1", "poison", "3")
	const handler = `lines=$(cat); if echo "$lines" | grep -q poison; then exit 3; fi; echo "$lines"`
	arguments := []string{"exec/+", "--group", "exec", "--max-attempts", "3", "--exec", handler}
	var output string
	for range 3 {
		output += f.runSub(ctx, t, exitFailure, arguments...)
	}
	output += f.runSub(ctx, t, exitSuccess, append(arguments, "--count", "1")...)
	if deadLetter := f.runSub(ctx, t, exitSuccess, client.DeadLetterTopic("exec"), "--earliest", "--count", "1"); output != "1\n3\n" || deadLetter != "poison\n" {
		t.Errorf("the command handled %q and the dead letter is %q, expected 1, 3 and poison", output, deadLetter)
	}
	f.publish(ctx, t, "exec/1", "4")
	if line := f.runSub(ctx, t, exitSuccess, "exec/+", "--group", "exec", "--exec", "cat", "--count", "1", "--json"); !strings.Contains(line, `"payload":"4","attempt":1,"shard":`) {
		t.Errorf("the output is %q, expected message 4 with the group's fields", line)
	}
}

func testRetryExitCode(ctx context.Context, t *testing.T, f *groupFixture) {
	f.publish(ctx, t, "retry/1", "1", "2", "3", "4")
	for _, flag := range []string{"--group", "--checkpoint"} {
		handler := fmt.Sprintf(`if mkdir %q 2>/dev/null; then exit 75; fi; cat`, filepath.Join(t.TempDir(), "failed"))
		if output := f.runSub(ctx, t, exitSuccess, "retry/+", flag, "retry", "--count", "3", "--exec", handler); output != "1\n2\n3\n" {
			t.Errorf("with %s the command handled %q, expected 1 to 3", flag, output)
		}
	}
}

func testConcurrentRetries(ctx context.Context, t *testing.T, f *groupFixture) {
	const topicCount, concurrency = 20, 4
	for topic := range topicCount {
		f.publish(ctx, t, fmt.Sprint("concurrent/", topic), "1", "2", "3")
	}
	var mutex sync.Mutex
	calls, callCount, allStarted := make(map[string]string), 0, make(chan struct{})
	member := f.join(ctx, t, "concurrent/+", client.WithConcurrency(concurrency), client.WithMessageLimit(3*topicCount))
	err := member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
		mutex.Lock()
		calls[message.Topic] += string(message.Payload)
		if callCount++; callCount == concurrency {
			close(allStarted)
		}
		mutex.Unlock()
		select {
		case <-allStarted:
		case <-ctx.Done():
		}
		if string(message.Payload) == "2" && message.Attempt == 1 {
			return fmt.Errorf("the database is down: %w", client.RetryAfter(time.Millisecond))
		}
		return nil
	})
	for topic := range topicCount {
		if actual := calls[fmt.Sprint("concurrent/", topic)]; actual != "1223" || err != nil {
			t.Errorf("topic %d had the calls %q and Consume returned %v, expected 1223 and nil", topic, actual, err)
		}
	}
}

func TestGroupFlagsAreValidated(t *testing.T) {
	if exitCode, _, stderr := executeInProcess(t, "sub", "--server", "no-port", "a/+", "--group", "g"); !strings.Contains(stderr, "--group needs --exec") {
		t.Errorf("without --exec: exit code %d with %q, expected a usage error", exitCode, stderr)
	}
	for _, arguments := range [][]string{
		{"a/+", "--group", ""}, {"a/+", "--group", "a/b"}, {"a/+", "b/+", "--group", "g"}, {"a/+", "--max-attempts", "3"},
		{"a/+", "--group", "g", "--concurrency", "0"}, {"a/+", "--concurrency", "2"},
		{"a/+", "--group", "g", "--max-attempts", "1"}, {"a/+", "--group", "g", "--group-timeout", "1ms"}, {"a/+", "--group", "g", "--partition", "0/2"},
	} {
		if exitCode, _, stderr := executeInProcess(t, append([]string{"sub", "--server", "no-port", "--exec", "cat"}, arguments...)...); exitCode != exitUsage || !strings.Contains(stderr, "group") {
			t.Errorf("%q: exit code %d with %q, expected a usage error about the group", arguments, exitCode, stderr)
		}
	}
}

func testLeaveDuringACall(ctx context.Context, t *testing.T, f *groupFixture) {
	const topicCount = 20
	leavingContext, leave := context.WithCancel(ctx)
	defer leave()
	callContext, endCall := context.WithTimeout(ctx, 15*time.Second)
	defer endCall()
	var workers errgroup.Group
	leaving, started := f.join(ctx, t, "leave/+"), make(chan struct{})
	workers.Go(func() error {
		return leaving.Consume(leavingContext, func(client.GroupMessage, *client.GapError) error {
			close(started)
			<-callContext.Done()
			return nil
		})
	})
	f.publish(ctx, t, "leave/slow", "slow")
	<-started
	for topic := range topicCount {
		f.publish(ctx, t, fmt.Sprint("leave/", topic), "fast")
	}
	staying := f.join(ctx, t, "leave/+", client.WithMessageLimit(topicCount))
	leave()
	err := staying.Consume(callContext, func(message client.GroupMessage, _ *client.GapError) error {
		if string(message.Payload) != "fast" {
			t.Errorf("the other member got %q, expected no repetition", message.Payload)
		}
		return nil
	})
	if err != nil || callContext.Err() != nil {
		t.Errorf("the other member ended with %v, expected it to get %d messages while the call runs", cmp.Or(err, callContext.Err()), topicCount)
	}
	endCall()
	if err := workers.Wait(); err != nil {
		t.Error(err)
	}
}
