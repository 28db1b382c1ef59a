package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

// Publishes wait in a broker's queue behind the reads of retained messages.
func TestRetainedReadsKeepTheBrokersQueueShort(t *testing.T) {
	const shardCount = 256
	for _, test := range []struct {
		name                            string
		subscriptionCount, skippedCount int
		readsPerMillisecond             int
		maxQueueLength                  int
	}{
		{"cheap pages", 50, 0, 50, 600},
		{"expensive pages", 10, 1000, 5, 100},
		{"one read each exceeds the slot timeout", 100, 1000, 1, 400},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newShardedFixture(t, shardCount)
			answers := f.handleProposals(func() wire.Result {
				return wire.Result{
					Position: wire.ShardCursor{Generation: routetest.Generation}.ConvertToPosition(),
					Status:   wire.StatusAcknowledged,
					Value:    (&wire.RetainedList{SkippedCount: uint16(test.skippedCount)}).Append(nil),
				}
			})
			var subscriptions []*Subscription
			f.RunOn(f.gateway.Process, func() {
				for range test.subscriptionCount {
					request := wire.SubscribeFilter{Start: wire.StartRetained, Filter: []byte("#"), Partition: wire.AllShards}
					subscription, err := f.feeds.Subscribe(&checkingSink{test: t}, "", &request)
					if err != nil {
						t.Fatal(err)
					}
					subscriptions = append(subscriptions, subscription)
				}
			})
			// The first reads are sent before the cost of a page is known, so only the second half counts.
			const readCount = 2000
			longestQueueLength := 0
			for step := range readCount / test.readsPerMillisecond {
				f.RunFor(time.Millisecond)
				if step*test.readsPerMillisecond > readCount/2 {
					longestQueueLength = max(longestQueueLength, answers.Len())
				}
				f.brokers[0].Call(func() {
					for range min(answers.Len(), test.readsPerMillisecond) {
						answers.Pop()()
					}
				})
			}
			if longestQueueLength < test.subscriptionCount/2 || longestQueueLength > test.maxQueueLength {
				t.Errorf("up to %d reads have waited, expected %d to %d",
					longestQueueLength, test.subscriptionCount/2, test.maxQueueLength)
			}
			f.RunOn(f.gateway.Process, func() {
				for _, subscription := range subscriptions {
					subscription.Close()
				}
			})
			f.RunFor(2 * time.Second)
			if f.feeds.wideReaderCount != 0 {
				t.Errorf("wideReaderCount = %d after closing all subscriptions, expected 0", f.feeds.wideReaderCount)
			}
		})
	}
}
