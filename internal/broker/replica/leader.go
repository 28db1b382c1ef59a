package replica

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxBatchBytes is the size at which a batch of entries is split into another frame.
	maxBatchBytes = 256 << 10
	// A leader answers StatusBusy while every commit point's link holds more than maxLinkBacklogBytes,
	// or while its uncommitted entries exceed maxUncommittedBytes.
	maxLinkBacklogBytes = 4 << 20
	maxUncommittedBytes = 32 << 20
	// maxLogBytes bounds the committed entries kept for a lagging follower, which otherwise gets a
	// snapshot. Above Set.logLimitBytes in all of a broker's logs, none are kept for one that is not streaming.
	maxLogBytes      = 16 << 20
	maxTotalLogBytes = 256 << 20
	// A follower can be held back for minutes, and its entries must not cause refusals for lack of memory.
	logMemoryDivisor = 8
	// urgencyDuration is how long a follower's ProgressAwaitsCommit makes every member report at once.
	urgencyDuration = 200 * time.Millisecond
)

// leadership is a member's state for the one term that it leads. The fields that each entry uses come first.
type leadership struct {
	// chains partition the streaming followers; the first commitChainCount of them end in a commit point.
	chains           []chain
	commitChainCount int
	followers        []*follower
	// sentIndex is the last entry that was broadcast.
	sentIndex uint64
	secondary secondaryState
	// noOpIndex is the term's first entry.
	noOpIndex uint64
	// The indexes that the last broadcast carried.
	announcedCommitIndex, announcedCompactIndex uint64
	// needsDirectCommit is set while a follower may depend on a forwarded commit index. The leader does not learn of its
	// loss.
	needsDirectCommit bool
	// isUnsent and hasTimer say that the group is in Set.unsent and has a timer.
	isUnsent, hasTimer bool
	// stallCount is the number of ticks that have waited for awaitedIndex to commit.
	stallCount  int
	urgentUntil time.Duration
	// idleCount is the number of ticks since the last broadcast.
	idleCount int
	transfer  leadershipTransfer
	// followers and chains use this storage in a group of three, which saves a level of cache misses.
	inlineFollowers [2]*follower
	inlineChains    [2]chain

	awaitedIndex uint64
	nextTickAt   time.Duration
}

func (g *Group) becomeLeader() {
	if g.role != roleCandidate || g.election.votedFor != g.self.ID {
		invariant.Panicf("shard %d: member %d wins term=%d with role=%d and votedFor=%d", g.shard, g.self.ID, g.term, g.role, g.election.votedFor)
	}
	g.role, g.leadership = roleLeader, &leadership{sentIndex: g.log.lastIndex, noOpIndex: g.log.lastIndex + 1}
	g.setLeader(g.self, nil)
	g.set.statistics.ElectionCount++
	g.set.statistics.LeaderCount++
	g.set.logger.Debug("leader elected", "shard", g.shard, "term", g.term)
	g.set.reschedule(g, stream.Never)
	noOp := wire.TickCommand
	if builder, canBuild := g.machine.(NoOpBuilder); canBuild {
		noOp = builder.BuildNoOp()
	}
	g.appendEntry(0, 0, noOp)
	g.updateFollowers()
}

// resign tells the followers, since the link that stays up would never reveal it.
func (g *Group) resign() {
	for _, f := range g.leadership.followers {
		g.releaseFollower(f)
	}
	g.leadership = nil
	g.set.statistics.LeaderCount--
}

// Propose appends command, which must not be empty, and returns StatusAcknowledged if it did. The
// entry is sent in the next Set.Poll. Control commands are exempt from backpressure.
func (g *Group) Propose(origin wire.NodeID, cookie uint64, command []byte, isControl bool) wire.Status {
	switch {
	case g.role != roleLeader || g.leadership.transfer.successor != nil:
		return wire.StatusNotLeader
	case !isControl && !g.leadership.isUnsent && g.isCongested():
		return wire.StatusBusy
	}
	g.appendEntry(origin, cookie, command)
	return wire.StatusAcknowledged
}

