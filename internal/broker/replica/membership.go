package replica

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// transferInterval spaces a broker's transfers, and leavingTransferInterval those of one that stops.
	transferInterval        = 5 * time.Millisecond
	leavingTransferInterval = time.Millisecond
	// minSuccessorUptime keeps leadership off a member that has just returned: it may fail again.
	minSuccessorUptime = 2 * time.Second
)

// leadershipTransfer is a leadership transfer in progress.
type leadershipTransfer struct {
	successor *follower
	deadline  time.Duration
	// turnAt is the time that the Set's pacing gave to this group's next transfer, or 0.
	turnAt time.Duration
}

// isConfigurationCommitted reports whether the leader's no-op and its latest configuration have
// committed. Until then, an uncommitted configuration of another term may exist.
func (g *Group) isConfigurationCommitted() bool {
	return !g.voters.hasUncommitted && g.commitIndex >= g.leadership.noOpIndex
}

// advanceMembership appends the next configuration on the way to the catalog's target.
func (g *Group) advanceMembership() {
	if !g.isConfigurationCommitted() || g.leadership.transfer.successor != nil {
		return
	}
	latest, target := g.configurations.getLatest(), g.record.Target
	if latest.isJoint() {
		g.appendConfiguration(wire.Configuration{Voters: latest.Voters, TargetVersion: latest.TargetVersion})
		return
	}
	if g.record.TargetVersion <= latest.TargetVersion {
		return
	}
	next := wire.Configuration{Voters: target, TargetVersion: g.record.TargetVersion}
	additions := slices.DeleteFunc(slices.Clone(target), func(member wire.Member) bool { return latest.isVoter(member.ID) })
	if len(additions) > 0 || len(target) != len(latest.Voters) {
		caughtUp := g.selectMembers(nil, (*follower).isCaughtUp)
		isBehind := func(member wire.Member) bool { return !slices.Contains(caughtUp, member.ID) }
		if slices.ContainsFunc(additions, isBehind) || !isMajority(target, caughtUp) {
			return
		}
		// Leadership moves before its holder is removed, if a voter that stays can take it.
		if !containsMember(target, g.self.ID) && g.findSuccessor() != nil {
			return
		}
		next.OldVoters = latest.Voters
	}
	g.appendConfiguration(next)
}

func (g *Group) appendConfiguration(next wire.Configuration) {
	g.appendEntry(0, 0, next.Append(nil))
	g.setConfigurations(append(g.configurations, configuration{Configuration: next, index: g.log.lastIndex}))
	g.updateFollowers()
}

// findSuccessor returns a voter that is ready to lead and is preferred to this member, or nil.
func (g *Group) findSuccessor() *follower {
	latest := g.configurations.getLatest()
	mustYield := g.set.isLeaving || !containsMember(latest.Voters, g.self.ID)
	isReady := func(f *follower) bool { return f.isCaughtUp() && containsMember(latest.Voters, f.ID) && !f.isLeaving }
	isHealthy := func(f *follower) bool {
		return isReady(f) && !f.link.IsSuspected() && !f.link.IsQuarantined() && (mustYield || g.hasSettled(f))
	}
	// The followers are in order of preference, starting with the target's members.
	candidates := g.leadership.followers
	if !mustYield {
		candidates = candidates[:g.countPreferredMembers()]
	}
	index := slices.IndexFunc(candidates, isHealthy)
	if index < 0 && mustYield {
		index = slices.IndexFunc(candidates, isReady)
	}
	if index < 0 {
		return nil
	}
	return candidates[index]
}

// hasSettled reports whether a follower has been back for long enough to take a leadership for balance.
func (g *Group) hasSettled(f *follower) bool {
	return f.bypassedUntil == 0 && !f.link.IsRecovering() && g.set.clock.Now-f.streamingSince >= minSuccessorUptime && g.machine.CanLead(f.Node)
}

// arePreferredMembersRecovering reports whether this leader has preferred members, and all of them were slow
// recently or yield.
func (g *Group) arePreferredMembersRecovering() bool {
	preferred := g.leadership.followers[:g.countPreferredMembers()]
	isExpectedBack := func(f *follower) bool {
		return f.link == nil || (!f.link.IsRecovering() && !f.isLeaving)
	}
	return len(preferred) > 0 && !slices.ContainsFunc(preferred, isExpectedBack)
}

// countPreferredMembers returns the number of the target's members that come before this one.
func (g *Group) countPreferredMembers() int {
	if index := slices.Index(g.record.Target, g.self); index >= 0 {
		return index
	}
	return len(g.record.Target)
}

// balanceLeadership moves leadership to a preferred member. It reports whether none is reachable.
func (g *Group) balanceLeadership() bool {
	l, now := g.leadership, g.set.clock.Now
	if l.transfer.successor != nil {
		if now >= l.transfer.deadline {
			l.transfer.successor.streamingSince, l.transfer = now, leadershipTransfer{}
		}
		return false
	}
	successor := g.findSuccessor()
	if successor == nil || !g.isConfigurationCommitted() {
		l.transfer.turnAt = 0
		return !g.set.isLeaving && !slices.ContainsFunc(l.followers[:g.countPreferredMembers()], (*follower).isResponsive)
	}
	if l.transfer.turnAt == 0 {
		interval := transferInterval
		if g.set.isLeaving {
			interval = leavingTransferInterval
		}
		l.transfer.turnAt = max(now, g.set.nextTransferAt)
		g.set.nextTransferAt = l.transfer.turnAt + interval
	}
	if now < l.transfer.turnAt {
		g.set.schedule(g, l.transfer.turnAt)
		return false
	}
	l.transfer = leadershipTransfer{successor: successor, deadline: now + failover.TransferTimeout + 2*g.set.roundTripMargin}
	g.requestBroadcast()
	return false
}

// completeTransfer starts the successor's campaign once it has the whole log.
func (g *Group) completeTransfer() {
	if successor := g.leadership.transfer.successor; successor.matchIndex == g.log.lastIndex {
		g.sendSignal(successor.link, successor.ID, wire.TypeCampaignNow)
	}
}
