package coordinator

import (
	"cmp"
	"slices"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

// shard is a group's state on one data shard. It is packed, since a group has one for each.
type shard struct {
	offset, token, tenure, revision uint64
	// details is nil while the progress is only a cursor.
	details       *shardDetails
	generation    wire.Generation
	owner, target memberSlot
	isBorrowed    bool
}

func (s *shard) isRevoked() bool { return s.owner != s.target && !s.isBorrowed }

func (s *shard) hasBlockedTopics() bool { return s.details != nil && len(s.details.topics) > 0 }

func (g *group) getShardID(index int) wire.ShardID { return g.firstShard + wire.ShardID(index) }

// findShard returns nil for a shard that the group's filter cannot match.
func (g *group) findShard(id wire.ShardID) *shard {
	if id < g.firstShard || int(id-g.firstShard) >= len(g.shards) {
		return nil
	}
	return &g.shards[id-g.firstShard]
}

func (g *group) reviseShard(s *shard) {
	*g.revision++
	s.revision = *g.revision
	if s.owner != noMember {
		owner := g.getMember(s.owner)
		owner.revision, owner.isChanged = s.revision, true
	}
}

// grantShard takes noMember to free the shard.
func (g *group) grantShard(s *shard, owner memberSlot, isBorrowed bool) {
	s.owner, s.isBorrowed = owner, isBorrowed
	g.reviseShard(s)
	s.token, s.tenure = s.revision, s.revision
}

// freeShards takes a member that is no longer active. The caller then calls balanceShards.
func (g *group) freeShards(m *member) {
	for index := range g.shards {
		s := &g.shards[index]
		if s.owner == m.slot {
			s.owner, s.isBorrowed = noMember, false
		}
		if s.target == m.slot {
			s.target = noMember
		}
	}
}

func (g *group) listActiveMembers() (slots []memberSlot) {
	for m := range g.listMembers {
		if m.state == memberActive {
			slots = append(slots, m.slot)
		}
	}
	return slots
}

// computeQuotas returns the number of shards for each slot. The remainder goes to the members that have the most.
func (g *group) computeQuotas(active []memberSlot) []int {
	counts, quotas := make([]int, len(g.members)+1), make([]int, len(g.members)+1)
	for index := range g.shards {
		counts[g.shards[index].target]++
	}
	byCount := slices.Clone(active)
	slices.SortStableFunc(byCount, func(a, b memberSlot) int { return cmp.Compare(counts[b], counts[a]) })
	for rank, slot := range byCount {
		quotas[slot] = (len(g.shards) + len(active) - 1 - rank) / len(active)
	}
	return quotas
}

// balanceShards follows a change of the active members. Each keeps its targets up to its quota, and they take the
// other shards in turns.
func (g *group) balanceShards() {
	active := g.listActiveMembers()
	quotas, targets := g.computeQuotas(active), make([]memberSlot, len(g.shards))
	// A worker that crashes and joins again must not keep taking the same shards, or those with its failed messages.
	rotation := int(rendezvous.MixBits(*g.revision) % uint64(max(len(g.shards), 1)))
	for _, isBlocked := range []bool{true, false} {
		for step := range g.shards {
			index := (rotation + step) % len(g.shards)
			if s := &g.shards[index]; s.hasBlockedTopics() == isBlocked && quotas[s.target] > 0 {
				targets[index] = s.target
				quotas[s.target]--
			}
		}
	}
	takers := slices.DeleteFunc(active, func(slot memberSlot) bool { return quotas[slot] == 0 })
	for index, target := range targets {
		if target == noMember && len(takers) > 0 {
			target, takers = takers[0], takers[1:]
			if quotas[target]--; quotas[target] > 0 {
				takers = append(takers, target)
			}
		}
		g.setTarget(&g.shards[index], target)
	}
}

func (g *group) setTarget(s *shard, target memberSlot) {
	wasRevoked := s.isRevoked()
	s.target = target
	switch {
	case s.owner == noMember && target != noMember:
		g.grantShard(s, target, false)
	case s.owner != noMember && s.isRevoked() != wasRevoked:
		g.reviseShard(s)
	}
}

// releaseShard gives a shard of m to its target, or lends it.
func (g *group) releaseShard(m *member, s *shard, borrowerRank int) {
	if borrowerRank > 0 {
		active := g.listActiveMembers()
		if index := slices.Index(active, m.slot); index >= 0 && len(active) > 1 {
			g.grantShard(s, active[(index+1+(borrowerRank-1)%(len(active)-1))%len(active)], true)
			return
		}
	}
	g.grantShard(s, s.target, false)
}

// buildUpdate describes the member's shards after knownRevision, oldest first.
func (g *group) buildUpdate(m *member, knownRevision uint64, update *wire.GroupUpdate) {
	update.Sequence, update.Revision, update.HasDeadLetters = m.sequence, m.revision, g.hasDeadLetters
	update.StartRevision = m.startRevision
	var callers []*member
	for other := range g.listMembers {
		if other != m && other.state == memberActive {
			update.OtherMemberCount++
		}
		if len(other.calls) > 0 {
			callers = append(callers, other)
		}
	}
	if m.revision <= knownRevision {
		return
	}
	var indexes []int
	for index := range g.shards {
		if s := &g.shards[index]; s.owner == m.slot && s.revision > knownRevision {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(g.shards[a].revision, g.shards[b].revision) })
	pageBytes := int64(0)
	for rank, index := range indexes {
		if pageBytes >= wire.GroupPageBytes {
			update.Revision, update.HasMore = g.shards[indexes[rank-1]].revision, true
			return
		}
		s := &g.shards[index]
		grant := wire.ShardGrant{
			Shard: g.getShardID(index), Token: s.token, Tenure: s.tenure,
			IsRevoked: s.isRevoked(), IsBorrowed: s.isBorrowed,
			HeldKeys: listHeldKeys(callers, g.getShardID(index)), Results: s.getResults(), ShardProgress: s.getProgress(),
		}
		update.EncodedGrants.Add(&grant)
		pageBytes += s.details.countBytes() + int64(len(grant.HeldKeys))*callBytes
	}
}

// listHeldKeys names the whole shard if the calls on it exceed wire.MaxGroupCallCount, which bounds a grant.
func listHeldKeys(callers []*member, id wire.ShardID) (keys []wire.TopicKey) {
	for _, m := range callers {
		index, _ := slices.BinarySearchFunc(m.calls, wire.GroupCall{Shard: id}, wire.GroupCall.Compare)
		for ; index < len(m.calls) && m.calls[index].Shard == id; index++ {
			keys = append(keys, m.calls[index].Key)
		}
		if len(keys) > wire.MaxGroupCallCount {
			return []wire.TopicKey{wire.WholeShardKey}
		}
	}
	return keys
}
