package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

// heavyPrincipal is that of fillShare.
var heavyPrincipal = fairshare.NewPrincipal(nil, 1)

// newStoppedFixture stops a shard after another producer's publishes to "trip" and "state". The table has the next
// generation, and is not published yet.
func newStoppedFixture(t *testing.T) *fixture {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20}, func(f *fixture) { f.finalizedVersion = wire.Version7 })
	for _, name := range []string{"trip", "state"} {
		header := wire.PublishHeader{Counter: 1}
		f.sendPublish(wire.PublishCommand{Producer: 2, PublishHeader: header, Topic: []byte(name)})
	}
	f.fillShare()
	leader := f.brokers[f.routes[0].Leader-1]
	leader.Call(func() { leader.broker.shards[0].propose(leader.broker.self, 0, []byte{byte(wire.CommandStop)}, true) })
	f.run(time.Second)
	f.recreateShard([]wire.NodeID{1, 2, 3}, 1, 2, 3)
	f.table.Shards[0].StoppedGeneration = 1
	return f
}

func (f *fixture) openHeavyFeed(name string) {
	f.send(f.gateway, f.routes[0].Leader, &wire.OpenFeed{Topic: []byte(name), Principal: heavyPrincipal.Append(nil)})
}

func (f *fixture) lookUpHeavyRetained(name string) wire.Status {
	command := wire.RecordCommand{
		Operation: wire.RecordGetRetained, Key: []byte(name), Owner: heavyPrincipal.Append([]byte("owner/")),
	}
	f.lastCounter++
	proposal := &wire.Propose{Generation: 2, Cookie: f.lastCounter, Command: command.Append(nil)}
	f.send(f.gateway, f.routes[0].Leader, proposal)
	return f.results[f.lastCounter]
}

// exceedShare makes each broker refuse everything that would add to the memory of heavyPrincipal.
func (f *fixture) exceedShare() {
	for _, n := range f.brokers {
		ledger := &n.broker.memory.ledger
		ledger.ChargeTable(heavyPrincipal, 6<<20-ledger.Estimate(heavyPrincipal.Key))
	}
}

func TestPrincipalAtItsShareReadsTheTopicsOfAStoppedGeneration(t *testing.T) {
	f := newStoppedFixture(t)
	f.publishTable()
	f.exceedShare()
	f.openHeavyFeed("new")
	f.expectEvents("refused: " + wire.StatusSubjectQuota.String())
	if status := f.lookUpHeavyRetained("new"); status != wire.StatusSubjectQuota {
		t.Fatalf("the lookup of a new topic got %q, expected the share", status)
	}
	leader := f.brokers[f.routes[0].Leader-1].broker
	heldBytes := leader.memory.ledger.Estimate(heavyPrincipal.Key)
	if status := f.lookUpHeavyRetained("state"); status != wire.StatusAcknowledged {
		t.Errorf("the lookup of an inherited topic got %q, expected an acknowledgment", status)
	}
	f.openHeavyFeed("trip")
	f.expectEvents("opened after 0")
	if actual := leader.memory.ledger.Estimate(heavyPrincipal.Key); actual != heldBytes {
		t.Errorf("the reader holds %d bytes, expected %d, since the records are the publisher's", actual, heldBytes)
	}
}

func TestFeedIsNotRefusedBeforeItsTopicIsInherited(t *testing.T) {
	f := newStoppedFixture(t)
	// The only survivor does not answer, so the inheritance does not end.
	f.table.Shards[0].Survivors = []wire.NodeID{f.addBroker().links.GetSelf().ID}
	f.brokers[3].Pause()
	f.publishTable()
	f.exceedShare()
	if !f.brokers[f.routes[0].Leader-1].broker.shards[0].state.IsInheriting() {
		t.Fatal("IsInheriting() = false, expected true")
	}
	f.openHeavyFeed("trip")
	f.expectEvents("closed relay=")
}

func TestExhaustedBrokerCreatesNoRecordForAnInheritedTopic(t *testing.T) {
	f := newStoppedFixture(t)
	f.publishTable()
	f.exceedShare()
	f.brokers[f.routes[0].Leader-1].broker.SetForeignMemoryBytes(8<<20, 8<<20)
	f.openHeavyFeed("trip")
	f.expectEvents("refused: " + wire.StatusSubjectQuota.String())
}
