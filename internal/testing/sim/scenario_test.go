package sim

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

var (
	firstScenarioSeed = flag.Uint64("first-scenario-seed", 1, "first seed of each scenario")
	scenarioSeedCount = flag.Uint64("scenario-seeds", scaleDown[uint64](3), "number of seeds of each scenario")
)

// testScenario runs scenario on a repaired cluster with one shard, for several seeds, and then checks liveness.
func testScenario(t *testing.T, configure func(config *Config), scenario func(s *Simulation)) {
	t.Helper()
	testScenarioSeeds(t, *firstScenarioSeed, *firstScenarioSeed+*scenarioSeedCount-1, configure, scenario)
}

// testScenarioSeeds is testScenario for the seeds from first to last.
func testScenarioSeeds(t *testing.T, first, last uint64, configure func(config *Config), scenario func(s *Simulation)) {
	t.Helper()
	t.Parallel()
	var logOutput io.Writer
	if *replaySeed != 0 {
		first, last, logOutput = *replaySeed, *replaySeed, os.Stdout
	}
	for seed := first; seed <= last; seed++ {
		config := NewDefaultConfig(seed)
		if config.ShardCount = 1; configure != nil {
			configure(&config)
		}
		_, err := runScenario(config, logOutput, func(s *Simulation) {
			s.waitUntilRepaired()
			s.runFor(time.Second)
			scenario(s)
			s.checkLiveness()
		})
		if err != nil {
			t.Fatalf("seed %d: %v\nreplay: go test ./internal/testing/sim -run '^%s$' -v -seed %d", seed, err, t.Name(), seed)
		}
	}
}

// listMembers returns the live brokers that hold shard 0, the leader first.
func (s *Simulation) listMembers() []*node {
	members := []*node{s.findLeader(0)}
	s.visitReplicas(0, func(n *node, _ *assignment.ReplicaReport) {
		if n != members[0] {
			members = append(members, n)
		}
	})
	return members
}

func (s *Simulation) getGateway(index int) *node { return s.selectNodes(wire.RoleEgress)[index] }

func listAddresses(nodes ...*node) (addresses []string) {
	for _, n := range nodes {
		addresses = append(addresses, n.info.Address)
	}
	return addresses
}

func (s *Simulation) mustPublish(c *client, topic string) wire.Position {
	position, err := c.publishAndWait(topic, 100)
	if err != nil {
		s.abortf("publish on topic %q: %v", topic, err)
	}
	return position
}

func (s *Simulation) waitForCursor(sub *subscription, position wire.Position, timeout time.Duration) {
	if !s.runUntil(timeout, func() bool { return !sub.cursor.Before(position) }) {
		s.abortf("subscription %d is at %s after %s, expected %s", sub.id, sub.cursor, timeout, position)
	}
}

func (s *Simulation) countElections() (count uint64) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		count += n.engine.Broker.GetStatistics().ElectionCount
	}
	return count
}

func enforcePauseLimit(config *Config) {
	config.MaxPause, config.ActionInterval = 2*time.Second, 5*time.Millisecond
}

// startSteadyWorkload keeps the workload at its full rate.
func (s *Simulation) startSteadyWorkload() {
	s.faults.phaseEndTime = s.world.Now() + time.Hour
	s.startWorkload()
	s.runFor(200*time.Millisecond + s.world.DrawDuration(200*time.Millisecond))
}

func TestEgressAndLeaderDieTogether(t *testing.T) {
	testScenario(t, enforcePauseLimit, func(s *Simulation) {
		s.startSteadyWorkload()
		isSilent := s.config.Seed%2 == 0
		s.findLeader(0).crash(isSilent)
		s.getGateway(0).crash(isSilent)
		s.runFor(3 * time.Second)
	})
}

// restartEachMemberOnceReady restarts the members of shard 0 as a rolling upgrade does.
func (s *Simulation) restartEachMemberOnceReady() {
	for _, n := range s.listMembers() {
		n.crash(false)
		n.start()
		isReady := func() bool {
			return s.catalog.controller.NewView(s.world.Now(), s.catalog.state).CheckReady(n.info.ID) == nil
		}
		if !s.runUntil(time.Minute, isReady) {
			s.abortf("%s is not ready after its restart: %s", n.info.Name, s.catalog.describe())
		}
		// The crashed member may still be on record, which is no loss of redundancy.
		if count := s.catalog.oracle.countCompleteVoters(0); count < s.config.ReplicaCount {
			s.abortf("%s is ready with %d complete voters, expected %d: %s", n.info.Name, count, s.config.ReplicaCount, s.catalog.describe())
		}
		// Readiness claims that the next crash is safe, so the checker permits no loss after it.
		s.catalog.oracle.shards[0].crashCount = 0
	}
}

