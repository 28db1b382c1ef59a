package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestHandlerWithABacklogPublishesEveryResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 1400
		cluster := newMockCluster("a:1")
		for range messageCount {
			cluster.contents = append(cluster.contents, (&wire.Content{Payload: []byte("request")}).Append(nil))
		}
		conn := cluster.connect(t)
		var acknowledgedCount atomic.Int32
		mustSubscribe(t, conn, "job", client.WithResumeAfter(client.Position{Epoch: mockEpoch}), client.WithHandler(func(message client.Message, _ error) {
			if string(message.Payload) == "request" {
				time.Sleep(20 * time.Millisecond)
				_ = conn.PublishAsync(t.Context(), "result", nil, nil)
			} else {
				acknowledgedCount.Add(1)
			}
		}))
		time.Sleep(time.Minute)
		err := conn.Flush(t.Context())
		knownbug.Expect(t, "ZGR-10", errors.Is(err, client.ErrRefused), "%d of %d results were published: %v", acknowledgedCount.Load(), messageCount, err)
		if !errors.Is(err, client.ErrRefused) {
			check(t, err)
		}
	})
}
