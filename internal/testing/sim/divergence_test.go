package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// TestPresenceTrafficSeeds takes the flags of TestSeeds, and runs a third as many seeds.
func TestPresenceTrafficSeeds(t *testing.T) {
	runSeeds(t, max(*seedCount/3, 1), func(seed uint64) Config {
		config := DrawConfig(seed)
		config.HasPresenceTraffic = true
		return config
	})
}

// diverge makes one replica of shard 0 store a message that is in no log.
func (s *Simulation) diverge(n *node) {
	s.catalog.oracle.isDivergencePermitted = true
	command := wire.PublishCommand{Producer: 1, PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("extra"), Content: []byte("extra")}
	n.engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) { state.Apply(0, command.Append(nil)) })
}

func TestDivergedReplicasAreReportedAndRebuilt(t *testing.T) {
	for name, test := range map[string]struct{ isLeaderDiverged, isUpgrading bool }{
		"follower":                     {},
		"leader":                       {isLeaderDiverged: true},
		"follower before finalization": {isUpgrading: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := NewDefaultConfig(1)
			config.ShardCount, config.BrokerCount, config.IsUpgrading = 1, 3, test.isUpgrading
			_, err := runScenario(config, nil, func(s *Simulation) {
				s.waitUntilRepaired()
				for range 20 {
					s.publishUntilAcknowledged(s.clients[0], s.topics[0])
				}
				s.runFor(time.Second)
				index := slices.IndexFunc(s.nodes, func(n *node) bool { return (n == s.findLeader(0)) == test.isLeaderDiverged })
				s.diverge(s.nodes[index])
				if _, err := s.clients[0].publishAndWait(s.topics[0], history.MinPayloadBytes); err != nil {
					s.abortf("publish: %v", err)
				}
				isReported := func() bool { return !s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state).Healthy }
				if !s.runUntil(15*time.Second, isReported) {
					s.abortf("the status is healthy 15 s after the divergence")
				}
				s.runFor(5 * time.Second)
				s.checkLiveness()
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}
