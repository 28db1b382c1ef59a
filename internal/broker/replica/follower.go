package replica

import (
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// following is a member's state while another member leads.
type following struct {
	// matchIndex is the highest index at which the log is known to equal that of this term's leader.
	matchIndex uint64
	// leaderLink is set together with Group.leader.
	leaderLink *session
	// unreportedWeight is not zero while the group is in the Set's report queue.
	unreportedWeight int
	// hasRejected limits a follower to one rejection for all the appends that were in flight.
	hasRejected bool
	// hasReported is set once the current leader has been sent reportedStatus, which a receipt does not carry.
	hasReported    bool
	reportedStatus wire.ProgressFlags
	// snapshot is set while chunks arrive.
	snapshot *incomingSnapshot
}

// acceptLeader checks the term of a leader's frame. Only a frame that came directly establishes
// contact, because only then does the same link report the leader's failure or resignation.
func (g *Group) acceptLeader(leader wire.Member, term uint64, isDirect bool) (bool, error) {
	// A member that asks for pre-votes against a slow or overdue leader still follows it.
	isFollowing := g.role == roleFollower || g.role == rolePreCandidate && g.leader.ID != 0
	switch {
	case term == g.term && (g.leader == leader || isFollowing && !isDirect):
		return true, nil
	case term < g.term:
		g.rejectEarlierTerm(leader, isDirect)
		return false, nil
	case term == g.term && g.role == roleLeader:
		return false, fmt.Errorf("shard %d: member %d claims to lead term %d, which member %d leads", g.shard, leader.ID, term, g.self.ID)
	}
	g.becomeFollower(term)
	if link := g.set.links[leader.Node]; link != nil && isDirect {
		g.setLeader(leader, link)
	}
	return true, nil
}

// rejectEarlierTerm answers a forwarded append too. A leader whose only quorum needs this member at the end of a
// chain would otherwise never commit, and never step down.
func (g *Group) rejectEarlierTerm(leader wire.Member, isDirect bool) {
	if !isDirect {
		// leader.Node is the node that has forwarded the append.
		members := g.ListMembers()
		index := slices.IndexFunc(members, func(member wire.Member) bool { return member.ID == leader.ID })
		if index < 0 {
			return
		}
		leader = members[index]
	}
	if link := g.set.links[leader.Node]; link != nil {
		link.sendProgress(&wire.Progress{Flags: wire.ProgressRejected}, g.makeHeader(leader.ID), stream.Immediate)
	}
}

func (g *Group) handleAppend(leader wire.Member, header *wire.GroupHeader, r *wire.Reader) error {
	frame := &g.set.receivedAppend
	if err := frame.Read(r, header); err != nil {
		return err
	}
	if isCurrent, err := g.acceptLeader(leader, header.Term, len(frame.Holders) == 0); !isCurrent {
		g.set.skipReceipt(leader.Node, frame.Flags)
		return err
	}
	if frame.PreviousIndex > g.commitIndex && !g.log.contains(frame.PreviousIndex, frame.PreviousTerm) {
		g.set.skipReceipt(leader.Node, frame.Flags)
		g.rejectAppend(frame.Flags, frame.PreviousIndex)
		return nil
	}
	// This usually empties the log, whereas the compaction below would have to move the new entries.
	g.log.compactThrough(min(frame.CompactIndex, g.commitIndex))
	endIndex, err := g.storeEntries(frame.PreviousIndex, frame.Entries)
	if err != nil {
		return fmt.Errorf("shard %d: append after index %d: %w", g.shard, frame.PreviousIndex, err)
	}
	g.following.matchIndex, g.following.hasRejected = max(g.following.matchIndex, endIndex), false

	frame.Holders = append(frame.Holders, g.self.ID)
	if len(frame.Chain) > 0 {
		g.forwardAppend(frame, leader.ID)
	} else if frame.Flags&wire.AppendAcknowledge != 0 {
		g.acknowledgeIndex = endIndex
	}

	commitIndex := min(frame.CommitIndex, g.following.matchIndex)
	// An entry of an earlier term can be on a majority and still be overwritten. The test of
	// lastIndex makes the latest configuration the one that governs the entry.
	if endIndex == g.log.lastIndex && g.log.lastTerm == g.term {
		frame.Holders = append(frame.Holders, leader.ID)
		if g.voters.isPartner(leader.ID) || g.configurations.getLatest().isQuorum(frame.Holders) {
			commitIndex = endIndex
		}
	}
	g.learnCommit(commitIndex)
	g.log.compactThrough(min(frame.CompactIndex, g.commitIndex))
	g.reportAppend(frame, endIndex)
	return nil
}

func (g *Group) rejectAppend(flags wire.AppendFlags, previousIndex uint64) {
	switch {
	case flags&wire.AppendVoteFloor != 0:
		g.raiseVoteFloor(previousIndex)
	case flags&wire.AppendProbe != 0:
		g.sendProgress(wire.ProgressProbeReply, stream.Immediate)
		g.following.hasRejected = false
	case !g.following.hasRejected || flags&wire.AppendReportNow != 0:
		g.sendProgress(wire.ProgressRejected, stream.Immediate)
		g.following.hasRejected = true
	}
}

// storeEntries merges the entries that follow index into the log, and returns the last one's index.
func (g *Group) storeEntries(index uint64, entries []byte) (uint64, error) {
	var entry wire.Entry
	for len(entries) > 0 {
		size := wire.MeasureEntry(entries)
		if size == 0 || !g.HasState() {
			return 0, fmt.Errorf("%w entry at index %d", wire.ErrMalformed, index+1)
		}
		encoded := entries[:size]
		entries, index = entries[size:], index+1
		entry.Load(encoded)
		if entry.Term > g.term || index > g.log.lastIndex && entry.Term < g.log.lastTerm {
			return 0, fmt.Errorf("%w entry at index %d: term=%d is outside [%d, %d]", wire.ErrMalformed, index, entry.Term, g.log.lastTerm, g.term)
		}
		if index <= g.log.lastIndex {
			// An entry before baseIndex is committed and discarded, so its term cannot be compared.
			if index < g.log.baseIndex || g.log.getTerm(index) == entry.Term {
				continue
			}
			if index <= g.commitIndex {
				invariant.Panicf("shard %d: term=%d conflicts with term=%d at index=%d, commitIndex=%d", g.shard, entry.Term, g.log.getTerm(index), index, g.commitIndex)
			}
			g.log.truncateAfter(index - 1)
			g.setConfigurations(g.configurations.truncateAfter(index - 1))
			g.following.matchIndex = min(g.following.matchIndex, index-1)
		}
		if wire.CommandKind(entry.Command[0]) == wire.CommandConfiguration {
			next := configuration{index: index}
			if err := next.Decode(entry.Command); err != nil {
				return 0, err
			}
			g.setConfigurations(append(g.configurations, next))
		}
		g.log.reserve(size)
		g.log.data = append(g.log.data, encoded...)
		g.log.finishAppend(entry.Term)
		g.storedLogTime, g.storedAt = entry.LogTime, g.set.GetRunningTime()
	}
	return index, nil
}

func (g *Group) forwardAppend(frame *wire.Append, leader wire.MemberID) {
	next := frame.Chain[0]
	link := g.set.links[next.Node]
	if link == nil {
		g.sendProgress(wire.ProgressChainBroken, stream.Immediate)
		return
	}
	forwarded, header := *frame, g.makeHeader(next.ID)
	forwarded.Chain, header.From = frame.Chain[1:], leader
	link.Commit(forwarded.Append(link.Buffer(len(frame.Entries)), header), selectUrgency(frame.Flags))
}

func (g *Group) reportAppend(frame *wire.Append, endIndex uint64) {
	hasReceipt := frame.Flags&wire.AppendReceipt != 0
	if hasReceipt {
		g.set.addToReceipt(g.following.leaderLink, g.shard, endIndex)
	}
	switch {
	case frame.Flags&wire.AppendProbe != 0:
		g.sendProgress(wire.ProgressProbeReply, stream.Immediate)
	case g.hasReaders && g.commitIndex < g.log.lastIndex && len(frame.Entries) > 0:
		g.sendProgress(wire.ProgressAwaitsCommit, stream.Immediate)
	case hasReceipt && g.following.hasReported && g.following.reportedStatus == g.getStatusFlags():
	case frame.Flags&wire.AppendReportNow != 0:
		g.sendProgress(0, stream.Immediate)
	case frame.Flags&wire.AppendBatched != 0:
		g.sendProgress(0, stream.Deferred)
	case len(frame.Entries) > 0:
		g.set.deferReport(g, len(frame.Entries))
	}
}

func (g *Group) sendProgress(flags wire.ProgressFlags, urgency stream.Urgency) {
	link := g.following.leaderLink
	if link == nil {
		return
	}
	status := g.getStatusFlags()
	g.following.hasReported, g.following.reportedStatus = true, status
	progress := &wire.Progress{MatchIndex: max(g.following.matchIndex, g.commitIndex), Flags: flags | status}
	link.sendProgress(progress, g.makeHeader(g.leader.ID), urgency)
}

// getStatusFlags returns the flags that each of this member's progress reports repeats.
func (g *Group) getStatusFlags() wire.ProgressFlags {
	return makeStatusFlags(g.set.isLeaving, g.hasReaders)
}

func makeStatusFlags(isLeaving, hasReaders bool) (flags wire.ProgressFlags) {
	if isLeaving {
		flags |= wire.ProgressLeaving
	}
	if hasReaders {
		flags |= wire.ProgressHasReaders
	}
	return flags
}
