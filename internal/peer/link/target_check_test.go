package link

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// resolvingNetwork dials records[address] in place of address, if it has such a record.
type resolvingNetwork struct {
	stream.Network
	records map[string]string
}

func (n resolvingNetwork) DialPeer(address string, accept stream.Acceptor, fail func(error)) {
	if record, exists := n.records[address]; exists {
		address = record
	}
	n.Network.DialPeer(address, accept, fail)
}

func (f fixture) startResolvingNode(self wire.NodeInfo, directory wire.Directory, seeds []string, records map[string]string) *testNode {
	n := &testNode{Process: f.StartProcess(self.Address)}
	n.manager = New(Config{
		Self: self, ClusterID: 1, Directory: directory, Seeds: seeds, Clock: &n.Clock,
		Network: resolvingNetwork{n.Process, records}, Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	n.manager.Observe(n)
	n.Machine, n.AcceptPeer = n.manager, n.manager.Accept
	return n
}

func TestBrokerIsLinkedOnceItsNameIsUpToDate(t *testing.T) {
	for name, staleRecord := range map[string]string{"another broker": "node-2", "a gateway": "node-9", "the dialer": "node-1"} {
		t.Run("the previous IP address belongs to "+name, func(t *testing.T) {
			f, records := newFixture(), map[string]string{"node-3": staleRecord}
			dialer := f.startResolvingNode(describeNode(1, wire.RoleBroker), makeDirectory(3), nil, records)
			f.startNode(2, wire.RoleBroker, 1, makeDirectory(3))
			f.run(time.Second)
			f.startNode(9, wire.RoleIngress, 1, makeDirectory(3))
			f.startNode(3, wire.RoleBroker, 1, makeDirectory(3))
			f.run(2 * time.Second)
			dialer.events = nil
			f.run(10 * time.Second)
			// The repeated dials must not replace the session with the node that they reach.
			dialer.expectEvents(t)
			if dialer.manager.GetPeer(2) == nil || dialer.manager.GetPeer(9) == nil {
				t.Fatal("the dialer has lost its link to another node")
			}
			clear(records)
			f.run(time.Second)
			dialer.expectEvents(t, "up 3")
		})
	}
}

func TestSeedNameStandsForAnyBroker(t *testing.T) {
	f := newFixture()
	first := f.startNode(1, wire.RoleBroker, 1, makeDirectory(2))
	f.startNode(2, wire.RoleBroker, 1, makeDirectory(2))
	gateway := f.startResolvingNode(describeNode(9, wire.RoleIngress), wire.Directory{}, []string{"brokers"}, map[string]string{"brokers": "node-1"})
	f.run(10 * time.Second)
	gateway.expectEvents(t, "up 1", "up 2")
	first.ResetConnections(1)
	f.run(10 * time.Second)
	gateway.expectEvents(t, "down 1", "up 1")
}
