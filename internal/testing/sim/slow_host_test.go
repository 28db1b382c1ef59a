package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/health"
)

// The request to move, the reset and the answer to each new dial are delayed too.
func TestDelayOfAllOutputOfOneHost(t *testing.T) {
	// The last node has all roles, or is a gateway on a host of its own.
	configure := func(config *Config) {
		if config.Seed%3 == 0 {
			configureSlowBroker(config)
		} else {
			configureHealthHosts(3 + int(config.Seed/2%2))(config)
		}
	}
	for _, delayMillis := range []int{300, 600, 900, 1100, 2000} {
		delay := time.Duration(delayMillis) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startPeriodicPublishes()
				s.runFor(s.world.DrawDuration(time.Second))
				delayed := s.nodes[len(s.nodes)-1]
				undo := s.startOnHost(delayed, func(n *node) func() {
					return s.startBottleneck(n, bottleneck{delay: delay, includesClients: true})
				})
				s.runFor(3 * time.Second)
				for range 30 {
					for _, n := range delayed.listHostNodes() {
						if n.engine.Health.GetStatus().State == health.Healthy {
							s.abortf("%s is healthy, expected it to be degraded or isolated", n.info.Name)
						}
					}
					s.runFor(100 * time.Millisecond)
				}
				undo()
			})
		})
	}
}
