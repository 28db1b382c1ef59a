package replica

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// catchUpBacklogBytes is the link backlog above which catch-up traffic waits for live traffic.
	catchUpBacklogBytes = 256 << 10
	// Catch-up sends catchUpSliceBytes per catchUpInterval, about 500 MB/s, in one slice that is
	// short enough not to delay deliveries at either end.
	catchUpSliceBytes = 256 << 10
	catchUpInterval   = 500 * time.Microsecond
	// snapshotCostBytes charges a slice for the fixed cost of taking and restoring a snapshot.
	snapshotCostBytes = 32 << 10
)

type catchUp struct {
	group    *Group
	follower *follower
}

// catchUpQueue lists the followers that are catching up. The first ones finish first.
type catchUpQueue struct {
	items []catchUp
	// encoding is the item whose snapshot is being encoded. It goes first, because its group applies nothing meanwhile.
	encoding    catchUp
	nextSliceAt time.Duration
}

func (g *Group) startCatchUp(f *follower) {
	f.state, f.sentIndex, f.lagCount, f.snapshotIndex = followerCatchingUp, f.matchIndex, 0, 0
	// A failover waits for the few entries that a follower lacks, so those skip the queue.
	limitBytes := min(catchUpSliceBytes, g.countCatchUpCredit(f))
	if f.matchIndex >= g.log.baseIndex && g.log.countBytesAfter(f.matchIndex) <= limitBytes && f.link.HasCatchUpCredit() {
		g.continueCatchUp(f)
	}
	if f.state == followerCatchingUp {
		g.queueCatchUp(f)
	}
}

func (g *Group) queueCatchUp(f *follower) {
	f.state = followerCatchingUp
	if !f.isQueued {
		f.isQueued = true
		g.set.catchUps.items = append(g.set.catchUps.items, catchUp{group: g, follower: f})
	}
}

func (s *Set) continueCatchUps() time.Duration {
	q := &s.catchUps
	if len(q.items) == 0 {
		return stream.Never
	}
	if s.clock.Now < q.nextSliceAt {
		return q.nextSliceAt
	}
	q.nextSliceAt = s.clock.Now + catchUpInterval
	budgetBytes, unfinished := catchUpSliceBytes, q.items[:0]
	if q.encoding.group != nil {
		budgetBytes -= q.encoding.group.continueEncoding(q.encoding.follower)
	}
	for _, item := range q.items {
		f := item.follower
		if item.group.isHalted {
			continue // Its state must not reach a snapshot.
		}
		for budgetBytes > 0 && q.encoding.group == nil && f.state == followerCatchingUp && hasRoomForCatchUp(f.link) {
			budgetBytes -= item.group.continueCatchUp(f)
		}
		f.isQueued = f.state == followerCatchingUp
		if f.isQueued {
			unfinished = append(unfinished, item)
		}
	}
	clear(q.items[len(unfinished):])
	q.items = unfinished
	return q.nextSliceAt
}

func hasRoomForCatchUp(link *session) bool {
	return link.CountQueuedBytes() < catchUpBacklogBytes && link.HasCatchUpCredit()
}

// continueCatchUp sends one frame and returns its cost in bytes.
func (g *Group) continueCatchUp(f *follower) int {
	creditBytes := g.countCatchUpCredit(f)
	if creditBytes == 0 && (f.snapshot != nil || f.sentIndex < g.leadership.sentIndex) {
		f.state = followerHeldBack
		return 0
	}
	if f.snapshot != nil {
		chunkBytes := g.sendSnapshotChunk(f, creditBytes)
		f.link.RecordCatchUp(chunkBytes)
		return chunkBytes
	}
	if f.sentIndex < g.log.baseIndex {
		g.startSnapshot(f)
		return snapshotCostBytes + g.continueEncoding(f)
	}
	afterIndex := f.sentIndex
	if afterIndex < g.leadership.sentIndex {
		f.sentIndex = g.log.findBatchEnd(afterIndex, g.leadership.sentIndex, min(maxBatchBytes, creditBytes))
	}
	g.sendEntries(f.link, f.ID, afterIndex, f.sentIndex, wire.AppendReportNow, nil)
	if f.sentIndex == g.leadership.sentIndex {
		f.state, f.streamingSince, f.awaitedIndex = followerStreaming, g.set.clock.Now, 0
		g.planChains()
	}
	entryBytes := len(g.log.getBytes(afterIndex, f.sentIndex))
	f.link.RecordCatchUp(entryBytes)
	return entryBytes
}
