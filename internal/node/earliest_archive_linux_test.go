package node

import (
	"context"
	"errors"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// eventLog records payloads and lost gaps from the first message to the payload "new".
type eventLog []string

func (l *eventLog) addEvent(payload []byte, gap *client.GapError) (isComplete bool) {
	switch {
	case gap == nil:
		*l = append(*l, string(payload))
	case len(*l) > 0:
		*l = append(*l, gap.Reason.String())
	}
	return slices.Contains(*l, "new")
}

func recordEvents(t *testing.T, messages iter.Seq2[client.Message, error]) (events eventLog) {
	for message, err := range messages {
		gap, isGap := errors.AsType[*client.GapError](err)
		if !isGap {
			requireSuccess(t, err)
		}
		if events.addEvent(message.Payload, gap) {
			break
		}
	}
	return events
}

// recreateOnlyShard crashes and restarts all of the shard's brokers but the first.
func recreateOnlyShard(ctx context.Context, t *testing.T, conn *client.Conn, brokers []*devcluster.Node) {
	const markerBytes = 100 << 10
	first, err := conn.Publish(ctx, "other", make([]byte, markerBytes))
	requireSuccess(t, err)
	waitUntil(t, "the survivor has applied every message", func() bool { return sumSeries("broker_retained_bytes", brokers[0]) >= markerBytes })
	for _, victim := range brokers[1:] {
		requireSuccess(t, victim.Kill())
	}
	for _, victim := range brokers[1:] {
		requireSuccess(t, victim.Start())
	}
	waitUntil(t, "the shard has a new generation", func() bool {
		position, err := conn.Publish(ctx, "other", nil)
		return err == nil && wire.GetGeneration(position) > wire.GetGeneration(first)
	})
}

func TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning(t *testing.T) {
	const topic = "rider/1"
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 1}), newTestContext(t)
	gateway, brokers := cluster.FindNodes(devcluster.RoleEgress)[0], cluster.FindNodes(devcluster.RoleBroker)
	conn, err := client.Connect(ctx, []string{gateway.ClientAddress})
	requireSuccess(t, err)
	defer conn.Close()
	_, err = conn.Publish(ctx, topic, []byte("old"))
	requireSuccess(t, err)
	for _, payload := range []string{"older", "old"} {
		_, err = conn.Publish(ctx, "driver/1", []byte(payload))
		requireSuccess(t, err)
	}
	recreateOnlyShard(ctx, t, conn, brokers)
	latest, err := conn.Subscribe(ctx, "driver/1", client.WithLatest())
	requireSuccess(t, err)
	_, err = conn.Publish(ctx, "driver/1", []byte("new"))
	requireSuccess(t, err)
	_, err = conn.Publish(ctx, topic, []byte("new"))
	requireSuccess(t, err)

	checkEvents := func(name string, events eventLog) {
		if expected := (eventLog{"old", "lost", "new"}); !slices.Equal(events, expected) {
			t.Errorf("%s: events = %q, expected %q", name, events, expected)
		}
	}
	checkEvents("latest", recordEvents(t, latest.ReceiveMessages(ctx)))
	for _, test := range []struct {
		name, pattern string
		option        client.SubscribeOption
	}{
		{"topic", topic, client.WithEarliest()},
		{"filter", "rider/+", client.WithEarliest()},
		{"checkpoint", "rider/+", client.WithCheckpoint("reader")},
	} {
		subscription, err := conn.Subscribe(ctx, test.pattern, test.option)
		requireSuccess(t, err)
		checkEvents(test.name, recordEvents(t, subscription.ReceiveMessages(ctx)))
	}
	consumeGroup := func() (events eventLog) {
		member, err := conn.JoinGroup(ctx, "rider/+", "workers")
		requireSuccess(t, err)
		consumeContext, cancel := context.WithCancel(ctx)
		defer cancel()
		// The events show any error other than the cancellation.
		_ = member.Consume(consumeContext, func(message client.GroupMessage, gap *client.GapError) error {
			if events.addEvent(message.Payload, gap) {
				cancel()
			}
			return nil
		})
		return events
	}
	checkEvents("new group", consumeGroup())
	waitUntil(t, "the seek succeeds", func() bool {
		exitCode, _ := runCommand(t, "group", "seek", "workers", "--to", "earliest", "--admin", gateway.AdminAddress)
		return exitCode == 0
	})
	waitUntil(t, "the group's backlog includes the surviving message", func() bool {
		_, output := runCommand(t, "groups", "workers", "--json", "--admin", gateway.AdminAddress)
		return strings.Contains(output, `"pending_count":2,`)
	})
	requireSuccess(t, brokers[0].Pause())
	waitUntil(t, "the shard has a leader other than the survivor", func() bool {
		_, err := conn.Publish(ctx, "other", nil)
		return err == nil
	})
	if exitCode, output := runCommand(t, "groups", "--admin", gateway.AdminAddress); exitCode != 1 {
		t.Errorf("groups exited with %d while the survivor is paused, expected 1: %s", exitCode, output)
	}
	requireSuccess(t, brokers[0].Resume())
	checkEvents("group after a seek", consumeGroup())

	isSafeToStop := func(broker *devcluster.Node) bool {
		exitCode, _ := runCommand(t, "safe-to-stop", broker.Name, "--admin", gateway.AdminAddress)
		return exitCode == 0
	}
	waitUntil(t, "a restarted broker is safe to stop", func() bool { return isSafeToStop(brokers[1]) })
	if isSafeToStop(brokers[0]) {
		t.Error("the survivor is safe to stop, although it has the only copy of its messages")
	}
	if exitCode, output := runCommand(t, "purge", "#", "--yes", "--admin", gateway.AdminAddress); exitCode != 0 {
		t.Fatalf("purge exited with %d: %s", exitCode, output)
	}
	waitUntil(t, "the survivor is safe to stop after the purge", func() bool { return isSafeToStop(brokers[0]) })
}

