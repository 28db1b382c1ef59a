package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// comparisonInterval spaces the comparisons of a shard whose state changes.
const comparisonInterval = 5 * time.Second

// comparison finds a replica whose state differs from its leader's. Every replica computes its digest at a comparison
// command, and the next such command carries the leader's. The catalog replaces a replica that reports a difference.
type comparison struct {
	// latest is zero until the first comparison command after the last snapshot.
	latest wire.StateDigest
	// announcedValue is the digest in the last comparison command.
	announcedValue uint64
	// A leader appends dueCount more commands one after the other, and further ones from nextAt on.
	dueCount   int
	nextAt     time.Duration
	isDiverged bool
	// snapshotSource has sent the last snapshot, so its messages are those that this replica lacks.
	snapshotSource wire.Member
}

// scheduleComparison makes a leader compare the replicas at once, which takes two commands.
func (s *shard) scheduleComparison() { s.comparison.dueCount = 2 }

// proposeComparison appends a comparison command if this replica leads and one is due.
func (s *shard) proposeComparison() {
	c, now := &s.comparison, s.broker.clock.Now
	if !s.group.IsLeader() || c.dueCount == 0 && (now < c.nextAt || s.state.ComputeDigest() == c.announcedValue) {
		return
	}
	if s.propose(s.broker.self, 0, wire.AppendComparisonCommand(nil, c.latest), true) == wire.StatusAcknowledged {
		c.dueCount, c.nextAt = max(c.dueCount-1, 0), now+comparisonInterval
	}
}

// applyComparison does nothing unless command is a comparison command.
func (s *shard) applyComparison(command []byte) {
	leaderDigest, isComparison := wire.DecodeComparisonCommand(command)
	if !isComparison {
		return
	}
	c := &s.comparison
	if leaderDigest.Index != 0 && leaderDigest.Index == c.latest.Index {
		if !c.isDiverged && leaderDigest != c.latest {
			s.broker.logger.Error("replica differs from its leader's, and will be rebuilt", "shard", s.id, "index", leaderDigest.Index)
		}
		c.isDiverged = leaderDigest != c.latest
	}
	c.latest, c.announcedValue = wire.StateDigest{Index: s.group.GetCommitIndex(), Value: s.state.ComputeDigest()}, leaderDigest.Value
}

// InspectReplica passes this broker's replica of a shard, if it has one, with the index of its last applied entry. The
// simulator compares replicas with it.
func (b *Broker) InspectReplica(id wire.ShardID, inspect func(index uint64, state *topic.Shard)) {
	if s := b.shards[id]; s != nil {
		inspect(s.group.GetCommitIndex(), &s.state)
	}
}

// listTrustedSources returns those of the members from which a backfill may request the range at offset now. lacking have
// answered that they do not hold it. While digests cannot prove another member equal, only the snapshot's source is used.
func (s *shard) listTrustedSources(members []wire.Member, offset uint64, lacking []wire.NodeID) []wire.Member {
	c := &s.comparison
	index := slices.Index(members, c.snapshotSource)
	hasSource := index >= 0 && s.broker.links.GetPeer(c.snapshotSource.Node) != nil && !slices.Contains(lacking, c.snapshotSource.Node)
	switch hasDigest := c.latest.Index != 0; {
	case hasSource && (!hasDigest || !s.state.IsCoveredByDigest(offset)):
		return members[index : index+1]
	case !hasDigest && s.isLive():
		return nil
	}
	return members
}

// mayDifferFrom reports whether this replica must not copy its messages to the sender of request. A replica that applies
// no entries cannot reach the digest in request, and may hold the last copy, so it refuses only if it is known to differ.
func (s *shard) mayDifferFrom(request *wire.BackfillRequest) bool {
	switch c := &s.comparison; request.Digest.Index {
	case 0:
		return false
	case c.latest.Index:
		return request.Digest != c.latest
	default:
		return request.RequiresDigest && (c.isDiverged || s.isLive())
	}
}
