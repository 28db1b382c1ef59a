package filterfeed

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func (f *fixture) subscribeMany(count int) (sinks []*checkingSink) {
	for range count {
		sinks = append(sinks, f.subscribeAfter(f.head, noLimit))
	}
	return sinks
}

func (f *fixture) waitUntilAllCaughtUp(sinks []*checkingSink) {
	f.test.Helper()
	for _, sink := range sinks {
		f.waitUntilCaughtUp(10*time.Second, sink)
		sink.expectEvents()
	}
}

func TestLargeFanOutRunsInStepsAndNeedsNoScan(t *testing.T) {
	const messageCount = 10
	f := newFixture(t)
	sinks := f.subscribeMany(500)
	f.RunOn(f.brokers[1].Process, func() {
		for range messageCount {
			f.head++
			f.brokers[1].feedPeer.Send(makeMessage(f.brokers[1].feedID, f.head))
		}
	})
	f.WaitUntil(time.Second, "a delivery", func() bool { return f.feeds.GetStatistics().DeliveryCount > 0 })
	if count := f.feeds.GetStatistics().DeliveryCount; count > 100*messageCount {
		t.Fatalf("%d deliveries in one iteration, expected at most %d", count, 100*messageCount)
	}
	f.publish(messageCount)
	f.waitUntilAllCaughtUp(sinks)
	if count := f.feeds.GetStatistics().ScanCount; count != 0 {
		t.Fatalf("%d scans, expected none", count)
	}
}

func TestSweepSurvivesChangesOfTheSubscriptions(t *testing.T) {
	f := newFixture(t)
	sinks := f.subscribeMany(1000)
	f.grantCredit(sinks[0], 1)
	f.publish(3)
	if !f.feeds.shards[0].narrowFeeds[0].sweeper.hasWork() {
		t.Fatal("the sweep has ended, expected it to be in progress")
	}
	// The feed becomes small enough for inline delivery, which must not overtake the sweep.
	f.RunOn(f.gateway.Process, func() {
		for _, sink := range sinks[10:] {
			sink.subscription.Close()
		}
	})
	f.publish(3)
	sinks = append(sinks[:10], f.subscribeAfter(1, noLimit))
	f.grantCredit(sinks[0], noLimit)
	f.waitUntilAllCaughtUp(sinks)
}

func TestFramesBeyondTheBatchLimitAreScanned(t *testing.T) {
	f := newFixture(t)
	f.Conditions.WindowBytes = 4 * maxBatchBytes
	f.Conditions.Jitter = 0
	sinks := f.subscribeMany(stream.MaxInlineFanOut + 1)
	f.publish(uint64(maxBatchBytes/len(makeMessage(0, 1).Append(nil)) + 30))
	f.waitUntilAllCaughtUp(sinks)
	if count := f.feeds.GetStatistics().ScanCount; count == 0 {
		t.Fatal("no scan, expected the batch to overflow")
	}
}

func TestSubscriptionsTakeTurnsAtABroker(t *testing.T) {
	f := newFixture(t)
	f.head = 5000
	var sinks []*checkingSink
	for range 400 {
		sinks = append(sinks, f.subscribeAfter(0, 0))
	}
	f.RunOn(f.gateway.Process, func() {
		for _, sink := range sinks {
			sink.credit = noLimit
			sink.subscription.Resume()
		}
	})
	f.WaitUntil(time.Second, "progress of one subscription", func() bool { return sinks[0].cursor >= 50 })
	if index := slices.IndexFunc(sinks, func(sink *checkingSink) bool { return sink.cursor < 30 }); index >= 0 {
		t.Fatalf("subscription %d is at message %d while the first is at 50, expected at least 30", index, sinks[index].cursor)
	}
}
