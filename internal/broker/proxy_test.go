package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A previous leader's input queue holds proposals that their gateways have already repeated.
func TestFollowerForwardsOnlyForAGatewayThatHasItsOffer(t *testing.T) {
	f := newFixture(t, 1, Config{})
	leader := f.routes[0].Leader
	follower := leader%3 + 1
	expectStatus := func(expected wire.Status) {
		proposal := f.makeProposal("trip", make([]byte, 10))
		f.send(f.gateway, follower, proposal)
		f.run(time.Second)
		if status, found := f.results[proposal.Cookie]; !found || status != expected {
			t.Fatalf("status = %q (found: %t), expected %q", status, found, expected)
		}
	}
	expectStatus(wire.StatusNotLeader)
	f.send(f.gateway, follower, &wire.UnlinkedBrokers{Nodes: []wire.NodeID{leader}})
	expectStatus(wire.StatusAcknowledged)
}
