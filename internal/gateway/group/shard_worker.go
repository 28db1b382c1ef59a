package group

import (
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/wire"
)

// shardWorkerState adapts a shard's strands to a worker that knows only shards, as the released SDKs do. It has one
// call per shard at a time, and a recall or a failure makes it return the deliveries of all the shard's topics.
type shardWorkerState struct {
	// recalledSequence is the member's last delivery before a recall of the shard. The worker may return any of those,
	// so a later one of the same topic could overtake it.
	recalledSequence uint64
	inFlightCount    int
	// waitingStrands wait until inFlightCount is below the credit of one call.
	waitingStrands fifo.Queue[ticket]
}

func (a *attachment) handleRecall(shard wire.ShardID) {
	a.shards[shard].recalledSequence = a.member.getLastSequence()
}

func (o *ownedShard) needsRecall(s *strand) bool { return s.newestSequence > o.recalledSequence }

// canShardWorkerTake is true for any other worker. One shard must not take the credit of the worker's other calls.
func (o *ownedShard) canShardWorkerTake(s *strand) bool {
	m := s.member
	switch {
	case s.inFlightCount > 0 && s.oldestSequence <= o.recalledSequence:
		return false
	case m.request.TopicWorker != nil || m.request.LacksRecall || m.credit.concurrency == 1:
		return true
	case o.inFlightCount < m.computeStrandLimit():
		return true
	case !s.isAwaitingShardCredit:
		s.isAwaitingShardCredit = true
		o.waitingStrands.Push(s.issueTicket())
	}
	return false
}

func (o *ownedShard) countInFlight(change int) {
	o.inFlightCount += change
	for count := o.waitingStrands.Len(); change < 0 && count > 0; count-- {
		if waiting := o.waitingStrands.Pop(); waiting.isValid() {
			waiting.isAwaitingShardCredit = false
			if waiting.listHead(); waiting.head != headUnlisted {
				return
			}
		}
	}
}
