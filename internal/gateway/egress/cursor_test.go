package egress

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestStart(t *testing.T) {
	for _, test := range []struct {
		name                      string
		head, expiredCount, after uint64
		start                     wire.Start
		expected                  []string
	}{
		{name: "next", head: 500, start: wire.StartNext, expected: []string{"confirmed 500"}},
		{name: "after", head: 500, start: wire.StartAfter, after: 3, expected: []string{"confirmed 3"}},
		{name: "after the head", head: 500, expiredCount: 500, start: wire.StartAfter, after: 500, expected: []string{"confirmed 500"}},
		{name: "after an expired message", head: 500, expiredCount: 9, start: wire.StartAfter, after: 3, expected: []string{"confirmed 3", "expired until 9"}},
		{name: "earliest", head: 500, expiredCount: 9, start: wire.StartEarliest, expected: []string{"confirmed 9"}},
		{name: "earliest of none", start: wire.StartEarliest, expected: []string{"confirmed 0"}},
		{name: "latest", head: 500, start: wire.StartLatest, expected: []string{"confirmed 499"}},
		{name: "latest of none", start: wire.StartLatest, expected: []string{"confirmed 0"}},
		{name: "latest has expired", head: 500, expiredCount: 500, start: wire.StartLatest, expected: []string{"confirmed 500"}},
		{name: "beyond the head", head: 5, start: wire.StartAfter, after: 6, expected: []string{
			fmt.Sprintf(`position %s is after the last message of topic "a"`, makePosition(6)),
		}},
	} {
		for _, earlierCount := range []int{0, 1, hotSubscriptionCount} {
			t.Run(fmt.Sprintf("%s beside %d subscriptions", test.name, earlierCount), func(t *testing.T) {
				f := newFixture(t, 1)
				f.heads["a"], f.expiredCount = test.head, test.expiredCount
				for range earlierCount {
					f.waitUntilCaughtUp(time.Second, f.subscribe(f.nodes[0], wire.StartNext, 0))
				}
				sink := f.subscribe(f.nodes[0], test.start, test.after)
				f.waitUntilCaughtUp(time.Second, sink)
				f.publish("a", 3)
				f.waitUntilCaughtUp(time.Second, sink)
				sink.expectEvents(test.expected...)
			})
		}
	}
}

func TestMalformedSubscribeIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	sink := f.subscribe(f.nodes[0], wire.StartNext, 0)
	for _, request := range []wire.Subscribe{{ID: 0}, {ID: 1, Start: 9}, {ID: 1, Start: wire.StartAfter}} {
		if request.Topic = []byte("a"); f.nodes[0].Subscribe(&sink.Subscriber, &request) == nil {
			t.Errorf("Subscribe(%+v) = nil, expected an error", request)
		}
	}
}

func TestCursorAheadOfALaggingSource(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"], f.brokers[1].lagCount = 10, 4
	sink := f.subscribe(f.nodes[0], wire.StartAfter, 8)
	f.waitUntilCaughtUp(time.Second, sink)
	f.publish("a", 6)
	f.WaitUntil(time.Second, "the source's messages past the cursor", func() bool { return sink.cursors[0] == 12 })
	sink.expectEvents("confirmed 8")
}

func TestLossIsReportedAfterEveryReplicaHasAnswered(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"] = 100
	f.brokers[0].missingCount, f.brokers[1].missingCount, f.brokers[2].missingCount = 40, 60, 20
	f.brokers[2].Pause()
	sink := f.subscribe(f.nodes[0], wire.StartAfter, 5)
	f.RunFor(20 * time.Second)
	sink.expectEvents("confirmed 5")
	f.brokers[2].Resume()
	f.waitUntilCaughtUp(5*time.Second, sink)
	sink.expectEvents("confirmed 5", "lost until 20")
}

func TestDeadReplicaIsNotAwaitedForever(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"], f.brokers[0].missingCount, f.brokers[1].missingCount = 100, 40, 60
	f.brokers[2].Kill()
	sink := f.subscribe(f.nodes[0], wire.StartAfter, 5)
	f.waitUntilCaughtUp(reader.UnreachableTimeout+5*time.Second, sink)
	sink.expectEvents("confirmed 5", "lost until 40")
}

