package egress

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestCacheServesNoRemovedMessageAfterItsLease(t *testing.T) {
	for _, otherCount := range []int{0, hotSubscriptionCount} {
		f := newFixture(t, 1)
		for range otherCount {
			f.subscribe(f.nodes[0], wire.StartNext, 0)
		}
		blocked := f.subscribe(f.nodes[0], wire.StartNext, 0)
		f.waitUntilCaughtUp(time.Second, blocked)
		f.grantCredit(blocked, 0)
		f.publish("a", 5)
		f.expiredCount = 5
		f.RunFor(wire.CacheLease)

		earliest, latest := f.subscribe(f.nodes[0], wire.StartEarliest, 0), f.subscribe(f.nodes[0], wire.StartLatest, 0)
		resumed := f.subscribe(f.nodes[0], wire.StartAfter, 2)
		f.grantCredit(blocked, -1)
		f.waitUntilCaughtUp(time.Second, earliest, latest, resumed, blocked)
		earliest.expectEvents("confirmed 5")
		latest.expectEvents("confirmed 5")
		resumed.expectEvents("confirmed 2", "expired until 5")
		blocked.expectEvents("confirmed 0", "expired until 5")
	}
}

func TestPageOfABlockedSinkIsNotServedAfterItsLease(t *testing.T) {
	f := newFixture(t, 1)
	f.publish("a", 5)
	sink := f.subscribe(f.nodes[0], wire.StartAfter, 0)
	f.grantCredit(sink, 1)
	f.RunFor(100 * time.Millisecond)
	f.expiredCount = 5
	f.RunFor(wire.CacheLease)
	f.grantCredit(sink, -1)
	f.waitUntilCaughtUp(time.Second, sink)
	sink.expectEvents("confirmed 0", "expired until 5")
}

func TestOneFetchRenewsTheLeaseOfAHotTopic(t *testing.T) {
	f := newFixture(t, 1)
	for range hotSubscriptionCount {
		f.subscribe(f.nodes[0], wire.StartNext, 0)
	}
	f.RunFor(100 * time.Millisecond)
	f.publish("a", 1000)
	f.RunFor(10 * wire.CacheLease)
	for after := range uint64(20) {
		f.waitUntilCaughtUp(40*time.Millisecond, f.subscribe(f.nodes[0], wire.StartAfter, 40*after))
	}
	if count := f.nodes[0].GetStatistics().FetchCount; count != 1 {
		t.Fatalf("FetchCount = %d, expected 1", count)
	}
}

func TestCachesShareTheirLimitWithoutDisplacingEachOther(t *testing.T) {
	live, pages, content := newCache(time.Minute), newCache(time.Minute), make([]byte, 10_000)
	live.sibling, pages.sibling = &pages, &live
	fill := func(c *cache) {
		for range 2 * maxCacheBytes / len(content) {
			if c.store(content, 0); live.byteCount+pages.byteCount > maxCacheBytes {
				t.Fatalf("the caches have %d and %d bytes, expected at most %d", live.byteCount, pages.byteCount, maxCacheBytes)
			}
		}
	}
	address := live.store(content, 0)
	if fill(&pages); !live.contains(address) || pages.byteCount < maxCacheBytes-cacheChunkBytes {
		t.Fatalf("the caches have %d and %d bytes, expected the live chunk to stay", live.byteCount, pages.byteCount)
	}
	if fill(&live); min(live.byteCount, pages.byteCount) < maxCacheBytes/2-2*cacheChunkBytes {
		t.Fatalf("the caches have %d and %d bytes, expected half of the limit each", live.byteCount, pages.byteCount)
	}
}
