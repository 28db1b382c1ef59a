// Package model searches every state of a small abstract group for a violation of the rules that
// package replica relies on: commit at the followers, elections, joint reconfiguration, and vote floors.
//
// Members 0, 1 and 2 found the group, and member 3 may replace member 0 at any time. The abstraction
// allows more behavior than the implementation does:
//   - Any prefix that a leader ever had may reach any member at any later time, which covers every
//     chain, delay, loss and duplication of appends.
//   - An entry commits as soon as any set of holders would let a follower or the leader commit it.
//   - Any member may campaign at any time. Its votes are collected in one step; a failed campaign
//     only raises the terms of its voters. That covers late votes while the candidate's term and log are unchanged.
//   - Any member may take a vote floor at any time, whether or not it has discarded a snapshot.
package model

import (
	"fmt"
	"math/bits"
	"slices"
)

const (
	memberCount  = 4
	maxTermCount = 5
	maxLogLength = 8
)

// memberSet has one bit per member.
type memberSet uint8

const (
	allMembers memberSet = 1<<memberCount - 1
	oldVoters  memberSet = 0b0111
	newVoters  memberSet = 0b1110
)

func (s memberSet) contains(member int) bool { return s>>member&1 != 0 }

type configuration uint8

const (
	configurationOld configuration = iota
	configurationJoint
	configurationNew
)

func (c configuration) isQuorum(members memberSet) bool {
	hasOld, hasNew := bits.OnesCount8(uint8(members&oldVoters)) >= 2, bits.OnesCount8(uint8(members&newVoters)) >= 2
	return (hasOld || c == configurationNew) && (hasNew || c == configurationOld)
}

func (c configuration) getVoters() memberSet {
	return [...]memberSet{oldVoters, oldVoters | newVoters, newVoters}[c]
}

// entry has the configuration that is in effect from it on.
type entry struct {
	term          uint8
	configuration configuration
}

type log struct {
	entries [maxLogLength]entry
	length  uint8
}

func (l log) getLast() entry {
	if l.length == 0 {
		return entry{}
	}
	return l.entries[l.length-1]
}

func (l log) getPrefix(length uint8) log {
	clear(l.entries[length:])
	l.length = length
	return l
}

func (l log) hasPrefix(prefix log) bool {
	return l.length >= prefix.length && l.getPrefix(prefix.length) == prefix
}

func (l log) append(next entry) log {
	l.entries[l.length] = next
	l.length++
	return l
}

// position names the last entry of a log.
type position struct{ term, length uint8 }

func (l log) getEnd() position { return position{term: l.getLast().term, length: l.length} }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.length < other.length
}

// termHistory is the history of one term that has had a leader.
type termHistory struct {
	log    log
	leader uint8
	// heldLengths has the longest prefix of log that each member stored while in this term,
	// or 0 if that is committed.
	heldLengths [memberCount]uint8
	// floorLengths likewise has the vote floors that the members took in this term.
	floorLengths [memberCount]uint8
	// commitLength is the longest prefix that was committed in this term.
	commitLength uint8
}

type state struct {
	terms     [memberCount]uint8
	logs      [memberCount]log
	floors    [memberCount]position
	histories [maxTermCount + 1]termHistory
}

// Mutation removes one rule, to show that the search notices.
type Mutation int

// The mutations.
const (
	Unmodified Mutation = iota
	CommitEarlierTerms
	SkipJointConfiguration
	FollowerIgnoresJointConfiguration
	VoteForAnyLog
	AcceptEarlierTerms
	ReuseMemberID
	OnlyVotersTakePart
	VoteBelowFloor
	FloorWithoutCopies
)

// Bounds limit a search.
type Bounds struct {
	// MaxTerm is at most 5.
	MaxTerm uint8
	// HasLearner adds member 3, and with it the reconfiguration.
	HasLearner bool
	// HasVoteFloors needs HasLearner.
	HasVoteFloors bool
}

