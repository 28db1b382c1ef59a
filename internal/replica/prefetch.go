package replica

import (
	"encoding/binary"
	"unsafe"

	"github.com/hivelane/hivelane/internal/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// minPrefetchCount is the number of frames below which there are too few misses to overlap.
	minPrefetchCount = 2
	// maxPrefetchBytes limits the loads per range; the processor's own prefetcher continues from there.
	maxPrefetchBytes = 512
	// maxPrefetchEntryCount limits the entries per frame that are announced to the state machine.
	maxPrefetchEntryCount = 16
)

// upcomingFrame is a frame that is about to be handled.
type upcomingFrame struct {
	group     *Group
	frameType wire.Type
	body      []byte
	// entries are those that the frame will probably commit.
	entries []byte
}

// Prefetch loads the memory that the proposals, appends and progress reports in frames will need,
// passes visitShard their shards, and then visit the commands that they will probably apply.
//
// Consecutive frames belong to different groups, and all groups together exceed the processor's
// private cache. Following one pointer at a time for all frames overlaps their cache misses.
func (s *Set) Prefetch(frames []byte, visitShard func(wire.ShardID), visit func(shard wire.ShardID, command []byte)) {
	upcoming := s.upcoming[:0]
	for {
		frameType, body, frameBytes, _ := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
		if frameBytes == 0 {
			break
		}
		frames = frames[frameBytes:]
		if frameType != wire.TypePropose && frameType != wire.TypeAppend && frameType != wire.TypeProgress || len(body) < 2 {
			continue
		}
		// All three frames start with the shard.
		if shard := int(binary.LittleEndian.Uint16(body)); shard < len(s.groups) && s.groups[shard] != nil {
			g := s.groups[shard]
			prefetch.Value((*[unsafe.Offsetof(g.election)]byte)(unsafe.Pointer(g)))
			visitShard(wire.ShardID(shard))
			upcoming = append(upcoming, upcomingFrame{group: g, frameType: frameType, body: body})
		}
	}
	if len(upcoming) >= minPrefetchCount {
		for index := range upcoming {
			upcoming[index].prefetchGroupParts()
		}
		for index := range upcoming {
			upcoming[index].prefetchListsAndEntries(&s.receivedAppend)
		}
		for index := range upcoming {
			upcoming[index].visitCommands(visit)
		}
	}
	clear(upcoming)
	s.upcoming = upcoming
}

func (u *upcomingFrame) prefetchGroupParts() {
	g := u.group
	prefetch.Value(g.configurations.getLatest())
	prefetch.Value(&g.log.bounds[len(g.log.bounds)-1])
	if u.frameType != wire.TypeProgress {
		tail := g.log.data[len(g.log.data):cap(g.log.data)]
		prefetch.Slice(tail[:min(len(tail), len(u.body), maxPrefetchBytes)])
	}
	if g.leadership != nil {
		prefetch.Value(g.leadership)
	}
}

func (u *upcomingFrame) prefetchListsAndEntries(scratch *wire.Append) {
	g, l := u.group, u.group.leadership
	if u.frameType == wire.TypePropose {
		if l != nil {
			prefetch.Slice(l.chains)
		}
		return
	}
	prefetch.Slice(g.configurations.getLatest().Voters)
	var header wire.GroupHeader
	var progress wire.Progress
	r := wire.NewReader(u.body)
	header.Read(&r)
	switch {
	case u.frameType == wire.TypeAppend && scratch.Read(&r) == nil:
		u.entries = scratch.Entries
	case u.frameType == wire.TypeProgress && l != nil && progress.Read(&r) == nil:
		prefetch.Slice(l.followers)
		if progress.MatchIndex > g.commitIndex && progress.MatchIndex <= g.log.lastIndex {
			u.entries = g.log.getBytes(g.commitIndex, progress.MatchIndex)
			prefetch.Slice(u.entries[:min(len(u.entries), maxPrefetchEntryCount*maxPrefetchBytes)])
		}
	}
}

func (u *upcomingFrame) visitCommands(visit func(shard wire.ShardID, command []byte)) {
	if l := u.group.leadership; l != nil && u.frameType == wire.TypeProgress {
		for _, f := range l.followers {
			prefetch.Value((*[unsafe.Offsetof(f.snapshot)]byte)(unsafe.Pointer(f)))
		}
	}
	for range maxPrefetchEntryCount {
		size := wire.MeasureEntry(u.entries)
		if size == 0 {
			return
		}
		visit(u.group.shard, u.entries[wire.EntryHeaderBytes:size])
		u.entries = u.entries[size:]
	}
}
