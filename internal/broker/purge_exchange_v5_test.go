package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestLaggingReplicaServesNoPurgedMessageBeforeTheRecreation(t *testing.T) {
	f := newMissedPurgeFixture(t, withVersion(wire.MinPeerProtocolVersion))
	f.table.Shards[0].Fenced = true
	f.publishTable()
	f.setIsolated(3, false)
	f.run(3 * time.Second)
	f.checkPurgeOnBroker3()
	f.recreateShard([]wire.NodeID{3}, 3)
	f.publishTable()
	f.checkPurgeOnBroker3()
}

func TestReplicaLearnsOfAPurgeThatFollowsItsRequest(t *testing.T) {
	f := newFixture(t, 1, Config{}, withVersion(wire.MinPeerProtocolVersion))
	f.publish("old", 10)
	f.publish("kept", 10)
	fenced := f.table.Shards[0]
	fenced.Fenced = true
	f.brokers[2].Call(func() { f.brokers[2].broker.applyRecord(0, &fenced) })
	f.run(time.Second)
	f.purgeTopic("old")
	f.checkPurgeOnBroker3()
}
