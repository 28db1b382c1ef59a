package replica

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// checkInvariants scans the group's state between two events. It runs only if invariant.IsEnabled.
func (g *Group) checkInvariants() {
	l := &g.log
	if g.commitIndex < l.baseIndex || g.commitIndex > l.lastIndex || l.lastTerm > g.term {
		invariant.Panicf("shard %d: commitIndex=%d is outside [%d, %d], or lastTerm=%d exceeds term=%d", g.shard, g.commitIndex, l.baseIndex, l.lastIndex, l.lastTerm, g.term)
	}
	if entryCount := len(l.bounds) - l.first - 1; uint64(entryCount) != l.lastIndex-l.baseIndex || l.getEnd(l.lastIndex) != len(l.data) {
		invariant.Panicf("shard %d: %d entries in %d bytes do not fill the log (%d, %d]", g.shard, entryCount, len(l.data), l.baseIndex, l.lastIndex)
	}
	if latest := g.configurations.getLatest(); latest.index > l.lastIndex {
		invariant.Panicf("shard %d: the configuration at index=%d is beyond lastIndex=%d", g.shard, latest.index, l.lastIndex)
	}
	if expected := summarizeVoters(g.configurations, g.self.ID); g.voters != expected {
		invariant.Panicf("shard %d: voters=%+v, expected %+v", g.shard, g.voters, expected)
	}
	isLeader := g.role == roleLeader
	if isLeader != (g.leadership != nil) || isLeader != (g.leader == g.self) {
		invariant.Panicf("shard %d: member %d has role=%d, leader=%d and hasLeadership=%t", g.shard, g.self.ID, g.role, g.leader.ID, g.leadership != nil)
	}
	if isLeader {
		g.checkFollowerInvariants()
	}
}

// checkFollowerInvariants requires each streaming follower, and no other, to be in exactly one chain.
func (g *Group) checkFollowerInvariants() {
	var chained, streaming []wire.MemberID
	for _, c := range g.leadership.chains {
		chained = append(chained, c.head.ID)
		for _, member := range c.tail {
			chained = append(chained, member.ID)
		}
	}
	for _, f := range g.leadership.followers {
		if f.matchIndex > g.leadership.sentIndex {
			invariant.Panicf("shard %d: member %d has matchIndex=%d beyond sentIndex=%d", g.shard, f.ID, f.matchIndex, g.leadership.sentIndex)
		}
		if f.state == followerStreaming {
			streaming = append(streaming, f.ID)
		}
	}
	slices.Sort(chained)
	slices.Sort(streaming)
	if !slices.Equal(chained, streaming) {
		invariant.Panicf("shard %d: the chains hold members %v, expected the streaming followers %v", g.shard, chained, streaming)
	}
}
