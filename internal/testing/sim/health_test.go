package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
)

// configureHealthHosts returns a configuration of hosts with two nodes that have all roles.
func configureHealthHosts(hostCount int) func(config *Config) {
	return func(config *Config) {
		config.HostCount, config.BrokerCount, config.CombinedCount = hostCount, 2*hostCount, 2*hostCount
		config.GatewayCount, config.ClientCount, config.TrunkCount = 0, 4*hostCount, int(config.Seed%2)
		config.ShardCount, config.TopicCount = 4*hostCount, 8*hostCount
		config.MaxPause = failover.MaxPause
	}
}

func (s *Simulation) expectHealth(expected health.Status, nodes ...*node) {
	for _, n := range nodes {
		if actual := n.engine.Health.GetStatus(); actual != expected {
			s.abortf("%s is %q, expected %q", n.info.Name, actual, expected)
		}
	}
}

func (s *Simulation) listNodesExcept(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(excluded, n) })
}

// preemptRepeatedly stops the nodes for pausedTime after each runningTime.
func (s *Simulation) preemptRepeatedly(pausedTime, runningTime time.Duration, nodes ...*node) (stop func()) {
	isActive := true
	for _, n := range nodes {
		var preempt func()
		preempt = func() {
			if !isActive {
				return
			}
			n.process.Pause()
			s.world.Schedule(pausedTime, func() {
				n.process.Clock.PreemptedTime += pausedTime
				n.process.Resume()
				s.world.Schedule(runningTime, preempt)
			})
		}
		preempt()
	}
	return func() { isActive = false }
}

// healthReactions are the cluster's totals.
type healthReactions struct{ timeoutCount, quarantineCount, electionCount, movedCount uint64 }

func (s *Simulation) countHealthReactions() healthReactions {
	counts := healthReactions{quarantineCount: s.countQuarantines(), electionCount: s.countElections()}
	for _, n := range s.nodes {
		counts.timeoutCount += n.engine.Links.GetStatistics().TimeoutCount
		counts.movedCount += n.engine.Gateway.GetStatistics().MovedCount
	}
	return counts
}

func TestFaultOfAllHostsCausesNoReaction(t *testing.T) {
	raiseLatency := func(s *Simulation, step, limit time.Duration) (undo func()) {
		for s.world.Conditions.Latency < limit {
			s.world.Conditions.Latency += step
			s.runFor(100 * time.Millisecond)
		}
		return func() { s.world.Conditions = s.config.Network }
	}
	for name, startFault := range map[string]func(s *Simulation) (undo func()){
		"delay-step": func(s *Simulation) func() { return raiseLatency(s, 400*time.Millisecond, 400*time.Millisecond) },
		"delay-ramp": func(s *Simulation) func() { return raiseLatency(s, 20*time.Millisecond, 400*time.Millisecond) },
		"steal-time": func(s *Simulation) func() {
			return s.preemptRepeatedly(10*time.Millisecond, 90*time.Millisecond, s.nodes...)
		},
		"starvation": func(s *Simulation) func() {
			return s.preemptRepeatedly(200*time.Millisecond, 20*time.Millisecond, s.nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *Config) {
				configureHealthHosts(3 + 3*int(config.Seed/2%2))(config)
				config.MaxPause = 0
			}
			testScenario(t, configure, func(s *Simulation) {
				s.startSteadyWorkload()
				s.runFor(2 * time.Second)
				expected := s.countHealthReactions()
				undo := startFault(s)
				s.runFor(5 * time.Second)
				undo()
				s.runFor(2 * time.Second)
				if actual := s.countHealthReactions(); actual != expected {
					s.abortf("the counts are %+v, expected %+v", actual, expected)
				}
			})
		})
	}
}

