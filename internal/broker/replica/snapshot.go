package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// SnapshotWriter encodes a state in parts, so that no step delays the other groups.
type SnapshotWriter interface {
	// AppendPart appends to buffer until it has at least limitBytes or the snapshot ends.
	AppendPart(buffer []byte, limitBytes int) (extended []byte, isDone bool)
}

// ErrNoRoom is the error of a SnapshotReader whose broker lacks the memory for the snapshot. The member then
// stays behind, as an unreachable one would, and its leader tries again.
var ErrNoRoom = errors.New("no memory for the snapshot")

// SnapshotReader decodes a state. Its last call is Install or Discard.
type SnapshotReader interface {
	// ReadPart takes the next bytes, which are valid only during the call and may end anywhere.
	ReadPart(part []byte) error
	// Install replaces the machine's state, skipping the entries before the snapshot.
	Install() error
	Discard()
}

// outgoingSnapshot is encoded at the pace of the catch-up queue, and only then sent at that of the link.
type outgoingSnapshot struct {
	// writer is nil until the encoding starts.
	writer SnapshotWriter
	// drainIndex is 0 unless the leader delegates for this snapshot (delegation.go).
	drainIndex uint64
	// header starts the first part, since a receiver takes it from one chunk.
	header      []byte
	headerBytes int
	// parts are encoded and not sent yet.
	parts     [][]byte
	sentBytes uint64
}

type incomingSnapshot struct {
	// configuration.index is the snapshot's index.
	configuration configuration
	term          uint64
	logTime       time.Duration
	terms         termHistory
	reader        SnapshotReader
	receivedBytes uint64
}

// startSnapshot takes the Set's only turn to encode.
func (g *Group) startSnapshot(f *follower) {
	g.set.statistics.SnapshotCount++
	f.snapshot, g.set.catchUps.encoding = &outgoingSnapshot{}, catchUp{group: g, follower: f}
	if g.machine.IsSnapshotLong() {
		g.startDelegation(f.snapshot)
	}
}

// startEncoding begins to encode the state at commitIndex, where the first configuration is in effect.
func (g *Group) startEncoding(f *follower) {
	header := wire.AppendUint64(wire.AppendUint64(nil, g.commitIndex), g.log.getTerm(g.commitIndex))
	header = wire.AppendBytes32(wire.AppendUint64(header, uint64(g.GetLogTime())), g.configurations[0].Append(nil))
	header = g.log.terms.truncateAfter(g.commitIndex).encode(header)
	f.snapshot.writer, f.snapshot.header, f.snapshot.headerBytes = g.machine.NewSnapshotWriter(), header, len(header)
	f.snapshotIndex, f.snapshotBytes, f.sentIndex = g.commitIndex, 0, g.commitIndex
}

// getEncodingSnapshot returns the snapshot for which this group has the turn to encode, or nil.
func (g *Group) getEncodingSnapshot() *outgoingSnapshot {
	if encoding := g.set.catchUps.encoding; encoding.group == g {
		return encoding.follower.snapshot
	}
	return nil
}

// isEncodingSnapshot reports whether the leader must not apply entries. The commit points still do.
func (g *Group) isEncodingSnapshot() bool {
	snapshot := g.getEncodingSnapshot()
	return snapshot != nil && snapshot.writer != nil
}

// continueEncoding encodes one part, unless the transfer was abandoned, and returns its size.
func (g *Group) continueEncoding(f *follower) (partBytes int) {
	if snapshot := f.snapshot; snapshot != nil {
		if snapshot.writer == nil {
			if g.isDraining(snapshot) || g.isHalted {
				return 0
			}
			g.startEncoding(f)
		}
		part, isDone := snapshot.writer.AppendPart(snapshot.header, catchUpSliceBytes)
		snapshot.header, snapshot.parts, partBytes = nil, append(snapshot.parts, part), len(part)
		f.snapshotBytes += partBytes
		if !isDone {
			return partBytes
		}
	}
	g.set.catchUps.encoding = (catchUp{})
	if g.role == roleLeader {
		g.advanceCommit()
	}
	return partBytes
}

