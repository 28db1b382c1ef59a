package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The previous release rejects a file with more than wire.MaxStoredRuleCount rules, and a rollback loads the files.
func TestArchiveMergesRulesBeyondThePreviousLimitOnlyAfterFinalize(t *testing.T) {
	f := newFixture(t, 1, Config{}, func(f *fixture) { f.finalizedVersion = wire.MinPeerProtocolVersion })
	f.publish("trip", 100)
	f.recreateShard([]wire.NodeID{1, 2}, 1, 2, 3)
	f.publishTable()
	source, target := f.brokers[0].broker.archives[0][0], f.brokers[1].broker.archives[0][0]
	for index := range wire.MaxStoredRuleCount + 1 {
		removal := wire.Removal{Filter: fmt.Sprint("rule/", index), Reason: wire.GapExpired, EndOffset: 1}
		source.state.MergeRemoval(removal)
	}
	delete(target.completeness, 1)
	f.run(5 * time.Second)
	if count := len(target.state.ListRemovals()); count != wire.MaxStoredRuleCount {
		t.Fatalf("the archive has %d rules before finalize, expected %d", count, wire.MaxStoredRuleCount)
	}
	for _, n := range f.brokers {
		n.Call(func() { n.links.Finalize(wire.Version7) })
	}
	f.run(5 * time.Second)
	if count := len(target.state.ListRemovals()); count != wire.MaxStoredRuleCount+1 {
		t.Fatalf("the archive has %d rules after finalize, expected %d", count, wire.MaxStoredRuleCount+1)
	}
}

func TestLoadedStoppedArchiveWaitsForTheRemovalsOfLinkedSurvivors(t *testing.T) {
	f := newStoppedFixture(t)
	f.publishTable()
	source, target := f.brokers[0].broker.archives[0][0], f.brokers[1].broker.archives[0][0]
	endOffset := source.state.GetEndOffset()
	source.state.MergeRemoval(wire.Removal{Filter: "trip", Reason: wire.GapExpired, EndOffset: endOffset})
	info, _ := target.state.Lookup([]byte("trip"))
	fetch := &wire.Fetch{Topic: []byte("trip"), After: wire.Position{Epoch: info.Head.Epoch}, MaxBytes: 1 << 10}
	// The target has just been loaded. Broker 3 is down, and must not delay it.
	f.brokers[2].Kill()
	f.run(time.Second)
	target.completeness = map[wire.NodeID]uint64{2: endOffset}
	target.summariesDueAt = f.brokers[1].Clock.Now + summaryTimeout
	f.send(f.gateway, 2, fetch)
	f.expectEvents(fmt.Sprintf("fetched status=%d gap=%s after=0 count=0", wire.FetchUnavailable, wire.GapNone))
	f.run(2 * sweepPeriod)
	f.send(f.gateway, 2, fetch)
	f.expectEvents(fmt.Sprintf("fetched status=%d gap=%s after=1 count=0", wire.FetchServed, wire.GapExpired))
}
