package replica

import (
	"math"

	"github.com/hivelane/hivelane/internal/wire"
)

// A slow broker's capacity must go to the groups that need it for a quorum. So the other groups hold their followers
// on it back while its link has a backlog, and let them catch up within Link.CountSpareBytes. Such a follower is not
// caught up, so no report lists it as in sync. It counts toward a commit only with what it has stored, as any other.

// isDispensable reports whether neither a commit nor a delivery waits for f. A follower that is held back is not
// caught up, so those that remain are always a quorum.
func (g *Group) isDispensable(f *follower) bool {
	// Readers leave a follower that is no commit point, so only those count that it reports after its backlog.
	if f.hasReaders && f.state != followerStreaming && f.matchIndex >= f.sentIndex {
		return false
	}
	isOtherCaughtUp := func(other *follower) bool { return other != f && other.isCaughtUp() }
	return g.configurations.getLatest().isQuorum(g.selectMembers(g.set.memberIDs[:0], isOtherCaughtUp))
}

// countCatchUpCredit returns the number of bytes that f's catch-up may send before it is held back.
func (g *Group) countCatchUpCredit(f *follower) int {
	if spareBytes := f.link.CountSpareBytes(); spareBytes < math.MaxInt && g.isDispensable(f) {
		return spareBytes
	}
	return math.MaxInt
}

// holdBack stops the broadcasts to a streaming follower, which was the head of its own chain.
func (g *Group) holdBack(f *follower) {
	f.state, f.sentIndex = followerHeldBack, g.leadership.sentIndex
	g.planChains()
}

// NeedsBroker reports whether most of the groups with a voter on node have no reachable quorum without it.
func (s *Set) NeedsBroker(node wire.NodeID) bool {
	return s.lacksQuorumWithout(node, isAnyLink)
}

// LacksFastQuorumWithout is NeedsBroker, except that quarantined voters do not count toward a quorum.
func (s *Set) LacksFastQuorumWithout(node wire.NodeID) bool {
	return s.lacksQuorumWithout(node, func(link *session) bool { return !link.IsQuarantined() })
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
