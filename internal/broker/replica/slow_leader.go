package replica

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A follower challenges a slow leader with a pre-vote, and keeps following it meanwhile. A voter grants that
// pre-vote only if it finds the leader slow too. So a majority of the voters, none of them the leader, must
// agree before the term changes, and a member whose own links are slow disturbs nobody.

// challenge is a pre-vote without a log position. The leader still extends the logs, so only the vote in the
// next term compares them.
var challenge = wire.VoteRequest{IsPreVote: true}

// A new leader commits nothing until a quorum has its log, and sending a long log makes any leader look slow. Each
// successor starts that transfer again. So once maxFailedLeaderCount consecutive leaders have committed nothing, the
// next one has a grace period for its first commit, which doubles with each further leader.
//
// If the shard's own traffic saturates the links, each leader commits and still looks slow. So the grace period
// outlasts the commit after maxBriefLeaderCount leaders in a row that ended within briefTermDuration of theirs.
const (
	maxFailedLeaderCount = 2
	maxBriefLeaderCount  = 4
	briefTermDuration    = 2 * failover.MaxPause
	minLeaderGrace       = 2 * time.Second
	maxLeaderGrace       = 2 * time.Minute
)

// leaderGrace is the period in which a member does not support the replacement of the leader of term.
type leaderGrace struct {
	term uint64
	// failedLeaderCount counts the consecutive earlier leaders that committed nothing, as far as this member knows.
	failedLeaderCount int
	duration, endsAt  time.Duration
	// briefLeaderCount counts those that committed among the consecutive earlier leaders that ended before briefUntil.
	briefLeaderCount int
	briefUntil       time.Duration
	// acceptsQuarantinedAt is 0 until a quarantined member has challenged this leader.
	acceptsQuarantinedAt time.Duration
}

// startLeaderGrace must be called when this member learns of a leader.
func (g *Group) startLeaderGrace() {
	previous, now := g.election.grace, g.set.clock.Now
	if previous.term == g.term {
		return
	}
	grace := leaderGrace{term: g.term}
	if g.log.getTerm(g.commitIndex) < previous.term {
		grace.failedLeaderCount = previous.failedLeaderCount + 1
	}
	if now < previous.briefUntil {
		grace.briefLeaderCount = previous.briefLeaderCount
		if grace.failedLeaderCount == 0 {
			grace.briefLeaderCount++
		}
	}
	if grace.failedLeaderCount >= maxFailedLeaderCount || grace.briefLeaderCount >= maxBriefLeaderCount {
		grace.duration = min(max(2*previous.duration, minLeaderGrace), maxLeaderGrace)
	}
	grace.endsAt, grace.briefUntil = now+grace.duration, now+grace.duration+briefTermDuration
	g.election.grace = grace
}

func (g *Group) hasLeaderCommitted() bool { return g.log.getTerm(g.commitIndex) == g.term }

func (g *Group) isLeaderInGrace() bool {
	grace := &g.election.grace
	return g.set.clock.Now < grace.endsAt && (!g.hasLeaderCommitted() || grace.briefLeaderCount >= maxBriefLeaderCount)
}

// HandleQuarantineChange must be called after the result of a Link's IsQuarantined has changed.
func (s *Set) HandleQuarantineChange() {
	s.updateQuarantineState()
	for _, g := range s.groups {
		switch {
		case g == nil:
		case g.role == roleLeader:
			g.planChains()
		case g.hasQuarantinedLeader():
			g.scheduleCampaign()
		}
	}
}

// HandleOverdueLink must be called after a Link's IsOverdue has become true.
//
// A follower of an overdue leader asks for pre-votes and keeps following it, so one stalled link disturbs nobody. A
// voter that finds the leader overdue too takes that request as confirmation, and leaves the leader.
func (s *Set) HandleOverdueLink(link Link) {
	for _, g := range s.groups {
		switch {
		case g == nil || g.role != roleFollower || g.following.leaderLink == nil || g.following.leaderLink.Link != link:
		case g.hasDeferredPreVote():
			g.loseLeader()
		default:
			g.scheduleCampaign()
		}
	}
}

