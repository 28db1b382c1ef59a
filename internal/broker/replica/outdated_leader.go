package replica

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A replica that has started from a snapshot can diverge under a leader of the previous release, which appends no
// aligned ticks (Group.SetTickAlignment). So an upgraded voter replaces such a leader, and does not return the leadership
// for balance. That leader cannot be asked for a transfer, so the voter campaigns without a pre-vote.

const (
	// A campaign fails if another voter has stored a further entry meanwhile. The next one follows the new leader's first
	// entry at once, before gateways know that leader.
	immediateTakeoverCount = 3
	// The delays keep a member that the others find slow from causing one election after the other. While its
	// links are fast, it waits only for the shortest.
	minTakeoverDelay = time.Second
	maxTakeoverDelay = 30 * time.Second
)

// takeover paces a member's campaigns against outdated leaders.
type takeover struct {
	attemptCount       int
	delay, postponedAt time.Duration
}

func (t *takeover) postponeAttempt(now time.Duration) {
	t.delay = min(max(2*t.delay, minTakeoverDelay), maxTakeoverDelay)
	t.attemptCount, t.postponedAt = 0, now
}

// SetHasFastLinks says whether the other brokers have no reason to find this one slow.
func (s *Set) SetHasFastLinks(hasFastLinks bool) { s.hasFastLinks = hasFastLinks }

// SetMinLeaderVersion sets the version below which a broker is outdated. It must precede the first group.
func (s *Set) SetMinLeaderVersion(version int) { s.minLeaderVersion = version }

// isOutdated accepts a nil link.
func (s *Set) isOutdated(link Link) bool {
	return link != nil && link.GetVersion() < s.minLeaderVersion
}

// replaceOutdatedLeader reports whether it has started a campaign. Only the first upgraded voter of the target does, so
// that the vote does not split.
func (g *Group) replaceOutdatedLeader() bool {
	latest, t, now := g.configurations.getLatest(), &g.election.takeover, g.set.clock.Now
	if g.set.hasFastLinks {
		t.delay = min(t.delay, minTakeoverDelay)
	}
	index := slices.IndexFunc(g.record.Target, func(member wire.Member) bool {
		link := g.set.links[member.Node]
		return latest.isVoter(member.ID) && (member == g.self || link != nil && !g.set.isOutdated(link) && !link.IsQuarantined())
	})
	if index < 0 || g.record.Target[index] != g.self || latest.isJoint() || g.log.lastTerm != g.term ||
		g.set.isLeaving || g.isHalted || g.IsWaitingForRoom() || g.IsBlocked() || now < t.postponedAt+t.delay {
		// A settled group gets no further append.
		g.set.schedule(g, now+minTakeoverDelay)
		return false
	}
	t.attemptCount++
	if t.attemptCount >= immediateTakeoverCount {
		t.postponeAttempt(now)
	}
	g.startCampaign(roleCandidate)
	return true
}