func TestSecondReplicaDiesOnceTheRestartedOneIsReady(t *testing.T) {
	testScenario(t, func(config *Config) { enforcePauseLimit(config); config.BrokerCount = 3 }, func(s *Simulation) {
		s.startSteadyWorkload()
		s.restartEachMemberOnceReady()
	})
}

func TestRestartedBrokerIsNotReadyDuringASlowBackfill(t *testing.T) {
	testScenario(t, func(config *Config) { config.BrokerCount, config.Network.BytesPerSecond = 3, 4<<20 }, func(s *Simulation) {
		for range 100 {
			s.clients[0].publish(s.topics[0], 100<<10, nil)
			s.runFor(100 * time.Millisecond)
		}
		s.restartEachMemberOnceReady()
	})
}

func TestNoPositionIsReusedAfterExpiryAndReplacement(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = 2 * time.Second }, func(s *Simulation) {
		positions := []wire.Position{s.mustPublish(s.clients[0], s.topics[0])}
		for range 2 {
			s.runFor(10 * time.Second)
			for _, n := range s.selectNodes(wire.RoleBroker) {
				s.catalog.oracle.isCrashTolerated(n.info.ID)
				n.crash(false)
				n.start()
				s.waitUntilRepaired()
			}
			positions = append(positions, s.publishUntilAcknowledged(s.clients[0], s.topics[0]))
		}
		if !positions[0].Before(positions[1]) || !positions[1].Before(positions[2]) {
			s.abortf("positions are %v, expected increasing ones", positions)
		}
	})
}

func TestPublishAtTheInstantOfConfirmationWhileLeadersDie(t *testing.T) {
	testScenario(t, func(config *Config) { config.Network.Jitter = time.Millisecond }, func(s *Simulation) {
		subscriber, publisher := s.addClient(s.getGateway(0)), s.addClient(s.getGateway(1))
		for round := range scaleDown(1500) {
			if leader := s.findLeader(0); leader != nil && round%50 == 0 && s.catalog.oracle.isCrashTolerated(leader.info.ID) {
				s.world.Schedule(s.world.DrawDuration(5*time.Millisecond), func() {
					leader.crash(false)
					leader.start()
				})
			}
			topic := fmt.Sprintf("trip/%d", s.random.IntN(1000))
			sub := subscriber.subscribeAndWait(subscribeRequest{topic: topic})
			s.waitForCursor(sub, s.mustPublish(publisher, topic), 2*time.Second)
			sub.unsubscribe()
			s.runFor(5 * time.Millisecond)
		}
	})
}

func TestResumeAfterTheWindow(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = 10 * time.Second }, func(s *Simulation) {
		c, expired, idle := s.clients[0], s.topics[0], s.topics[1]
		// These subscriptions keep both records alive.
		c.subscribeAndWait(subscribeRequest{topic: expired})
		c.subscribeAndWait(subscribeRequest{topic: idle})
		cursors := []wire.Position{s.mustPublish(c, expired), s.mustPublish(c, idle)}
		s.mustPublish(c, expired)
		s.runFor(30 * time.Second)
		for index, expectedGapCount := range []int{1, 0} {
			sub := s.clients[1].subscribeAndWait(subscribeRequest{topic: s.topics[index], start: wire.StartAfter, after: cursors[index]})
			if s.waitForCursor(sub, s.mustPublish(c, sub.topic), time.Second); sub.gapCount != expectedGapCount {
				s.abortf("topic %q has %d gap notices, expected %d", sub.topic, sub.gapCount, expectedGapCount)
			}
		}
	})
}

func TestResumeOfAnIdleTopicAtTheEndOfTheWindow(t *testing.T) {
	testScenario(t, func(config *Config) { config.Retention = 10 * time.Second }, func(s *Simulation) {
		for _, duration := range []time.Duration{0, 3 * time.Second, 25 * time.Second, 0} {
			sub := s.clients[0].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
			s.runFor(duration)
			sub.unsubscribe()
			s.runFor(s.config.Retention - 50*time.Millisecond)
			sub = s.clients[1].subscribeAndWait(subscribeRequest{topic: sub.topic, start: wire.StartAfter, after: sub.cursor})
			if s.runFor(100 * time.Millisecond); sub.gapCount > 0 {
				s.abortf("a resume within the window, after a subscription of %s, has a gap notice", duration)
			}
			sub.unsubscribe()
			s.runFor(s.world.DrawDuration(s.config.Retention))
		}
	})
}

