package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// TestPauseAfterConsecutiveFaults starts a second fault at offsets around the end of the first failover.
func TestPauseAfterConsecutiveFaults(t *testing.T) {
	const offsetStep = 50 * time.Millisecond
	tests := []struct {
		name                    string
		firstRoles, secondRoles wire.Roles
		minOffset, maxOffset    time.Duration
	}{
		{"gateway-broker", wire.RoleEgress, wire.RoleBroker, 900 * time.Millisecond, 1500 * time.Millisecond},
		{"broker-gateway", wire.RoleBroker, wire.RoleEgress, 300 * time.Millisecond, 500 * time.Millisecond},
	}
	configure := func(config *Config) {
		config.ReplicaCount = 3 + 2*int(config.Seed%2)
		config.BrokerCount, config.ShardCount, config.TopicCount = config.ReplicaCount+1, 6, 8
		config.MaxPause, config.ActionInterval = 1800*time.Millisecond, 100*time.Millisecond
	}
	for _, test := range tests {
		for offset := test.minOffset; offset < test.maxOffset; offset += offsetStep {
			t.Run(fmt.Sprintf("%s-%s", test.name, offset), func(t *testing.T) {
				testScenario(t, configure, func(s *Simulation) {
					s.subscribeToAllTopics()
					s.subscribeToAllTopics()
					s.startSteadyWorkload()
					s.lengthenLinkTimeouts()
					s.publishOnAllTopics(30 * time.Millisecond)
					s.runFor(200 * time.Millisecond)
					undoFirst := s.startSilentFault(test.firstRoles)
					s.runFor(offset + s.world.DrawDuration(offsetStep))
					undoSecond := s.startSilentFault(test.secondRoles)
					s.runFor(s.config.MaxPause + 200*time.Millisecond)
					undoFirst()
					undoSecond()
				})
			})
		}
	}
}

// In some groups the two brokers head both chains, so that no other follower has the entries in flight.
func TestPauseAfterTwoBrokersFallSilentTogether(t *testing.T) {
	configure := func(config *Config) {
		config.ReplicaCount, config.BrokerCount, config.ShardCount, config.TopicCount = 5, 6, 24, 48
		config.MaxPause = 500 * time.Millisecond
	}
	testScenario(t, configure, func(s *Simulation) {
		s.startSteadyWorkload()
		s.publishOnAllTopics(50 * time.Millisecond)
		target := s.catalog.state.Shards[0].Target
		chainHeads := []*node{s.findLiveNode(target[1].Node), s.findLiveNode(target[3].Node)}
		for _, n := range chainHeads {
			n.process.Pause()
		}
		s.runFor(time.Second)
		for _, n := range chainHeads {
			n.process.Resume()
		}
	})
}

// One follower's link to the leader times out. The other follower's link stays up, with or without stalls.
func TestLeaderIsReplacedIfItsLastLinkIsUnstable(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		t.Run(fmt.Sprint("stalled=", isStalled), func(t *testing.T) {
			testScenario(t, enforcePauseLimit, func(s *Simulation) {
				s.startSteadyWorkload()
				members := s.listMembers()
				stallLastLink := func() {
					if isStalled {
						s.world.Schedule(200*time.Millisecond, s.blockTraffic(listAddresses(members[0]), listAddresses(members[2]), true))
					}
					s.runFor(300 * time.Millisecond)
				}
				stallLastLink()
				heal := s.blockTraffic(listAddresses(members[0]), listAddresses(members[1]), false)
				s.runFor(200 * time.Millisecond)
				// This stall keeps the leader from answering the campaign.
				stallLastLink()
				isReplaced, timeoutCount := s.findLeader(0) != members[0], members[2].engine.Links.GetStatistics().TimeoutCount
				if isReplaced != isStalled || timeoutCount > 0 {
					s.abortf("the leader was replaced: %t, after %d timeouts of its last link, expected %t and 0", isReplaced, timeoutCount, isStalled)
				}
				heal()
			})
		})
	}
}

// The new leader's log takes longer to reach a follower than a campaign's timeout.
func TestElectionWithALargeLogOnSlowLinksEnds(t *testing.T) {
	const payloadBytes, maxElectionCount = 150_000, 6
	configure := func(config *Config) {
		config.ReplicaCount = 3 + 2*int(config.Seed%2)
		config.BrokerCount, config.Network.WindowBytes, config.Network.Jitter = config.ReplicaCount, 2<<10, 15*time.Millisecond
	}
	testScenario(t, configure, func(s *Simulation) {
		members := s.listMembers()
		s.clients[0].publish(s.topics[0], payloadBytes, nil)
		s.runUntil(time.Minute, func() bool { return members[1].engine.Broker.GetStatistics().MemoryBytes > payloadBytes })
		members[0].process.ResetConnections(1)
		s.runFor(20 * time.Second)
		if count := s.countElections(); count > maxElectionCount {
			s.abortf("%d elections took place, expected at most %d", count, maxElectionCount)
		}
	})
}