func TestSurvivorServesALeaderlessShard(t *testing.T) {
	f := newFixture(t, 1)
	connected := f.subscribe(f.nodes[0], wire.StartNext, 0)
	f.waitUntilCaughtUp(time.Second, connected)
	f.brokers[0].Kill()
	f.brokers[1].Kill()
	f.heads["a"], f.brokers[2].refusesFeeds = 300, true
	shard := f.nodes[0].Routes.FindShard([]byte("a"))
	f.SendFrames(f.Brokers[2], &wire.Route{Shard: shard, Generation: routetest.Generation, Term: 9, Replicas: []wire.NodeID{1, 2, 3}})
	f.waitUntilCaughtUp(2*time.Second, connected, f.subscribe(f.nodes[0], wire.StartAfter, 7), f.subscribe(f.nodes[0], wire.StartEarliest, 0))
	f.RunFor(time.Second)
	fetchCount := f.brokers[2].fetchCount
	if f.RunFor(time.Minute); f.brokers[2].fetchCount != fetchCount || f.brokers[2].openCount > 50 {
		t.Fatalf("%d further fetches and %d opens in a minute, expected none and at most 50", f.brokers[2].fetchCount-fetchCount, f.brokers[2].openCount)
	}
}

func TestSlowSinkLosesNothingAndDelaysNobody(t *testing.T) {
	f := newFixture(t, 1)
	slow, fast := f.subscribe(f.nodes[0], wire.StartNext, 0), f.subscribe(f.nodes[0], wire.StartNext, 0)
	f.waitUntilCaughtUp(time.Second, slow, fast)
	slow.credit = 10
	f.publish("a", 2*maxRecentCount)
	f.waitUntilCaughtUp(100*time.Millisecond, fast)
	for slow.cursors[0] < f.heads["a"] {
		f.grantCredit(slow, 1000)
		f.publish("a", 100)
		f.RunFor(50 * time.Millisecond)
	}
	if statistics := f.nodes[0].GetStatistics(); statistics.FetchCount == 0 || statistics.LaggingCount != 0 {
		t.Fatalf("statistics = %+v, expected fetches and no lagging subscription", statistics)
	}
}

func TestResumingSubscriptionsShareFetches(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"] = 50
	var sinks []*checkingSink
	for index := range 1000 {
		sinks = append(sinks, f.subscribe(f.nodes[0], wire.StartAfter, uint64(index%5)))
	}
	f.waitUntilCaughtUp(time.Second, sinks...)
	if count := f.brokers[1].fetchCount; count > hotSubscriptionCount+5 {
		t.Fatalf("%d fetches, expected at most one for each of the 5 cursors once the topic is hot", count)
	}
}

func TestFullSinkStopsItsFetches(t *testing.T) {
	f := newFixture(t, 1)
	sink := f.newSink(f.nodes[0])
	sink.credit = 0
	for id := range uint32(1000) {
		topic := fmt.Sprint("topic/", id)
		f.heads[topic] = 256
		f.addSubscription(sink, id, topic, wire.StartAfter, 0)
	}
	if f.RunFor(time.Second); f.brokers[1].fetchCount > maxSubscriberFetchBytes/maxPageBytes {
		t.Fatalf("%d fetches, expected at most %d", f.brokers[1].fetchCount, maxSubscriberFetchBytes/maxPageBytes)
	}
	f.grantCredit(sink, -1)
	f.waitUntilCaughtUp(time.Second, sink)
}

func TestCatchUpOnADistantNetwork(t *testing.T) {
	f := newFixture(t, 1)
	f.Conditions.Latency = 50 * time.Millisecond
	var sinks []*checkingSink
	for index := range 500 {
		if index%125 == 0 {
			sinks = append(sinks, f.newSink(f.nodes[0]))
		}
		topic := fmt.Sprint("t", index)
		f.heads[topic] = 60
		f.addSubscription(sinks[len(sinks)-1], uint32(index), topic, wire.StartAfter, 0)
	}
	f.waitUntilCaughtUp(time.Second/2, sinks...)
}

func TestCacheIsBounded(t *testing.T) {
	c := newCache(time.Minute)
	c.sibling = new(cache)
	first := c.store([]byte("first"), 0)
	for size := 1; size <= 200; size++ {
		content := make([]byte, size*5000)
		if loaded, _ := c.load(c.store(content, 0)); len(loaded) != len(content) || c.byteCount > maxCacheBytes {
			t.Fatalf("loaded %d of %d bytes from a cache of %d bytes", len(loaded), len(content), c.byteCount)
		}
	}
	if c.contains(first) {
		t.Fatal("the first message is still cached, expected its eviction")
	}
	if c.expire(time.Minute); c.byteCount != 0 {
		t.Fatalf("%d bytes after the retention window, expected 0", c.byteCount)
	}
}