func TestLeaderThatIsCutOffAcknowledgesNoRetry(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		members, gateway := s.listMembers(), s.getGateway(0)
		c := s.addClient(gateway)
		s.mustPublish(c, s.topics[0])
		// The gateway reaches only the leader, which has the first attempt in its log. The spare broker
		// is on the other side too, because it would become a proxy for the next leader.
		others := slices.DeleteFunc(s.selectNodes(wire.RoleBroker), func(n *node) bool { return n == members[0] })
		heal := s.blockTraffic(listAddresses(members[0], gateway), append(listAddresses(others...), catalogAddress), false)
		var outcomes []error
		c.publish(s.topics[0], 100, func(_ wire.Position, err error) { outcomes = append(outcomes, err) })
		s.runFor(20 * time.Millisecond)
		c.process.ResetConnections(1)
		s.runFor(5 * time.Second)
		if slices.Contains(outcomes, nil) {
			s.abortf("a leader without a majority acknowledged a publish")
		}
		if _, err := s.addClient(gateway).publishAndWait(s.topics[0], 100); !errors.Is(err, clientcore.ErrRefused) {
			s.abortf("a new publish ended with %v, expected a refusal", err)
		}
		heal()
	})
}

func TestResentBatchIsHalfDuplicateAndHalfNew(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		c, gateway := s.addClient(s.getGateway(0)), s.getGateway(0)
		sub := s.addClient(s.getGateway(1)).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		start := s.mustPublish(c, sub.topic)
		var sequences []uint64
		publishBatch := func() {
			for range 5 {
				c.publish(sub.topic, 100, func(position wire.Position, _ error) { sequences = append(sequences, position.Sequence-start.Sequence) })
			}
			s.runFor(20 * time.Millisecond)
		}
		healAnswers := s.blockTraffic(listAddresses(gateway), []string{c.process.Address}, true)
		publishBatch()
		healRequests := s.blockTraffic([]string{c.process.Address}, listAddresses(gateway), true)
		publishBatch()
		if committedCount := sub.cursor.Sequence - start.Sequence; committedCount != 5 || len(sequences) > 0 {
			s.abortf("%d publishes are committed and %d acknowledged, expected 5 and 0", committedCount, len(sequences))
		}
		// The client gives the connection up before the gateway does, and the restart discards the second batch.
		s.runFor(2 * time.Second)
		gateway.crash(true)
		healAnswers()
		healRequests()
		gateway.start()
		s.waitUntilComplete()
		if slices.Sort(sequences); !slices.Equal(sequences, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}) {
			s.abortf("relative sequences are %v, expected 1 to 10", sequences)
		}
	})
}

func TestLastMessageIsLostBetweenBrokerAndEgress(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		egress, publisher := s.getGateway(0), s.addClient(s.getGateway(1))
		sub := s.addClient(egress).subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		for range 5 {
			heal := s.blockTraffic(listAddresses(s.listMembers()...), listAddresses(egress), true)
			position := s.mustPublish(publisher, sub.topic)
			egress.process.ResetConnections(1)
			heal()
			s.waitForCursor(sub, position, 2*time.Second)
		}
	})
}

func TestSaturatedLinksCauseNoElection(t *testing.T) {
	if isRaceEnabled {
		t.Skip("copies gigabytes; see scaleDown")
	}
	const linkBytesPerSecond = 8 << 20
	configure := func(config *Config) {
		config.Network.BytesPerSecond, config.Retention, config.BrokerCount = linkBytesPerSecond, 5*time.Second, 3
	}
	testScenario(t, configure, func(s *Simulation) {
		s.clients[0].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		leader, electionCount, endTime := s.findLeader(0), s.countElections(), s.world.Now()+time.Minute
		var publishAgain func(wire.Position, error)
		publishAgain = func(wire.Position, error) {
			if s.world.Now() < endTime {
				s.clients[1].publish(s.topics[0], wire.MaxPayloadBytes, publishAgain)
			}
		}
		for range 4 {
			publishAgain(wire.Position{}, nil)
		}
		s.runFor(10 * time.Second)
		// A restarted follower needs a state transfer over the same links.
		follower := s.listMembers()[1]
		electionCount -= follower.engine.Broker.GetStatistics().ElectionCount
		follower.crash(false)
		follower.start()
		s.runFor(endTime - s.world.Now())
		if s.findLeader(0) != leader || s.countElections() != electionCount {
			s.abortf("%d elections took place, expected none", s.countElections()-electionCount)
		}
		report := s.checker.GetReport()
		if minCount := linkBytesPerSecond / wire.MaxPayloadBytes * 60 / 4; report.AcknowledgedCount < minCount {
			s.abortf("%d publishes were acknowledged, expected at least %d", report.AcknowledgedCount, minCount)
		}
	})
}