func (g *Group) isCongested() bool {
	l := g.leadership
	isStalled := g.hasStalled() && g.getKnownCommitIndex() < l.awaitedIndex
	if isStalled || g.log.countBytesAfter(g.commitIndex) > maxUncommittedBytes {
		return true
	}
	for index := range l.commitChainCount {
		if l.chains[index].link.CountQueuedBytes() <= maxLinkBacklogBytes {
			return false
		}
	}
	return l.commitChainCount > 0
}

func (g *Group) appendEntry(origin wire.NodeID, cookie uint64, command []byte) {
	g.storedLogTime, g.storedAt = g.GetLogTime(), g.set.GetRunningTime()
	entry := &wire.Entry{Term: g.term, LogTime: g.storedLogTime, Origin: origin, Cookie: cookie, Command: command}
	g.log.reserve(wire.EntryHeaderBytes + len(command))
	g.log.data = entry.Append(g.log.data)
	g.log.finishAppend(g.term)
	g.beginHint(command)
	g.requestBroadcast()
}

func (g *Group) requestBroadcast() {
	if !g.leadership.isUnsent {
		g.leadership.isUnsent = true
		g.set.unsent = append(g.set.unsent, g)
	}
}

// isCommitAwaited reports whether anything waits for the leader itself to learn of a commit.
func (g *Group) isCommitAwaited() bool {
	l := g.leadership
	return l.commitChainCount == 0 || g.hasReaders || !g.isConfigurationCommitted() || g.set.clock.Now < l.urgentUntil
}

// broadcast sends the unsent entries, or else the commit index alone, down every chain.
func (g *Group) broadcast() {
	l := g.leadership
	if l == nil || !l.isUnsent {
		return
	}
	l.isUnsent, l.idleCount = false, 0
	l.announcedCommitIndex, l.announcedCompactIndex = g.commitIndex, g.log.baseIndex
	var flags wire.AppendFlags
	if l.transfer.successor != nil || g.hasStalled() || l.sentIndex < g.log.lastIndex && g.isCommitAwaited() {
		flags = wire.AppendReportNow
	}
	if l.sentIndex < g.log.lastIndex {
		// The end of a chain commits these entries itself.
		l.needsDirectCommit = l.getMaxTailLength() > 1
	}
	afterIndex := l.sentIndex
	l.sentIndex = g.log.lastIndex
	for index := range l.chains {
		if !l.isSecondary(index) {
			g.sendToChain(&l.chains[index], afterIndex, l.sentIndex, flags)
		}
	}
	l.secondary.unsentBytes += g.log.countBytesAfter(afterIndex)
	if flags != 0 || afterIndex == l.sentIndex || l.secondary.hasReaders || l.secondary.unsentBytes >= maxBatchedBytes {
		g.sendToSecondaries(flags)
	}
	g.requestTick()
	if l.commitChainCount == 0 {
		g.acknowledgeIndex = g.log.lastIndex
		g.advanceCommit()
	}
}

// isLogReplicated reports whether every entry is committed, and stored by every streaming follower.
func (g *Group) isLogReplicated() bool {
	isBehind := func(f *follower) bool { return f.state == followerStreaming && f.matchIndex < g.log.lastIndex }
	return g.commitIndex == g.log.lastIndex && !slices.ContainsFunc(g.leadership.followers, isBehind)
}

// sendCommitDirectly bypasses the chains, since no later append would reveal a loss on them.
func (g *Group) sendCommitDirectly() {
	l := g.leadership
	l.announcedCommitIndex, l.announcedCompactIndex, l.needsDirectCommit = g.commitIndex, g.log.baseIndex, false
	for _, f := range l.followers {
		if f.state == followerStreaming {
			g.sendEntries(f.link, f.ID, g.commitIndex, g.commitIndex, 0, nil)
		}
	}
}

// sendToChain sends the entries in (afterIndex, throughIndex] in as many frames as they need, at least one.
func (g *Group) sendToChain(c *chain, afterIndex, throughIndex uint64, flags wire.AppendFlags) {
	for isFirst := true; isFirst || afterIndex < throughIndex; isFirst = false {
		endIndex := g.log.findBatchEnd(afterIndex, throughIndex, maxBatchBytes)
		frameFlags := flags | c.flags
		if flags&wire.AppendReportNow != 0 && len(c.tail) == 0 {
			frameFlags |= wire.AppendReceipt
			c.link.awaitReceipt(g, c.head.ID, endIndex)
		}
		g.sendEntries(c.link, c.head.ID, afterIndex, endIndex, frameFlags, c.tail)
		afterIndex = endIndex
	}
}

