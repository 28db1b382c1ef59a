package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	subscriptions "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// The gateway runs for 6 ms at a time, as under a CPU quota, and its phones' demand is constant. Whether it takes a
// burst of reads for a surge depends on the period and the seed, so the test has several.
func TestPhonesLeaveAThrottledGateway(t *testing.T) {
	t.Parallel()
	const phoneCount, movePeriod = 2000, 10 * time.Second
	for index := range uint64(12) {
		pausedTime := time.Duration(300+50*(index%4)) * time.Millisecond
		runLoad(t, func(config *Config) { config.Seed += index }, describeMovablePhones(phoneCount), func(g *loadGenerator) {
			s, n := g.sim, g.sim.getGateway(0)
			g.publishesPerSecond = phoneCount / 5
			s.runFor(12 * time.Second)
			defer s.preemptRepeatedly(pausedTime, 6*time.Millisecond, n)()
			if !s.pollUntil(movePeriod, func() bool { return n.engine.Health.GetStatus().State == health.Degraded }) {
				s.abortf("%s is not degraded", n.info.Name)
			}
			s.runFor(movePeriod + 3*failover.MaxPause)
			if count := n.engine.Gateway.GetStatistics().ConnectionCount; count > 0 {
				s.abortf("%d clients have stayed for 16 s, expected 0", count)
			}
		})
	}
}

func TestPacingEndsWithAShortOverload(t *testing.T) {
	configure := func(config *Config) { config.GatewayCount = 1 }
	testLoad(t, configure, describeMovablePhones(1000), func(g *loadGenerator) {
		const maxLatency = 5 * time.Millisecond
		s, n := g.sim, g.sim.getGateway(0)
		s.world.SetHost(n.process.Address, n.info.Machine)
		g.publishesPerSecond = 2000
		s.runFor(8 * time.Second)
		if before := computeP99(g.measureFor(time.Second).deliveryLatencies); before > maxLatency {
			s.abortf("the p99 is %s before the overload, expected at most %s", before, maxLatency)
		}
		s.setCPUBudgets(4*time.Millisecond, n)
		s.runFor(1300 * time.Millisecond)
		s.setHostBudgets(simnet.Budget{})
		s.runFor(700 * time.Millisecond)
		if after := computeP99(g.measureFor(time.Second).deliveryLatencies); after > maxLatency {
			s.abortf("the p99 is %s from 0.7 s after the overload, expected at most %s", after, maxLatency)
		}
	})
}

// startBulkReader reads topic from its earliest message to the sequence number lastSequence, again and again.
func (s *Simulation) startBulkReader(gateway *node, topic string, lastSequence uint64) *client {
	var reader *client
	var current *clientcore.Subscription
	subscribe := func() {
		var err error
		if current, err = reader.core.Subscribe(topic, wire.StartEarliest, wire.Position{}, nil); err != nil {
			s.failf("subscribe to topic %q: %v", topic, err)
		}
	}
	reader = s.newUncheckedClient(func(event clientcore.Event) {
		if event.Kind == clientcore.EventMessage && event.Position.Sequence == lastSequence {
			reader.process.Call(func() {
				reader.core.Unsubscribe(current)
				subscribe()
			})
		}
	}, gateway)
	reader.process.Call(subscribe)
	return reader
}

