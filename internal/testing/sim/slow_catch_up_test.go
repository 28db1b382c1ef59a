package sim

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// Each answer delays its replica's heartbeats for a second, so that each replica in turn looks slow. The
// subscribers that end every scenario read from the earliest message, and must not abandon every request.
func TestLargestMessageIsFetchedOverASlowNetwork(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount = 3 }, func(s *Simulation) {
		if _, err := s.clients[0].publishAndWait(s.topics[0], wire.MaxPayloadBytes); err != nil {
			s.abortf("publish: %v", err)
		}
		s.waitUntilRepaired()
		s.world.Conditions.BytesPerSecond = 1 << 20
	})
}
