package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// configureLanes gives each of three hosts two brokers and a gateway, so that each host has a replica of each shard.
func configureLanes(config *Config) {
	config.HostCount, config.BrokerCount, config.GatewayCount = 3, 6, 3
	config.ShardCount, config.TopicCount, config.ClientCount = 6, 12, 0
}

func (s *Simulation) subscribeOnEveryGateway() (subscriptions []*subscription) {
	for _, gateway := range s.selectNodes(wire.RoleEgress) {
		c := s.addClient(gateway)
		for _, topic := range s.topics {
			subscriptions = append(subscriptions, c.subscribeAndWait(subscribeRequest{topic: topic}))
		}
	}
	return subscriptions
}

// blockAllButLanes stops the traffic between hosts, except between the brokers of one lane.
func (s *Simulation) blockAllButLanes() (heal func()) {
	var heals []func()
	for index, first := range s.nodes {
		for otherIndex, second := range s.nodes[:index] {
			isLane := first.isBroker() && second.isBroker() && index/s.config.HostCount == otherIndex/s.config.HostCount
			if !isLane && first.info.Machine != second.info.Machine {
				heals = append(heals, s.blockTraffic(listAddresses(first), listAddresses(second), false))
			}
		}
	}
	return func() {
		for _, heal := range heals {
			heal()
		}
	}
}

// The other links are blocked for less than their timeouts, so no fallback can carry the messages. The time
// limit is below the 20 ms for which a replica without readers waits for its batch or its followers' reports.
func TestMessagesAndResultsCrossHostsOnlyOnTheirLane(t *testing.T) {
	for _, hasSubscribers := range []bool{true, false} {
		t.Run(fmt.Sprint("subscribers=", hasSubscribers), func(t *testing.T) {
			testScenario(t, configureLanes, func(s *Simulation) {
				var subscriptions []*subscription
				if hasSubscribers {
					subscriptions = s.subscribeOnEveryGateway()
				}
				var publishers []*client
				for _, gateway := range s.selectNodes(wire.RoleIngress) {
					publishers = append(publishers, s.addClient(gateway))
				}
				s.runFor(time.Second)
				defer s.blockAllButLanes()()
				for index, topic := range s.topics {
					for _, publisher := range publishers {
						startedAt := s.world.Now()
						position := s.mustPublish(publisher, topic)
						if latency := s.world.Now() - startedAt; latency > 5*time.Millisecond {
							s.abortf("a publish on %s took %s, expected at most 5ms", topic, latency)
						}
						for next := index; next < len(subscriptions); next += len(s.topics) {
							s.waitForCursor(subscriptions[next], position, time.Millisecond)
						}
					}
				}
			})
		})
	}
}

// Each broker is the proxy and the source of its host's gateway, as a leader, a first or a secondary follower.
func TestPauseAfterAFaultOfALaneOrAHost(t *testing.T) {
	tests := []struct {
		kind     FaultKind
		maxPause time.Duration
	}{
		{FaultKill, 100 * time.Millisecond},
		{FaultKillInRingWrite, 100 * time.Millisecond},
		{FaultKillHost, 100 * time.Millisecond},
		{FaultPause, 500 * time.Millisecond},
		{FaultPauseInRingWrite, 500 * time.Millisecond},
		// These take the whole host, so its gateway's clients have to move too.
		{FaultPowerOff, 2 * time.Second},
		{FaultIsolate, 2 * time.Second},
	}
	for _, test := range tests {
		for _, hostCount := range []int{3, 4} {
			t.Run(fmt.Sprintf("%s-%d", test.kind, hostCount), func(t *testing.T) {
				configure := func(config *Config) {
					configureLanes(config)
					config.HostCount, config.BrokerCount, config.GatewayCount, config.ClientCount = hostCount, 2*hostCount, hostCount, 4
					config.MaxPause, config.ActionInterval = test.maxPause, 40*time.Millisecond
				}
				testScenario(t, configure, func(s *Simulation) {
					s.startSteadyWorkload()
					for range 2 {
						n := chooseOne(s.random, s.selectNodes(wire.RoleBroker)...)
						s.record(history.Event{Kind: history.Fault, Detail: fmt.Sprint(test.kind, " ", n.info.Name)})
						undo := s.startFault(test.kind, n, 0)
						s.runFor(test.maxPause + time.Second)
						undo()
						s.waitUntilRepaired()
						s.runFor(3 * time.Second)
					}
				})
			})
		}
	}
}

func TestHotTopicCrossesTheNetworkOncePerHost(t *testing.T) {
	const hostCount, nodesPerHost = 7, 3
	tests := map[string]func(config *Config){
		"gateways": func(config *Config) { config.BrokerCount, config.GatewayCount = 3, hostCount*nodesPerHost-3 },
		"all roles": func(config *Config) {
			config.BrokerCount, config.CombinedCount = hostCount*nodesPerHost, hostCount*nodesPerHost
		},
	}
	for name, assignRoles := range tests {
		t.Run(name, func(t *testing.T) {
			configure := func(config *Config) {
				config.HostCount, config.GatewayCount, config.TopicCount, config.ClientCount, config.Broker.RelayFanOut = hostCount, 0, 1, 0, 3
				assignRoles(config)
			}
			testScenario(t, configure, func(s *Simulation) {
				// Host by host, so that some have several feeds before the topic becomes hot.
				var subscriptions []*subscription
				for hostIndex := range hostCount {
					for _, n := range s.nodes[hostIndex].listHostNodes() {
						if n.engine.Egress != nil {
							subscriptions = append(subscriptions, s.addClient(n).subscribeAndWait(subscribeRequest{topic: s.topics[0]}))
						}
					}
				}
				s.runFor(time.Second)
				const payloadBytes = 100_000
				initialBytes := s.world.CountBytesBetweenHosts()
				position, err := s.clients[0].publishAndWait(s.topics[0], payloadBytes)
				if err != nil {
					s.abortf("publish: %v", err)
				}
				for _, sub := range subscriptions {
					s.waitForCursor(sub, position, 100*time.Millisecond)
				}
				// One copy reaches each host but the leader's, and one more goes to the leader.
				if copyCount := (s.world.CountBytesBetweenHosts() - initialBytes) / payloadBytes; copyCount > hostCount {
					s.abortf("the message crossed the network %d times, expected at most %d", copyCount, hostCount)
				}
			})
		})
	}
}
