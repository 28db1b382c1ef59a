package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

const noLimit = -1

func TestFeedSurvivesItsSource(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"killed": func(f *fixture) { f.brokers[1].Kill() },
		"paused and bypassed": func(f *fixture) {
			f.brokers[1].Pause()
			f.AnnounceRoutes(1, 3)
		},
		"closes the feed and refuses the next": func(f *fixture) {
			f.brokers[1].refusesFeeds = true
			f.RunOn(f.brokers[1].Process, f.brokers[1].closeFeed)
		},
		"skips a message": func(f *fixture) { f.head++ },
		"lost the leader, which the gateway cannot reach either": func(f *fixture) {
			f.brokers[1].hasNoLeader = true
			f.brokers[0].Kill()
			f.RunFor(10 * time.Millisecond)
			f.SendFrames(f.Brokers[2], &wire.ProxyRoute{Route: wire.Route{Generation: routetest.Generation, Term: 1, Leader: 1, Replicas: []wire.NodeID{1, 2, 3}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			sink := f.subscribeAfter(0, noLimit)
			fail(f)
			f.publish(1)
			f.waitUntilCaughtUp(50*time.Millisecond, sink)
			sink.expectEvents()
		})
	}
}

func TestFeedReturnsToTheFirstCommitPointAfterARefusal(t *testing.T) {
	f := newFixture(t)
	leader, commitPoint := f.brokers[0], f.brokers[1]
	commitPoint.refusesFeeds = true
	sink := f.subscribeAfter(0, noLimit)
	commitPoint.refusesFeeds = false
	f.subscribeAfter(0, noLimit)
	if leader.feedPeer == nil || commitPoint.openCount != 1 {
		t.Fatalf("the commit point was asked %d times, expected once and a feed on the leader", commitPoint.openCount)
	}
	f.RunFor(reader.SettleDelay)
	if leader.feedPeer != nil || commitPoint.feedPeer == nil {
		t.Fatalf("the feed is not only on the commit point after %s", reader.SettleDelay)
	}
	f.publish(3)
	f.waitUntilCaughtUp(time.Millisecond, sink)
}

func TestManyFeedsStayOnAWorkingSourceUntilTheRoutesHaveSettled(t *testing.T) {
	f := newFixture(t)
	sink, previous, better := f.subscribeAfter(0, noLimit), f.brokers[1], f.brokers[2]
	f.feeds.cursorCount += minKeepingCursorCount
	f.AnnounceRoutes(1, 3, 2)
	f.RunFor(rebalanceInterval / 2)
	f.publish(1)
	f.waitUntilCaughtUp(time.Millisecond, sink)
	if previous.feedPeer == nil || better.openCount != 0 {
		t.Fatalf("the better source was asked %d times, expected the feed to stay", better.openCount)
	}
	f.RunFor(rebalanceInterval)
	if previous.feedPeer != nil || better.feedPeer == nil {
		t.Fatalf("the feed is not only on the better source after %s", rebalanceInterval)
	}
}

func TestRefusedFeedIsRetriedWithBackoffAndEndsWithItsSubscription(t *testing.T) {
	f := newFixture(t)
	for _, b := range f.brokers {
		b.refusesFeeds = true
	}
	sink := f.subscribeAfter(0, noLimit)
	f.RunFor(10 * time.Second)
	if count := f.brokers[0].openCount + f.brokers[1].openCount + f.brokers[2].openCount; count > 100 {
		t.Fatalf("%d attempts in 10s, expected at most 100", count)
	}
	f.brokers[2].refusesFeeds = false
	f.publish(5)
	f.waitUntilCaughtUp(time.Second, sink)
	f.RunOn(f.gateway.Process, sink.subscription.Close)
	f.RunFor(2 * reader.SettleDelay)
	if f.brokers[2].feedPeer != nil || len(f.feeds.feedsByID)+f.feeds.cursorCount != 0 || f.feeds.shards[0].settleAt != 0 {
		t.Fatalf("%d feeds and %d cursors remain, expected none", len(f.feeds.feedsByID), f.feeds.cursorCount)
	}
}
