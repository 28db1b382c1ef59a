package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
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

func TestCatchUpFromACappedBrokerDelaysNoLiveMessage(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		gateway := s.getGateway(0)
		c := s.addClient(gateway)
		var last wire.Position
		for range 200 {
			last, _ = c.publishAndWait(s.topics[0], 3000)
		}
		source := gateway.engine.Routes.GetRoute(0).CommitPoints[0]
		index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.info.ID == source })
		undo := s.startBottleneck(s.nodes[index], bottleneck{bytesPerSecond: 2 * megabit})
		sub := c.subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartEarliest})
		s.expectLatencyThrough(failover.SlowRoundTrip, gateway)
		s.waitForCursor(sub, last, 500*time.Millisecond)
		undo()
	})
}