func TestClientsLeaveAnUnhealthyHost(t *testing.T) {
	for name, test := range map[string]struct {
		startFault func(s *Simulation, host []*node) (undo func())
		expected   health.State
	}{
		"cut-off": {func(s *Simulation, host []*node) func() {
			return s.blockTraffic(listAddresses(host...), listAddresses(s.listNodesExcept(host...)...), false)
		}, health.Isolated},
		"starved": {func(s *Simulation, host []*node) func() {
			return s.preemptRepeatedly(250*time.Millisecond, 3*time.Millisecond, host...)
		}, health.Degraded},
		"delayed": {func(s *Simulation, host []*node) func() {
			delayOutput := func(n *node) func() { return s.startBottleneck(n, bottleneck{delay: time.Second, isRamp: true}) }
			return s.startOnHost(host[0], delayOutput)
		}, health.Degraded},
	} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, configureHealthHosts(3), func(s *Simulation) {
				s.subscribeToAllTopics()
				s.startSteadyWorkload()
				host := s.nodes[0].listHostNodes()
				undo := test.startFault(s, host)
				s.runFor(3 * time.Second)
				for _, n := range host {
					status, subscriptionCount := n.engine.Health.GetStatus(), n.engine.Egress.GetStatistics().SubscriptionCount
					if status.State != test.expected || subscriptionCount > 0 {
						s.abortf("%s is %q with %d subscriptions, expected %s with none", n.info.Name, status, subscriptionCount, test.expected)
					}
				}
				s.expectHealth(health.Status{}, s.listNodesExcept(host...)...)
				undo()
				s.runFor(4 * time.Second)
				s.expectHealth(health.Status{}, s.nodes...)
			})
		})
	}
}

// A client stays on its new gateway, so the moves need no backoff.
func TestRepeatedFaultOfOneHostMovesEachClientOnce(t *testing.T) {
	testScenario(t, configureHealthHosts(3), func(s *Simulation) {
		s.startPeriodicPublishes()
		host, expectedCount := s.nodes[0].listHostNodes(), 0
		for _, n := range host {
			expectedCount += n.engine.Gateway.GetStatistics().ConnectionCount
		}
		for range 8 {
			stop := s.preemptRepeatedly(250*time.Millisecond, 3*time.Millisecond, host...)
			s.runFor(2 * time.Second)
			s.expectHealth(health.Status{State: health.Degraded, Reason: health.ReasonStarved}, host...)
			stop()
			s.runFor(2 * time.Second)
			s.expectHealth(health.Status{}, s.nodes...)
		}
		if actual := s.countHealthReactions().movedCount; actual != uint64(expectedCount) {
			s.abortf("%d clients were asked to move, expected the host's %d", actual, expectedCount)
		}
	})
}

// The node still reaches most machines and most leaders.
func TestNodeWithoutALinkToAnyReplicaOfAShardIsIsolated(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.ShardCount, config.TopicCount, config.MaxPause = 7, 14, 28, failover.MaxPause
	}
	testScenario(t, configure, func(s *Simulation) {
		s.subscribeToAllTopics()
		s.startSteadyWorkload()
		gateway := s.getGateway(0)
		heal := s.blockTraffic(listAddresses(gateway), listAddresses(s.listMembers()...), false)
		s.runFor(4 * time.Second)
		s.expectHealth(health.Status{State: health.Isolated, Reason: health.ReasonMissingLeaders}, gateway)
		s.expectHealth(health.Status{}, s.listNodesExcept(gateway)...)
		heal()
	})
}

func TestUnavailableShardIsolatesNoNode(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 7, 14 }, func(s *Simulation) {
		s.startSteadyWorkload()
		members := s.listMembers()
		for _, n := range members {
			n.process.Pause()
		}
		for range 100 {
			s.runFor(30 * time.Millisecond)
			s.expectHealth(health.Status{}, s.nodes...)
		}
		for _, n := range members {
			n.process.Resume()
		}
	})
}

