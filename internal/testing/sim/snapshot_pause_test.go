package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

func configureLargeShard(config *Config) {
	config.BrokerCount, config.GatewayCount, config.HostCount, config.ShardCount = 3, 3, 3, 1
	config.Retention = time.Hour
}

// fillLargeShard makes a snapshot of 50 MB, which takes 100 ms to encode. A shard of 1 GB takes 2 s.
func (s *Simulation) fillLargeShard() {
	filler := s.newUncheckedClient(func(clientcore.Event) {}, s.getGateway(0))
	for index := range 50_000 {
		filler.publishUnchecked(fmt.Sprintf("%0*d", wire.MaxTopicBytes, index), 1, 0)
		s.runFor(100 * time.Microsecond)
	}
}

func TestSnapshotOfALargeShardPausesNoDelivery(t *testing.T) {
	const maxLatency = 50 * time.Millisecond
	profile := loadProfile{clientCount: 3, topicsPerClient: 1, payloadBytes: 16}
	testLoad(t, configureLargeShard, profile, func(g *loadGenerator) {
		s := g.sim
		s.fillLargeShard()
		g.publishesPerSecond = 1000
		leader, follower := s.findLeader(0), s.listMembers()[1]
		follower.crash(false)
		s.runFor(2 * time.Second)
		if longest := slices.Max(g.measureFor(time.Second).deliveryLatencies); longest > maxLatency {
			s.abortf("a delivery took %s before the restart, expected at most %s", longest, maxLatency)
		}
		longestWait := s.startSnapshotReaders()
		follower.start()
		s.waitUntilRepaired()
		longest := slices.Max(g.sample.deliveryLatencies)
		if leader.engine.Broker.GetStatistics().SnapshotCount == 0 {
			s.abortf("%s has sent no snapshot", leader.info.Name)
		}
		if longest > maxLatency {
			s.abortf("a delivery took %s during the snapshot, expected at most %s", longest, maxLatency)
		}
		if *longestWait == 0 || *longestWait > maxLatency {
			s.abortf("a filter or a new subscription waited for %s, expected at most %s", *longestWait, maxLatency)
		}
		if longest := slices.Max(g.sample.latencies); longest > maxLatency || g.sample.refusedCount > 0 {
			s.abortf("an acknowledgment took %s and %d publishes were refused, expected at most %s and none",
				longest, g.sample.refusedCount, maxLatency)
		}
	})
}

// No gateway has had a feed, so that of the leader's host asks the leader first.
func TestFilterThatOpensDuringALongSnapshotIsLive(t *testing.T) {
	testScenarioSeeds(t, *firstScenarioSeed, *firstScenarioSeed, configureLargeShard, func(s *Simulation) {
		s.fillLargeShard()
		leader, follower := s.findLeader(0), s.listMembers()[1]
		follower.crash(false)
		s.runFor(2 * time.Second)
		follower.start()
		for deadline := s.world.Now() + livenessTimeout; leader.engine.Broker.GetStatistics().SnapshotCount == 0; {
			if s.runFor(time.Millisecond); s.world.Now() > deadline {
				s.abortf("%s has sent no snapshot", leader.info.Name)
			}
		}
		var messageCounts [3]int
		for index := range messageCounts {
			s.newUncheckedClient(func(event clientcore.Event) {
				if event.Kind == clientcore.EventMessage {
					messageCounts[index]++
				}
			}, s.getGateway(index)).subscribeToLoadFilter(nil)
		}
		s.runFor(25 * time.Millisecond)
		s.newUncheckedClient(func(clientcore.Event) {}, s.getGateway(0)).publishUnchecked("load/1", 1, 0)
		if s.runFor(25 * time.Millisecond); messageCounts != [...]int{1, 1, 1} {
			s.abortf("the gateways' filters have %v messages after 25 ms, expected 1 each", messageCounts)
		}
	})
}

func (c *client) subscribeToLoadFilter(context any) {
	c.process.Call(func() {
		cursor := cursors.NewFilterCursor(wire.AllShards)
		if _, err := c.core.SubscribeFilter("load/#", wire.StartNext, "", cursor, context); err != nil {
			c.sim.failf("subscribe to a filter: %v", err)
		}
	})
}

// startSnapshotReaders gives each gateway a filter of the load's topics, and a subscription to a new topic each 10 ms.
// It returns the longest wait for a filter's next message or for a subscription's confirmation.
func (s *Simulation) startSnapshotReaders() (longestWait *time.Duration) {
	longestWait = new(time.Duration)
	for gatewayIndex, gateway := range s.selectNodes(wire.RoleEgress) {
		filterEventAt := s.world.Now()
		c := s.newUncheckedClient(func(event clientcore.Event) {
			if waitingSince, isOfASubscription := event.Context.(*time.Duration); isOfASubscription {
				*longestWait, *waitingSince = max(*longestWait, s.world.Now()-*waitingSince), s.world.Now()
			}
		}, gateway)
		c.subscribeToLoadFilter(&filterEventAt)
		var subscribeToNewTopic func()
		subscribeToNewTopic = func() {
			s.world.Schedule(10*time.Millisecond, subscribeToNewTopic)
			topic := fmt.Sprintf("new/%d/%d", gatewayIndex, s.world.Now())
			c.process.Call(func() {
				if _, err := c.core.Subscribe(topic, wire.StartNext, wire.Position{}, new(s.world.Now())); err != nil {
					s.failf("subscribe to topic %q: %v", topic, err)
				}
			})
		}
		subscribeToNewTopic()
	}
	return longestWait
}
