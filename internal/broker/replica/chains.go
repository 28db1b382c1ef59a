package replica

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// chain is the path of a broadcast: the leader sends to head, which forwards along tail.
type chain struct {
	// The head's fields are copies, so that a broadcast reads no follower.
	head  wire.Member
	link  *session
	tail  []wire.Member
	flags wire.AppendFlags
}

// planChains arranges the healthy voters in chains just long enough to complete a quorum with the
// leader. Every other streaming follower gets the broadcast directly.
func (g *Group) planChains() {
	l, latest := g.leadership, g.configurations.getLatest()
	g.resetSecondaries()
	var candidates, others []*follower
	for _, f := range l.followers {
		switch {
		case f.state != followerStreaming:
		case g.isChainCandidate(f):
			candidates = append(candidates, f)
		default:
			others = append(others, f)
		}
	}
	// Under a joint configuration, only some followers complete a quorum alone. Those come first.
	completesQuorum := func(f *follower) bool { return latest.isQuorum([]wire.MemberID{g.self.ID, f.ID}) }
	candidates = slices.Concat(
		slices.DeleteFunc(slices.Clone(candidates), func(f *follower) bool { return !completesQuorum(f) }),
		slices.DeleteFunc(candidates, completesQuorum))

	l.chains = l.inlineChains[:0]
	holders, start := []wire.MemberID{g.self.ID}, 0
	for index, f := range candidates {
		holders = append(holders, f.ID)
		if latest.isQuorum(holders) {
			next := chain{head: candidates[start].Member, link: candidates[start].link}
			for _, member := range candidates[start+1 : index+1] {
				next.tail = append(next.tail, member.Member)
			}
			l.chains, holders, start = append(l.chains, next), holders[:1], index+1
		}
	}
	l.commitChainCount = len(l.chains)
	if l.commitChainCount > 0 {
		l.chains[0].flags = wire.AppendAcknowledge
	}
	for _, f := range slices.Concat(candidates[start:], others) {
		l.chains = append(l.chains, chain{head: f.Member, link: f.link})
	}
	g.updateSecondaryReaders()
	// A follower in a tail may have stored the last entry in another position.
	if l.announcedCommitIndex < l.sentIndex && l.getMaxTailLength() > 0 {
		l.needsDirectCommit = true
	}

	// The follower that was to acknowledge the entries in flight may be gone. A second Result is harmless.
	g.acknowledgeIndex = g.log.lastIndex
	// The entries may also have been lost on an old chain. A follower that lacks them rejects the next append.
	if g.commitIndex < l.sentIndex {
		g.requestBroadcast()
	}
	g.requestTick()
	g.machine.HandleGroupChange()
}

// isChainCandidate reports whether commits may wait for a streaming follower.
func (g *Group) isChainCandidate(f *follower) bool {
	isCurrentVoter := g.configurations.getLatest().isVoter(f.ID) && f.matchIndex >= f.sentIndex
	return isCurrentVoter && f.bypassedUntil <= g.set.clock.Now && !f.isLeaving && !f.link.IsQuarantined()
}

func (l *leadership) getMaxTailLength() (maxLength int) {
	for index := range l.commitChainCount {
		maxLength = max(maxLength, len(l.chains[index].tail))
	}
	return maxLength
}

// findNextInChain returns the member to which id forwards, or 0.
func (l *leadership) findNextInChain(id wire.MemberID) wire.MemberID {
	for _, c := range l.chains {
		previous := c.head
		for _, member := range c.tail {
			if previous.ID == id {
				return member.ID
			}
			previous = member
		}
	}
	return 0
}

// AppendCommitPoints appends the nodes that learn of a commit first, in the order of their chains. Only the leader knows them.
func (g *Group) AppendCommitPoints(nodes []wire.NodeID) []wire.NodeID {
	l := g.leadership
	if l.commitChainCount == 0 {
		return append(nodes, g.self.Node)
	}
	for _, c := range l.chains[:l.commitChainCount] {
		if len(c.tail) == 0 {
			nodes = append(nodes, c.head.Node)
		} else {
			nodes = append(nodes, c.tail[len(c.tail)-1].Node)
		}
	}
	return nodes
}

// ListMembers returns the voters and the members on record, including this one.
func (g *Group) ListMembers() []wire.Member {
	return mergeMembers(g.record.Members, g.configurations.getLatest().listVoters())
}
