package sim

import (
	"testing"
	"time"
)

// An egress node that has no link to the leader gets no route, so only its source can end a stale feed.
func TestSourceCancelsAFeedThatWouldMissTheLastMessage(t *testing.T) {
	for name, disturb := range map[string]func(s *Simulation, source *node, publish func()){
		"removed": func(s *Simulation, source *node, publish func()) {
			s.catalog.setDraining(source, true)
			s.waitUntilRepaired()
			publish()
		},
		"without-leader": func(s *Simulation, source *node, publish func()) {
			s.world.Schedule(10*time.Second, s.blockTraffic(listAddresses(source), listAddresses(s.findLeader(0)), false))
			publish()
		},
		"snapshot": func(s *Simulation, source *node, publish func()) {
			s.world.Schedule(700*time.Millisecond, s.blockTraffic(listAddresses(source), listAddresses(s.findLeader(0)), false))
			publish()
		},
	} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.Network.DialTimeout = 20 * time.Millisecond }, func(s *Simulation) {
				egress, publisher := s.getGateway(0), s.addClient(s.getGateway(1))
				sub := s.addClient(egress).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
				defer s.blockTraffic(listAddresses(egress), listAddresses(s.findLeader(0)), false)()
				s.runFor(4 * time.Second)
				disturb(s, s.findFeedSource(), func() {
					s.runFor(450 * time.Millisecond)
					s.waitForCursor(sub, s.mustPublish(publisher, sub.topic), 3*time.Second)
				})
			})
		})
	}
}