// sendEntries sends the entries in (afterIndex, throughIndex].
func (g *Group) sendEntries(
	link *session, to wire.MemberID, afterIndex, throughIndex uint64, flags wire.AppendFlags, tail []wire.Member,
) {
	header := g.makeHeader(to)
	frame := &wire.Append{
		PreviousIndex: afterIndex, PreviousTerm: g.log.getTerm(afterIndex),
		CommitIndex: g.commitIndex, CompactIndex: g.log.baseIndex,
		Flags: flags, Chain: tail, Entries: g.log.getBytes(afterIndex, throughIndex),
	}
	link.Commit(frame.Append(link.Buffer(len(frame.Entries)), header), selectUrgency(flags))
}

func selectUrgency(flags wire.AppendFlags) stream.Urgency {
	if flags&wire.AppendBatched != 0 {
		return stream.Deferred
	}
	return stream.Immediate
}

// advanceCommit commits the highest index of this term that a quorum holds, and compacts the log.
func (g *Group) advanceCommit() {
	l := g.leadership
	commitIndex := g.getKnownCommitIndex()
	if g.voters.hasOneVoter && g.isHeldByQuorum(l.sentIndex) {
		commitIndex = l.sentIndex
	}
	for _, f := range l.followers {
		if index := f.getAcceptedIndex(); index > commitIndex && g.isHeldByQuorum(index) {
			commitIndex = index
		}
	}
	switch {
	case commitIndex == g.commitIndex || g.isHalted:
	case g.isEncodingSnapshot() || g.isApplyPaused:
		g.deferredCommitIndex = max(g.deferredCommitIndex, commitIndex)
	default:
		wasReconfiguring := !g.isConfigurationCommitted()
		g.commitThrough(commitIndex)
		if g.set.clock.Now < l.urgentUntil {
			g.requestBroadcast()
		}
		if wasReconfiguring {
			g.advanceMembership()
		}
	}
	g.compactLog()
}

func (g *Group) isHeldByQuorum(index uint64) bool {
	if index < g.leadership.noOpIndex {
		return false
	}
	holders := append(g.set.memberIDs[:0], g.self.ID)
	for _, f := range g.leadership.followers {
		if f.getAcceptedIndex() < index {
			continue
		}
		if g.voters.isPartner(f.ID) {
			return true
		}
		holders = append(holders, f.ID)
	}
	g.set.memberIDs = holders
	return g.configurations.getLatest().isQuorum(holders)
}

// isLogKeptForFollowers is false once the committed entries exceed their limit.
func (g *Group) isLogKeptForFollowers() bool {
	if len(g.log.data) <= maxLogBytes {
		return true
	}
	excessBytes := len(g.log.getBytes(g.log.baseIndex, g.commitIndex)) - maxLogBytes
	return excessBytes <= 0 || g.isLogKeptForSnapshot(excessBytes)
}

// compactLog discards what every responsive follower holds. An unreachable one is not waited for:
// if it returns, a snapshot and a backfill cost less than logs that grow during every failover.
func (g *Group) compactLog() {
	index := g.commitIndex
	g.flushSecondaries(g.getKnownCommitIndex())
	if g.isLogKeptForFollowers() {
		for _, f := range g.leadership.followers {
			// A learner that has reported nothing starts from a snapshot anyway.
			heldIndex := max(f.matchIndex, f.snapshotIndex)
			isBehind := f.state != followerStreaming && f.snapshotIndex <= f.matchIndex
			isGivenUp := isBehind && g.set.totalLogBytes > g.set.logLimitBytes
			if f.isResponsive() && !isGivenUp && (heldIndex > 0 || g.configurations.getLatest().isVoter(f.ID)) {
				index = min(index, heldIndex)
			}
		}
	}
	g.log.compactThrough(index)
}