func (g *Group) hasOverdueLeader() bool {
	return g.following.leaderLink != nil && g.following.leaderLink.IsOverdue()
}

// leaveOverdueLeader keeps this member's own campaign, which may have crossed the other member's.
func (g *Group) leaveOverdueLeader() {
	if g.role == rolePreCandidate {
		g.setLeader(wire.Member{}, nil)
	} else {
		g.becomeFollower(g.term)
	}
}

func (g *Group) hasQuarantinedLeader() bool {
	return g.following.leaderLink != nil && g.following.leaderLink.IsQuarantined()
}

// challengeLeader runs on the timer of a member that is in contact with a leader.
func (g *Group) challengeLeader() {
	g.role, g.election.timeout = roleFollower, 0
	if g.hasOverdueLeader() {
		g.startPreVote()
		return
	}
	if !g.hasQuarantinedLeader() {
		return
	}
	// A member that is about to leave would have to return the leadership.
	isEligible := g.configurations.getLatest().isVoter(g.self.ID) && containsMember(g.record.Target, g.self.ID) && !g.set.isLeaving
	// Two slow members are a majority, and would replace the only fast one for the queues at their own inputs.
	if leader := g.following.leaderLink; isEligible && leader.IsSuspected() && !leader.IsFasterThanThisHost() {
		g.role = rolePreCandidate
		g.requestVotes(challenge)
	}
	g.scheduleChallenge()
}

// scheduleChallenge varies the delay, so that two challenges that have crossed do not cross again.
func (g *Group) scheduleChallenge() {
	const interval = failover.ChallengeInterval
	g.set.reschedule(g, g.set.clock.Now+interval/2+time.Duration(g.set.random.Int64N(int64(interval/2))))
}

// supportsReplacement reports whether this follower grants a pre-vote although it has a leader.
func (g *Group) supportsReplacement(request *ballot) bool {
	leader, candidate := g.following.leaderLink, g.set.links[request.candidate.Node]
	if request.term != g.term || candidate == nil || g.isLeaderInGrace() {
		return false
	}
	if !leader.IsSuspected() || (candidate.IsQuarantined() && !g.acceptsQuarantinedChallenger(candidate)) {
		return false
	}
	// A voter whose own backlog has just drained suspects every member. That must not keep a leader that it has
	// quarantined and that the candidate has lost.
	if candidate.IsSuspected() {
		return leader.IsQuarantined() && request.VoteRequest != challenge
	}
	// A candidate that is no challenger has lost the leader altogether, and a suspicion confirms that. The exception is a
	// leader that has committed nothing yet, which is still sending its log to every follower at once.
	return leader.IsQuarantined() || request.VoteRequest != challenge && g.hasLeaderCommitted()
}

// acceptsQuarantinedChallenger first leaves this member the time for its own challenges. If those fail, its host may
// be quarantined too, and a host that looks fast again is better than a leader that is slow now.
func (g *Group) acceptsQuarantinedChallenger(candidate *session) bool {
	grace, now := &g.election.grace, g.set.clock.Now
	if candidate.IsSuspected() || !g.hasQuarantinedLeader() {
		return false
	}
	if grace.acceptsQuarantinedAt == 0 {
		grace.acceptsQuarantinedAt = now + 2*failover.ChallengeInterval
	}
	return now >= grace.acceptsQuarantinedAt
}

// prefersHealthyCandidate keeps a quarantined member, often the leader that was just replaced, from winning at once.
// The preference ends after one campaign timeout, since that member may be the only one that can win.
func (g *Group) prefersHealthyCandidate(request *ballot) bool {
	candidate := g.set.links[request.candidate.Node]
	if candidate == nil || !candidate.IsQuarantined() || g.set.clock.Now-g.election.lostLeaderAt >= failover.MaxCampaignTimeout {
		return false
	}
	// If every quorum includes the candidate, as after a crash in a group of three, its log or its own campaign can
	// block every other member. Its leadership also costs nothing then, since each commit waits for it anyway.
	return g.hasQuorumWithout(request.candidate.ID, isAnyLink)
}