// measureLagBesideBulkReaders returns how far a service is behind, at most and 10 s after it has had to move to the
// gateway of readerCount bulk readers.
func measureLagBesideBulkReaders(t *testing.T, readerCount int) (longestLag, lag time.Duration) {
	const historyCount, publishInterval = 30, time.Millisecond
	configure := func(config *Config) { config.GatewayCount, config.HostCount, config.ShardCount = 3, 7, 8 }
	runLoad(t, configure, loadProfile{}, func(g *loadGenerator) {
		s, gateways := g.sim, g.sim.selectNodes(wire.RoleEgress)
		publisher := s.newUncheckedClient(func(clientcore.Event) {}, gateways[2])
		var receivedCount, publishedCount int
		service := s.newUncheckedClient(func(event clientcore.Event) {
			if event.Kind == clientcore.EventMessage {
				receivedCount++
			}
		}, gateways[:2]...)
		service.subscribeUnchecked("live", wire.StartEarliest)
		for index := range readerCount {
			publisher.publishUnchecked(fmt.Sprint("history/", index), historyCount, 8<<10)
			s.runFor(20 * time.Millisecond)
		}
		s.runFor(time.Second)
		survivor, lost := gateways[0], gateways[1]
		if service.core.GetConnections()[0].Address == survivor.info.Address {
			survivor, lost = lost, survivor
		}
		s.setCPUBudgets(30*time.Microsecond, survivor)
		for index := range readerCount {
			defer s.startBulkReader(survivor, fmt.Sprint("history/", index), historyCount).process.Kill()
		}
		publishFor := func(duration time.Duration) {
			for range duration / publishInterval {
				publisher.publishUnchecked("live", 1, 1000)
				publishedCount++
				s.runFor(publishInterval)
				lag = time.Duration(publishedCount-receivedCount) * publishInterval
				longestLag = max(longestLag, lag)
			}
		}
		publishFor(2 * time.Second)
		lost.crash(true)
		publishFor(10 * time.Second)
	})
	return longestLag, lag
}

func TestServiceCatchesUpBesideBulkReaders(t *testing.T) {
	t.Parallel()
	for _, readerCount := range []int{0, 400} {
		longestLag, lag := measureLagBesideBulkReaders(t, readerCount)
		if longestLag > failover.MaxPause || lag > failover.SlowRoundTrip {
			t.Errorf("beside %d readers, the service was up to %s behind and finally %s, expected at most %s and %s",
				readerCount, longestLag, lag, failover.MaxPause, failover.SlowRoundTrip)
		}
	}
}

// countRefusalsBesideStalledReaders fills the brokers of hosts with all roles to 66%, starts readerCount
// subscribers that read nothing, and returns how many of 100 small publishes are then refused.
func countRefusalsBesideStalledReaders(t *testing.T, readerCount int) (refusedCount int) {
	const limitBytes, fillerCount, payloadBytes = 64 << 20, 3, 16 << 10
	configure := func(config *Config) {
		config.BrokerCount, config.CombinedCount, config.GatewayCount, config.ShardCount = 3, 3, 0, 6
		config.Broker.MemoryLimitBytes, config.Network.WindowBytes = limitBytes, 32<<10
	}
	runLoad(t, configure, loadProfile{}, func(g *loadGenerator) {
		s := g.sim
		var fillers []*client
		for range fillerCount {
			fillers = append(fillers, s.newUncheckedClient(func(event clientcore.Event) {
				if isMemoryRefusal(event.Err) {
					refusedCount++
				}
			}, s.nodes...))
		}
		topicCount := 0
		for ; s.nodes[0].engine.Broker.GetOwnMemoryBytes() < limitBytes/100*66 && refusedCount == 0; topicCount++ {
			fillers[topicCount%fillerCount].publishUnchecked(fmt.Sprint("bulk/", topicCount), 16, payloadBytes)
			s.runFor(50 * time.Millisecond)
		}
		if refusedCount > 0 {
			s.abortf("%d publishes are refused before any reader has stalled, expected 0", refusedCount)
		}
		for index := range readerCount {
			reader := s.newUncheckedClient(func(clientcore.Event) {}, s.nodes[index%len(s.nodes)])
			defer reader.process.Kill()
			s.runFor(5 * time.Millisecond)
			reader.sockets.addReadPause(1)
			reader.subscribeUnchecked(fmt.Sprint("bulk/", index%topicCount), wire.StartEarliest)
		}
		for index := range 100 {
			fillers[index%fillerCount].publishUnchecked("small", 1, 16)
			s.runFor(10 * time.Millisecond)
		}
	})
	return refusedCount
}

func TestStalledReadersGetNoPublishRefused(t *testing.T) {
	t.Parallel()
	for _, readerCount := range []int{0, 600} {
		if count := countRefusalsBesideStalledReaders(t, readerCount); count > 0 {
			t.Errorf("%d publishes are refused beside %d readers, expected 0", count, readerCount)
		}
	}
}

