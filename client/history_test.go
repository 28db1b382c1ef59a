package client_test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func newClusterContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	t.Cleanup(cancel)
	return ctx
}

func publishTexts(t *testing.T, conn *client.Conn, topic string, texts ...string) (last client.Position) {
	t.Helper()
	for _, text := range texts {
		var err error
		last, err = conn.Publish(t.Context(), topic, []byte(text))
		check(t, err)
	}
	return last
}

// expectItems compares the payloads and the reasons of the gaps, separated by spaces.
func expectItems(t *testing.T, history *client.History, expected string) {
	t.Helper()
	var items []string
	for message, err := range history.ReceiveMessages(newClusterContext(t)) {
		if gap, isGap := errors.AsType[*client.GapError](err); isGap {
			message.Payload, err = []byte(gap.Reason.String()), nil
		}
		check(t, err)
		items = append(items, string(message.Payload))
	}
	if actual := strings.Join(items, " "); actual != expected {
		t.Errorf("history = %q, expected %q", actual, expected)
	}
}

func readHistory(t *testing.T, conn *client.Conn, topic string, options ...client.HistoryOption) *client.History {
	t.Helper()
	history, err := conn.ReadHistory(newClusterContext(t), topic, options...)
	check(t, err)
	return history
}

func readMetric(t *testing.T, node *devcluster.Node, name string) string {
	t.Helper()
	metrics, err := node.FetchAdminPath(t.Context(), "/metrics")
	check(t, err)
	return string(regexp.MustCompile(`(?m)^hivelane_` + name + `\S* (.*)`).FindSubmatch(metrics)[1])
}

func TestReadHistory(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1})
	conn := connectTo(t, cluster)
	second := publishTexts(t, conn, "trip", "a", "b")
	time.Sleep(20 * time.Millisecond) // A gateway's clock is as old as its loop's iteration.
	middle := time.Now().Add(-10 * time.Millisecond)
	head := publishTexts(t, conn, "trip", "c", "d")

	all := readHistory(t, conn, "trip")
	expectItems(t, readHistory(t, conn, "trip", client.WithSince(middle)), "c d")
	expectItems(t, readHistory(t, conn, "trip", client.WithSince(time.Now().Add(time.Hour))), "")
	expectItems(t, readHistory(t, conn, "trip", client.WithSince(time.Time{}), client.WithLimit(1)), "a")
	expectItems(t, readHistory(t, conn, "trip", client.WithAfter(second), client.WithLimit(9)), "c d")
	expectItems(t, readHistory(t, conn, "trip", client.WithAfter(head)), "")
	publishTexts(t, conn, "trip", "later")
	for _, err := range all.ReceiveMessages(t.Context()) {
		check(t, err)
		break
	}
	expectItems(t, all, "b c d")
	if age := time.Since(all.WindowStart); all.Head != head || all.Position() != head || age < 10*time.Minute {
		t.Errorf("Head = %v, Position() = %v, window = %v, expected %v and 10m", all.Head, all.Position(), age, head)
	}

	topicCount, _ := strconv.Atoi(readMetric(t, cluster.Nodes[0], "broker_topics"))
	for index := range 100 {
		expectItems(t, readHistory(t, conn, fmt.Sprint("unknown/", index)), "")
	}
	forgotten := readHistory(t, conn, "unknown", client.WithAfter(head))
	expectItems(t, forgotten, "expired")
	for ctx := newClusterContext(t); readMetric(t, cluster.Nodes[0], "history_reads_total") != "107"; {
		check(t, ctx.Err())
	}
	expectItems(t, readHistory(t, conn, "unknown", client.WithAfter(forgotten.Position())), "")
	// Each of the 101 missed topics has one record. The cluster can add a topic of its own, for its events.
	if count, _ := strconv.Atoi(readMetric(t, cluster.Nodes[0], "broker_topics")); count > topicCount+101+1 {
		t.Errorf("the misses have raised the number of topics from %d to %d", topicCount, count)
	}

	empty := readHistory(t, conn, "new")
	expectItems(t, empty, "")
	publishTexts(t, conn, "new", "first")
	resumed, err := conn.Subscribe(t.Context(), "new", client.WithResumeAfter(empty.Position()))
	check(t, err)
	for message, err := range resumed.ReceiveMessages(newClusterContext(t)) {
		if string(message.Payload) != "first" {
			t.Errorf("the resume after an empty history got %q and %v, expected the first message", message.Payload, err)
		}
		break
	}

	head.Sequence += 2
	for topic, option := range map[string]client.HistoryOption{
		"trip": client.WithAfter(head), "trip/+": client.WithLimit(1), "other": client.WithLimit(0),
	} {
		if _, err := conn.ReadHistory(t.Context(), topic, option); err == nil {
			t.Errorf("ReadHistory(%q) succeeded with an invalid argument", topic)
		}
	}
}

