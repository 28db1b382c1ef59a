package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// configureSlowBroker makes each broker a leader, a member of a first chain and a source. The seed selects f,
// and whether every broker is in every group.
func configureSlowBroker(config *Config) {
	config.ReplicaCount = 3 + 2*int(config.Seed%2)
	config.BrokerCount = config.ReplicaCount + 2*int(config.Seed/2%2)
	config.ShardCount, config.TopicCount = 14, 28
	config.MaxPause, config.ActionInterval = failover.MaxPause, 100*time.Millisecond
}

// startEvenLoad publishes about 5 Mbit/s, spread over all topics, with subscribers of topics and of a filter.
func (s *Simulation) startEvenLoad() {
	const period, payloadBytes = 125 * time.Millisecond, 3000
	s.subscribeToAllTopics()
	s.startSteadyWorkload()
	s.publishEvenly(s.clients, period, payloadBytes)
}

// publishEvenly publishes on each topic once per period while the workload runs. It returns after 2 s.
func (s *Simulation) publishEvenly(publishers []*client, period time.Duration, payloadBytes int) {
	for index, topic := range s.topics {
		var publishAgain func()
		publishAgain = func() {
			if s.workload.isRunning {
				publishers[index%len(publishers)].publish(topic, payloadBytes, nil)
				s.world.Schedule(period, publishAgain)
			}
		}
		s.world.Schedule(s.world.DrawDuration(period), publishAgain)
	}
	s.runFor(2 * time.Second)
}

// expectLatency publishes on every topic, and fails unless each message is acknowledged and delivered within limit.
func (s *Simulation) expectLatency(limit time.Duration) {
	s.expectLatencyThrough(limit, s.selectNodes(wire.RoleEgress)...)
}

func (s *Simulation) expectLatencyThrough(limit time.Duration, gateways ...*node) {
	c := s.newClient(gateways...)
	for _, topic := range s.topics {
		sub := c.subscribeAndWait(subscribeRequest{topic: topic})
		startedAt := s.world.Now()
		position, err := c.publishAndWait(topic, history.MinPayloadBytes)
		s.runUntil(limit, func() bool { return !sub.cursor.Before(position) })
		if latency := s.world.Now() - startedAt; err != nil || latency >= limit {
			s.abortf("a message on topic %q took %s with error %v, expected less than %s", topic, latency, err, limit)
		}
		sub.unsubscribe()
	}
}

func (s *Simulation) countQuarantines() (count uint64) {
	for _, n := range s.nodes {
		count += n.engine.Links.GetStatistics().QuarantineCount
	}
	return count
}

func TestLatencyRecoversWhileOneBrokerStaysSlow(t *testing.T) {
	for name, b := range map[string]bottleneck{
		"step-250ms": {delay: 250 * time.Millisecond},
		"step-800ms": {delay: 800 * time.Millisecond},
		"step-3s":    {delay: 3 * time.Second},
		"ramp-1s":    {delay: time.Second, isRamp: true},
		"cap-1mbit":  {bytesPerSecond: megabit},
		"cap-4mbit":  {bytesPerSecond: 4 * megabit},
	} {
		for _, b.isInput = range []bool{false, true} {
			b := b
			t.Run(fmt.Sprintf("%s-input=%t", name, b.isInput), func(t *testing.T) {
				testScenario(t, configureSlowBroker, func(s *Simulation) {
					s.startEvenLoad()
					undo := s.startBottleneck(s.findLeader(0), b)
					s.runFor(6 * time.Second)
					s.expectLatency(failover.SlowRoundTrip)
					undo()
				})
			})
		}
	}
}

// The leader's appends never stop, so the followers' logs differ at every instant.
func TestSlowLeaderOfOneBusyShardIsReplaced(t *testing.T) {
	configure := func(config *Config) {
		config.ReplicaCount = 3 + 2*int(config.Seed%2)
		config.BrokerCount, config.TopicCount, config.MaxPause = config.ReplicaCount, 1, failover.MaxPause
	}
	testScenario(t, configure, func(s *Simulation) {
		s.clients[0].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		s.workload.isRunning = true
		s.publishOnAllTopics(500 * time.Microsecond)
		leader := s.findLeader(0)
		undo := s.startBottleneck(leader, bottleneck{delay: 200 * time.Millisecond})
		if !s.runUntil(time.Second, func() bool { return s.findLeader(0) != leader }) {
			s.abortf("%s still leads 1 s after it became slow", leader.info.Name)
		}
		undo()
	})
}

// The leader carries far more than the other brokers, but it did so before it became slow.
func TestSlowLeaderOfAHotTopicIsReplaced(t *testing.T) {
	testScenario(t, configureSlowBroker, func(s *Simulation) {
		const period, payloadBytes = 4 * time.Millisecond, 4000
		s.clients[1].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		for elapsed := time.Duration(0); elapsed < 4*time.Second; elapsed += period {
			s.world.Schedule(elapsed, func() { s.clients[0].publish(s.topics[0], payloadBytes, nil) })
		}
		s.runFor(2 * time.Second)
		shard := wire.HashToShard([]byte(s.topics[0]), s.config.ShardCount)
		leader := s.findLeader(shard)
		undo := s.startBottleneck(leader, bottleneck{delay: 250 * time.Millisecond})
		if !s.pollUntil(time.Second, func() bool { return s.findLeader(shard) != leader }) {
			s.abortf("%s still leads 1 s after it became slow", leader.info.Name)
		}
		undo()
	})
}

