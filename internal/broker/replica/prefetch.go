package replica

import (
	"encoding/binary"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxPrefetchBytes limits the loads per entry; the processor's own prefetcher continues from there.
	maxPrefetchBytes = 512
	// maxPrefetchEntryCount limits the entries per frame that are announced to the state machine.
	maxPrefetchEntryCount = 16
)

// MachinePrefetcher loads the memory of the state machines.
type MachinePrefetcher interface {
	// PrefetchShard announces a proposal or, with willApply, commands for the shard.
	PrefetchShard(shard wire.ShardID, willApply bool)
	// PrefetchCommand announces a command that will probably be applied.
	PrefetchCommand(shard wire.ShardID, command []byte)
}

// upcomingFrame is a frame that is about to be handled.
type upcomingFrame struct {
	wire.RawFrame
	group *Group
	// entries are those that a progress report will probably commit.
	entries []byte
}

// Prefetch runs one stage of loading what the proposals, appends and progress reports in frames will
// need, as a link.Prefetcher does. It returns true after a stage that may have called machines.
//
// Consecutive frames belong to different groups, and all groups together exceed the processor's
// private cache. Following one pointer at a time for all frames overlaps their cache misses.
func (s *Set) Prefetch(stage int, frames []wire.RawFrame, machines MachinePrefetcher) (hasNextStage bool) {
	if stage == 0 {
		s.prefetchGroups(frames, machines)
		return len(s.upcoming) > 0
	}
	unfinishedCount, hasFrames := 0, len(s.upcoming) > 0
	for index := range s.upcoming {
		if u := &s.upcoming[index]; u.step(stage, machines) {
			s.upcoming[unfinishedCount] = *u
			unfinishedCount++
		}
	}
	clear(s.upcoming[unfinishedCount:])
	s.upcoming = s.upcoming[:unfinishedCount]
	return hasFrames
}

func (s *Set) prefetchGroups(frames []wire.RawFrame, machines MachinePrefetcher) {
	for _, frame := range frames {
		if frame.Type == wire.TypeProxiedPropose {
			frame = wire.RawFrame{Type: wire.TypePropose, Body: wire.PeekProxiedPropose(frame.Body)}
		}
		if frame.Type != wire.TypePropose && frame.Type != wire.TypeAppend && frame.Type != wire.TypeProgress || len(frame.Body) < 2 {
			continue
		}
		// All three frames start with the shard.
		shard := wire.ShardID(binary.LittleEndian.Uint16(frame.Body))
		if int(shard) >= len(s.groups) || s.groups[shard] == nil {
			continue
		}
		g := s.groups[shard]
		g.prefetch()
		s.upcoming = append(s.upcoming, upcomingFrame{RawFrame: frame, group: g})
		switch frame.Type {
		case wire.TypePropose:
			machines.PrefetchShard(shard, false)
		case wire.TypeAppend:
			machines.PrefetchShard(shard, true)
			announceCommands(shard, wire.PeekAppendEntries(frame.Body), machines)
		}
	}
}

func (g *Group) prefetch() { prefetch.Prefix(g, unsafe.Offsetof(g.election)) }

func (u *upcomingFrame) step(stage int, machines MachinePrefetcher) (hasNextStage bool) {
	g, l := u.group, u.group.leadership
	switch {
	case u.Type == wire.TypePropose && l == nil:
		// A follower only forwards the proposal.
	case stage == 1:
		prefetch.Value(g.configurations.getLatest())
		prefetch.Slice(g.log.bounds[max(len(g.log.bounds)-1-int(min(g.log.lastIndex-g.commitIndex, maxPrefetchEntryCount)), 0):])
		if u.Type != wire.TypeProgress {
			tail := g.log.data[len(g.log.data):cap(g.log.data)]
			prefetch.Slice(tail[:min(len(tail), len(u.Body), maxPrefetchBytes)])
		}
		if l != nil {
			prefetch.Value(l)
		}
		return true
	case stage > 2:
		for _, f := range l.followers {
			prefetch.Prefix(f, unsafe.Offsetof(f.snapshot))
		}
		announceCommands(g.shard, u.entries, machines)
	case u.Type == wire.TypeAppend || l == nil:
		prefetch.Slice(g.configurations.getLatest().Voters)
	case u.Type == wire.TypePropose:
		prefetch.Slice(l.chains)
	default:
		prefetch.Slice(g.configurations.getLatest().Voters)
		prefetch.Slice(l.followers)
		if matchIndex := wire.PeekMatchIndex(u.Body); matchIndex > g.commitIndex && matchIndex <= g.log.lastIndex {
			u.entries = g.log.getBytes(g.commitIndex, matchIndex)
			prefetch.Slice(u.entries[:min(len(u.entries), maxPrefetchEntryCount*maxPrefetchBytes)])
			machines.PrefetchShard(g.shard, true)
		}
		return true
	}
	return false
}

func announceCommands(shard wire.ShardID, entries []byte, machines MachinePrefetcher) {
	for range maxPrefetchEntryCount {
		size := wire.MeasureEntry(entries)
		if size == 0 {
			return
		}
		machines.PrefetchCommand(shard, entries[wire.EntryHeaderBytes:size])
		entries = entries[size:]
	}
}
