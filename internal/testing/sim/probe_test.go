package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const phoneKeepalive = 30 * time.Second

func usePhoneKeepalive(config *Config) { config.Keepalive = phoneKeepalive }

// addPhone returns a client that is connected to one of all gateways, and that gateway.
func (s *Simulation) addPhone() (*client, *node) {
	gateways := s.selectNodes(wire.RoleEgress)
	phone := s.newClient(gateways...)
	s.mustPublish(phone, s.topics[0])
	for _, gateway := range gateways {
		if gateway.info.Address == phone.core.GetConnections()[0].Address {
			return phone, gateway
		}
	}
	panic("the phone is connected to no gateway")
}

func (s *Simulation) expectSameConnection(phone *client, scenario func()) {
	connection := phone.core.GetConnections()[0]
	scenario()
	if connections := phone.core.GetConnections(); len(connections) != 1 || connections[0] != connection {
		s.abortf("the phone has %d connections and has closed %d, expected only its first one", len(connections), phone.sockets.closedCount)
	}
}

func TestPhoneWithARequestLeavesASilentGateway(t *testing.T) {
	for _, kind := range []FaultKind{FaultPause, FaultPowerOff} {
		for _, isPublish := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s-publish=%t", kind, isPublish), func(t *testing.T) {
				testScenario(t, usePhoneKeepalive, func(s *Simulation) {
					phone, gateway := s.addPhone()
					undo, isAnswered := s.startFault(kind, gateway, 0), false
					if isPublish {
						phone.publish(s.topics[0], 100, func(_ wire.Position, err error) { isAnswered = err == nil })
					} else {
						phone.subscribe(subscribeRequest{topic: s.topics[0], onConfirmed: func() { isAnswered = true }})
					}
					if timeout := 1500 * time.Millisecond; !s.runUntil(timeout, func() bool { return isAnswered }) {
						s.abortf("the request has no answer after %s", timeout)
					}
					undo()
				})
			})
		}
	}
}

func TestPhoneKeepsItsGatewayWhileItsShardHasNoLeader(t *testing.T) {
	configure := func(config *Config) { config.Keepalive, config.BrokerCount = phoneKeepalive, 7 }
	testScenario(t, configure, func(s *Simulation) {
		phone, _ := s.addPhone()
		dialCount, paused := phone.sockets.dialCount, s.listMembers()[:2]
		s.expectSameConnection(phone, func() {
			for _, n := range paused {
				n.process.Pause()
			}
			for range 4 {
				phone.publish(s.topics[0], 100, nil)
				s.runFor(2 * time.Second)
			}
			for _, n := range paused {
				n.process.Resume()
			}
		})
		if phone.sockets.dialCount != dialCount {
			s.abortf("the phone dialed %d times, expected no dial", phone.sockets.dialCount-dialCount)
		}
	})
}

func TestPhoneRarelyDialsWhileItsOwnLinkStalls(t *testing.T) {
	const stallCount, maxDialCount = 10, 2
	testScenario(t, usePhoneKeepalive, func(s *Simulation) {
		phone, _ := s.addPhone()
		dialCount, closedCount := phone.sockets.dialCount, phone.sockets.closedCount
		for range stallCount {
			s.world.Schedule(2*time.Second, s.blockTraffic([]string{phone.process.Address}, listAddresses(s.selectNodes(wire.RoleEgress)...), false))
			s.mustPublish(phone, s.topics[0])
			s.runFor(time.Second)
		}
		if count := phone.sockets.dialCount - dialCount; count > maxDialCount {
			s.abortf("%d stalls caused %d dials, expected at most %d", stallCount, count, maxDialCount)
		}
		if count := phone.sockets.closedCount - closedCount; count > 0 {
			s.abortf("%d stalls closed %d connections, expected none", stallCount, count)
		}
	})
}
