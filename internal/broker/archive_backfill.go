package broker

import (
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The backfill fills the missing ranges of a member's stopped archives as it does those of its replica. Each archive
// applies purges and retention rules at its own pace, so their counts of removals cannot be compared. The member merges
// each source's removals instead (archive_removals.go).

// isBackfillTarget reports whether the member needs the missing ranges, and its files have no more of them or do not
// answer.
func (a *archive) isBackfillTarget() bool {
	b := a.broker
	c := b.findCopy(a.id, a.generation)
	awaitsFiles := a.isLoading() && !b.saver.store.IsLoadStalled()
	return c != nil && !c.isObsolete() && b.findStoppedArchive(a.id, a.generation) == a && !awaitsFiles
}

func (a *archive) requestRange(source link.Session, missing wire.RetentionRange) {
	removalCount := a.broker.findCopy(a.id, a.generation).removalCounts[source.GetInfo().ID]
	source.Send(&wire.ArchiveRangeRequest{RetentionRange: missing, RemovalCount: removalCount})
}

func (b *Broker) handleArchiveRangeRequest(peer link.Session, body []byte) error {
	var request wire.ArchiveRangeRequest
	if err := request.Decode(body); err != nil || int(request.Shard) >= len(b.shards) {
		return err
	}
	reply := wire.BackfillReply{RetentionRange: request.RetentionRange}
	a := b.findStoppedArchive(request.Shard, request.Generation)
	if a == nil {
		reply.IsLagging = b.mayGetArchive(request.Shard, request.Generation)
		sendBackfillReply(peer, &reply, nil)
		return nil
	}
	if request.RemovalCount != a.state.CountRemovals() {
		a.sendRemovals(peer)
	}
	// An expired range is not lost: it is about to expire on the requester too.
	reply.IsLagging = request.Offset < a.state.GetStartOffset() || a.isLoading()
	sendBackfillReply(peer, &reply, &a.state)
	return nil
}
