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

// voterSummary has what each entry needs of a group's configurations, which are two pointers away.
type voterSummary struct {
	// hasUncommitted is set while the history has more than one configuration.
	hasUncommitted bool
	// hasOneVoter describes the latest configuration's Voters.
	hasOneVoter bool
	// Each of partners, unless it is 0, is a quorum of the latest configuration together with this member.
	partners [2]wire.MemberID
}

func (g *Group) setConfigurations(configurations configurationHistory) {
	g.configurations, g.voters = configurations, summarizeVoters(configurations, g.self.ID)
}

func summarizeVoters(configurations configurationHistory, self wire.MemberID) voterSummary {
	latest, partnerCount := configurations.getLatest(), 0
	summary := voterSummary{hasUncommitted: len(configurations) > 1, hasOneVoter: len(latest.Voters) == 1}
	for _, voter := range latest.Voters {
		if voter.ID != self && partnerCount < len(summary.partners) && latest.isQuorum([]wire.MemberID{self, voter.ID}) {
			summary.partners[partnerCount] = voter.ID
			partnerCount++
		}
	}
	return summary
}

// isPartner may return false for a member that completes a quorum, so configuration.isQuorum decides then.
func (s *voterSummary) isPartner(id wire.MemberID) bool {
	return id != 0 && (id == s.partners[0] || id == s.partners[1])
}
