package replica

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// foundingRankDelay exceeds failover.RankDelay, because founders learn of a generation at different times.
const foundingRankDelay = 500 * time.Millisecond

// election is a member's state as a voter and as a candidate.
type election struct {
	votedFor wire.MemberID
	// preVotes are those of the latest request. votes are those of the term, in which this member has campaigned.
	preVotes, votes []wire.MemberID
	// campaignEnd is the end of the log for which this member has asked for votes.
	campaignEnd logPosition
	timeout     time.Duration
	// Until defendsUntil, a pre-candidate refuses other candidates with an equal log and a higher member ID. If
	// two granted each other's pre-votes, the vote would split. A request that crosses this member's arrives within a
	// round trip. The limit keeps a pre-candidate that cannot win from blocking the other.
	defendsUntil time.Duration
	// lostLeader is skipped when this member computes its rank.
	lostLeader wire.MemberID
	// lostLeaderAt is when this member lost it.
	lostLeaderAt time.Duration
	// termLeader is the leader of the current term, once this member has been in contact with it.
	termLeader wire.MemberID
	// deferred is a pre-vote that arrived while this member still had a leader. It is answered when
	// the leader is lost, since the candidate often notices the same failure a moment earlier.
	deferred ballot
	grace    leaderGrace
}

// ballot is a received request for a vote.
type ballot struct {
	wire.VoteRequest
	candidate  wire.Member
	term       uint64
	receivedAt time.Duration
}

// becomeFollower enters term, or stays in it, without a leader.
func (g *Group) becomeFollower(term uint64) {
	if g.role == roleLeader {
		g.resign()
	}
	g.role = roleFollower
	g.setLeader(wire.Member{}, nil)
	if term == g.term {
		g.scheduleCampaign()
		return
	}
	// Another member is campaigning. Two that answered each other at once could do so forever.
	g.enterTerm(term)
	g.awaitElection()
}

func (g *Group) enterTerm(term uint64) {
	if term <= g.term {
		invariant.Panicf("shard %d: term=%d does not follow term=%d", g.shard, term, g.term)
	}
	g.term, g.election.votedFor, g.election.termLeader = term, 0, 0
	g.election.votes, g.following.matchIndex = g.election.votes[:0], g.commitIndex
}

func (g *Group) setLeader(leader wire.Member, link *session) {
	if g.leader.ID != 0 {
		g.election.lostLeader, g.election.lostLeaderAt = g.leader.ID, g.set.clock.Now
	}
	if leader.ID != 0 {
		g.election.timeout, g.election.termLeader = 0, leader.ID
		g.startLeaderGrace()
	}
	g.storedLogTime, g.storedAt = g.GetLogTime(), g.set.GetRunningTime()
	g.leader = leader
	g.following.leaderLink, g.following.hasRejected, g.following.hasReported = link, false, false
	if g.hasQuarantinedLeader() {
		g.scheduleChallenge()
	}
	g.discardSnapshot()
	g.machine.HandleGroupChange()
}

func (g *Group) loseLeader() {
	g.becomeFollower(g.term)
	deferred, isDeferred := g.election.deferred, g.hasDeferredPreVote()
	g.election.deferred = ballot{}
	if isDeferred {
		g.answerBallot(&deferred)
	}
}

func (g *Group) hasDeferredPreVote() bool {
	return g.election.deferred.candidate.ID != 0 && g.set.clock.Now-g.election.deferred.receivedAt < failover.DeferredPreVoteLifetime
}

func (g *Group) handleLeaderSignal(frameType wire.Type, from wire.Member, term uint64) {
	switch {
	case term != g.term || from != g.leader:
	case frameType == wire.TypeStepDown:
		g.loseLeader()
	case frameType == wire.TypeCampaignNow && !g.set.isLeaving:
		g.startCampaign(roleCandidate)
	}
}

