package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// TestPauseAfterOneFault holds a fault on each node in turn, on a network with a round trip of 0.3 ms.
func TestPauseAfterOneFault(t *testing.T) {
	const gatewayRoles = wire.RoleIngress | wire.RoleEgress
	tests := []struct {
		kind     FaultKind
		roles    wire.Roles
		maxPause time.Duration
	}{
		{FaultKill, wire.RoleBroker, 100 * time.Millisecond},
		{FaultKill, gatewayRoles, 100 * time.Millisecond},
		{FaultPowerOff, wire.RoleBroker, 500 * time.Millisecond},
		{FaultPause, wire.RoleBroker, 500 * time.Millisecond},
		{FaultIsolate, wire.RoleBroker, 500 * time.Millisecond},
		{FaultIsolateOneWay, wire.RoleBroker, 500 * time.Millisecond},
		{FaultPause, gatewayRoles, 2 * time.Second},
		{FaultIsolate, gatewayRoles, 2 * time.Second},
		{FaultIsolateOneWay, gatewayRoles, 2 * time.Second},
	}
	for _, test := range tests {
		for _, replicaCount := range []int{3, 5} {
			nodeKind := map[wire.Roles]string{wire.RoleBroker: "broker", gatewayRoles: "gateway"}[test.roles]
			t.Run(fmt.Sprintf("%s-%s-%d", test.kind, nodeKind, replicaCount), func(t *testing.T) {
				configure := func(config *Config) {
					config.ReplicaCount, config.BrokerCount, config.ShardCount = replicaCount, replicaCount+1, 3
					config.MaxPause, config.ActionInterval = test.maxPause, 40*time.Millisecond
				}
				testScenario(t, configure, func(s *Simulation) {
					s.startSteadyWorkload()
					for _, n := range s.selectNodes(test.roles) {
						s.record(history.Event{Kind: history.Fault, Detail: fmt.Sprint(test.kind, " ", n.info.Name)})
						undo := s.startFault(test.kind, n, 0)
						s.runFor(test.maxPause + time.Second)
						undo()
						s.waitUntilRepaired()
						s.runFor(time.Second)
					}
				})
			})
		}
	}
}

// A few shards in a hundred are hit by the second kill at a bad moment of their first election.
func TestPauseAfterTwoKillsInQuickSuccession(t *testing.T) {
	configure := func(config *Config) {
		config.ReplicaCount, config.BrokerCount, config.ShardCount, config.TopicCount = 5, 6, 64, 128
		config.MaxPause, config.Network.Jitter = 250*time.Millisecond, 3*time.Millisecond
	}
	testScenario(t, configure, func(s *Simulation) {
		publishOnEachTopic := func(period time.Duration) {
			for _, topic := range s.topics {
				s.world.Schedule(s.world.DrawDuration(period), func() { s.clients[1].publish(topic, 100, nil) })
			}
		}
		for _, topic := range s.topics {
			s.clients[0].subscribe(subscribeRequest{topic: topic})
		}
		s.runFor(time.Second)
		publishOnEachTopic(60 * time.Millisecond)
		s.runFor(20 * time.Millisecond)
		for _, index := range s.random.Perm(s.config.BrokerCount)[:2] {
			s.nodes[index].crash(false)
			s.runFor(s.world.DrawDuration(25 * time.Millisecond))
		}
		publishOnEachTopic(50 * time.Millisecond)
		s.runFor(time.Second)
		s.restartRequiredNodes()
	})
}
