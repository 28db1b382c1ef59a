package sim

import (
	"fmt"
	"testing"
	"time"
)

// A host's delayed output includes TCP's acknowledgments, so its peers soon stop sending. Only a reset reaches it then.
func TestDelayOfAllOutputAndAcknowledgmentsOfOneHost(t *testing.T) {
	// The last node has all roles, with trunks for an odd seed, or is a gateway on a host of its own.
	configure := func(config *Config) {
		if config.Seed%3 == 0 {
			configureSlowBroker(config)
		} else {
			configureHealthHosts(3 + int(config.Seed/2%2))(config)
		}
	}
	for _, delayMillis := range []int{800, 1000, 1150, 1400} {
		delay := time.Duration(delayMillis) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				// An idle client would time out earlier.
				for _, c := range s.clients[1:] {
					c.subscribeAndWait(subscribeRequest{topic: s.topics[0]})
				}
				s.startPeriodicPublishes()
				s.runFor(s.world.DrawDuration(time.Second))
				undo := s.startOnHost(s.nodes[len(s.nodes)-1], func(n *node) func() {
					undo := s.startBottleneck(n, bottleneck{delay: delay, includesClients: true})
					n.process.Output.WindowPacketCount = 4
					return undo
				})
				s.runFor(5 * time.Second)
				undo()
			})
		})
	}
}
