package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// startListeningPhone subscribes a client with phoneKeepalive to the first topic, on which a client of another gateway
// publishes every 100 ms. It returns the phone's gateway.
func (s *Simulation) startListeningPhone() *node {
	s.config.Keepalive = phoneKeepalive
	phone, gateway := s.addPhone()
	s.config.Keepalive = 0
	phone.subscribeAndWait(subscribeRequest{topic: s.topics[0]})
	for _, other := range s.selectNodes(wire.RoleIngress) {
		if other != gateway {
			s.addClient(other)
		}
	}
	s.workload.isRunning = true
	s.publishOnAllTopics(100 * time.Millisecond)
	s.runFor(time.Second)
	return gateway
}

func configureListeningPhone(maxPause time.Duration) func(config *Config) {
	return func(config *Config) { config.ClientCount, config.TopicCount, config.MaxPause = 0, 1, maxPause }
}

func TestListeningPhoneLeavesASilentGateway(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "K42", measureLongestPause(t, configureListeningPhone(2*phoneKeepalive), func(s *Simulation) {
		gateway := s.startListeningPhone()
		gateway.crash(true)
		s.runFor(2 * phoneKeepalive)
		gateway.start()
	}))
}

func TestListeningServiceLeavesASilentGateway(t *testing.T) {
	testScenario(t, configureListeningPhone(failover.MaxPause), func(s *Simulation) {
		service, gateway := s.addPhone()
		service.subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		s.addClient(s.selectNodes(wire.RoleIngress)...)
		s.workload.isRunning = true
		s.publishOnAllTopics(100 * time.Millisecond)
		s.runFor(time.Second)
		gateway.crash(true)
		s.runFor(2 * failover.MaxPause)
		gateway.start()
	})
}

func TestListeningPhoneLeavesADelayedGateway(t *testing.T) {
	t.Parallel()
	expectKnownPause(t, "K43", measureLongestPause(t, configureListeningPhone(2*failover.MaxPause), func(s *Simulation) {
		const delay = 1500 * time.Millisecond
		gateway := s.startListeningPhone()
		undoOutput := s.startBottleneck(gateway, bottleneck{delay: delay, includesClients: true})
		undoInput := s.startBottleneck(gateway, bottleneck{delay: delay, isInput: true})
		s.runFor(15 * time.Second)
		undoOutput()
		undoInput()
	}))
}

// Each gateway falls silent just after the client has moved to it.
func TestPauseAfterThreeSilentGatewaysInARow(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureListeningPhone(4 * failover.MaxPause)(config)
		config.GatewayCount = 5
	}
	expectKnownPause(t, "K44", measureKnownPause(t, configure, silenceGatewaysInARow(3)))
}

func TestPauseAfterTwoSilentGatewaysInARow(t *testing.T) {
	configure := func(config *Config) {
		configureListeningPhone(failover.MaxPause)(config)
		config.GatewayCount = 5
	}
	testScenario(t, configure, silenceGatewaysInARow(2))
}

// The subscriber's gateway loses its links just as the publisher leaves one that has lost its own.
func TestPauseAfterTwoCutOffGatewaysInARow(t *testing.T) {
	t.Parallel()
	configure := func(config *Config) {
		configureListeningPhone(failover.MaxPause * 6 / 5)(config)
		config.GatewayCount, config.ShardCount, config.TopicCount = 4, 12, 24
	}
	expectKnownPause(t, "K44", measureKnownPause(t, configure, func(s *Simulation) {
		gateways := s.selectNodes(wire.RoleEgress)
		subscriber := s.newClient(gateways[2:]...)
		for _, topic := range s.topics {
			subscriber.subscribeAndWait(subscribeRequest{topic: topic})
		}
		s.addClient(gateways[:2]...)
		s.workload.isRunning = true
		s.publishOnAllTopics(10 * time.Millisecond)
		s.runFor(time.Second)
		hasClient := func(n *node) bool { return n.engine.Gateway.GetStatistics().ConnectionCount > 0 }
		for pair := range slices.Chunk(gateways, 2) {
			gateway := pair[slices.IndexFunc(pair, hasClient)]
			defer s.startPartition(FaultIsolate, gateway)()
			s.runUntil(failover.MaxPause, gateway.engine.Gateway.IsIsolated)
		}
		s.runFor(failover.MaxPause)
	}))
}

func silenceGatewaysInARow(gatewayCount int) func(s *Simulation) {
	return func(s *Simulation) {
		gateways := s.selectNodes(wire.RoleEgress)
		subscriber := s.newClient(gateways[1:]...)
		subscriber.subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		s.addClient(gateways[0])
		s.workload.isRunning = true
		s.publishOnAllTopics(10 * time.Millisecond)
		s.runFor(time.Second)
		hasSubscriber := func(n *node) bool {
			return n != gateways[0] && !n.isDead() && n.engine.Egress.GetStatistics().SubscriptionCount > 0
		}
		for range gatewayCount {
			if !s.runUntil(2*failover.MaxPause, func() bool { return slices.ContainsFunc(gateways, hasSubscriber) }) {
				s.abortf("the subscriber has no gateway after %s", 2*failover.MaxPause)
			}
			gateways[slices.IndexFunc(gateways, hasSubscriber)].crash(true)
		}
		s.runFor(4 * failover.MaxPause)
	}
}

func TestGatewayIsDelayedAndABrokerIsKilled(t *testing.T) {
	configure := func(config *Config) {
		config.ReplicaCount, config.BrokerCount, config.ShardCount, config.TopicCount = 5, 5, 10, 20
		config.ClientCount, config.MaxPause = 6, failover.MaxPause
	}
	testScenario(t, configure, func(s *Simulation) {
		s.startPeriodicPublishes()
		s.runFor(s.world.DrawDuration(time.Second))
		undo := s.startBottleneck(s.getGateway(0), bottleneck{delay: 1070 * time.Millisecond, includesClients: true})
		s.runFor(s.world.DrawDuration(1500 * time.Millisecond))
		leader := s.findLeader(0)
		leader.crash(false)
		s.runFor(4 * time.Second)
		undo()
		leader.start()
	})
}

// A link between a gateway and the leader's successor stalls for 1 s, around the time at which the leader hangs.
func TestStalledLinkBesideAFailover(t *testing.T) {
	testScenario(t, enforcePauseLimit, func(s *Simulation) {
		s.startSteadyWorkload()
		members := s.listMembers()
		s.world.Schedule(s.world.DrawDuration(time.Second), members[0].process.Pause)
		s.runFor(s.world.DrawDuration(time.Second))
		heal := s.blockTraffic(listAddresses(members[1+s.random.IntN(2)]), listAddresses(s.getGateway(0)), true)
		s.runFor(1100 * time.Millisecond)
		heal()
		s.runFor(failover.MaxPause)
		members[0].process.Resume()
	})
}