func TestHistoryIncludesEveryAcknowledgmentThroughFailovers(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 3, Shards: 8})
	writer, reader := connectToServers(t, cluster.FindNode("gateway-0").ClientAddress), connectTo(t, cluster)
	ctx := newClusterContext(t)
	victims := map[int]string{20: "broker-0", 40: "gateway-1", 50: "gateway-2"}
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			topic := fmt.Sprint("trip/", index)
			for count := 1; count <= 70; count++ {
				if index == 0 && victims[count] != "" {
					_ = cluster.FindNode(victims[count]).Kill()
				}
				_, err := writer.Publish(ctx, topic, []byte(strconv.Itoa(count)))
				history, readErr := reader.ReadHistory(ctx, topic)
				if err = errors.Join(err, readErr); err != nil {
					t.Error(err)
					return
				}
				readCount := 0
				for message, err := range history.ReceiveMessages(ctx) {
					if readCount++; err != nil || string(message.Payload) != strconv.Itoa(readCount) {
						t.Errorf("%s: item %d is %q with error %v", topic, readCount, message.Payload, err)
					}
				}
				if readCount != count {
					t.Errorf("%s has %d messages after %d acknowledgments", topic, readCount, count)
				}
			}
		})
	}
	group.Wait()
}

func TestHistoryReadsEarlierGenerations(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 1})
	ctx := newClusterContext(t)
	startNodes := func(nodes ...*devcluster.Node) *client.Conn {
		for _, node := range nodes {
			check(t, node.Start())
		}
		check(t, cluster.WaitUntilReady(ctx))
		return connectTo(t, cluster)
	}
	publishTexts(t, connectTo(t, cluster), "trip", "a", "b")
	check(t, cluster.ShutDown(ctx))
	conn := startNodes(cluster.Nodes...)
	expectItems(t, readHistory(t, conn, "trip"), "a b")
	publishTexts(t, conn, "trip", "c")
	expectItems(t, readHistory(t, conn, "trip"), "a b c")

	lost := []*devcluster.Node{cluster.FindNode("broker-1"), cluster.FindNode("broker-2")}
	storedBytes := readMetric(t, cluster.FindNode("broker-0"), "broker_retained_bytes")
	publishTexts(t, conn, "other", strings.Repeat("x", 100_000))
	for readMetric(t, cluster.FindNode("broker-0"), "broker_retained_bytes") == storedBytes {
		check(t, ctx.Err())
	}
	check(t, errors.Join(lost[0].Kill(), lost[1].Kill()))
	lostAt := time.Now()
	conn = startNodes(lost...)
	history := readHistory(t, conn, "trip")
	if history.WindowStart.Before(lostAt) {
		t.Errorf("WindowStart = %v, expected a time after the loss at %v", history.WindowStart, lostAt)
	}
	expectItems(t, history, "a b c lost")
}

// After the restart, the oldest message is in an archive, so the bounds do not state the start.
func TestHistoryReportsMessagesThatAreRemovedBeforeItsSubscription(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 1})
	ctx := newClusterContext(t)
	expectGap := func(conn *client.Conn, topic, expected string) {
		t.Helper()
		publishTexts(t, conn, topic, "b")
		history := readHistory(t, conn, topic)
		purge := exec.CommandContext(ctx, devclustertest.BuildBinary(t), "purge", topic, "--yes",
			"--admin", cluster.Nodes[0].AdminAddress)
		if output, err := purge.CombinedOutput(); err != nil {
			t.Fatalf("purge: %v: %s", err, output)
		}
		expectItems(t, history, expected)
		expectItems(t, readHistory(t, conn, topic), "")
	}
	conn := connectTo(t, cluster)
	expectGap(conn, "current", "purged")
	publishTexts(t, conn, "archived", "a")
	check(t, cluster.ShutDown(ctx))
	for _, node := range cluster.Nodes {
		check(t, node.Start())
	}
	check(t, cluster.WaitUntilReady(ctx))
	expectGap(connectTo(t, cluster), "archived", "purged purged") // Each generation reports its own gap.
}

func TestHistoryReportsALossAfterItsHeadWasRead(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 1})
	conn, broker := connectTo(t, cluster), cluster.FindNode("broker-0")
	publishTexts(t, conn, "trip", "a")
	history := readHistory(t, conn, "trip")
	check(t, errors.Join(broker.Kill(), broker.Start(), cluster.WaitUntilReady(newClusterContext(t))))
	expectItems(t, history, "lost")
}