// isLogKeptForSnapshot lets the log exceed maxLogBytes by the size of a snapshot in transfer. If the link
// is faster than the shard, the log grows by less than that meanwhile, so one snapshot suffices.
func (g *Group) isLogKeptForSnapshot(excessBytes int) bool {
	return slices.ContainsFunc(g.leadership.followers, func(f *follower) bool { return f.isResponsive() && excessBytes <= f.snapshotBytes })
}

func (g *Group) sendSnapshotChunk(f *follower, creditBytes int) int {
	snapshot := f.snapshot
	// A part exceeds its limit by up to one entry of any size.
	chunkBytes := min(len(snapshot.parts[0]), 2*maxBatchBytes, max(creditBytes, snapshot.headerBytes))
	chunk := wire.SnapshotChunk{Offset: snapshot.sentBytes, Data: snapshot.parts[0][:chunkBytes]}
	snapshot.parts[0] = snapshot.parts[0][len(chunk.Data):]
	if len(snapshot.parts[0]) == 0 {
		snapshot.parts[0], snapshot.parts = nil, snapshot.parts[1:]
	}
	chunk.IsLast = len(snapshot.parts) == 0
	if chunk.IsLast {
		f.snapshot = nil
	}
	snapshot.sentBytes += uint64(len(chunk.Data))
	header := g.makeHeader(f.ID)
	f.link.Commit(chunk.Append(f.link.Buffer(len(chunk.Data)), header), stream.Immediate)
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
	if err := g.readSnapshotChunk(&chunk); err != nil {
		g.discardSnapshot()
		if !errors.Is(err, ErrNoRoom) {
			return fmt.Errorf("shard %d: snapshot chunk at offset %d: %w", g.shard, chunk.Offset, err)
		}
		g.missedIndex = g.commitIndex + 1
		g.machine.HandleGroupChange()
	}
	return nil
}

// IsWaitingForRoom reports whether the member has discarded a snapshot with ErrNoRoom, and has not advanced since.
func (g *Group) IsWaitingForRoom() bool { return g.commitIndex < g.missedIndex }

func (g *Group) readSnapshotChunk(chunk *wire.SnapshotChunk) error {
	r := wire.NewReader(chunk.Data)
	if chunk.Offset == 0 {
		g.discardSnapshot()
		started := &incomingSnapshot{configuration: configuration{index: r.ReadUint64()}, term: r.ReadUint64(), logTime: time.Duration(r.ReadUint64())}
		err := started.configuration.Decode(r.ReadBytes32())
		started.terms = readTermHistory(&r)
		if err = cmp.Or(r.Finish("snapshot header"), err); err != nil {
			return err
		}
		started.reader, g.following.snapshot = g.machine.NewSnapshotReader(), started
	}
	// After a missed chunk, the entries that follow the snapshot are rejected and the transfer restarts.
	snapshot := g.following.snapshot
	if snapshot == nil || chunk.Offset != snapshot.receivedBytes {
		return nil
	}
	snapshot.receivedBytes += uint64(len(chunk.Data))
	if err := snapshot.reader.ReadPart(r.ReadRest()); err != nil || !chunk.IsLast {
		return err
	}
	return g.installSnapshot(snapshot)
}

func (g *Group) discardSnapshot() {
	if g.following.snapshot != nil {
		g.following.snapshot.reader.Discard()
		g.following.snapshot = nil
	}
}

func (g *Group) installSnapshot(snapshot *incomingSnapshot) error {
	index := snapshot.configuration.index
	// The entries after index may have counted towards a commit, so the log must stay then.
	if index <= g.commitIndex || g.log.contains(index, snapshot.term) {
		g.discardSnapshot()
		g.commitThrough(index)
		return nil
	}
	// A snapshot has no messages, and this member may be one of the majority that stored some of them.
	// Applying the entries that the snapshot covers keeps its copies.
	g.commitThrough(g.log.findCommonIndex(snapshot.terms, index))
	g.following.snapshot = nil
	if err := snapshot.reader.Install(); err != nil {
		return err
	}
	g.log.reset(index, snapshot.term)
	g.log.terms = snapshot.terms
	g.commitIndex, g.following.matchIndex = index, index
	g.setConfigurations(configurationHistory{snapshot.configuration})
	g.storedLogTime, g.storedAt = snapshot.logTime, g.set.GetRunningTime()
	g.machine.HandleGroupChange()
	return nil
}
