package sim

import (
	"testing"
	"time"
)

// The gateway's window for retained reads must allow for the reads in transit, which delay no publish.
func TestManyRetainedReadersOnADistantNetworkNeedFewRoundTrips(t *testing.T) {
	const readerCount, roundTrip = 100, 30 * time.Millisecond
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 3, 3, 0, 1
		config.ShardCount, config.Network.Latency = 256, roundTrip/2
	}
	testScenarioSeeds(t, 1, 1, configure, func(s *Simulation) {
		var readers []*stateClient
		for range readerCount {
			readers = append(readers, s.addStateClient(0))
		}
		s.runFor(time.Second)
		for _, reader := range readers {
			reader.subscribeToState()
		}
		s.runFor(20 * roundTrip)
		for index, reader := range readers {
			if reader.markerCount != 1 {
				s.abortf("reader %d has %d end markers after 20 round trips, expected 1", index, reader.markerCount)
			}
		}
	})
}
