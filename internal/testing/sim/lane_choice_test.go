package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A replica with local readers gets no batches, which costs CPU time and pays only if it saves a link.
func TestOnlyAHostWithSeveralBrokersUsesItsOwnReplicas(t *testing.T) {
	const brokerCount = 6
	for hostCount, isExpectedLocal := range map[int]bool{3: true, brokerCount: false} {
		t.Run(fmt.Sprint("hosts=", hostCount), func(t *testing.T) {
			configure := func(config *Config) {
				configureLanes(config)
				config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = hostCount, brokerCount, brokerCount, 0
			}
			testScenario(t, configure, func(s *Simulation) {
				s.addClient(s.nodes[0])
				s.runFor(time.Second)
				for _, n := range s.nodes {
					for shard := range wire.ShardID(s.config.ShardCount) {
						routes := n.engine.Routes
						isProxied := routes.GetLeader(shard).GetInfo().ID != routes.GetRoute(shard).Leader
						if isLocal := isProxied || routes.IsAnsweredLocally(shard); isLocal != isExpectedLocal {
							s.abortf("%s publishes to shard %d with isLocal=%t, expected %t", n.info.Name, shard, isLocal, isExpectedLocal)
						}
					}
				}
			})
		})
	}
}