// Search explores the states within bounds. It returns their count and the first violation.
func Search(bounds Bounds, mutation Mutation) (stateCount int, err error) {
	c := checker{members: oldVoters, maxTerm: min(bounds.MaxTerm, maxTermCount), mutation: mutation, visited: map[state]struct{}{{}: {}}, queue: []state{{}}}
	if bounds.HasLearner {
		c.members = allMembers
	}
	for len(c.queue) > 0 && c.err == nil {
		current := c.queue[0]
		c.queue = c.queue[1:]
		c.checkElectability(&current)
		for member := range bits.OnesCount8(uint8(c.members)) {
			c.campaign(&current, member)
			if bounds.HasLearner {
				c.reconfigure(&current, member)
			}
			c.replicate(&current, member)
			if bounds.HasVoteFloors {
				c.raiseVoteFloor(&current, member)
			}
			if mutation == ReuseMemberID {
				next := current
				next.terms[member], next.logs[member] = 0, log{}
				c.visit(&next)
			}
		}
	}
	return len(c.visited), c.err
}

type checker struct {
	members  memberSet
	maxTerm  uint8
	mutation Mutation
	visited  map[state]struct{}
	queue    []state
	err      error
}

func (c *checker) visit(s *state) {
	for term := range s.histories {
		c.commit(&s.histories[term], uint8(term))
	}
	if _, found := c.visited[*s]; found {
		return
	}
	c.visited[*s] = struct{}{}
	c.queue = append(c.queue, *s)
	for term, committer := range s.histories {
		committed := committer.log.getPrefix(committer.commitLength)
		isIncomplete := func(later termHistory) bool { return later.log.length > 0 && !later.log.hasPrefix(committed) }
		if slices.ContainsFunc(s.histories[term:], isIncomplete) {
			c.err = fmt.Errorf("a later leader lacks an entry that was committed in term %d: %+v", term, *s)
		}
	}
}

func (c *checker) commit(r *termHistory, term uint8) {
	for length := r.commitLength + 1; length <= r.log.length; length++ {
		holders := selectMembers(r.heldLengths, length)
		// A follower counts in the configuration of the entry. The leader counts in its latest one, and adds the vote floors.
		last := r.log.entries[length-1]
		if c.mutation == FollowerIgnoresJointConfiguration && last.configuration == configurationJoint {
			last.configuration = configurationNew
		}
		if (last.term == term || c.mutation == CommitEarlierTerms) &&
			(last.configuration.isQuorum(holders) || r.log.getLast().configuration.isQuorum(holders|selectMembers(r.floorLengths, length))) {
			r.commitLength = length
		}
	}
	// Who holds a committed entry no longer matters, and forgetting it merges many states.
	for member := range memberCount {
		if r.heldLengths[member] <= r.commitLength {
			r.heldLengths[member] = 0
		}
		if r.floorLengths[member] <= max(r.commitLength, r.heldLengths[member]) {
			r.floorLengths[member] = 0
		}
	}
}

func selectMembers(lengths [memberCount]uint8, minLength uint8) (members memberSet) {
	for member, length := range lengths {
		if length >= minLength {
			members |= 1 << member
		}
	}
	return members
}

// findSupporters returns the members that would vote for candidate, whatever their terms.
func (c *checker) findSupporters(s *state, candidate int) (supporters memberSet) {
	end := s.logs[candidate].getEnd()
	for member, own := range s.logs {
		takesPart := c.mutation != OnlyVotersTakePart || own.getLast().configuration.getVoters().contains(member)
		reachesFloor := !end.isBefore(s.floors[member]) || c.mutation == VoteBelowFloor
		if takesPart && reachesFloor && (!end.isBefore(own.getEnd()) || c.mutation == VoteForAnyLog) {
			supporters |= 1 << member
		}
	}
	// A learner without a log has no configuration to campaign in.
	if !supporters.contains(candidate) || !oldVoters.contains(candidate) && s.logs[candidate].length == 0 {
		return 0
	}
	return supporters
}

