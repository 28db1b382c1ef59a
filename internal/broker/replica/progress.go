package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A leader checks its followers at each tick while one of them is behind. Delays are counted in ticks
// rather than in time, so that the leader's own pause is not attributed to them.
const (
	tickInterval = 100 * time.Millisecond
	// maxLagCount ticks without the awaited progress make the leader route around a follower.
	maxLagCount = int(failover.BypassDelay / tickInterval)
	// maxStallCount ticks without the awaited commit make the leader answer StatusBusy. Proposals time out from
	// then on, and on a slow link their retries would be appended faster than the log commits. A shorter stall is
	// the queue that the gateways' windows permit.
	maxStallCount = int(failover.ResultTimeout / tickInterval)
	// A leader that awaits a commit sends an empty append once per ticksPerEmptyAppend.
	ticksPerEmptyAppend = 3
	// A member that does not exist is probed at each tick at first, and then less often.
	eagerProbeCount = 10
	// bypassDuration keeps a follower that lagged out of the chains, so that routes do not flap.
	bypassDuration = 3 * time.Second
	// linkWarmUp keeps a broker that has just returned out of the chains while its other links, to
	// followers and to gateways, are still being dialed.
	linkWarmUp = 2 * time.Second
	// maxUnprobedBytes limits the old entries that a new leader sends to a broker that is quarantined or has a queue,
	// since it may have them.
	maxUnprobedBytes = 4 << 10
	// snapshotRetryDelay spaces the snapshots for a follower that discards them for lack of memory.
	snapshotRetryDelay = 5 * time.Second
)

type followerState uint8

const (
	followerUnreachable followerState = iota
	// followerProbing waits for the follower to say how much of the log it has.
	followerProbing
	// followerCatchingUp sends a snapshot or old entries, paced by the Set's catch-up queue.
	followerCatchingUp
	// followerHeldBack is a catch-up that waits for a slow broker's spare capacity (hold_back.go).
	followerHeldBack
	// followerStreaming receives every broadcast.
	followerStreaming
)

// follower is what a leader knows about another member.
type follower struct {
	wire.Member
	link  *session
	state followerState
	// isMissing is set while the follower's broker answers that it has no such member.
	isMissing bool
	// awaitsProbeReply spares a slow link the repetition of a probe that it still holds. A link loses no frame.
	awaitsProbeReply bool
	hasReaders       bool
	isLeaving        bool
	matchIndex       uint64
	// floorIndex is the follower's vote floor, if that is of this term.
	floorIndex uint64
	// sentIndex is the last entry sent while catching up. A streaming follower that has not reported
	// it yet is still behind.
	sentIndex uint64
	// snapshot is set until all of it is sent. The log is kept from snapshotIndex.
	snapshotIndex uint64
	snapshot      *outgoingSnapshot
	// snapshotBytes is the size of the latest snapshot until the follower has caught up.
	snapshotBytes int
	// discardCount counts the snapshots since the last catch-up after which the follower rejected the log.
	// No catch-up starts before nextCatchUpAt.
	discardCount  int
	nextCatchUpAt time.Duration
	// isQueued is set while the follower is in the catch-up queue.
	isQueued bool

	// lagCount is the number of ticks that have waited for awaitedIndex or a probe reply.
	awaitedIndex   uint64
	lagCount       int
	bypassedUntil  time.Duration
	streamingSince time.Duration
}

// isResponsive has no timeout of its own: a slow link is not a failure, and a silent one goes down.
func (f *follower) isResponsive() bool { return f.state != followerUnreachable && !f.isMissing }

func (f *follower) isCaughtUp() bool {
	return f.state == followerStreaming && f.matchIndex >= f.sentIndex && f.matchIndex > 0
}

// getStatusFlags returns the result of the follower's own getStatusFlags, as of its last report.
func (f *follower) getStatusFlags() wire.ProgressFlags {
	return makeStatusFlags(f.isLeaving, f.hasReaders)
}

// getAcceptedIndex returns the index up to which the follower counts toward a commit.
func (f *follower) getAcceptedIndex() uint64 { return max(f.matchIndex, f.floorIndex) }

func (l *leadership) findFollower(id wire.MemberID) *follower {
	for _, f := range l.followers {
		if f.ID == id {
			return f
		}
	}
	return nil
}

