package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestOnlyAnEndedProcessHasAnExitProof(t *testing.T) {
	const brokerID, gatewayID, askerID = 1, 2, 3
	// resetAndPause keeps the gateway from dialing again.
	resetAndPause := func(gateway *testNode) {
		gateway.ResetConnections(1)
		gateway.Pause()
	}
	for _, test := range []struct {
		name     string
		act      func(f fixture, gateway *testNode)
		expected bool
	}{
		{"running", func(fixture, *testNode) {}, false},
		{"killed", func(_ fixture, gateway *testNode) { gateway.Kill() }, true},
		{"paused", func(_ fixture, gateway *testNode) { gateway.Pause() }, false},
		{"powered off", func(_ fixture, gateway *testNode) { gateway.PowerOff() }, false},
		{"reset", func(_ fixture, gateway *testNode) { gateway.ResetConnections(1) }, false},
		{"reset and paused", func(_ fixture, gateway *testNode) { resetAndPause(gateway) }, false},
		{"reset and refusing links", func(_ fixture, gateway *testNode) {
			resetAndPause(gateway)
			gateway.AcceptPeer = nil
		}, false},
		{"no listener after a timeout", func(f fixture, gateway *testNode) {
			gateway.PowerOff()
			f.run(time.Minute)
			f.StartProcess(gateway.Address).Kill()
		}, false},
		{"killed after the first dials", func(f fixture, gateway *testNode) {
			resetAndPause(gateway)
			f.Schedule(time.Second, gateway.Kill)
		}, true},
		{"restarted after a power cut", func(f fixture, gateway *testNode) {
			gateway.PowerOff()
			f.run(time.Minute)
			f.startNode(gatewayID, wire.RoleEgress, 1, makeDirectory(1)).manager.config.Self.ID = askerID + 1
		}, true},
		{"another node at the address", func(f fixture, gateway *testNode) {
			gateway.PowerOff()
			f.run(time.Minute)
			self := &f.startNode(gatewayID, wire.RoleEgress, 1, makeDirectory(1)).manager.config.Self
			self.ID, self.Name = askerID+1, "other"
		}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			f.startNode(brokerID, wire.RoleBroker, 1, makeDirectory(1))
			gateway := f.startNode(gatewayID, wire.RoleEgress, 1, makeDirectory(1))
			asker := f.startNode(askerID, wire.RoleEgress, 1, makeDirectory(1))
			f.run(time.Second)
			test.act(f, gateway)
			hasExited := false
			for range 1000 {
				asker.Call(func() { hasExited = hasExited || asker.manager.HasExited(gatewayID) })
				f.run(20 * time.Millisecond)
			}
			if hasExited != test.expected {
				t.Fatalf("HasExited() = %t, expected %t", hasExited, test.expected)
			}
		})
	}
}

// rejectingNetwork refuses the dials to some addresses, as a firewall that answers with resets does.
type rejectingNetwork struct {
	stream.Network
	isRejected map[string]bool
}

func (n rejectingNetwork) DialPeer(address string, accept stream.Acceptor, fail func(error)) {
	if n.isRejected[address] {
		address = "unused"
	}
	n.Network.DialPeer(address, accept, fail)
}

type exitFixture struct {
	fixture
	brokers        []*testNode
	gateway, asker *testNode
}

func newExitFixture() *exitFixture {
	const brokerCount = 3
	f := &exitFixture{fixture: newFixture()}
	startNode := func(id int, roles wire.Roles) *testNode {
		n := f.startNode(id, roles, 1, makeDirectory(brokerCount))
		n.manager.config.Network = rejectingNetwork{n.Process, make(map[string]bool)}
		return n
	}
	for index := range brokerCount {
		f.brokers = append(f.brokers, startNode(index+1, wire.RoleBroker))
	}
	f.gateway, f.asker = startNode(brokerCount+1, wire.RoleEgress), startNode(brokerCount+2, wire.RoleEgress)
	f.run(time.Second)
	return f
}

// setRejection starts or ends the rejection of all traffic between n and each of others.
func (f *exitFixture) setRejection(isRejected bool, n *testNode, others ...*testNode) {
	for _, other := range others {
		n.manager.config.Network.(rejectingNetwork).isRejected[other.Address] = isRejected
		other.manager.config.Network.(rejectingNetwork).isRejected[n.Address] = isRejected
		if peer := n.manager.peers[other.manager.GetSelf().ID]; isRejected {
			n.Call(func() { peer.close(errUnusedSession) })
		}
	}
}

// pollForProof reports whether the asker counts the gateway as exited at any time within timeout.
func (f *exitFixture) pollForProof(timeout time.Duration) (hasExited bool) {
	for deadline := f.Now() + timeout; !hasExited && f.Now() < deadline; f.run(time.Millisecond) {
		f.asker.Call(func() { hasExited = f.asker.manager.HasExited(f.gateway.manager.GetSelf().ID) })
	}
	return hasExited
}

func TestRejectedLinksProveNoExit(t *testing.T) {
	for name, act := range map[string]func(f *exitFixture){
		"one link":          func(f *exitFixture) { f.setRejection(true, f.gateway, f.brokers[0]) },
		"all links but one": func(f *exitFixture) { f.setRejection(true, f.gateway, f.brokers[:2]...) },
		"one link of a paused gateway": func(f *exitFixture) {
			f.setRejection(true, f.gateway, f.brokers[0])
			f.run(10 * time.Millisecond)
			f.gateway.Pause()
		},
		"all links of a broker but that with the asker": func(f *exitFixture) {
			f.setRejection(true, f.gateway, f.brokers[0])
			f.setRejection(true, f.brokers[0], f.brokers[1:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newExitFixture()
			act(f)
			if f.pollForProof(20 * time.Second) {
				t.Fatal("HasExited() = true for a live gateway, expected false")
			}
		})
	}
}

func TestNewLinkWithAnyBrokerRevokesAnExitProof(t *testing.T) {
	for index := range 3 {
		f := newExitFixture()
		f.setRejection(true, f.gateway, f.brokers...)
		if !f.pollForProof(time.Second) {
			t.Fatal("HasExited() = false for a gateway that all brokers are refused by, expected true")
		}
		f.setRejection(false, f.gateway, f.brokers[index])
		if !f.RunUntil(time.Second, f.gateway.manager.HasBroker) {
			t.Fatalf("the gateway has no link with broker %d", index+1)
		}
		f.run(5 * time.Millisecond)
		if f.pollForProof(10 * time.Second) {
			t.Errorf("HasExited() = true after the gateway has linked with broker %d, expected false", index+1)
		}
	}
}

func TestExitIsProvenWithoutADeadBroker(t *testing.T) {
	for index := range 3 {
		f := newExitFixture()
		f.gateway.Kill()
		f.brokers[index].Kill()
		f.run(10 * time.Millisecond)
		if !f.pollForProof(10 * time.Millisecond) {
			t.Errorf("HasExited() = false for 10 ms without broker %d, expected true", index+1)
		}
	}
}
