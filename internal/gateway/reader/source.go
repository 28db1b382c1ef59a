package reader

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// SettleDelay is the time without a change after which the tier calls Settle, and moves the feeds that
	// work to a better source. So a flapping follower does not move them each time.
	SettleDelay = time.Second

	minFeedBackoff = time.Millisecond
	maxFeedBackoff = 250 * time.Millisecond
	// maxLeaderlessBackoff is longer because the next leader announces itself.
	maxLeaderlessBackoff = 4 * time.Second
)

// rank orders a shard's brokers by how soon they learn of a commit.
type rank uint8

const (
	rankUnlisted rank = iota
	// rankReplica gets its entries in batches, or is the silent follower that the leader has bypassed.
	rankReplica
	rankLeader
	rankCommitPoint
)

type shardState struct {
	source link.Session
	// refusedBy has the brokers that have closed a feed since the last route change. They are chosen last.
	refusedBy    []wire.NodeID
	refusalCount int
	// changeCount counts the route changes, of which the last was at changedAt.
	changeCount uint64
	changedAt   time.Duration
}

// GetSource returns the session on which the shard's feeds should be opened, or nil if no replica is
// reachable. A route change follows when one is.
func (r *Reader) GetSource(shard wire.ShardID) link.Session { return r.shards[shard].source }

// HandleRouteChange implements route.Observer.
func (r *Reader) HandleRouteChange(change route.Change) {
	r.shards[change.Shard].changeCount++
	r.shards[change.Shard].changedAt = r.clock.Now
	r.Settle(change.Shard)
}

// GetSettleDelay returns SettleDelay after a route change. Moving a feed pauses it for a round trip, so on a slow
// network that also waits for the failover's first deliveries.
func (r *Reader) GetSettleDelay() time.Duration {
	if margin := r.links.GetRoundTripMargin(); margin <= failover.MaxPause {
		return SettleDelay + margin
	}
	// No wait keeps the pause limit on such a network.
	return SettleDelay
}

// Settle forgets the shard's refusals, so that its best broker is the source again.
func (r *Reader) Settle(shard wire.ShardID) {
	state := &r.shards[shard]
	state.refusedBy, state.refusalCount = state.refusedBy[:0], 0
	state.source = r.chooseSource(shard)
}

// NoteRefusal records that peer has closed a feed of the shard, and returns the delay before it is opened again.
// Only the source's refusal counts: a broker closes all its feeds at once, and the first closure replaces it.
func (r *Reader) NoteRefusal(shard wire.ShardID, peer link.Session, isLeaderless bool) (delay time.Duration) {
	state := &r.shards[shard]
	if peer != state.source {
		return 0
	}
	if slices.Contains(state.refusedBy, peer.GetInfo().ID) {
		state.refusedBy = state.refusedBy[:0] // Every reachable replica has refused, so their turns start again.
	}
	state.refusedBy = append(state.refusedBy, peer.GetInfo().ID)
	state.source = r.chooseSource(shard)
	maxBackoff := maxFeedBackoff
	if isLeaderless {
		maxBackoff = maxLeaderlessBackoff
	}
	state.refusalCount++
	jitter := hashSource(shard, r.links.GetSelf().ID^wire.NodeID(r.clock.Now))
	return timer.ComputeBackoff(minFeedBackoff, maxBackoff, state.refusalCount-1, jitter)
}

// IsBypassed reports whether peer may stay silent about the shard while the source does not. Its feeds must
// move at once, and after a route's interruption its requests too.
func (r *Reader) IsBypassed(shard wire.ShardID, peer link.Session) bool {
	source := r.shards[shard].source
	switch {
	case source == nil:
		return false
	case r.shouldAvoid(shard, peer) != r.shouldAvoid(shard, source):
		return r.shouldAvoid(shard, peer)
	}
	return r.rankBroker(shard, peer.GetInfo().ID) < rankLeader && r.rankBroker(shard, source.GetInfo().ID) >= rankLeader
}

// shouldAvoid reports whether peer is quarantined, or has probably lost the leader or its fast link to it as this node
// has. A slow source is better than one that gets no entries, so the rank decides between those.
func (r *Reader) shouldAvoid(shard wire.ShardID, peer link.Session) bool {
	offers := r.routes.GetProxyOffers(shard)
	hasLostLeader := len(offers) > 0 && !slices.Contains(offers, peer)
	return peer.IsQuarantined() || hasLostLeader || r.routes.SharesBypassedLink(shard, peer)
}

func (r *Reader) rankBroker(shard wire.ShardID, id wire.NodeID) rank {
	shardRoute := r.routes.GetRoute(shard)
	isCommitPoint := slices.Contains(shardRoute.CommitPoints, id)
	// Without a link to the leader, the route's commit points are out of date, and one of them may have lost
	// the leader too. The followers that offer to be a proxy still have it.
	if offers := r.routes.GetProxyOffers(shard); len(offers) > 0 {
		isCommitPoint = slices.ContainsFunc(offers, func(follower link.Session) bool { return follower.GetInfo().ID == id })
	}
	switch {
	case isCommitPoint:
		return rankCommitPoint
	case id == shardRoute.Leader:
		return rankLeader
	case slices.Contains(shardRoute.Replicas, id):
		return rankReplica
	}
	return rankUnlisted
}

func (r *Reader) chooseSource(shard wire.ShardID) (best link.Session) {
	shardRoute, bestScore := r.routes.GetRoute(shard), uint64(0)
	for _, ids := range [...][]wire.NodeID{shardRoute.CommitPoints, {shardRoute.Leader}, shardRoute.Replicas} {
		for _, id := range ids {
			peer := r.links.GetPeer(id)
			if peer == nil {
				continue
			}
			if score := r.scoreSource(shard, peer); score > bestScore {
				best, bestScore = peer, score
			}
		}
	}
	return best
}

// scoreSource packs the criteria for a source, of which the first is the most significant.
func (r *Reader) scoreSource(shard wire.ShardID, peer link.Session) (score uint64) {
	id := peer.GetInfo().ID
	brokerRank := r.rankBroker(shard, id)
	for _, isMet := range [...]bool{
		!slices.Contains(r.shards[shard].refusedBy, id),
		!r.shouldAvoid(shard, peer),
		// A message has already crossed the network to the replica on this host.
		brokerRank >= rankLeader && r.routes.IsLaneReplica(peer),
		brokerRank >= rankCommitPoint,
		brokerRank >= rankLeader,
		brokerRank >= rankReplica,
		// The first commit point acknowledges the publishes, so a new subscription starts after them.
		// With all feeds there, the other replicas can take their entries in batches.
		slices.Index(r.routes.GetRoute(shard).CommitPoints, id) == 0,
		id == r.links.GetSelf().ID,
	} {
		score <<= 1
		if isMet {
			score |= 1
		}
	}
	// Every gateway computes the same hash, so that one broker sends all copies.
	return score<<32 | hashSource(shard, id)
}

// hashSource returns 32 bits.
func hashSource(shard wire.ShardID, id wire.NodeID) uint64 {
	return rendezvous.ComputeScore(uint64(id), uint64(shard)) >> 32
}
