package client_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestLatestOnlyStateHasCurrentValuesAndNoLiveMessageBeforeTheMarker(t *testing.T) {
	const topicCount, changeCount = 400, 3
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 4}))
	retainAll := func() {
		for index := range topicCount {
			check(t, conn.PublishAsync(t.Context(), fmt.Sprint("car/", index), make([]byte, 32<<10), nil, client.WithRetain()))
		}
		check(t, conn.Flush(t.Context()))
	}
	retainAll()
	// The state exceeds the receive buffer, so most pages are read after the changes.
	subscription, err := conn.Subscribe(t.Context(), "car/+", client.WithRetained(), client.WithLatestOnly())
	check(t, err)
	for range changeCount {
		retainAll()
	}
	ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
	defer cancel()
	sequences, messageCount, currentCount, hasEnded := map[string]uint64{}, 0, 0, false
	for message, err := range subscription.ReceiveMessages(ctx) {
		if errors.Is(err, client.ErrEndOfRetained) {
			// The topic at which a page has ended continues with its successors.
			if hasEnded = true; len(sequences) != topicCount || messageCount > topicCount+topicCount/4 {
				t.Fatalf("%d messages of %d topics precede the marker, expected about one of each of %d",
					messageCount, len(sequences), topicCount)
			}
		} else if check(t, err); message.Position.Sequence <= sequences[message.Topic] {
			t.Fatalf("sequence %d of topic %q follows %d", message.Position.Sequence, message.Topic, sequences[message.Topic])
		} else if sequences[message.Topic] = message.Position.Sequence; message.Position.Sequence == changeCount+1 {
			currentCount++
		}
		if messageCount++; hasEnded && currentCount == topicCount {
			return
		}
	}
}
