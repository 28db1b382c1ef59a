package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

var largeSeedCount = flag.Uint64("large-seeds", scaleDown[uint64](14), "number of seeds of TestSeedsOfALargeCluster")

// Above 16 brokers, most sessions between brokers are idle, and so are those of the gateways without a client.
func TestSeedsOfALargeCluster(t *testing.T) {
	runSeeds(t, *largeSeedCount, func(seed uint64) Config {
		config := DrawConfig(seed)
		if !slices.Contains([]uint64{0, 1, 15}, seed%16) { // Those seeds have shapes of their own.
			config.BrokerCount, config.GatewayCount = 18, config.GatewayCount+3
			config.HostCount *= 2
		}
		return config
	})
}

// The second gateway has not yet received the new routes, and has not noticed the loss of the zone.
func TestClientsOfALostZoneMoveToAnIdleGateway(t *testing.T) {
	for name, hostCount := range map[string]int{"sockets": 0, "trunks": 12} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *Config) {
				config.BrokerCount, config.GatewayCount, config.HostCount, config.ZoneCount = 18, 2, hostCount, 3
				config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 18, 36, 0, failover.MaxPause
				config.TrunkCount = 1
			}
			testScenario(t, configure, func(s *Simulation) {
				first, second := s.getGateway(0), s.getGateway(1)
				c := s.addClient(first, second)
				heal := s.blockTraffic([]string{c.process.Address}, listAddresses(second), false)
				for _, topic := range s.topics {
					c.subscribeAndWait(subscribeRequest{topic: topic})
				}
				s.workload.isRunning = true
				s.publishEvenly([]*client{c}, 100*time.Millisecond, 100)
				heal()
				s.runFor(time.Second + s.world.DrawDuration(failover.IdleHeartbeatPeriod))
				if !second.engine.Links.IsIdle() {
					s.abortf("%s is not idle", second.info.Name)
				}
				var undos []func()
				for _, n := range s.nodes {
					if n.info.Zone == first.info.Zone {
						n.process.Pause()
						undos = append(undos, n.process.Resume)
					}
				}
				s.runFor(2 * failover.MaxPause)
				for _, undo := range undos {
					undo()
				}
			})
		})
	}
}
