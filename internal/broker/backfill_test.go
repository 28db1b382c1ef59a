package broker

import (
	"bytes"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// addMemberWithoutBackfill adds broker 4 to the shard, at its memory limit, where it starts no backfill.
func (f *fixture) addMemberWithoutBackfill() *testNode {
	added := f.addBroker()
	added.broker.config.MemoryLimitBytes = 1
	f.table.Shards[0].Members = makeMembers(1, 2, 3, 4)
	f.publishTable()
	return added
}

func TestBackfillAsksAgainAfterTheMembersChange(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	added := f.addMemberWithoutBackfill()
	task := &backfillTask{shard: added.broker.shards[0], endOffset: added.broker.shards[0].state.GetEndOffset()}
	added.Call(func() { added.broker.advanceTask(task, task.findMissingRange()) })
	f.run(time.Second)
	// Members 1 and 2 answered before they had copied the range from member 3, which has left since.
	task.lacking = []wire.NodeID{1, 2}
	f.table.Shards[0].Members = makeMembers(1, 2, 4)
	f.publishTable()
	added.Call(func() { added.broker.advanceTask(task, task.findMissingRange()) })
	f.run(time.Second)
	if task.source == nil || added.broker.GetStatistics().MissingBytes == 0 {
		t.Fatal("the range was abandoned, expected another request")
	}
}

func TestBackfillWaitsForItsOwnExpiryOfARangeThatExpiredOnTheSources(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 10)
	added := f.addMemberWithoutBackfill()
	applyExpiry := func(n *testNode) {
		n.Call(func() { n.broker.shards[0].state.Apply(2*f.cluster.Retention, []byte{byte(wire.CommandTick)}) })
	}
	for _, source := range f.brokers[:3] {
		applyExpiry(source)
	}
	added.broker.config.MemoryLimitBytes = f.brokers[0].broker.config.MemoryLimitBytes
	if f.run(time.Second); added.broker.GetStatistics().MissingBytes == 0 {
		t.Fatal("the range was abandoned as lost, expected a wait")
	}
	applyExpiry(added)
	if f.run(time.Second); added.broker.shards[0].isBackfilling {
		t.Fatal("the backfill continues after the range has expired")
	}
}

// The source is one purge ahead of every request, as it is if retention rules advance more often than once per round trip.
func TestBackfillHoldsAReplyUntilItHasAppliedTheSourcesPurge(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 1000)
	added := f.addMemberWithoutBackfill()
	purge := func(nodes ...*testNode) {
		for _, n := range nodes {
			n.Call(func() { n.broker.shards[0].state.Apply(0, (&wire.PurgeCommand{Filter: []byte("other")}).Append(nil)) })
		}
	}
	purge(f.brokers[:3]...)
	added.broker.config.MemoryLimitBytes = f.brokers[0].broker.config.MemoryLimitBytes
	if f.run(time.Second); added.broker.GetStatistics().MissingBytes == 0 {
		t.Fatal("the replica has stored a range from after a purge that it has not applied")
	}
	purge(f.brokers...)
	if f.run(time.Second); added.broker.GetStatistics().MissingBytes > 0 {
		t.Fatal("the range is still missing, expected the held reply to be stored")
	}
}

func TestReplicaReportsMessagesThatNoMemberHas(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.publish("trip", 1000)
	added := f.addMemberWithoutBackfill()
	f.table.Shards[0].Members = makeMembers(4)
	f.publishTable()
	added.broker.config.MemoryLimitBytes = f.brokers[0].broker.config.MemoryLimitBytes
	f.run(time.Second)
	if replica := added.broker.BuildReport().Replicas[0]; !replica.HasLostMessages {
		t.Fatalf("replica = %+v, expected HasLostMessages", replica)
	}
}

// The member has received purged messages from a source that had yet to erase them, and lacks the memory for the rest.
func TestBackfillErasesRemovedMessagesWhenMemoryIsShort(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 64 << 20})
	for range 100 {
		f.send(f.gateway, f.routes[0].Leader, f.makeProposal("runaway", bytes.Repeat([]byte{1}, 100_000)))
	}
	source := &f.brokers[0].broker.shards[0].state
	unerased, _ := source.AppendRaw(nil, 0, int(source.GetEndOffset()))
	f.purgeTopic("runaway")
	f.publish("trip", 1000)
	added := f.addMemberWithoutBackfill()
	added.Call(func() {
		added.broker.shards[0].state.WriteRaw(0, unerased, 0, 0)
		added.broker.config.MemoryLimitBytes = added.broker.getMemoryBytes()
	})
	if f.run(2 * time.Second); added.broker.GetStatistics().MissingBytes > 0 {
		t.Fatalf("%d bytes are missing, expected the erasure to make room", added.broker.GetStatistics().MissingBytes)
	}
}