func (c *checker) campaign(s *state, candidate int) {
	term, last := s.terms[candidate]+1, s.logs[candidate].getLast()
	if term > c.maxTerm {
		return
	}
	failed := *s
	failed.terms[candidate] = term
	c.visit(&failed)

	supporters := c.findSupporters(s, candidate)
	for voters := memberSet(1); voters <= c.members; voters++ {
		if voters&^supporters != 0 || !voters.contains(candidate) || !last.configuration.isQuorum(voters) {
			continue
		}
		next, isElected := *s, true
		for member := range memberCount {
			if voters.contains(member) {
				isElected, next.terms[member] = isElected && s.terms[member] < term, term
			}
		}
		if !isElected {
			continue
		}
		if s.histories[term].log.length > 0 {
			c.err = fmt.Errorf("member %d becomes the second leader of term %d: %+v", candidate, term, *s)
			return
		}
		next.histories[term].leader = uint8(candidate)
		c.appendEntry(&next, candidate, last.configuration)
	}
}

func (c *checker) appendEntry(s *state, leader int, next configuration) {
	r := &s.histories[s.terms[leader]]
	s.logs[leader] = s.logs[leader].append(entry{term: s.terms[leader], configuration: next})
	r.log, r.heldLengths[leader] = s.logs[leader], s.logs[leader].length
	c.visit(s)
}

// reconfigure appends the next configuration once the leader's no-op and previous one have committed.
func (c *checker) reconfigure(s *state, leader int) {
	r := &s.histories[s.terms[leader]]
	current := r.log.getLast().configuration
	if r.log.length == 0 || int(r.leader) != leader || r.commitLength < r.log.length || current == configurationNew {
		return
	}
	next := *s
	if c.mutation == SkipJointConfiguration {
		current = configurationJoint
	}
	c.appendEntry(&next, leader, current+1)
}

func (c *checker) replicate(s *state, follower int) {
	for term, r := range s.histories {
		if uint8(term) < s.terms[follower] && c.mutation != AcceptEarlierTerms {
			continue
		}
		for length := r.heldLengths[follower] + 1; length <= r.log.length; length++ {
			next := *s
			if prefix := r.log.getPrefix(length); !s.logs[follower].hasPrefix(prefix) {
				next.logs[follower] = prefix
			}
			next.terms[follower], next.histories[term].heldLengths[follower] = max(uint8(term), s.terms[follower]), length
			c.visit(&next)
		}
	}
}

// raiseVoteFloor lets follower accept, without storing it, an entry of its leader's term that a majority of the target stores.
// It leaves out committed entries, which multiply the states: no log below such a floor could win anyway.
func (c *checker) raiseVoteFloor(s *state, follower int) {
	for term := s.terms[follower]; term <= c.maxTerm; term++ {
		r := &s.histories[term]
		for length := max(r.floorLengths[follower], r.commitLength) + 1; length <= r.log.length; length++ {
			prefix := r.log.getPrefix(length)
			hasCopies := configurationNew.isQuorum(selectMembers(r.heldLengths, length)) || c.mutation == FloorWithoutCopies
			if floor := prefix.getEnd(); hasCopies && floor.term == term && s.floors[follower].isBefore(floor) && !s.logs[follower].hasPrefix(prefix) {
				next := *s
				next.terms[follower], next.floors[follower], next.histories[term].floorLengths[follower] = term, floor, length
				c.visit(&next)
			}
		}
	}
}

// checkElectability verifies that after the crash of any one member, another can win an election.
func (c *checker) checkElectability(s *state) {
	for crashed := range memberCount {
		isElectable := false
		for candidate, own := range s.logs {
			isElectable = isElectable || candidate != crashed && own.getLast().configuration.isQuorum(c.findSupporters(s, candidate)&^(1<<crashed))
		}
		if !isElectable {
			c.err = fmt.Errorf("no member can win an election after the crash of member %d: %+v", crashed, *s)
		}
	}
}
