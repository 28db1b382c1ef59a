package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// publishRange returns once the numbers from first to last are acknowledged.
func publishRange(t *testing.T, conn *client.Conn, topic string, first, last int) {
	t.Helper()
	for number := first; number <= last; number++ {
		check(t, conn.PublishAsync(t.Context(), topic, []byte(strconv.Itoa(number)), nil))
	}
	check(t, conn.Flush(t.Context()))
}

// pullPayloads returns a function that continues the subscription's loop, and so acknowledges the previous message.
func pullPayloads(t *testing.T, subscription *client.Subscription) (pull func() string) {
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	next, stop := iter.Pull2(subscription.ReceiveMessages(ctx))
	t.Cleanup(func() { cancel(); stop() })
	return func() string {
		message, err, _ := next()
		if err != nil && !errors.Is(err, client.ErrEndOfRetained) {
			t.Fatal(err)
		}
		return string(message.Payload)
	}
}

func TestLatestOnlySkipsWhatASlowLoopWouldQueue(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}))
	for index, format := range []string{"trip/%d/location", "trip/%d/#"} {
		topic := fmt.Sprintf("trip/%d/location", index)
		publishRange(t, conn, topic, 1, 100)
		subscription, err := conn.Subscribe(t.Context(), fmt.Sprintf(format, index), client.WithLatestOnly())
		check(t, err)
		// An ordinary subscription of the same connection shows when the gateway has had the messages.
		witness, err := conn.Subscribe(t.Context(), fmt.Sprintf(format, index))
		check(t, err)
		pull, pullWitness := pullPayloads(t, subscription), pullPayloads(t, witness)
		first := pull()
		publishRange(t, conn, topic, 101, 200)
		for number := 101; number <= 200; number++ {
			if payload := pullWitness(); payload != strconv.Itoa(number) {
				t.Fatalf("the ordinary subscription got %q, expected %d", payload, number)
			}
		}
		if second := pull(); first != "100" || second != "200" {
			t.Errorf("the latest-only subscription to %q got %s and %s, expected 100 and 200", format, first, second)
		}
	}
}

func TestLatestOnlyFollowsTheRetainedMessages(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}))
	_, err := conn.Publish(t.Context(), "price/1", []byte("retained"), client.WithRetain())
	check(t, err)
	subscription, err := conn.Subscribe(t.Context(), "price/+", client.WithRetained(), client.WithLatestOnly())
	check(t, err)
	pull := pullPayloads(t, subscription)
	if first, marker := pull(), pull(); first != "retained" || marker != "" {
		t.Fatalf("the subscription starts with %q and %q, expected the retained message and the end marker", first, marker)
	}
	publishRange(t, conn, "price/1", 1, 1000)
	for count := 1; pull() != "1000"; count++ {
		if count == 999 {
			t.Fatal("the subscription has skipped none of 1000 messages")
		}
	}
}

func TestLatestOnlyRefusesOptionsThatNeedEveryMessage(t *testing.T) {
	for expected, option := range map[string]client.SubscribeOption{
		"a checkpoint never skips":  client.WithCheckpoint("name"),
		"and not with the earliest": client.WithEarliest(),
		"cannot start after":        client.WithResumeAfter(client.Position{Epoch: 1}),
	} {
		err := client.ValidateSubscribeOptions("trip/+", client.WithLatestOnly(), option)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}
