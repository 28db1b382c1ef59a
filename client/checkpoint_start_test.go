package client_test

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestFirstCursorOfACheckpointIsItsStart(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 8}))
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	publishNumbers(t, conn, 1, 4)
	// receiveOne returns a subscription whose cursor covers one message, and its first cursor.
	receiveOne := func(option client.SubscribeOption, expected string) (*client.Subscription, client.Cursor) {
		t.Helper()
		subscription := mustSubscribe(t, conn, "a/#", option)
		start := subscription.Cursor()
		for message, err := range subscription.ReceiveMessages(ctx) {
			if string(message.Payload) != expected {
				t.Errorf("received %q with error %v, expected %q", message.Payload, err, expected)
			}
			subscription.Close()
		}
		return subscription, start
	}
	checkpoint := client.WithCheckpoint("name")
	first, _ := receiveOne(checkpoint, "1")
	check(t, first.SaveCheckpoint(ctx))
	second, start := receiveOne(checkpoint, "2")
	receiveOne(client.WithCursor(start), "2")
	// A cursor lacks the shards that have been unavailable since the subscribe.
	for _, cursor := range []client.Cursor{start, client.EncodeCursor("a/#", nil)} {
		check(t, second.SaveCheckpoint(ctx))
		check(t, second.SaveCheckpointAt(ctx, cursor))
		receiveOne(checkpoint, "2")
	}
}

func TestSaveOfTheFirstCursorKeepsTheNoticeOfANewCheckpoint(t *testing.T) {
	t.Parallel()
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 1, Retention: 5 * time.Second}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*clusterTimeout)
	defer cancel()
	// receiveFirst passes one message, saves the first cursor, and reports whether the notice came, as it does once a message has expired.
	receiveFirst := func(name string) (isNotice bool) {
		subscription := mustSubscribe(t, conn, "a/#", client.WithCheckpoint(name), client.WithCheckpointInterval(0))
		start := subscription.Cursor()
		publishNumbers(t, conn, 1, 1)
		for _, err := range subscription.ReceiveMessages(ctx) {
			if gap, isGap := errors.AsType[*client.GapError](err); isGap {
				isNotice = isNotice || gap.Reason == client.GapNoCheckpoint
				continue
			}
			check(t, err)
			subscription.Close()
		}
		check(t, subscription.SaveCheckpointAt(ctx, start))
		return isNotice
	}
	index := 0
	for ; !receiveFirst(strconv.Itoa(index)); index++ {
		time.Sleep(500 * time.Millisecond)
	}
	if !receiveFirst(strconv.Itoa(index)) {
		t.Error("the next subscription got no notice, expected GapNoCheckpoint again")
	}
}
