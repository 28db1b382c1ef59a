package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestBrokersLimitsRefuseOnlyNewWideSubscriptions(t *testing.T) {
	f := newShardedFixture(t, 2)
	isAdmitted := func(request wire.SubscribeFilter) (isAdmitted bool) {
		f.RunOn(f.gateway.Process, func() {
			_, err := f.feeds.Subscribe(&checkingSink{test: t}, "", &request)
			isAdmitted = err == nil
		})
		return isAdmitted
	}
	announce := func(brokerIndex int, limit wire.WideFilterLimit) {
		f.SendFrames(f.Brokers[brokerIndex], &limit)
		f.RunFor(10 * time.Millisecond)
	}
	check := func(description string, isAdmitted, expected bool) {
		t.Helper()
		if isAdmitted != expected {
			t.Errorf("%s is admitted: %t, expected %t", description, isAdmitted, expected)
		}
	}
	makeRequest := func(pattern string) wire.SubscribeFilter {
		return wire.SubscribeFilter{Start: wire.StartNext, Filter: []byte(pattern), Partition: wire.AllShards}
	}

	announce(2, wire.WideFilterLimit{HasMaxFeeds: true})
	check("a filter whose source has room", isAdmitted(makeRequest("a/#")), true)
	announce(1, wire.WideFilterLimit{HasMaxFeeds: true})
	check("a new filter", isAdmitted(makeRequest("b/#")), false)
	check("a filter that has a feed", isAdmitted(makeRequest("a/#")), true)
	resume, narrow := makeRequest("c/#"), makeRequest("d/#")
	resume.Start = wire.StartEarliest
	resume.Cursors = wire.Spans(nil).Add(makeSpan(0, 0)).Add(wire.Span{Shard: 1, Generation: 1})
	check("a resume", isAdmitted(resume), true)
	narrow.Partition.Count = 2
	check("a filter on one shard", isAdmitted(narrow), true)
	check("a stored filter", f.feeds.AdmitStoredSubscription("e/#") == nil, true)

	announce(1, wire.WideFilterLimit{HasMaxSessions: true})
	check("a new filter after the limit", isAdmitted(makeRequest("b/#")), true)
	check("a stored filter at its limit", f.feeds.AdmitStoredSubscription("e/#") == nil, false)
	f.brokers[1].Kill()
	f.RunFor(10 * time.Millisecond)
	check("a stored filter after that broker's death", f.feeds.AdmitStoredSubscription("e/#") == nil, true)
}

func TestLostGatewaysSubscriptionsAreAdmittedAboveTheLimit(t *testing.T) {
	f := newShardedFixture(t, 2)
	f.feeds.limit.cursors.Capacity = 200
	countAdmitted := func() (count int) {
		request := wire.SubscribeFilter{Start: wire.StartNext, Filter: []byte("a/#"), Partition: wire.AllShards}
		f.RunOn(f.gateway.Process, func() {
			for range 1000 {
				if _, err := f.feeds.Subscribe(&checkingSink{test: t}, "", &request); err == nil {
					count++
				}
			}
		})
		return count
	}
	limitCount := countAdmitted()
	f.SendFrames(f.Brokers[1], &wire.WideFilterLimit{HasLostGateway: true})
	f.RunFor(10 * time.Millisecond)
	if movedCount := countAdmitted(); movedCount < limitCount || movedCount > limitCount+1 {
		t.Errorf("%d subscriptions are admitted after the loss, expected those of one gateway, %d", movedCount, limitCount)
	}
}
