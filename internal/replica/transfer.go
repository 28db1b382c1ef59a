package replica

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// transferBacklogBytes is the link backlog above which catch-up traffic waits for live traffic.
	transferBacklogBytes = 256 << 10
	// Catch-up sends transferSliceBytes per transferInterval, about 500 MB/s, in one slice that is
	// short enough not to delay deliveries at either end.
	transferSliceBytes = 256 << 10
	transferInterval   = 500 * time.Microsecond
	// snapshotCostBytes charges a slice for the fixed cost of taking and restoring a snapshot.
	snapshotCostBytes = 32 << 10
)

type transfer struct {
	group    *Group
	follower *follower
}

// transferQueue lists the followers that are catching up. The first ones finish first.
type transferQueue struct {
	items       []transfer
	nextSliceAt time.Duration
}

func (g *Group) startCatchUp(f *follower) {
	f.state, f.sentIndex, f.lagCount, f.snapshotIndex = followerCatchingUp, f.matchIndex, 0, 0
	// A failover waits for the few entries that a follower lacks, so those skip the queue.
	if f.matchIndex >= g.log.baseIndex && g.log.countBytesAfter(f.matchIndex) <= transferSliceBytes {
		g.continueCatchUp(f)
	}
	if f.state == followerCatchingUp && !f.isQueued {
		f.isQueued = true
		g.set.transfers.items = append(g.set.transfers.items, transfer{group: g, follower: f})
	}
}

func (s *Set) continueTransfers() time.Duration {
	q := &s.transfers
	if len(q.items) == 0 {
		return stream.Never
	}
	if s.clock.Now < q.nextSliceAt {
		return q.nextSliceAt
	}
	q.nextSliceAt = s.clock.Now + transferInterval
	budgetBytes, unfinished := transferSliceBytes, q.items[:0]
	for _, item := range q.items {
		f := item.follower
		for budgetBytes > 0 && f.state == followerCatchingUp && f.link.QueuedBytes() < transferBacklogBytes {
			budgetBytes -= item.group.continueCatchUp(f)
		}
		if f.isQueued = f.state == followerCatchingUp; f.isQueued {
			unfinished = append(unfinished, item)
		}
	}
	clear(q.items[len(unfinished):])
	q.items = unfinished
	return q.nextSliceAt
}

// continueCatchUp sends one frame and returns its cost in bytes.
func (g *Group) continueCatchUp(f *follower) int {
	if f.snapshot != nil {
		return g.sendSnapshotChunk(f)
	}
	if f.sentIndex < g.log.baseIndex {
		f.snapshot, f.snapshotOffset, f.snapshotIndex, f.sentIndex = g.takeSnapshot(), 0, g.commitIndex, g.commitIndex
		return snapshotCostBytes
	}
	afterIndex := f.sentIndex
	f.sentIndex = g.log.findBatchEnd(afterIndex, g.leadership.sentIndex, maxBatchBytes)
	g.sendEntries(f.link, f.ID, afterIndex, f.sentIndex, wire.AppendReportNow, nil)
	if f.sentIndex == g.leadership.sentIndex {
		f.state, f.streamingSince, f.awaitedIndex = followerStreaming, g.set.clock.Now, 0
		g.planChains()
	}
	return len(g.log.getBytes(afterIndex, f.sentIndex))
}

// takeSnapshot encodes the state at commitIndex, where the first configuration is in effect.
func (g *Group) takeSnapshot() []byte {
	g.set.statistics.SnapshotCount++
	snapshot := wire.AppendUint64(wire.AppendUint64(nil, g.commitIndex), g.log.getTerm(g.commitIndex))
	snapshot = wire.AppendBytes32(wire.AppendUint64(snapshot, uint64(g.GetLogTime())), g.configurations[0].Append(nil))
	return g.machine.AppendSnapshot(g.log.terms.truncateAfter(g.commitIndex).encode(snapshot))
}

func (g *Group) sendSnapshotChunk(f *follower) int {
	end := min(f.snapshotOffset+maxBatchBytes, len(f.snapshot))
	header := g.makeHeader(f.ID)
	chunk := wire.SnapshotChunk{Offset: uint64(f.snapshotOffset), IsLast: end == len(f.snapshot), Data: f.snapshot[f.snapshotOffset:end]}
	f.link.Commit(chunk.Append(f.link.Buffer(len(chunk.Data)), &header), stream.Immediate)
	if f.snapshotOffset = end; chunk.IsLast {
		f.snapshot = nil
	}
	return len(chunk.Data)
}

func (g *Group) handleSnapshotChunk(leader wire.Member, term uint64, r *wire.Reader) error {
	var chunk wire.SnapshotChunk
	if err := chunk.Read(r); err != nil {
		return err
	}
	if isCurrent, err := g.acceptLeader(leader, term, true); !isCurrent {
		return err
	}
	if chunk.Offset == 0 {
		g.following.snapshot = nil
	}
	// After a missed chunk, the entries that follow the snapshot are rejected and the transfer restarts.
	if chunk.Offset != uint64(len(g.following.snapshot)) {
		return nil
	}
	snapshot := append(g.following.snapshot, chunk.Data...)
	if !chunk.IsLast {
		g.following.snapshot = snapshot
		return nil
	}
	g.following.snapshot = nil
	if err := g.installSnapshot(snapshot); err != nil {
		return fmt.Errorf("shard %d: install snapshot: %w", g.shard, err)
	}
	return nil
}

func (g *Group) installSnapshot(snapshot []byte) error {
	r := wire.NewReader(snapshot)
	index, term, logTime := r.ReadUint64(), r.ReadUint64(), time.Duration(r.ReadUint64())
	installed := configuration{index: index}
	if err := installed.Decode(r.ReadBytes32()); err != nil {
		return err
	}
	terms := readTermHistory(&r)
	switch {
	case index <= g.commitIndex:
	case g.log.contains(index, term):
		// The entries after index may have counted towards a commit, so the log must stay.
		g.commitThrough(index)
	default:
		// A snapshot has no messages, and this member may be one of the majority that stored some of them.
		// Applying the entries that the snapshot covers keeps its copies.
		g.commitThrough(g.log.findCommonIndex(terms, index))
		if err := g.machine.Restore(r.ReadRest()); err != nil {
			return err
		}
		g.log.reset(index, term)
		g.log.terms = terms
		g.commitIndex, g.following.matchIndex, g.configurations = index, index, configurationHistory{installed}
		g.storedLogTime, g.storedAt = logTime, g.set.getRunningTime()
		g.machine.HandleGroupChange()
	}
	return nil
}
