package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// configureOnePublisher leaves the clients to startOnePublisher.
func configureOnePublisher(config *Config) {
	configureSlowBroker(config)
	config.GatewayCount, config.ClientCount = 3, 0
}

// startOnePublisher publishes about 5 Mbit/s through the first gateway, to subscribers on every gateway.
func (s *Simulation) startOnePublisher() {
	const period, payloadBytes = 125 * time.Millisecond, 3000
	for index, topic := range s.topics {
		s.addClient(s.getGateway(index % s.config.GatewayCount)).subscribeAndWait(subscribeRequest{topic: topic})
	}
	s.workload.isRunning = true
	s.publishEvenly([]*client{s.addClient(s.getGateway(0))}, period, payloadBytes)
}

// With a queue for each connection, only the heaviest links of a capped broker are slow. Its other peers find it fast.
func TestFairlySharedCapOnOneBroker(t *testing.T) {
	capLeadersInTurn := func(megabitCount int, isInput bool) func(s *Simulation) {
		return func(s *Simulation) {
			s.startOnePublisher()
			for range 3 {
				b := bottleneck{isFair: true, isInput: isInput, bytesPerSecond: megabitCount * megabit}
				undo := s.startBottleneck(s.findLeader(0), b)
				s.runFor(6 * time.Second)
				undo()
				s.runFor(3 * time.Second)
			}
		}
	}
	for _, megabitCount := range []int{1, 2, 3} {
		for _, isInput := range []bool{false, true} {
			t.Run(fmt.Sprintf("%dmbit-input=%t", megabitCount, isInput), func(t *testing.T) {
				testScenario(t, configureOnePublisher, capLeadersInTurn(megabitCount, isInput))
			})
		}
	}
	// With three brokers, a cap begins while the backlog of the previous one still drains.
	for _, seed := range []uint64{20, 32, 144, 396, 604} {
		t.Run(fmt.Sprintf("overlapping-caps-seed-%d", seed), func(t *testing.T) {
			testScenarioSeeds(t, seed, seed, configureOnePublisher, capLeadersInTurn(1, true))
		})
	}
}

func TestOneSlowLinkBetweenAGatewayAndALeaderIsBypassed(t *testing.T) {
	for name, b := range map[string]bottleneck{
		"ramp": {delay: 3 * time.Second, isRamp: true},
		"cap":  {bytesPerSecond: megabit / 8},
	} {
		for _, b.isInput = range []bool{false, true} {
			b := b
			t.Run(fmt.Sprintf("%s-input=%t", name, b.isInput), func(t *testing.T) {
				testScenario(t, configureOnePublisher, func(s *Simulation) {
					// With every feed on the gateway, the link exceeds the cap in both directions.
					subscriber := s.addClient(s.getGateway(0))
					for _, topic := range s.topics {
						subscriber.subscribeAndWait(subscribeRequest{topic: topic})
					}
					s.startOnePublisher()
					initialCount, b := s.countElections(), b
					b.peerAddress = s.getGateway(0).info.Address
					undo := s.startBottleneck(s.findLeader(0), b)
					s.runFor(8 * time.Second)
					s.expectLatencyThrough(failover.SlowRoundTrip, s.getGateway(0))
					if count := s.countElections() - initialCount; count > 0 {
						s.abortf("%d elections took place, expected none", count)
					}
					undo()
				})
			})
		}
	}
}

// The broker has the gateway's handshake, and the gateway still waits for the broker's.
func TestResultsBypassASessionWhoseHandshakeIsDelayed(t *testing.T) {
	testScenario(t, configureSlowBroker, func(s *Simulation) {
		gateway := s.getGateway(0)
		undo := s.startBottleneck(s.findLeader(0), bottleneck{delay: 5 * time.Second, peerAddress: gateway.info.Address})
		s.runFor(failover.GatewayLinkTimeout + 4*failover.LinkCheckInterval)
		for range 10 {
			s.expectLatencyThrough(failover.SlowRoundTrip, gateway)
			s.runFor(300 * time.Millisecond)
		}
		undo()
	})
}

// A broken link counts as the failure of one of its ends, so f = 2 tolerates a crash before the catalog has reacted.
func TestCrashSoonAfterALinkBetweenBrokersBreaks(t *testing.T) {
	configure := func(config *Config) {
		configureSlowBroker(config)
		config.ReplicaCount, config.BrokerCount = 5, 5+int(config.Seed%3)
	}
	testScenario(t, configure, func(s *Simulation) {
		s.startEvenLoad()
		members := s.listMembers()
		heal := s.blockTraffic(listAddresses(members[0]), listAddresses(members[1]), false)
		s.runFor(s.world.DrawDuration(3 * time.Second))
		members[2].crash(s.random.IntN(2) == 0)
		s.runFor(8 * time.Second)
		heal()
		members[2].start()
	})
}

// Below a round trip of 200 ms, the clients stay on the host. Above it, they move.
func TestHostWithASlowLinkLosesItsOtherLink(t *testing.T) {
	configure := func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount, config.GatewayCount = 3, 3, 3, 0
		config.ShardCount, config.TopicCount, config.ClientCount, config.MaxPause = 12, 32, 8, failover.MaxPause
	}
	for _, delay := range []time.Duration{190 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startPeriodicPublishes()
				defer s.startBottleneck(s.nodes[0], bottleneck{isInput: s.config.Seed%2 == 0, delay: delay, peerAddress: s.nodes[2].info.Address})()
				s.runFor(8 * time.Second)
				defer s.blockTraffic(listAddresses(s.nodes[0]), listAddresses(s.nodes[1]), false)()
				s.runFor(8 * time.Second)
			})
		})
	}
}