// scheduleCampaign delays this member's campaign by the number of reachable members that are preferred.
func (g *Group) scheduleCampaign() {
	latest := g.configurations.getLatest()
	isEager := latest.isVoter(g.self.ID) && !g.set.isLeaving
	rank := 0
	for _, member := range g.record.Target {
		if member.ID == g.self.ID && isEager {
			break
		}
		link := g.set.links[member.Node]
		if member.ID != g.election.lostLeader && latest.isVoter(member.ID) && link != nil && !link.IsQuarantined() && !link.IsOverdue() {
			rank++
		}
	}
	if g.election.lostLeader == g.self.ID {
		rank++
	}
	delay := time.Duration(rank) * (failover.RankDelay + g.set.roundTripMargin/2)
	if g.log.lastIndex == foundingIndex {
		delay = time.Duration(slices.Index(g.record.Founders, g.self)) * foundingRankDelay
	}
	g.set.reschedule(g, g.set.clock.Now+delay)
}

func (g *Group) startPreVote() {
	// Without a reachable quorum there is no timer: the next new link schedules a campaign.
	if g.HasState() && g.configurations.getLatest().isQuorum(g.listReachableVoters()) {
		g.startCampaign(rolePreCandidate)
	}
}

// listReachableVoters returns this member and the voters to which it has a link.
func (g *Group) listReachableVoters() []wire.MemberID {
	reachable := []wire.MemberID{g.self.ID}
	for _, voter := range g.configurations.getLatest().listVoters() {
		if g.set.links[voter.Node] != nil {
			reachable = append(reachable, voter.ID)
		}
	}
	return reachable
}

func (g *Group) startCampaign(candidacy role) {
	if candidacy == roleCandidate {
		g.enterTerm(g.term + 1)
		g.election.votedFor, g.election.campaignEnd = g.self.ID, g.log.getLastPosition()
		g.setLeader(wire.Member{}, nil)
	} else {
		g.election.timeout = min(2*g.election.timeout, failover.MaxCampaignTimeout)
	}
	g.role = candidacy
	g.awaitElection()
	g.election.defendsUntil = g.set.clock.Now + g.election.timeout/2 + g.set.roundTripMargin
	g.requestVotes(wire.VoteRequest{IsPreVote: candidacy == rolePreCandidate, LastIndex: g.log.lastIndex, LastTerm: g.log.lastTerm})
}

// requestVotes skips a leader that is being challenged, which would take a pre-vote for a loss of contact.
func (g *Group) requestVotes(request wire.VoteRequest) {
	for _, voter := range g.configurations.getLatest().listVoters() {
		if link := g.set.links[voter.Node]; link != nil && voter.ID != g.self.ID && voter != g.leader {
			header := g.makeHeader(voter.ID)
			link.Commit(request.Append(link.Buffer(0), header), stream.Immediate)
		}
	}
	g.election.preVotes = g.election.preVotes[:0]
	if g.mayVoteFor(g.log.getLastPosition()) {
		g.countGrant(g.self.ID, request.IsPreVote)
	}
}

// awaitElection gives a campaign, this member's or another's, time to finish.
func (g *Group) awaitElection() {
	timeout := max(g.election.timeout, failover.MinCampaignTimeout)
	g.election.timeout = timeout
	g.set.reschedule(g, g.set.clock.Now+g.set.roundTripMargin+timeout+time.Duration(g.set.random.Int64N(int64(timeout))))
}

func (g *Group) countGrant(voter wire.MemberID, isPreVote bool) {
	grants := &g.election.votes
	if isPreVote {
		grants = &g.election.preVotes
	}
	*grants = append(*grants, voter)
	switch {
	case !g.configurations.getLatest().isQuorum(*grants):
	case isPreVote:
		g.startCampaign(roleCandidate)
	default:
		g.role = roleCandidate
		g.becomeLeader()
	}
}