// Each node dials the returning brokers at its own time, so some hear of them before they have a session.
func TestReturnOfAnUnavailableShardIsolatesNoNode(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount, config.ShardCount = 7, 14 }, func(s *Simulation) {
		s.startSteadyWorkload()
		members, gateway := s.listMembers(), s.getGateway(0)
		others := s.listNodesExcept(members...)
		heal := s.blockTraffic(listAddresses(gateway), listAddresses(members...), false)
		for _, n := range members {
			n.process.Pause()
		}
		s.runFor(3 * time.Second)
		for _, n := range members {
			n.process.Resume()
		}
		s.world.Schedule(300*time.Millisecond, heal)
		for range 600 {
			s.runFor(5 * time.Millisecond)
			s.expectHealth(health.Status{}, others...)
		}
	})
}

func TestPreemptedBrokerYieldsOnlyWhileTheOthersAreHealthy(t *testing.T) {
	// The simulated catalog skips the report of a paused node, so the period must not divide that of the reports.
	const pausedTime, runningTime = 10 * time.Millisecond, 93 * time.Millisecond
	testScenario(t, configureHealthHosts(3), func(s *Simulation) {
		s.startSteadyWorkload()
		preempted := s.findLeader(0)
		countLeaderships := func() int { return preempted.engine.Broker.GetStatistics().LeaderCount }
		initialCount := countLeaderships()
		defer s.preemptRepeatedly(pausedTime, runningTime, preempted)()
		s.runFor(4 * time.Second)
		s.expectHealth(health.Status{State: health.Degraded, Reason: health.ReasonPreempted}, preempted)
		isCommitPoint := slices.Contains(preempted.engine.Routes.GetRoute(0).CommitPoints, preempted.info.ID)
		isSettled := s.pollUntil(5*time.Second, func() bool {
			return s.catalog.controller.BuildStatus(s.world.Now(), s.catalog.state).Settled
		})
		if countLeaderships() > 0 || isCommitPoint || !isSettled {
			s.abortf("LeaderCount=%d, isCommitPoint=%t, isSettled=%t, expected 0, false, true", countLeaderships(), isCommitPoint, isSettled)
		}

		defer s.preemptRepeatedly(pausedTime, runningTime, s.listNodesExcept(preempted)...)()
		s.runFor(8 * time.Second)
		s.expectHealth(health.Status{}, s.nodes...)
		if countLeaderships() != initialCount {
			s.abortf("LeaderCount=%d once all nodes are preempted, expected %d", countLeaderships(), initialCount)
		}
	})
}

// A degraded gateway still delivers, and an isolated one does not.
func TestClientsPreferADegradedGatewayToAnIsolatedOne(t *testing.T) {
	testScenario(t, configureTwoGatewaysWithClients, degradeGatewayBesideIsolatedOne(func(s *Simulation, subscriptionCount int) {
		if subscriptionCount > 0 {
			s.abortf("the isolated gateway has %d subscriptions, expected none", subscriptionCount)
		}
	}))
}

// In this seed, the degraded gateway is healthy for a moment, and so moves its clients twice within 3 s.
func TestClientsThatMoveTwicePreferADegradedGatewayToAnIsolatedOne(t *testing.T) {
	t.Parallel()
	const seed = 189
	maxCount := 0
	measurePause(t, seed, configureTwoGatewaysWithClients, degradeGatewayBesideIsolatedOne(func(_ *Simulation, subscriptionCount int) {
		maxCount = max(maxCount, subscriptionCount)
	}))
	if maxCount > 0 {
		t.Errorf("the isolated gateway had %d subscriptions, expected none", maxCount)
	}
}

