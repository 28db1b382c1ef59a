package sim

import (
	"errors"
	"testing"
	"time"
)

// A first attempt is held up while the client's retry is acknowledged through another gateway. It
// arrives once the shard no longer knows that retry.
func TestLateCopyIsNotAppendedAgain(t *testing.T) {
	holders := map[string]func(s *Simulation, c *client, gateway *node) (release func()){
		"paused-gateway": func(_ *Simulation, _ *client, gateway *node) func() {
			gateway.process.Pause()
			return gateway.process.Resume
		},
		"stalled-network": func(s *Simulation, c *client, gateway *node) func() {
			return s.blockTraffic([]string{c.process.Address}, listAddresses(gateway), false)
		},
	}
	events := map[string]func(s *Simulation){
		"producer-expiry": func(s *Simulation) { s.runFor(4 * time.Minute) },
		"generation-reset": func(s *Simulation) {
			for _, n := range s.listMembers()[:2] {
				n.crash(false)
				n.start()
			}
			s.waitUntilRepaired()
		},
	}
	// The gateway keeps the silent connection of a client with a phone's keepalive.
	configure := func(config *Config) { config.Keepalive, config.BrokerCount = 10*time.Minute, 3 }
	for holderName, holdCopy := range holders {
		for eventName, forgetRetry := range events {
			t.Run(holderName+"-"+eventName, func(t *testing.T) {
				testScenario(t, configure, func(s *Simulation) {
					c, gateway := s.addClient(s.getGateway(0), s.getGateway(1)), s.getGateway(0)
					s.mustPublish(c, s.topics[0])
					connection := c.core.GetConnections()[0]
					if connection.Address != gateway.info.Address {
						gateway = s.getGateway(1)
					}
					release := holdCopy(s, c, gateway)
					s.world.Schedule(100*time.Millisecond, func() {
						c.process.Call(func() { connection.HandleClose(c.process.Clock.Now, errors.New("the network changed")) })
					})
					s.mustPublish(c, s.topics[0])
					forgetRetry(s)
					release()
					s.runFor(5 * time.Second)
				})
			})
		}
	}
}
