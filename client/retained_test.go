package client_test

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetainedStateContinuesLive(t *testing.T) {
	const topicCount, updateCount = 3000, 3000
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1})
	publisher, conn := connectTo(t, cluster), connectTo(t, cluster)
	published := make(map[string]int)
	update := func(index int) {
		topic := fmt.Sprintf("driver/%s%d/status", strings.Repeat("0", 30*(index%2)), index)
		published[topic]++
		check(t, publisher.PublishAsync(ctx, topic, fmt.Appendf(nil, "%0500d", published[topic]), nil, client.WithRetain()))
	}
	for index := range topicCount {
		update(index)
	}
	check(t, publisher.Flush(ctx))
	for _, payload := range []string{"online", ""} {
		_, err := publisher.Publish(ctx, "driver/removed/status", []byte(payload), client.WithRetain())
		check(t, err)
	}

	// The small buffer makes the subscription close and resume many times before the marker.
	subscription, err := conn.Subscribe(ctx, "driver/+/status", client.WithRetained(), client.WithReceiveBuffer(64<<10))
	check(t, err)
	for index := range updateCount {
		update(index * 7 % 500)
	}
	check(t, publisher.Flush(ctx))
	received, markerCount, currentCount := make(map[string]int), 0, 0
	for message, err := range subscription.ReceiveMessages(ctx) {
		if errors.Is(err, client.ErrEndOfRetained) {
			markerCount++
			if len(received) != topicCount || markerCount > 1 {
				t.Fatalf("marker %d follows %d topics, expected one after %d", markerCount, len(received), topicCount)
			}
		} else {
			check(t, err)
			value, _ := strconv.Atoi(string(message.Payload))
			if previous, found := received[message.Topic]; !message.IsRetained || found && value != previous+1 || !found && value > 2 {
				t.Fatalf("%s has value %d after %d with IsRetained=%t", message.Topic, value, previous, message.IsRetained)
			}
			received[message.Topic] = value
			if value == published[message.Topic] {
				currentCount++
			}
		}
		if markerCount == 1 && currentCount == topicCount {
			break
		}
	}

	messages, err := conn.ReadRetained(ctx, "driver/#")
	check(t, err)
	if len(messages) != topicCount {
		t.Fatalf("ReadRetained returned %d messages, expected %d", len(messages), topicCount)
	}
	for index, message := range messages {
		if value, _ := strconv.Atoi(string(message.Payload)); value != published[message.Topic] || index > 0 && message.Topic <= messages[index-1].Topic {
			t.Fatalf("message %d is of %s with value %d, expected ascending topics and %d", index, message.Topic, value, published[message.Topic])
		}
	}
}

// A caller takes the messages that come with a *GapError for the whole state.
func TestInterruptedReadOfRetainedMessagesIsNoGapError(t *testing.T) {
	m := newMockCluster("a:1")
	m.filterGap = wire.GapLost
	messages, err := m.connect(t).ReadRetained(t.Context(), "driver/#")
	if _, isGap := errors.AsType[*client.GapError](err); err == nil || isGap || len(messages) > 0 {
		t.Errorf("ReadRetained returned %d messages and %v, expected only an error that is no *GapError", len(messages), err)
	}
}