func TestClientsLeaveAnIsolatedGatewayOnceAnotherReturns(t *testing.T) {
	testScenario(t, configureTwoGatewaysWithClients, func(s *Simulation) {
		s.subscribeToAllTopics()
		s.startSteadyWorkload()
		isolated, other := s.getGateway(0), s.getGateway(1)
		defer s.blockTraffic(listAddresses(isolated), listAddresses(s.listNodesExcept(isolated)...), false)()
		other.process.Pause()
		s.runFor(20 * time.Second)
		admittedCount := isolated.engine.Egress.GetStatistics().SubscriptionCount
		other.process.Resume()
		s.runFor(failover.MaxPause)
		if remainingCount := isolated.engine.Egress.GetStatistics().SubscriptionCount; admittedCount == 0 || remainingCount > 0 {
			s.abortf("the isolated gateway has %d of %d subscriptions, expected none of several", remainingCount, admittedCount)
		}
	})
}

func configureTwoGatewaysWithClients(config *Config) {
	config.GatewayCount, config.CombinedCount, config.ClientCount = 2, 0, 12
}

// degradeGatewayBesideIsolatedOne calls check during each of two faults, with the isolated gateway's subscriptions.
func degradeGatewayBesideIsolatedOne(check func(s *Simulation, subscriptionCount int)) func(s *Simulation) {
	return func(s *Simulation) {
		s.subscribeToAllTopics()
		s.startSteadyWorkload()
		isolated, degraded := s.getGateway(0), s.getGateway(1)
		heal := s.blockTraffic(listAddresses(isolated), listAddresses(s.listNodesExcept(isolated)...), false)
		s.runFor(4 * time.Second)
		for range 2 {
			stop := s.startBottleneck(degraded, bottleneck{delay: 400 * time.Millisecond, isRamp: true})
			s.runFor(8 * time.Second)
			s.expectHealth(health.Status{State: health.Degraded, Reason: health.ReasonOutlier}, degraded)
			check(s, isolated.engine.Egress.GetStatistics().SubscriptionCount)
			stop()
			s.runFor(40 * time.Second)
			s.expectHealth(health.Status{}, degraded)
		}
		heal()
	}
}

// The shards with two replicas on the remaining hosts keep their majority, although every gateway is isolated.
func TestIsolatedGatewaysServeTheShardsThatKeepTheirMajority(t *testing.T) {
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.ShardCount = 5, 5, 0, 20
	}
	testScenario(t, configure, func(s *Simulation) {
		survivors := s.listMembers()[:2]
		topic := "trip"
		for survivors[0].engine.Routes.FindShard([]byte(topic)) != 0 {
			topic += "0"
		}
		c := s.addClient(survivors...)
		s.mustPublish(c, topic)
		others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(survivors, n) })
		for _, n := range others {
			n.process.Pause()
			defer n.process.Resume()
		}
		for endTime := s.world.Now() + 3*time.Second; s.world.Now() < endTime; s.runFor(10 * time.Millisecond) {
			startedAt := s.world.Now()
			if s.mustPublish(c, topic); s.world.Now()-startedAt > failover.MaxPause {
				s.abortf("a publish took %s, expected at most %s", s.world.Now()-startedAt, failover.MaxPause)
			}
		}
		s.expectHealth(health.Status{State: health.Isolated, Reason: health.ReasonCutOff}, survivors...)
	})
}

// A client that also lists silent gateways spends seconds on those between two attempts.
func TestIsolatedGatewayAdmitsAClientThatReturnsRarely(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		isolated := s.getGateway(0)
		defer s.blockTraffic(listAddresses(isolated), listAddresses(s.listNodesExcept(isolated)...), false)()
		s.runFor(4 * time.Second)
		c := s.addClient(isolated)
		c.subscribe(subscribeRequest{topic: s.topics[0]})
		for range 5 {
			c.process.Pause()
			s.runFor(3 * time.Second)
			c.process.Resume()
			s.runFor(10 * time.Millisecond)
		}
		if isolated.engine.Egress.GetStatistics().SubscriptionCount == 0 {
			s.abortf("the gateway has rejected all %d dials, expected an admission", c.sockets.dialCount)
		}
	})
}