func (g *Group) handleVoteRequest(candidate wire.Member, term uint64, r *wire.Reader) error {
	request := ballot{candidate: candidate, term: term, receivedAt: g.set.clock.Now}
	if err := request.Read(r); err != nil {
		return err
	}
	switch {
	case !request.IsPreVote || g.leader.ID == 0:
		g.answerBallot(&request)
	case g.role == roleLeader:
		// The candidate has lost contact with this leader.
		f := g.leadership.findFollower(candidate.ID)
		if f != nil && f.state == followerStreaming && !g.awaitsPreviousLeader(f) {
			g.probe(f)
		}
	case g.hasOverdueLeader() && request.term == g.term && request.VoteRequest != challenge:
		g.leaveOverdueLeader()
		g.answerBallot(&request)
	case g.supportsReplacement(&request):
		g.role = roleFollower
		g.scheduleChallenge()
		g.sendVoteReply(candidate, wire.VoteReply{IsPreVote: true, IsGranted: true})
	case request.VoteRequest != challenge:
		g.election.deferred = request
	}
	return nil
}

func (g *Group) answerBallot(request *ballot) {
	// A member that has not yet waited for a campaign has only just lost its leader.
	isFirstCampaign := g.election.timeout == 0
	if request.term > g.term {
		g.becomeFollower(request.term)
	}
	isLogCurrent := g.mayVoteFor(logPosition{term: request.LastTerm, index: request.LastIndex})
	isFree := g.election.votedFor == request.candidate.ID || g.election.votedFor == 0 && g.leader.ID == 0
	if request.IsPreVote {
		isFree = !g.hasPriorityOver(request) && !g.prefersHealthyCandidate(request)
	}
	reply := wire.VoteReply{IsPreVote: request.IsPreVote, IsGranted: request.term == g.term && isLogCurrent && isFree}
	g.sendVoteReply(request.candidate, reply)
	switch {
	case g.leader.ID != 0:
	case reply.IsGranted:
		if !request.IsPreVote {
			g.election.votedFor = request.candidate.ID
		}
		g.role = roleFollower
		g.awaitElection()
	case !isLogCurrent && g.role == roleFollower && isFirstCampaign && (request.IsPreVote || g.isVoteIndispensable()):
		// The preferred successor cannot win, and no other campaign is known to be in progress.
		g.startPreVote()
	}
}

// isVoteIndispensable reports whether no candidate can win without this member or its previous leader.
func (g *Group) isVoteIndispensable() bool {
	isExcluded := func(id wire.MemberID) bool { return id == g.self.ID || id == g.election.lostLeader }
	return !g.configurations.getLatest().isQuorum(slices.DeleteFunc(g.listReachableVoters(), isExcluded))
}

func (g *Group) sendVoteReply(candidate wire.Member, reply wire.VoteReply) {
	if link := g.set.links[candidate.Node]; link != nil {
		header := g.makeHeader(candidate.ID)
		link.Commit(reply.Append(link.Buffer(0), header), stream.Immediate)
	}
}

func (g *Group) hasPriorityOver(other *ballot) bool {
	return g.role == rolePreCandidate && g.set.clock.Now < g.election.defendsUntil &&
		other.LastTerm == g.log.lastTerm && other.LastIndex == g.log.lastIndex && g.self.ID < other.candidate.ID
}

func (g *Group) handleVoteReply(voter wire.Member, term uint64, r *wire.Reader) error {
	var reply wire.VoteReply
	if err := reply.Read(r); err != nil {
		return err
	}
	switch {
	case term > g.term:
		g.becomeFollower(term)
	case term < g.term || !reply.IsGranted:
	case reply.IsPreVote && g.role == rolePreCandidate, !reply.IsPreVote && g.awaitsVotes():
		g.countGrant(voter.ID, reply.IsPreVote)
	}
	return nil
}

// awaitsVotes holds until the term has had a leader, also after the campaign's timeout has started the next pre-vote.
// A voter that is slower than that timeout could otherwise never elect anyone. The log must be that of the request:
// a forwarded append reveals no leader, and could bring a configuration in which the loser's votes are a quorum.
func (g *Group) awaitsVotes() bool {
	isCampaigning := g.role == roleCandidate || g.role == rolePreCandidate
	hasRequestedVotes := g.election.votedFor == g.self.ID && g.election.campaignEnd == g.log.getLastPosition()
	return isCampaigning && hasRequestedVotes && g.election.termLeader == 0
}