func TestLeadershipReturnsAfterAQuarantineThatDoubles(t *testing.T) {
	testScenario(t, enforcePauseLimit, func(s *Simulation) {
		leader := s.findLeader(0)
		for _, expected := range []time.Duration{30 * time.Second, time.Minute} {
			undo := s.startBottleneck(leader, bottleneck{delay: 200 * time.Millisecond})
			s.runFor(2 * time.Second)
			undo()
			recoveredAt := s.world.Now()
			s.pollUntil(2*expected, func() bool { return s.findLeader(0) == leader })
			if actual := s.world.Now() - recoveredAt; actual < expected || actual > expected+time.Second {
				s.abortf("the leadership returned after %s, expected %s", actual, expected)
			}
		}
	})
}

// `hivelane status --wait` must not block a rolling restart for the quarantine of a host that has recovered.
func TestStatusIsSettledDuringAQuarantine(t *testing.T) {
	testScenario(t, enforcePauseLimit, func(s *Simulation) {
		leader := s.findLeader(0)
		undo := s.startBottleneck(leader, bottleneck{delay: 200 * time.Millisecond})
		s.runFor(2 * time.Second)
		undo()
		s.runFor(5 * time.Second)
		status := s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state)
		if isReplaced := s.findLeader(0) != leader; !isReplaced || !status.Settled {
			s.abortf("isReplaced=%t and Settled=%t during the quarantine, expected both", isReplaced, status.Settled)
		}
	})
}

func TestSecondSlowBrokerReplacesARecoveredOneInTheQuarantine(t *testing.T) {
	testScenario(t, configureSlowBroker, func(s *Simulation) {
		s.startEvenLoad()
		for _, n := range s.selectNodes(wire.RoleBroker)[:2] {
			undo := s.startBottleneck(n, bottleneck{delay: time.Second, isRamp: true})
			s.runFor(4 * time.Second)
			s.expectLatency(failover.SlowRoundTrip)
			undo()
			s.runFor(2 * time.Second)
		}
	})
}

// The gateway has no link to the leader. Each follower is slow in one of the runs, so one of them is the proxy.
func TestSlowProxyIsReplaced(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.GatewayCount, config.MaxPause = 5, 1, failover.MaxPause
	}
	for index := 1; index <= 2; index++ {
		t.Run(fmt.Sprint("follower-", index), func(t *testing.T) {
			testScenario(t, configure, func(s *Simulation) {
				s.startSteadyWorkload()
				members := s.listMembers()
				heal := s.blockTraffic(listAddresses(members[0]), listAddresses(s.getGateway(0)), false)
				s.runFor(3 * time.Second)
				undo := s.startBottleneck(members[index], bottleneck{delay: 3 * time.Second, isRamp: true})
				s.runFor(5 * time.Second)
				s.expectLatency(failover.SlowRoundTrip)
				undo()
				heal()
			})
		})
	}
}

func TestOnlyASlowLeaderCausesAnElection(t *testing.T) {
	const delay = 200 * time.Millisecond
	for name, startFault := range map[string]func(s *Simulation) (undo func()){
		"uniform-delay": func(s *Simulation) func() {
			s.world.Conditions.Latency = delay / 2
			return func() { s.world.Conditions = s.config.Network }
		},
		"uniform-stalls": func(s *Simulation) func() {
			s.world.Conditions.StallProbability, s.world.Conditions.MaxStall = 0.02, delay
			return func() { s.world.Conditions = s.config.Network }
		},
		"slow-follower": func(s *Simulation) func() {
			return s.startBottleneck(s.listMembers()[1], bottleneck{delay: 5 * delay, isRamp: true, isInput: true})
		},
		// The follower finds only the leader slow, and challenges it.
		"one-slow-link": func(s *Simulation) func() {
			members := s.listMembers()
			undo := s.startBottleneck(members[0], bottleneck{delay: delay, peerAddress: members[1].info.Address})
			return func() {
				if s.countQuarantines() == 0 {
					s.abortf("no node has quarantined another, expected the two ends of the link to")
				}
				undo()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.MaxPause = failover.MaxPause }, func(s *Simulation) {
				s.startSteadyWorkload()
				s.runFor(2 * time.Second)
				initialCount := s.countElections()
				undo := startFault(s)
				s.runFor(10 * time.Second)
				if count := s.countElections() - initialCount; count > 0 {
					s.abortf("%d elections took place, expected none", count)
				}
				undo()
			})
		})
	}
}

func TestShortFaultsCauseNoQuarantineAndBalanceReturns(t *testing.T) {
	const maxBalanceDelay = 5 * time.Second
	testScenario(t, configureSlowBroker, func(s *Simulation) {
		s.startSteadyWorkload()
		for _, duration := range []time.Duration{250 * time.Millisecond, 700 * time.Millisecond, 2 * time.Second} {
			undo := s.startSilentFault(wire.RoleBroker)
			s.runFor(duration)
			undo()
			s.runFor(4 * time.Second)
			if count := s.countQuarantines(); count > 0 {
				s.abortf("%d quarantines after a fault of %s, expected none", count, duration)
			}
			if !s.pollUntil(maxBalanceDelay, s.catalog.isSettled) {
				s.abortf("the cluster is not settled %s after a fault of %s", maxBalanceDelay, duration)
			}
		}
	})
}
