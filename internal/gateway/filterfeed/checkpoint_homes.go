package filterfeed

import (
	"crypto/sha256"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxHomeCount consecutive shards store a checkpoint. With one, the outage or the loss of a single shard would stop
	// its saves and its next start on all shards.
	maxHomeCount = 3
	// maxHomeDelay is how long a load that has the answer of one home waits for the others.
	maxHomeDelay = maxStartDelay / 2
)

// checkpointID is a hash of a checkpoint's subject, filter and name. Connections without a token share their names.
type checkpointID [sha256.Size]byte

func computeCheckpointID(principal, filter, name []byte) checkpointID {
	subject := fairshare.DecodePrincipal(principal).Subject
	return sha256.Sum256(wire.AppendBytes16(wire.AppendBytes16(wire.AppendBytes16(nil, subject), filter), name))
}

func (id checkpointID) makeKey(prefix string) []byte { return append([]byte(prefix), id[:]...) }

// listCheckpointHomes returns only the filter's own shard if it is confined to one, so that no other affects it.
func (feeds *Feeds) listCheckpointHomes(id checkpointID, filter []byte) (homes []wire.ShardID) {
	partition := feeds.routes.GetCluster().NarrowPartition(filter, wire.AllShards)
	if partition.CountShards(feeds.shardCount) == 1 {
		return []wire.ShardID{partition.GetShard(0)}
	}
	first := int(wire.HashToShard(id[:], feeds.shardCount))
	for index := range min(maxHomeCount, feeds.shardCount) {
		homes = append(homes, wire.ShardID((first+index)%feeds.shardCount))
	}
	return homes
}

// homeRead finds the furthest cursors that the homes of a checkpoint have. They differ only after a save that has
// failed, or after the loss of a home.
type homeRead struct {
	load                   *checkpointLoad
	cursors                map[wire.ShardID]wire.Span
	homeCount, answerCount int
	isOverdue, isFinished  bool
	done                   func(cursors map[wire.ShardID]wire.Span)
}

// readHomes does not call done if the subscription is closed first.
func (l *checkpointLoad) readHomes(done func(cursors map[wire.ShardID]wire.Span)) {
	f := l.subscription.feed
	homes := f.tier.listCheckpointHomes(l.id, []byte(f.filter))
	r := &homeRead{load: l, cursors: make(map[wire.ShardID]wire.Span), homeCount: len(homes), done: done}
	f.tier.schedule(maxHomeDelay, func() {
		r.isOverdue = true
		r.finishIfComplete()
	})
	for _, shard := range homes {
		r.readHome(shard)
	}
}

func (r *homeRead) readHome(shard wire.ShardID) {
	s := r.load.subscription
	if s.isClosed || r.isFinished {
		return
	}
	t := s.feed.tier
	t.proposeRecord(resultHandler(func(status wire.Status, _ wire.Position, value []byte) {
		if status != wire.StatusAcknowledged {
			t.schedule(checkpointRetryDelay, func() { r.readHome(shard) })
			return
		}
		var record wire.CheckpointRecord
		_ = record.Decode(value) // An absent record has no cursors.
		for _, stored := range record.Cursors {
			if stored.GetEnd().Compare(r.cursors[stored.Shard].GetEnd()) > 0 {
				r.cursors[stored.Shard] = stored.Span
			}
		}
		r.answerCount++
		r.finishIfComplete()
	}), shard, &wire.RecordCommand{Operation: wire.RecordGet, Key: r.load.id.makeKey(wire.CheckpointRecordPrefix)})
}

func (r *homeRead) finishIfComplete() {
	isComplete := r.answerCount == r.homeCount || (r.isOverdue && r.answerCount > 0)
	if isComplete && !r.isFinished && !r.load.subscription.isClosed {
		r.isFinished = true
		r.done(r.cursors)
	}
}