func TestPauseBelowAPausedRelay(t *testing.T) {
	configure := func(config *Config) {
		config.Broker.RelayFanOut, config.GatewayCount, config.ClientCount, config.TopicCount = 1, 3, 0, 1
		config.MaxPause = 750 * time.Millisecond
	}
	testScenario(t, configure, func(s *Simulation) {
		// The first gateway with a feed is the relay, and stays so without a subscriber of its own.
		relay := s.getGateway(0)
		own := s.newClient(relay).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		for _, child := range s.selectNodes(wire.RoleEgress)[1:] {
			s.addClient(child).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
			if count := child.engine.Egress.GetStatistics().RelayedTopicCount; count != 1 {
				s.abortf("%s has %d relayed topics, expected 1", child.info.Name, count)
			}
		}
		own.unsubscribe()
		s.workload.isRunning = true
		s.publishOnAllTopics(10 * time.Millisecond)
		s.runFor(time.Second + s.world.DrawDuration(time.Second))
		relay.process.Pause()
		s.runFor(2 * time.Second)
		relay.process.Resume()
	})
}

// startSilentFault starts a fault that resets no connection, on a random node with roles.
func (s *Simulation) startSilentFault(roles wire.Roles) (undo func()) {
	kind, n := chooseOne(s.random, FaultPowerOff, FaultPause, FaultIsolate, FaultIsolateOneWay), chooseOne(s.random, s.selectNodes(roles)...)
	s.record(history.Event{Kind: history.Fault, Detail: fmt.Sprint(kind, " ", n.info.Name)})
	return s.startFault(kind, n, 0)
}

// lengthenLinkTimeouts pauses each broker too briefly for a timeout, which its peers take for jitter.
func (s *Simulation) lengthenLinkTimeouts() {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		n.process.Pause()
		s.runFor(200 * time.Millisecond)
		n.process.Resume()
		s.runFor(60 * time.Millisecond)
	}
}

// publishOnAllTopics publishes once per interval while the workload runs, from one client per topic.
func (s *Simulation) publishOnAllTopics(interval time.Duration) {
	if !s.workload.isRunning {
		return
	}
	for index, topic := range s.topics {
		s.clients[index%len(s.clients)].publish(topic, history.MinPayloadBytes, nil)
	}
	s.world.Schedule(interval, func() { s.publishOnAllTopics(interval) })
}

// subscribeToAllTopics adds a filter client, which the checker sees as one subscription per topic.
func (s *Simulation) subscribeToAllTopics() {
	c := &client{sim: s, process: s.world.StartProcess(fmt.Sprintf("filter-%d", s.random.Uint64()))}
	byTopic, isConfirmed := make(map[string]*subscription), false
	for _, topic := range s.topics {
		s.workload.subscriptionCount++
		byTopic[topic] = &subscription{id: s.workload.subscriptionCount, client: c}
		s.record(history.Event{Kind: history.Subscribed, Subscription: byTopic[topic].id, Topic: topic})
	}
	handleEvent := func(event clientcore.Event) {
		switch event.Kind {
		case clientcore.EventMessage:
			byTopic[string(event.Topic)].handleEvent(&event)
		case clientcore.EventSubscribed, clientcore.EventGap, clientcore.EventSubscriptionEnded:
			for _, topic := range s.topics {
				byTopic[topic].handleEvent(&event)
			}
			isConfirmed = true
		default:
		}
	}
	c.sockets.process, c.process.Machine = c.process, c
	c.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(s.selectNodes(wire.RoleEgress)...), Driver: &c.sockets, HandleEvent: handleEvent,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: s.newLogger("filter"),
	})
	c.process.Call(func() {
		if _, err := c.core.SubscribeFilter("#", wire.StartNext, "", cursors.NewFilterCursor(wire.AllShards), nil); err != nil {
			s.failf("subscribe to all topics: %v", err)
		}
	})
	if !s.runUntil(time.Second, func() bool { return isConfirmed }) {
		s.abortf("liveness: the filter is not confirmed after 1 s")
	}
}
