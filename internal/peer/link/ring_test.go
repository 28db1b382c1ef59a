package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Most of node 1's sessions are rings, which would hide the congestion if they were sampled.
func TestRingsAreNeitherMeasuredNorPaced(t *testing.T) {
	const brokerCount, localCount = 20, 16
	f, directory := newFixture(), makeDirectory(brokerCount)
	var nodes []*testNode
	for id := 1; id <= brokerCount; id++ {
		nodes = append(nodes, f.startNode(id, wire.RoleBroker, 1, directory))
		if id <= localCount {
			f.SetHost(nodes[id-1].Address, "host")
		}
	}
	f.Conditions.Jitter = 40 * time.Millisecond
	f.run(time.Minute)
	m := nodes[0].manager
	if expected := (brokerCount - localCount) * maxFlushIntervalPerLink; m.pacer.interval < expected/2 || m.pacer.interval > expected {
		t.Errorf("flush interval = %s, expected nearly %s", m.pacer.interval, expected)
	}
	for id := wire.NodeID(1); id <= brokerCount; id++ {
		peer := m.peers[id]
		if isPaced := peer.queue == &peer.paced; peer.IsLocal() != (id <= localCount) || isPaced == peer.IsLocal() {
			t.Errorf("session with node %d: IsLocal=%t, isPaced=%t", id, peer.IsLocal(), isPaced)
		}
	}
}