func TestReportsDoNotHideTheMessagesOfADrainingSurvivor(t *testing.T) {
	cluster, ctx := devclustertest.Start(t, devcluster.Options{Brokers: 4, Gateways: 1, Shards: 1}), newTestContext(t)
	gateway := cluster.FindNodes(devcluster.RoleEgress)[0]
	conn, err := client.Connect(ctx, []string{gateway.ClientAddress})
	requireSuccess(t, err)
	_, err = conn.JoinGroup(ctx, "rider/+", "workers")
	requireSuccess(t, err)
	_, err = conn.Publish(ctx, "rider/1", []byte("archived"))
	requireSuccess(t, err)
	waitUntil(t, "the group is listed", func() bool {
		exitCode, output := runCommand(t, "groups", "--json", "--admin", gateway.AdminAddress)
		return exitCode == 0 && strings.Contains(output, `"pending_count":1`)
	})
	var members []*devcluster.Node
	waitUntil(t, "the shard has three replicas", func() bool {
		members = slices.DeleteFunc(cluster.FindNodes(devcluster.RoleBroker), func(n *devcluster.Node) bool { return sumSeries("broker_replicas", n) == 0 })
		return len(members) == 3
	})
	recreateOnlyShard(ctx, t, conn, members)
	conn.Close()
	if exitCode, output := runCommand(t, "drain", members[0].Name, "--wait=false", "--admin", gateway.AdminAddress); exitCode != 0 {
		t.Fatalf("drain exited with %d: %s", exitCode, output)
	}
	waitUntil(t, "the survivor has no replica", func() bool { return sumSeries("broker_replicas", members[0]) == 0 })
	if exitCode, output := runCommand(t, "groups", "--admin", gateway.AdminAddress); exitCode != 1 {
		t.Errorf("groups exited with %d, expected 1 for an incomplete list: %s", exitCode, output)
	}
	waitUntil(t, "`topic` shows the surviving message", func() bool {
		_, output := runCommand(t, "topic", "rider/1", "--admin", gateway.AdminAddress)
		return strings.Contains(output, "1 messages") && strings.Contains(output, "archived")
	})
}
