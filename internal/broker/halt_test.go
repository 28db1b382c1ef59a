package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// panickingSession panics when it is to send a message.
type panickingSession struct{ link.Session }

func (s panickingSession) Buffer(sizeHint int) []byte {
	if sizeHint > 0 {
		invariant.Panicf("injected fault")
	}
	return s.Session.Buffer(sizeHint)
}

func TestPanicInApplyHaltsOnlyItsShard(t *testing.T) {
	if invariant.IsEnabled {
		t.Skip("the invariants build lets the panic end the process")
	}
	const shardCount, faultyTopic, otherTopic = 16, "trip", "driver"
	faultyShard := wire.HashToShard([]byte(faultyTopic), shardCount)
	f := newFixture(t, shardCount, Config{})
	f.publish(faultyTopic, 10)
	// The next message panics on every replica.
	for _, n := range f.brokers {
		s := n.broker.shards[faultyShard]
		info, _ := s.state.Lookup([]byte(faultyTopic))
		n.broker.addFeed(s.addTopic(info.Slot), feed{peer: panickingSession{n.links.GetPeer(f.gateway.links.GetSelf().ID)}})
	}
	proposal := f.makeProposal(faultyTopic, []byte("x"))
	f.send(f.gateway, f.routes[faultyShard].Leader, proposal)
	f.run(5 * time.Second)

	if status, found := f.results[proposal.Cookie]; found {
		t.Errorf("the publish has the result %q, expected none", status)
	}
	fencedCount := 0
	for _, n := range f.brokers {
		for _, replica := range n.broker.BuildReport().Replicas {
			if replica.Fenced && replica.Shard == faultyShard {
				fencedCount++
			} else if replica.Fenced || replica.Shard == faultyShard && replica.Leader != 0 {
				t.Errorf("replica = %+v, expected only shard %d to stop", replica, faultyShard)
			}
		}
	}
	if fencedCount < 2 {
		t.Errorf("%d replicas report the fence, expected a majority", fencedCount)
	}
	if status := f.publish(otherTopic, 10); status != wire.StatusAcknowledged {
		t.Errorf("a publish to another shard is %q, expected %q", status, wire.StatusAcknowledged)
	}
}
