package replica

import (
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A slow broker's capacity must go to the groups that need it for a quorum. So the other groups hold their followers
// on it back while its link has a backlog, and let them catch up within Link.CountSpareBytes. Such a follower is not
// caught up, so no report lists it as in sync. It counts toward a commit only with what it has stored, as any other.
//
// When a second broker becomes slow, the groups that have both wait either for its queue or for the first one's
// catch-up. These rules keep both short, and use whichever ends first (journal/second-slow-host.md):
//
//   - The other groups hold the second broker back as soon as it is suspected.
//   - A new leader streams to its predecessor without a probe (createFollower).
//   - A catch-up that another voter could make unnecessary is paced, so that it delays no other group's commits.
//   - A quarantined follower is not held back in favor of one with a far longer queue.

const (
	// A round trip is far longer than another above twice that one plus roundTripTolerance.
	roundTripTolerance = 2 * failover.SlowRoundTrip
	// staleReaderDuration is the time for which the closes of a slow broker's feeds may wait in a gateway's backlog.
	// Entries for those feeds would keep that backlog from draining.
	staleReaderDuration = failover.MaxPause * 3 / 4
)

// quarantineState is a Set's summary of its links, as of the last HandleQuarantineChange.
type quarantineState struct {
	linkCount int
	// ignoresReadersUntil is staleReaderDuration after a host has joined another in the quarantine.
	ignoresReadersUntil time.Duration
}

func (s *Set) updateQuarantineState() {
	linkCount := 0
	for _, link := range s.links {
		if link.IsQuarantined() {
			linkCount++
		}
	}
	if previous := s.quarantine.linkCount; previous > 0 && linkCount > previous {
		s.quarantine.ignoresReadersUntil = s.clock.Now + staleReaderDuration
	}
	s.quarantine.linkCount = linkCount
}

// isDispensable reports whether neither a commit nor a delivery waits for f. A follower that is held back is not
// caught up, so those that remain are always a quorum.
func (g *Group) isDispensable(f *follower) bool {
	// Readers leave a follower that is no commit point, so only those count that it reports after its backlog.
	hasReaders := f.hasReaders && g.set.clock.Now >= g.set.quarantine.ignoresReadersUntil
	if hasReaders && f.state != followerStreaming && f.matchIndex >= f.sentIndex {
		return false
	}
	canReplace := func(other *follower) bool { return other != f && other.isCaughtUp() && !other.hasLongerQueueThan(f) }
	return g.configurations.getLatest().isQuorum(g.selectMembers(g.set.memberIDs[:0], canReplace))
}

// hasLongerQueueThan is false unless both are quarantined. TCP can starve one connection to a host for seconds.
func (f *follower) hasLongerQueueThan(other *follower) bool {
	return f.link.IsQuarantined() && other.link.IsQuarantined() &&
		f.link.EstimateRoundTrip() > 2*other.link.EstimateRoundTrip()+roundTripTolerance
}

// countCatchUpCredit returns the number of bytes that f's catch-up may send before it is held back.
func (g *Group) countCatchUpCredit(f *follower) int {
	switch spareBytes := f.link.CountSpareBytes(); {
	case spareBytes == math.MaxInt, g.isDispensable(f):
		return spareBytes
	case f.link.IsQuarantined() && g.hasQuorumWithout(f.ID, isAnyLink):
		return f.link.CountPacedBytes()
	}
	return math.MaxInt
}

// mustHoldBack reports whether a streaming follower is dispensable, and behind on a link with a backlog.
func (g *Group) mustHoldBack(f *follower) bool {
	if f.matchIndex >= g.leadership.sentIndex || !f.link.HasBacklog() {
		return false
	}
	isNextSlowBroker := g.set.quarantine.linkCount > 0 && f.link.IsSuspected() && g.leadership.commitChainCount > 1
	return (isNextSlowBroker || !g.isChainCandidate(f)) && g.isDispensable(f)
}

// holdBack stops the broadcasts to a streaming follower, after the batch that a secondary chain may have for it.
func (g *Group) holdBack(f *follower) {
	g.resetSecondaries()
	f.state, f.sentIndex = followerHeldBack, g.leadership.sentIndex
	g.planChains()
}

// NeedsBroker reports whether most of the groups with a voter on node have no reachable quorum without it.
func (s *Set) NeedsBroker(node wire.NodeID) bool {
	return s.lacksQuorumWithout(node, isAnyLink)
}

// LacksFastQuorumWithout is NeedsBroker, except that quarantined voters do not count toward a quorum.
func (s *Set) LacksFastQuorumWithout(node wire.NodeID) bool {
	return s.lacksQuorumWithout(node, isFastLink)
}

func (s *Set) lacksQuorumWithout(node wire.NodeID, isUsable func(*session) bool) bool {
	sharedCount, neededCount := 0, 0
	for _, g := range s.groups {
		if g == nil || !g.HasState() {
			continue
		}
		for _, voter := range g.configurations.getLatest().listVoters() {
			if voter.Node != node {
				continue
			}
			if sharedCount++; !g.hasQuorumWithout(voter.ID, isUsable) {
				neededCount++
			}
		}
	}
	return 2*neededCount > sharedCount
}

// hasQuorumWithout reports whether this member and the other voters whose links satisfy isUsable are a quorum.
func (g *Group) hasQuorumWithout(member wire.MemberID, isUsable func(*session) bool) bool {
	latest, others := g.configurations.getLatest(), []wire.MemberID{g.self.ID}
	for _, voter := range latest.listVoters() {
		if link := g.set.links[voter.Node]; link != nil && voter.ID != member && isUsable(link) {
			others = append(others, voter.ID)
		}
	}
	return latest.isQuorum(others)
}

func isAnyLink(*session) bool { return true }

func isFastLink(link *session) bool { return !link.IsQuarantined() }

// needsPreviousLeader reports whether f is the leader that this one has replaced, and every quorum has a quarantined
// voter. That member nearly always has the whole log, and a probe would wait for its queue.
func (g *Group) needsPreviousLeader(f *follower) bool {
	return f.ID == g.election.lostLeader && g.configurations.getLatest().isVoter(f.ID) && f.link.IsQuarantined() &&
		!g.hasQuorumWithout(f.ID, isFastLink)
}

// awaitsPreviousLeader reports whether this term's first append may still be in the queue to the previous leader. That
// member resigns at the vote request, which is further ahead in the queue, and then campaigns until the append arrives.
// It is in no chain, so each later append establishes contact too, and a probe would only stop those.
func (g *Group) awaitsPreviousLeader(f *follower) bool {
	return f.matchIndex == 0 && g.needsPreviousLeader(f)
}
