package sim

import (
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// The placement balances the second members, and the other followers get their entries in batches.
func TestSecondMemberOfEachGroupIsTheFirstCommitPoint(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		for shard, record := range s.catalog.state.Shards {
			route := s.getGateway(0).engine.Routes.GetRoute(wire.ShardID(shard))
			if route.CommitPoints[0] != record.Target[1].Node {
				s.abortf("shard %d has the commit points %v, expected %v first", shard, route.CommitPoints, record.Target[1].Node)
			}
		}
	})
}
