package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// isolateFromBrokers separates a broker from the other brokers and the catalog, but not from the gateways.
func (s *Simulation) isolateFromBrokers(n *node) (heal func()) {
	others := slices.DeleteFunc(s.selectNodes(wire.RoleBroker), func(other *node) bool { return other == n })
	return s.blockTraffic(listAddresses(n), append(listAddresses(others...), catalogAddress), false)
}

// waitForElection returns in the loop iteration in which one of candidates becomes the leader, so its
// first frames are still in transit.
func (s *Simulation) waitForElection(candidates ...*node) *node {
	if !s.runUntil(10*time.Second, func() bool { return slices.Contains(candidates, s.findLeader(0)) }) {
		s.abortf("none of %v was elected: %s", listAddresses(candidates...), s.catalog.describe())
	}
	return s.findLeader(0)
}

// This is figure 8 of the Raft paper. Random faults do not reach it: an entry of an earlier term gets to
// a majority without the new leader's no-op only if the two are in different frames.
func TestEntryOfAnEarlierTermOnAMajorityIsNotCommitted(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.Network.BytesPerSecond = 3, 16<<20 }
	testScenario(t, configure, func(s *Simulation) {
		s.catalog.startOutage()
		defer s.catalog.endOutage()
		members, topic := s.listMembers(), s.topics[0]
		s.clients[0].subscribeAndWait(subscribeRequest{topic: topic})
		s.mustPublish(s.clients[1], topic)
		s.runFor(time.Second)

		// The first leader alone stores large entries, whose publisher then falls silent.
		first := members[0]
		reconnectFirst := s.isolateFromBrokers(first)
		for range 4 {
			s.clients[1].publish(topic, 400<<10, nil)
		}
		s.runFor(200 * time.Millisecond)
		s.clients[1].process.Pause()
		defer s.clients[1].process.Resume()

		// The second leader alone stores a no-op of a higher term at the same index.
		second := s.waitForElection(members[1:]...)
		reconnectSecond := s.isolateFromBrokers(second)
		s.runFor(2 * time.Second)

		// The first leader returns and fails after it has sent only some of its entries to the third member.
		reconnectFirst()
		s.waitForElection(first)
		s.runFor(40*time.Millisecond + s.world.DrawDuration(40*time.Millisecond))
		reconnectFirst = s.isolateFromBrokers(first)
		s.runFor(2 * time.Second)

		// The second leader can win again, and overwrites them.
		reconnectSecond()
		s.publishUntilAcknowledged(s.clients[2], topic)
		reconnectFirst()
	})
}

// A leader learns of a commit last, so it can hold an acknowledged message only as an unapplied entry.
// After one crash that entry is the last copy, and the next leader's snapshot must not discard it.
func TestSnapshotKeepsTheLastCopyInAFollowersLog(t *testing.T) {
	configure := func(config *Config) { config.BrokerCount, config.Network.DialTimeout = 3, 20*time.Millisecond }
	testScenario(t, configure, func(s *Simulation) {
		members := s.listMembers()
		first, second, third := members[0], members[1], members[2]
		s.mustPublish(s.clients[0], s.topics[0])
		reconnectThird := s.isolateFromBrokers(third)
		s.runFor(time.Second)
		s.mustPublish(s.clients[0], s.topics[0])
		s.runFor(time.Second)
		defer s.blockTraffic(listAddresses(second), listAddresses(first), true)()
		if _, err := s.clients[0].publishAndWait(s.topics[0], wire.MaxPayloadBytes); err != nil {
			s.abortf("publish: %v", err)
		}
		reconnectFirst := s.isolateFromBrokers(first)
		s.runFor(time.Second)

		// The third member gets a snapshot and compacts its log, but copies only a part of the last message.
		s.world.Conditions.BytesPerSecond = 1 << 20
		reconnectThird()
		s.waitForElection(second)
		hasSnapshot := func() bool { return third.replicas[0].MissingBytes > 0 }
		if !s.runUntil(time.Second, hasSnapshot) {
			s.abortf("%s received no snapshot: %s", third.info.Name, s.catalog.describe())
		}
		s.runFor(600 * time.Millisecond)
		second.crash(false)
		reconnectFirst()
		s.waitForElection(third)
		second.start()
	})
}

// A candidate can be removed without the others ever learning of its term, which then stays above the leader's.
func TestRouteOfARemovedCandidateDoesNotHideTheLeader(t *testing.T) {
	t.Parallel()
	hasKeptTerm := false
	scenario := func(s *Simulation) {
		s.waitUntilRepaired()
		s.runFor(time.Second)
		members := s.listMembers()
		leader, term := members[0], members[0].replicas[0].Term
		findCandidate := func() int { return slices.IndexFunc(members, func(n *node) bool { return n.replicas[0].Term > term }) }
		// The followers lose the leader, which does not notice because it is paused.
		leader.process.Pause()
		if !s.runUntil(time.Second, func() bool { return findCandidate() >= 0 }) {
			s.abortf("no member became a candidate: %s", s.catalog.describe())
		}
		// The vote request is lost, and only the gateways still hear from the candidate.
		candidate := members[findCandidate()]
		reconnect := s.isolateFromBrokers(candidate)
		s.runFor(200 * time.Millisecond)
		leader.process.Resume()
		s.runFor(5 * time.Second)
		if slices.ContainsFunc(s.catalog.state.Shards[0].Members, func(member wire.Member) bool { return member.Node == candidate.info.ID }) {
			s.abortf("the candidate %s was not removed: %s", candidate.info.Name, s.catalog.describe())
		}
		hasKeptTerm = hasKeptTerm || leader.replicas[0].Term == term
		s.mustPublish(s.clients[0], s.topics[0])
		reconnect()
		s.checkLiveness()
	}
	// The leader keeps its term only if it reads a follower's new session before the end of the old one, in about one seed of four.
	const maxSeed = 64
	for seed := uint64(1); seed <= *scenarioSeedCount || !hasKeptTerm && seed <= maxSeed; seed++ {
		config := NewDefaultConfig(seed)
		config.ShardCount = 1
		if _, err := runScenario(config, nil, scenario); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if !hasKeptTerm {
		t.Error("the leader lost its term in every seed, so none reached the case")
	}
}