func TestWideFiltersContinueOnABusyGatewayAfterAKill(t *testing.T) {
	killGatewayOfWideFilters(t, 1500, func(pause time.Duration) {
		if pause > failover.MaxPause {
			t.Errorf("the last filter has waited for %s, expected at most %s", pause, failover.MaxPause)
		}
	})
}

func TestWideFiltersAtTheirLimitContinueAfterAKill(t *testing.T) {
	killGatewayOfWideFilters(t, 3000, func(pause time.Duration) { expectKnownPause(t, "UNL-46", pause) })
}

// killGatewayOfWideFilters has a sixteenth of the default number of shards, on slower cores.
func killGatewayOfWideFilters(t *testing.T, filterCount int, checkPause func(pause time.Duration)) {
	configure := func(config *Config) { config.HostCount, config.ShardCount = 6, 64 }
	testLoad(t, configure, loadProfile{}, func(g *loadGenerator) {
		s, confirmedCount, receivedCount := g.sim, 0, 0
		gateways := s.selectNodes(wire.RoleEgress)
		subscriber := s.newUncheckedClient(func(event clientcore.Event) {
			switch {
			case event.Err != nil:
				s.failf("a filter has failed: %v", event.Err)
			case event.Kind == clientcore.EventSubscribed:
				confirmedCount++
			case event.Kind == clientcore.EventMessage:
				receivedCount++
			}
		}, gateways...)
		subscriber.process.Call(func() {
			for index := range filterCount {
				filter, cursor := fmt.Sprintf("phone/%d/#", index), subscriptions.NewFilterCursor(wire.AllShards)
				if _, err := subscriber.core.SubscribeFilter(filter, wire.StartNext, "", cursor, nil); err != nil {
					s.failf("subscribe to filter %d: %v", index, err)
				}
			}
		})
		if !s.pollUntil(time.Minute, func() bool { return confirmedCount == filterCount }) {
			s.abortf("%d filters are confirmed, expected %d", confirmedCount, filterCount)
		}
		s.runFor(2 * time.Second)
		survivor, killed := gateways[0], gateways[1]
		if subscriber.core.GetConnections()[0].Address == survivor.info.Address {
			survivor, killed = killed, survivor
		}
		s.setCPUBudgets(time.Millisecond, s.nodes...)
		killedAt := s.world.Now()
		killed.crash(false)
		publisher := s.newUncheckedClient(func(clientcore.Event) {}, survivor)
		for index := range filterCount {
			publisher.publishUnchecked(fmt.Sprintf("phone/%d/trip", index), 1, 16)
		}
		if !s.pollUntil(time.Minute, func() bool { return receivedCount == filterCount }) {
			s.abortf("%d filters have their message, expected %d", receivedCount, filterCount)
		}
		checkPause(s.world.Now() - killedAt)
	})
}

// Each client needs one of the two ingress hosts that remain, and lists 16 silent hosts.
func TestClientsOfSeparateTiersPassASilentZone(t *testing.T) {
	t.Parallel()
	const clientCount = 200
	configure := func(config *Config) {
		config.BrokerCount, config.GatewayCount, config.EgressCount, config.ZoneCount = 3, 3, 45, 3
	}
	var longest time.Duration
	measurePause(t, *firstScenarioSeed, configure, func(s *Simulation) {
		gateways, acknowledgedCount := s.selectNodes(wire.RoleEgress), 0
		var clients []*client
		for range clientCount {
			clients = append(clients, s.newUncheckedClient(func(event clientcore.Event) {
				if event.Context == nil && event.Err == nil && event.Position.Sequence > 0 {
					acknowledgedCount++
				}
			}, gateways...))
		}
		measurePublishes := func() time.Duration {
			startedAt := s.world.Now()
			acknowledgedCount = 0
			for _, c := range clients {
				c.publishUnchecked("status", 1, 16)
			}
			s.runUntil(time.Minute, func() bool { return acknowledgedCount == clientCount })
			return s.world.Now() - startedAt
		}
		measurePublishes()
		for _, n := range gateways {
			if n.info.Zone == gateways[0].info.Zone {
				n.crash(true)
				defer n.start()
			}
		}
		longest = measurePublishes()
	})
	if longest > failover.MaxPause {
		t.Errorf("the last client waited for %s, expected at most %s", longest, failover.MaxPause)
	}
}
