package broker

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestLaggingReplicaServesNoPurgedMessageBeforeTheRecreation(t *testing.T) {
	f := newFixture(t, 1, Config{})
	advanced, lagging := f.brokers[0], f.brokers[2]
	f.publish("old", 10)
	f.run(time.Second)
	f.table.Shards[0].Fenced = true
	lagging.Call(func() { lagging.broker.applyRecord(0, &f.table.Shards[0]) })
	advanced.Call(func() {
		advanced.broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("old")}, func(wire.Status, wire.PurgeResult) {})
	})
	f.run(time.Second)
	f.publishTable()
	isServedBy := func(node wire.NodeID) bool {
		f.events = nil
		f.send(f.gateway, node, &wire.Fetch{After: wire.Position{Epoch: wire.MakeEpoch(1, 1)}, MaxBytes: 1000, Topic: []byte("old")})
		return slices.ContainsFunc(f.events, func(event string) bool { return strings.HasSuffix(event, "count=1") })
	}
	if isServedBy(1) {
		t.Fatal("the replica that has applied the purge serves its message")
	}
	knownbug.Expect(t, "YCO-3", isServedBy(3), "the lagging replica serves the purged message")
}
