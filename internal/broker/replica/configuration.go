package replica

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// configuration is a set of voters and the log index from which it applies.
type configuration struct {
	wire.Configuration
	index uint64
}

func (c *configuration) isJoint() bool { return len(c.OldVoters) > 0 }

func (c *configuration) isVoter(id wire.MemberID) bool {
	return containsMember(c.Voters, id) || containsMember(c.OldVoters, id)
}

// listVoters returns the voters of both halves, each once.
func (c *configuration) listVoters() []wire.Member { return mergeMembers(c.Voters, c.OldVoters) }

// isQuorum reports whether ids include a majority of each half.
func (c *configuration) isQuorum(ids []wire.MemberID) bool {
	return isMajority(c.Voters, ids) && (!c.isJoint() || isMajority(c.OldVoters, ids))
}

func isMajority(voters []wire.Member, ids []wire.MemberID) bool {
	count := 0
	for _, voter := range voters {
		if slices.Contains(ids, voter.ID) {
			count++
		}
	}
	return count > len(voters)/2
}

func containsMember(members []wire.Member, id wire.MemberID) bool {
	return slices.ContainsFunc(members, func(member wire.Member) bool { return member.ID == id })
}

// mergeMembers returns the members of all lists, each once, in order of first appearance.
func mergeMembers(lists ...[]wire.Member) []wire.Member {
	var merged []wire.Member
	for _, member := range slices.Concat(lists...) {
		if !containsMember(merged, member.ID) {
			merged = append(merged, member)
		}
	}
	return merged
}

// configurationHistory holds the configurations that a truncation could return to. The first is
// committed, and the last is in effect.
type configurationHistory []configuration

func (h configurationHistory) getLatest() *configuration { return &h[len(h)-1] }

func (h configurationHistory) truncateAfter(index uint64) configurationHistory {
	for h.getLatest().index > index {
		h = h[:len(h)-1]
	}
	return h
}

func (h configurationHistory) commitThrough(index uint64) configurationHistory {
	for len(h) > 1 && h[1].index <= index {
		h = h[1:]
	}
	return h
}
