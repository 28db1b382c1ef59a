package filterfeed

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/gateway/reader"
)

func TestFullSinkLosesNothingAndDelaysNobody(t *testing.T) {
	f := newFixture(t)
	full, other := f.subscribeAfter(0, 3), f.subscribeAfter(0, noLimit)
	f.publish(100)
	f.waitUntilCaughtUp(time.Millisecond, other)
	f.RunFor(time.Second)
	if count := f.feeds.GetStatistics().ScanCount; full.cursor != 3 || count != 0 {
		t.Fatalf("the full sink is at %d after %d scans, expected 3 and none", full.cursor, count)
	}
	f.grantCredit(full, noLimit)
	f.waitUntilCaughtUp(50*time.Millisecond, full)
	full.expectEvents()
}

func TestSmallestLossIsReportedAfterEveryReplicaHasAnswered(t *testing.T) {
	f := newFixture(t)
	f.head = 100
	f.brokers[0].missingCount, f.brokers[1].missingCount, f.brokers[2].missingCount = 40, 60, 20
	f.brokers[2].Pause()
	sink := f.subscribeAfter(5, noLimit)
	f.RunFor(20 * time.Second)
	sink.expectEvents()
	f.brokers[2].Resume()
	f.waitUntilCaughtUp(5*time.Second, sink)
	sink.expectEvents("lost until 20")
}

// The gateway cannot tell this from its own isolation, after which its links return one by one.
func TestOutageOfAllLinksDoesNotCountAgainstTheLastReplica(t *testing.T) {
	for _, outage := range []time.Duration{reader.UnreachableTimeout - time.Second, 2 * reader.UnreachableTimeout} {
		f := newFixture(t)
		f.head = 100
		f.brokers[0].missingCount, f.brokers[1].missingCount, f.brokers[2].missingCount = 40, 60, 20
		for _, broker := range f.brokers {
			broker.Pause()
		}
		sink := f.subscribeAfter(5, noLimit)
		f.RunFor(outage)
		f.brokers[0].Resume()
		f.brokers[1].Resume()
		f.RunFor(20 * time.Second)
		f.brokers[2].Resume()
		f.waitUntilCaughtUp(5*time.Second, sink)
		sink.expectEvents("lost until 20")
	}
}

func TestDeadReplicaIsNotAwaitedForever(t *testing.T) {
	f := newFixture(t)
	f.head, f.brokers[0].missingCount, f.brokers[1].missingCount = 100, 40, 60
	f.brokers[2].Kill()
	sink := f.subscribeAfter(5, noLimit)
	f.RunFor(reader.UnreachableTimeout - time.Second)
	sink.expectEvents()
	f.waitUntilCaughtUp(5*time.Second, sink)
	sink.expectEvents("lost until 40")
}

func TestScanLeavesASilentReplicaBeforeItsLinkTimesOut(t *testing.T) {
	f := newFixture(t)
	f.head = 100
	sink := f.subscribeAfter(0, 0)
	f.brokers[1].Pause()
	f.grantCredit(sink, noLimit)
	f.waitUntilCaughtUp(failover.GatewayLinkTimeout*9/10, sink)
	if f.gateway.Links.GetPeer(2) == nil {
		t.Fatal("the silent replica's link has ended, expected the scan to move before that")
	}
	sink.expectEvents()
}