func TestKillingABrokerClosesNoClientConnection(t *testing.T) {
	testScenario(t, enforcePauseLimit, func(s *Simulation) {
		s.startSteadyWorkload()
		countClosed := func() (count int) {
			for _, c := range s.clients {
				count += c.sockets.closedCount
			}
			return count
		}
		initialCount := countClosed()
		for index := range 3 {
			n := s.listMembers()[index]
			s.catalog.oracle.isCrashTolerated(n.info.ID)
			n.crash(index == 1)
			s.runFor(2 * time.Second)
			n.start()
			s.waitUntilRepaired()
		}
		if count := countClosed() - initialCount; count > 0 {
			s.abortf("%d client connections were closed, expected none", count)
		}
	})
}

func TestLossOfAMajorityRefusesAndThenReportsTheGap(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		c := s.clients[0]
		first := s.mustPublish(c, s.topics[0])
		last := s.mustPublish(c, s.topics[0])
		s.runFor(time.Second)
		crashed := s.listMembers()[s.config.Seed%2:][:2]
		for _, n := range crashed {
			n.crash(false)
		}
		s.runFor(2 * time.Second)
		if _, err := c.publishAndWait(s.topics[0], 100); !errors.Is(err, clientcore.ErrRefused) {
			s.abortf("a publish without a majority ended with %v, expected a refusal", err)
		}
		s.waitForCursor(s.clients[1].subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartAfter, after: first}), last, 5*time.Second)
		for _, n := range crashed {
			n.start()
		}
		s.waitUntilRepaired()
		next := s.publishUntilAcknowledged(c, s.topics[0])
		s.waitUntilComplete()
		before := s.checker.GetReport()
		s.waitForCursor(s.clients[2].subscribe(subscribeRequest{topic: s.topics[0], start: wire.StartAfter, after: first}), next, 5*time.Second)
		after := s.checker.GetReport()
		if deliveredCount, gapCount := after.DeliveredCount-before.DeliveredCount, after.GapCount-before.GapCount; deliveredCount != 2 || gapCount != 1 {
			s.abortf("a resume received %d messages and %d gap notices, expected the survivor's message, 1 notice and the new message", deliveredCount, gapCount)
		}
	})
}

func TestLossOfEverySourceDuringABackfill(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.Network.BytesPerSecond = 3, 4<<20 }
	testScenario(t, configure, func(s *Simulation) {
		sub := s.clients[0].subscribeAndWait(subscribeRequest{topic: s.topics[0]})
		start := sub.cursor
		for range 300 {
			s.clients[1].publish(sub.topic, 100<<10, nil)
			s.runFor(100 * time.Millisecond)
		}
		for _, n := range s.listMembers() {
			n.crash(false)
			n.start()
			isVoter := func() bool {
				return len(n.replicas) > 0 && len(n.replicas[0].OldVoters) == 0 && slices.Contains(n.replicas[0].Voters, n.replicas[0].Member)
			}
			if !s.runUntil(time.Minute, isVoter) {
				s.abortf("%s did not become a voter: %s", n.info.Name, s.catalog.describe())
			}
			s.runFor(200 * time.Millisecond)
		}
		s.waitUntilRepaired()
		resumed := s.clients[2].subscribe(subscribeRequest{topic: sub.topic, start: wire.StartAfter, after: start})
		last := s.publishUntilAcknowledged(s.clients[1], sub.topic)
		if s.waitForCursor(resumed, last, time.Minute); resumed.gapCount == 0 || last.Epoch != start.Epoch {
			s.abortf("%d gap notices up to position %s, expected some within epoch %d", resumed.gapCount, last, start.Epoch)
		}
	})
}
