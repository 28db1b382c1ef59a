package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// newMissedPurgeFixture has one message on each of the topics "old" and "kept". All but broker 3 have purged the first.
func newMissedPurgeFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, Config{})
	f.publish("old", 10)
	f.publish("kept", 10)
	f.run(time.Second)
	f.setIsolated(3, true)
	f.run(2 * time.Second)
	f.brokers[0].Call(func() {
		f.brokers[0].broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("old")}, func(wire.Status, wire.PurgeResult) {})
	})
	f.run(time.Second)
	if f.isMessageServed(1, "old") {
		t.Fatal("the replica that has applied the purge serves its message")
	}
	return f
}

// setIsolated blocks or unblocks the traffic between a broker and the other brokers.
func (f *fixture) setIsolated(node int, isIsolated bool) {
	update, own := f.world.Unblock, f.brokers[node-1].links.GetSelf().Address
	if isIsolated {
		update = f.world.Block
	}
	for _, n := range f.brokers {
		if other := n.links.GetSelf().Address; other != own {
			update(own, other)
			update(other, own)
		}
	}
}

func (f *fixture) isMessageServed(node wire.NodeID, topic string) bool {
	f.events = nil
	f.send(f.gateway, node, &wire.Fetch{After: wire.Position{Epoch: wire.MakeEpoch(1, 1)}, MaxBytes: 1000, Topic: []byte(topic)})
	return slices.ContainsFunc(f.events, func(event string) bool { return strings.HasSuffix(event, "count=1") })
}

func (f *fixture) checkPurgeOnBroker3() {
	f.t.Helper()
	scan := f.brokers[2].broker.scanShard(&wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte("old/#")}, nil)
	if isFetched := f.isMessageServed(3, "old"); isFetched || len(scan.Messages) > 0 {
		f.t.Fatalf("the purged message is served: isFetched=%t, and a scan has %d bytes", isFetched, len(scan.Messages))
	}
	if !f.isMessageServed(3, "kept") {
		f.t.Fatal("the message that the purge does not match is not served")
	}
}

func TestLaggingReplicaServesNoPurgedMessageBeforeTheRecreation(t *testing.T) {
	f := newMissedPurgeFixture(t)
	f.table.Shards[0].Fenced = true
	f.publishTable()
	f.setIsolated(3, false)
	f.run(3 * time.Second)
	f.checkPurgeOnBroker3()
	f.recreateShard([]wire.NodeID{3}, 3)
	f.publishTable()
	f.checkPurgeOnBroker3()
}

func TestIsolatedReplicaServesNoPurgedMessage(t *testing.T) {
	f := newMissedPurgeFixture(t)
	knownbug.Expect(t, "YCO-3b", f.isMessageServed(3, "old"), "the isolated replica serves the purged message")
	f.setIsolated(3, false)
	f.run(3 * time.Second)
	f.checkPurgeOnBroker3()
}

func TestReplicaLearnsOfAPurgeThatFollowsItsRequest(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("old", 10)
	f.publish("kept", 10)
	fenced := f.table.Shards[0]
	fenced.Fenced = true
	f.brokers[2].Call(func() { f.brokers[2].broker.applyRecord(0, &fenced) })
	f.run(time.Second)
	f.brokers[0].Call(func() {
		f.brokers[0].broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("old")}, func(wire.Status, wire.PurgeResult) {})
	})
	f.run(time.Second)
	f.checkPurgeOnBroker3()
}