// selectMembers appends the leader and the followers that satisfy predicate to ids.
func (g *Group) selectMembers(ids []wire.MemberID, predicate func(*follower) bool) []wire.MemberID {
	ids = append(ids, g.self.ID)
	for _, f := range g.leadership.followers {
		if predicate(f) {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// updateFollowers replicates to the voters and to every member on record, in order of preference.
func (g *Group) updateFollowers() {
	l := g.leadership
	previous := slices.Clone(l.followers)
	l.followers = l.inlineFollowers[:0]
	for _, member := range mergeMembers(g.record.Target, g.configurations.getLatest().listVoters(), g.record.Members) {
		if index := slices.IndexFunc(previous, func(f *follower) bool { return f.ID == member.ID }); index >= 0 {
			l.followers = append(l.followers, previous[index])
			previous = slices.Delete(previous, index, index+1)
		} else if member.ID != g.self.ID {
			l.followers = append(l.followers, g.createFollower(member))
		}
	}
	for _, f := range previous {
		g.releaseFollower(f)
	}
	g.planChains()
}

func (g *Group) createFollower(member wire.Member) *follower {
	l, f := g.leadership, &follower{Member: member, link: g.set.links[member.Node]}
	// At the founding, no follower is a better choice than a new one.
	if g.term > 1 || g.commitIndex > foundingIndex {
		f.bypassedUntil = g.set.warmUntil[f.Node]
	}
	switch {
	case f.link == nil:
	case l.sentIndex < l.noOpIndex && g.needsPreviousLeader(f):
		f.state, f.streamingSince = followerStreaming, g.set.clock.Now
		g.sendEntries(f.link, f.ID, l.sentIndex, l.sentIndex, 0, nil)
	case (f.link.IsQuarantined() || f.link.HasQueue()) &&
		len(g.log.getBytes(g.log.baseIndex, l.sentIndex)) > maxUnprobedBytes:
		g.sendProbe(f)
	case l.sentIndex < l.noOpIndex && g.configurations.getLatest().isVoter(f.ID):
		// After an election a voter nearly always has the log up to its base, and a probe would delay the
		// failover. This direct frame establishes contact with a follower that is later at the end of a chain.
		f.state, f.streamingSince = followerStreaming, g.set.clock.Now
		afterIndex := l.sentIndex
		if len(g.log.getBytes(g.log.baseIndex, l.sentIndex)) <= maxBatchBytes {
			afterIndex = g.log.baseIndex
		}
		// On a slow link, the follower would campaign again before a frame with entries is complete.
		g.sendEntries(f.link, f.ID, afterIndex, afterIndex, 0, nil)
		if afterIndex < l.sentIndex {
			g.sendEntries(f.link, f.ID, afterIndex, l.sentIndex, 0, nil)
		}
	default:
		g.sendProbe(f)
	}
	return f
}

func (g *Group) releaseFollower(f *follower) {
	if f.link != nil {
		g.sendSignal(f.link, f.ID, wire.TypeStepDown)
	}
	f.state, f.link, f.snapshot = followerUnreachable, nil, nil
}

func (g *Group) setFollowerLink(node wire.NodeID, link *session) {
	for _, f := range g.leadership.followers {
		if f.Node != node {
			continue
		}
		f.link, f.state, f.snapshot, f.snapshotIndex = link, followerUnreachable, nil, 0
		if link != nil {
			f.bypassedUntil = g.set.warmUntil[node]
			g.sendProbe(f)
		}
		g.planChains()
	}
	g.checkQuorum()
}

// checkQuorum resigns unless a quorum is responsive, so that publishes are refused rather than held.
func (g *Group) checkQuorum() {
	if !g.configurations.getLatest().isQuorum(g.selectMembers(g.set.memberIDs[:0], (*follower).isResponsive)) {
		g.set.logger.Debug("leader lost its quorum", "shard", g.shard, "term", g.term)
		g.becomeFollower(g.term)
	}
}

// bypass takes a follower out of the chains for a while, and finds out what it lacks.
func (g *Group) bypass(f *follower) {
	g.set.statistics.BypassCount++
	f.bypassedUntil = g.set.clock.Now + bypassDuration
	g.probe(f)
}

func (g *Group) probe(f *follower) {
	g.sendProbe(f)
	g.planChains()
}

func (g *Group) sendProbe(f *follower) {
	if f.state != followerProbing {
		f.state, f.lagCount, f.snapshot = followerProbing, 0, nil
	}
	f.awaitsProbeReply = true
	g.sendEntries(f.link, f.ID, g.log.baseIndex, g.log.baseIndex, wire.AppendProbe, nil)
}

func (g *Group) handleProgress(from wire.Member, header *wire.GroupHeader, r *wire.Reader) error {
	var progress wire.Progress
	if err := progress.Read(r, header); err != nil {
		return err
	}
	if header.Term > g.term {
		g.becomeFollower(header.Term)
	}
	if header.Term < g.term || g.role != roleLeader {
		return nil
	}
	l := g.leadership
	f := l.findFollower(from.ID)
	if f == nil || f.link == nil || f.Node != from.Node {
		return nil
	}
	f.isMissing = progress.Flags&wire.ProgressNoMember != 0
	if f.isMissing || progress.Flags&wire.ProgressProbeReply != 0 {
		f.awaitsProbeReply = false
	}
	if f.isMissing {
		if f.state != followerProbing {
			g.probe(f)
		}
		return nil
	}
	if progress.MatchIndex > l.sentIndex {
		return fmt.Errorf("shard %d: member %d reports matchIndex=%d beyond sentIndex=%d", g.shard, f.ID, progress.MatchIndex, l.sentIndex)
	}
	if progress.Flags&wire.ProgressVoteFloor != 0 {
		f.floorIndex = progress.MatchIndex
		g.advanceCommit()
		return nil
	}
	g.recordProgress(f, &progress)
	return nil
}

// recordProgress handles a follower's report that its log matches the leader's.
func (g *Group) recordProgress(f *follower, progress *wire.Progress) {
	l, wasCaughtUp := g.leadership, f.isCaughtUp()
	f.matchIndex = max(f.matchIndex, progress.MatchIndex)
	if hasReaders := progress.Flags&wire.ProgressHasReaders != 0; hasReaders != f.hasReaders {
		f.hasReaders = hasReaders
		g.updateSecondaryReaders()
	}
	if isLeaving := progress.Flags&wire.ProgressLeaving != 0; isLeaving != f.isLeaving {
		f.isLeaving = isLeaving
		g.planChains()
	}
	if progress.Flags&^wire.ProgressHasReaders != 0 {
		g.handleProgressFlags(f, progress.Flags)
	}
	if !wasCaughtUp && f.isCaughtUp() {
		f.snapshotBytes, f.discardCount, f.nextCatchUpAt = 0, 0, 0
		g.planChains()
		g.advanceMembership()
	}
	g.advanceCommit()
	if l.transfer.successor == f {
		g.completeTransfer()
	}
}

func (g *Group) handleProgressFlags(f *follower, flags wire.ProgressFlags) {
	if flags&wire.ProgressAwaitsCommit != 0 {
		if g.set.clock.Now >= g.leadership.urgentUntil {
			g.requestBroadcast()
		}
		g.leadership.urgentUntil = g.set.clock.Now + urgencyDuration
	}
	if flags&wire.ProgressChainBroken != 0 {
		if next := g.leadership.findFollower(g.leadership.findNextInChain(f.ID)); next != nil {
			g.bypass(next)
		}
	}
	switch {
	case flags&wire.ProgressProbeReply != 0 && f.state == followerProbing && g.set.clock.Now >= f.nextCatchUpAt:
		g.startCatchUp(f)
	case flags&wire.ProgressRejected != 0 && f.state != followerProbing && f.snapshot == nil:
		if f.matchIndex < f.snapshotIndex {
			f.recordDiscardedSnapshot(g.set.clock.Now)
		}
		g.probe(f)
	}
}

// recordDiscardedSnapshot delays no retry at first, because the rejection can be that of a late append on a chain.
func (f *follower) recordDiscardedSnapshot(now time.Duration) {
	f.discardCount++
	if f.discardCount > 1 {
		f.snapshotBytes, f.nextCatchUpAt = 0, now+snapshotRetryDelay
	}
}

// countMarginTicks returns the number of ticks that queues can add to a round trip.
func (s *Set) countMarginTicks() int {
	return int(s.roundTripMargin / tickInterval)
}

// hasStalled reports whether the leader has waited for a commit for longer than the network explains.
func (g *Group) hasStalled() bool {
	roundTripCount := 1
	if g.commitIndex < g.leadership.noOpIndex {
		// A follower with a shorter log rejects the no-op, is probed, and then catches up.
		roundTripCount = 3
	}
	excessCount := g.leadership.stallCount - maxStallCount - roundTripCount*g.set.countMarginTicks()
	// The margin leaves out a quarantined broker's round trip, and a backoff would idle it once its backlog has drained.
	return excessCount >= maxStallCount || excessCount >= 0 && !g.awaitsQuarantinedFollower()
}

func (g *Group) awaitsQuarantinedFollower() bool {
	isQuarantined := func(f *follower) bool { return f.isCaughtUp() && f.link.IsQuarantined() }
	return g.leadership.commitChainCount == 0 && slices.ContainsFunc(g.leadership.followers, isQuarantined)
}

// requestTick aligns the groups' timers, so that they share a wake-up and their frames a packet.
func (g *Group) requestTick() {
	if !g.leadership.hasTimer {
		g.leadership.hasTimer = true
		g.set.schedule(g, g.set.clock.Now.Truncate(tickInterval)+tickInterval)
	}
}

func (g *Group) tickLeader() {
	l, now := g.leadership, g.set.clock.Now
	isPeriodic := now >= l.nextTickAt
	l.hasTimer = false
	isSettled := isPeriodic
	if isPeriodic {
		l.nextTickAt = now.Truncate(tickInterval) + tickInterval
		l.stallCount++
		if g.getKnownCommitIndex() >= l.awaitedIndex {
			l.awaitedIndex, l.stallCount = g.log.lastIndex, 0
		} else if l.stallCount%(ticksPerEmptyAppend+int(g.set.roundTripMargin/tickInterval)) == 0 {
			// An append may have been lost on a chain, which only another append reveals.
			g.requestBroadcast()
		}
		for _, f := range l.followers {
			isSettled = g.checkFollower(f) && isSettled
		}
		if l.stallCount > 0 {
			g.flushSecondaries(l.sentIndex)
			g.requestVoteFloors()
		}
		g.compactLog()
		isDirectCommitDue := l.needsDirectCommit && g.isLogReplicated()
		if isDirectCommitDue || l.announcedCommitIndex < g.commitIndex || l.announcedCompactIndex < g.log.baseIndex {
			isSettled = false
			// No delivery waits for this empty append, and in a congested network those of all groups can fill a link.
			switch {
			case l.idleCount <= g.set.countMarginTicks():
			case isDirectCommitDue:
				g.sendCommitDirectly()
			default:
				g.requestBroadcast()
			}
		}
		l.idleCount++
	}
	g.advanceMembership()
	if isBalanced := g.balanceLeadership(); !isBalanced || !isSettled {
		g.requestTick()
	}
	g.checkQuorum()
}

// checkFollower reports whether the follower needs no further tick.
func (g *Group) checkFollower(f *follower) bool {
	now := g.set.clock.Now
	if f.bypassedUntil != 0 && now >= f.bypassedUntil {
		f.bypassedUntil = 0
		g.planChains()
	}
	switch {
	case f.state == followerUnreachable:
		return true
	case f.state == followerCatchingUp:
		return false
	case f.state == followerHeldBack:
		if g.countCatchUpCredit(f) > 0 {
			g.queueCatchUp(f)
		}
		return false
	case f.state == followerProbing:
		f.lagCount++
		if (f.lagCount < eagerProbeCount || f.lagCount%eagerProbeCount == 0) && !f.awaitsProbeReply {
			g.sendProbe(f)
		}
		return false
	case g.mustHoldBack(f):
		g.holdBack(f)
	case f.matchIndex >= f.awaitedIndex:
		f.awaitedIndex, f.lagCount = g.leadership.sentIndex, 0
	case g.leadership.stallCount > 0:
		// The whole group is slow, so there is no better route.
	case f.lagCount < maxLagCount+g.set.countMarginTicks():
		f.lagCount++
	default:
		g.bypass(f)
	}
	return f.state == followerStreaming && f.matchIndex >= g.leadership.sentIndex && f.bypassedUntil == 0
}
