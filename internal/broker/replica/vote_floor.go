package replica

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A voter without the memory for its snapshot stores no entry. If f other voters then fail, the group could commit
// nothing, not even the configuration that replaces them.
//
// A commit needs two things from a majority: copies of the entry, and no vote for a candidate that lacks it. Learners
// can hold the copies. So once a majority of the catalog's target stores an entry, the leader asks that voter only for
// the second part. The entry becomes its vote floor, and counts toward commits as if it were stored (journal/repair-memory.md).

// logPosition names an entry.
type logPosition struct{ term, index uint64 }

// isBefore compares the last entries of two logs as an election does.
func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func (l *log) getLastPosition() logPosition { return logPosition{term: l.lastTerm, index: l.lastIndex} }

// mayVoteFor reports whether a log that ends at last, which may be this member's own, is recent enough for its vote.
func (g *Group) mayVoteFor(last logPosition) bool {
	return !last.isBefore(g.log.getLastPosition()) && !last.isBefore(g.voteFloor)
}

// requestVoteFloors runs at each tick that has waited for a commit.
func (g *Group) requestVoteFloors() {
	for _, f := range g.leadership.followers {
		if f.discardCount == 0 || !f.isResponsive() {
			continue
		}
		if index := g.findTargetMatchIndex(); index > max(g.commitIndex, f.floorIndex) && index >= g.leadership.noOpIndex {
			g.sendEntries(f.link, f.ID, index, index, wire.AppendVoteFloor, nil)
		}
	}
}

// findTargetMatchIndex returns the highest index that a majority of the target stores. Its members are on distinct machines.
func (g *Group) findTargetMatchIndex() (index uint64) {
	for _, f := range g.leadership.followers {
		holders := g.selectMembers(nil, func(other *follower) bool { return other.matchIndex >= f.matchIndex })
		if isMajority(g.record.Target, holders) {
			index = max(index, f.matchIndex)
		}
	}
	return index
}

// raiseVoteFloor takes the index of an entry of the current term.
func (g *Group) raiseVoteFloor(index uint64) {
	if floor := (logPosition{term: g.term, index: index}); g.voteFloor.isBefore(floor) {
		g.voteFloor = floor
	}
	if link := g.following.leaderLink; link != nil {
		progress := wire.Progress{MatchIndex: g.voteFloor.index, Flags: wire.ProgressVoteFloor}
		link.sendProgress(&progress, g.makeHeader(g.leader.ID), stream.Immediate)
	}
}
