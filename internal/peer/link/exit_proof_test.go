package link

import (
	"testing"
	"time"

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
				asker.Call(func() { hasExited = hasExited || asker.manager.HasExited(gatewayID, brokerID) })
				f.run(20 * time.Millisecond)
			}
			if hasExited != test.expected {
				t.Fatalf("HasExited() = %t, expected %t", hasExited, test.expected)
			}
		})
	}
}
