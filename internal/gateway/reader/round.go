package reader

import (
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// UnreachableTimeout is the time for which an unreachable replica prevents a report of loss, since it may
	// hold the messages that the others lack.
	UnreachableTimeout        = time.Minute
	unreachableRecordDuration = time.Hour

	stallCheckInterval = 50 * time.Millisecond
)

// Round asks each replica of a shard once for the messages after one cursor. The zero value is not started.
type Round struct {
	// Peer is the replica that was asked last.
	Peer link.Session

	shard     wire.ShardID
	replicas  []wire.NodeID
	nextIndex int
	// changeCount is the shard's count when replicas was copied.
	changeCount uint64
	isStarted   bool
	// IsEarlierGeneration is set if the cursor is from before the shard's last generation reset.
	IsEarlierGeneration bool
	// IsInconclusive is set, by the tier too, once a replica could not tell whether it has the messages.
	IsInconclusive bool
	// HasSkippedSurvivor is set once a broker that may have an archive was unreachable.
	HasSkippedSurvivor bool
	// wasPeerSlow is IsSlow(Peer) at the time of the request.
	wasPeerSlow bool
	// hasStalled is set by the first stall, and outlasts Reset.
	hasStalled bool
}

// IsStarted reports whether StartRound was called since the last Reset.
func (round *Round) IsStarted() bool { return round.isStarted }

// Reset ends the round, and keeps its memory for the next.
func (round *Round) Reset() {
	*round = Round{replicas: round.replicas[:0], hasStalled: round.hasStalled}
}

// Repeat asks the same replicas again.
func (round *Round) Repeat() { round.nextIndex = 0 }

// IsSlow reports whether peer is slow or silent, compared with the other brokers.
func IsSlow(peer link.Session) bool { return peer.IsSuspected() || peer.IsQuarantined() }

// StartRound lists the replicas for a cursor of generation. The source is first: its answer is ordered
// with the feed, so a reader that reaches its head has caught up. Slow or silent replicas are last.
func (r *Reader) StartRound(round *Round, shard wire.ShardID, generation wire.Generation) {
	state, shardRoute := &r.shards[shard], r.routes.GetRoute(shard)
	round.Reset()
	round.shard, round.changeCount, round.isStarted = shard, state.changeCount, true
	round.IsEarlierGeneration = generation < shardRoute.Generation
	if state.source != nil {
		round.replicas = append(round.replicas, state.source.GetInfo().ID)
	}
	for _, id := range shardRoute.Replicas {
		if !slices.Contains(round.replicas, id) {
			round.replicas = append(round.replicas, id)
		}
	}
	slices.SortStableFunc(round.replicas, func(a, b wire.NodeID) int { return r.getPriority(shard, b) - r.getPriority(shard, a) })
}

// PostponeReplica makes a new round ask id second instead of first, unless the second replica is slow or unreachable.
func (r *Reader) PostponeReplica(round *Round, id wire.NodeID) {
	replicas := round.replicas
	if len(replicas) > 1 && replicas[0] == id && r.getPriority(round.shard, replicas[1]) >= 0 {
		replicas[0], replicas[1] = replicas[1], id
	}
}

// getPriority is highest for the replica to ask first.
func (r *Reader) getPriority(shard wire.ShardID, id wire.NodeID) int {
	switch peer := r.links.GetPeer(id); {
	case peer == nil || IsSlow(peer):
		return -1
	case peer == r.shards[shard].source:
		return int(rankCommitPoint) + 1
	}
	return int(r.rankBroker(shard, id))
}

// SelectNextReplica sets round.Peer, and returns false at the end of the round.
func (r *Reader) SelectNextReplica(round *Round) bool {
	for round.nextIndex < len(round.replicas) {
		id := round.replicas[round.nextIndex]
		round.nextIndex++
		round.Peer = r.links.GetPeer(id)
		switch {
		case round.Peer == nil:
			r.skipUnreachable(round, id)
		case IsSlow(round.Peer) && round.nextIndex > 1 && r.clock.Now < r.shards[round.shard].changedAt+SettleDelay:
			// Just after a failover, another replica will have the messages before a slow one answers.
			round.IsInconclusive = true
		default:
			round.wasPeerSlow = IsSlow(round.Peer)
			return true
		}
	}
	return false
}

// skipUnreachable makes the round inconclusive while the replica may have the messages and return.
func (r *Reader) skipUnreachable(round *Round, id wire.NodeID) {
	if round.IsEarlierGeneration {
		if !slices.Contains(r.routes.GetRoute(round.shard).ArchiveHolders, id) {
			return
		}
		round.HasSkippedSurvivor = true
	}
	round.IsInconclusive = r.noteUnreachable(id) < UnreachableTimeout || round.IsInconclusive
}

// ProvesLoss reports whether a finished round without the messages shows that no replica has them. Only a
// working shard, which has an open feed, has a complete list of replicas. That of an earlier generation's survivors is final.
func (r *Reader) ProvesLoss(round *Round, hasOpenFeed bool) bool {
	isListComplete := hasOpenFeed || round.IsEarlierGeneration && r.routes.GetRoute(round.shard).HasArchives()
	return isListComplete && !round.IsInconclusive && round.changeCount == r.shards[round.shard].changeCount
}

// IsStallCheckDue reports, at most once in stallCheckInterval, that the tier should abandon the requests whose
// rounds are stalled. It needs no wake-up besides the link's ticks, which are what finds a peer slow.
func (r *Reader) IsStallCheckDue() bool {
	if r.clock.Now < r.nextStallCheckAt {
		return false
	}
	r.nextStallCheckAt = r.clock.Now + stallCheckInterval
	return true
}

// CheckStall reports whether round.Peer has become slow or silent since its request. The tier then starts the round
// again, which asks that replica last. No later request of it stalls: on a slow network, a large answer makes
// each replica in turn look slow, and none would be waited for.
func (round *Round) CheckStall() bool {
	if round.hasStalled || round.wasPeerSlow || !IsSlow(round.Peer) {
		return false
	}
	round.hasStalled = true
	return true
}

// noteUnreachable returns how long the node has been unreachable.
func (r *Reader) noteUnreachable(id wire.NodeID) time.Duration {
	now := r.clock.Now
	since, found := r.unreachableSince[id]
	if !found {
		maps.DeleteFunc(r.unreachableSince, func(_ wire.NodeID, since time.Duration) bool { return now-since > unreachableRecordDuration })
		since, r.unreachableSince[id] = now, now
	}
	return now - since
}
