package egress

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFetchLeavesASilentReplicaBeforeItsLinkTimesOut(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"] = 100
	f.waitUntilCaughtUp(time.Second, f.subscribe(f.nodes[0], wire.StartNext, 0))
	f.RunFor(2 * time.Second)
	f.brokers[1].Pause()
	sink := f.subscribe(f.nodes[0], wire.StartAfter, 5)
	f.waitUntilCaughtUp(failover.GatewayLinkTimeout*9/10, sink)
	if f.nodes[0].Links.GetPeer(2) == nil {
		t.Fatal("the silent replica's link has ended, expected the fetch to move before that")
	}
	sink.expectEvents("confirmed 5")
}

func TestLossIsReportedAlthoughEachPageMakesItsReplicaLookSlow(t *testing.T) {
	f := newFixture(t, 1)
	f.heads["a"] = 12
	for _, broker := range f.brokers {
		broker.missingCount, broker.pageDelay = 10, 690*time.Millisecond
	}
	f.RunFor(2 * time.Second)
	f.waitUntilCaughtUp(6*time.Second, f.subscribe(f.nodes[0], wire.StartAfter, 5))
}
