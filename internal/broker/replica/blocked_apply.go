package replica

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A member is blocked if its state machine cannot tell what a committed entry does on the other replicas. It keeps its log
// and its vote, and applies nothing until it has a snapshot from after that entry. It gets one with frames that a leader of
// the previous release knows.

// maxBlockedLeadershipCount leaderships of a blocked member, without a snapshot in between, mean that all reachable voters
// are blocked. Its state then becomes the group's.
const maxBlockedLeadershipCount = 20

// applyGuard decides whether a member applies an entry.
type applyGuard struct {
	// canApply is nil while every entry can be applied.
	canApply func(logTime time.Duration) bool
	// blockedIndex is the last entry that canApply has refused. The member has resigned leadershipCount times since.
	blockedIndex    uint64
	leadershipCount int
	// requestTerm is the first term in which the member has requested a snapshot since it last accepted an append, or 0.
	requestTerm uint64
}

// SetApplyGuard blocks the member at the first entry whose log time canApply refuses. canApply may be nil.
func (g *Group) SetApplyGuard(canApply func(logTime time.Duration) bool) { g.guard.canApply = canApply }

// IsBlocked reports whether the member waits for a snapshot because of SetApplyGuard. The leader sends none before its log
// has grown beyond this member's.
func (g *Group) IsBlocked() bool { return g.commitIndex < g.guard.blockedIndex }

func (g *Group) blockApply() {
	g.guard = applyGuard{canApply: g.guard.canApply, blockedIndex: g.commitIndex + 1}
	g.set.logger.Info("replica needs another snapshot", "shard", g.shard, "index", g.guard.blockedIndex)
	if g.role == roleLeader {
		g.requestTick()
	}
	g.machine.HandleGroupChange()
}

// requestSnapshot reports whether a blocked member has answered an append with a request for a snapshot. It does so once
// the leader has applied the entry at which the member is blocked.
//
// A leader sends a snapshot only if it has discarded entries that the follower has not reported. It keeps none for a member that
// does not exist. If it has no quorum without this member, it resigns, and the next term starts without reports.
func (g *Group) requestSnapshot(frame *wire.Append) bool {
	if frame.CommitIndex <= g.commitIndex {
		g.guard.requestTerm = 0
		return false
	}
	g.guard.requestTerm = cmp.Or(g.guard.requestTerm, g.term)
	if frame.CompactIndex > g.getReportedIndex() {
		g.rejectAppend(frame.Flags, frame.PreviousIndex)
	} else {
		g.sendProgress(wire.ProgressNoMember, stream.Immediate)
	}
	return true
}

// getReportedIndex returns the MatchIndex of this follower's progress reports.
func (g *Group) getReportedIndex() uint64 {
	if g.IsBlocked() && g.guard.requestTerm != 0 && g.guard.requestTerm < g.term {
		return 0
	}
	return max(g.following.matchIndex, g.commitIndex)
}

// resignIfBlocked ends the leadership of a blocked member once a quorum has its log, so that another voter can win.
func (g *Group) resignIfBlocked() {
	switch {
	case g.role != roleLeader || !g.IsBlocked():
	case !g.isHeldByQuorum(g.log.lastIndex):
		g.requestTick()
	case g.guard.leadershipCount < maxBlockedLeadershipCount:
		g.guard.leadershipCount++
		g.becomeFollower(g.term)
	default:
		g.set.logger.Warn("no reachable replica can send a snapshot, so this one continues without", "shard", g.shard, "index", g.guard.blockedIndex)
		g.guard = applyGuard{}
		g.advanceCommit()
		g.planChains()
	}
}
