package replica

import (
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
	group *Group
	// frameType is wire.TypePropose, wire.TypeAppend or wire.TypeProgress, whatever the encoding.
	frameType wire.Type
	bodyBytes int
	// matchIndex is that of a progress report.
	matchIndex uint64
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
	for index := range frames {
		switch frameType, body := frames[index].Type, frames[index].Body; frameType {
		case wire.TypePropose, wire.TypeProxiedPropose:
			if frameType == wire.TypeProxiedPropose {
				body = wire.PeekProxiedPropose(body)
			}
			if shard, u := s.addUpcomingFrame(wire.TypePropose, body); u != nil {
				machines.PrefetchShard(shard, false)
			}
		case wire.TypeAppend, wire.TypeShortAppend:
			if shard, u := s.addUpcomingFrame(wire.TypeAppend, body); u != nil {
				machines.PrefetchShard(shard, true)
				announceCommands(shard, wire.PeekAppendEntries(frameType, body), machines)
			}
		case wire.TypeProgress, wire.TypeShortProgress:
			if _, u := s.addUpcomingFrame(wire.TypeProgress, body); u != nil {
				u.matchIndex = wire.PeekMatchIndex(frameType, body)
			}
		default:
		}
	}
}

// addUpcomingFrame starts to load the group of the shard with which body starts. It returns nil if the Set has none.
func (s *Set) addUpcomingFrame(frameType wire.Type, body []byte) (wire.ShardID, *upcomingFrame) {
	r := wire.NewReader(body)
	shard := wire.ShardID(r.ReadUint16())
	if int(shard) >= len(s.groups) || s.groups[shard] == nil {
		return shard, nil
	}
	// The fields are set in place, for the reason given at makeHeader.
	s.upcoming = append(s.upcoming, upcomingFrame{})
	u := &s.upcoming[len(s.upcoming)-1]
	u.group, u.frameType, u.bodyBytes = s.groups[shard], frameType, len(body)
	u.group.prefetch()
	return shard, u
}

func (g *Group) prefetch() { prefetch.Prefix(g, unsafe.Offsetof(g.election)) }

func (u *upcomingFrame) step(stage int, machines MachinePrefetcher) (hasNextStage bool) {
	g, l := u.group, u.group.leadership
	switch {
	case u.frameType == wire.TypePropose && l == nil:
		// A follower only forwards the proposal.
	case stage == 1:
		prefetch.Value(g.configurations.getLatest())
		prefetch.Slice(g.log.bounds[max(len(g.log.bounds)-1-int(min(g.log.lastIndex-g.commitIndex, maxPrefetchEntryCount)), 0):])
		if u.frameType != wire.TypeProgress {
			tail := g.log.data[len(g.log.data):cap(g.log.data)]
			prefetch.Slice(tail[:min(len(tail), u.bodyBytes, maxPrefetchBytes)])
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
	case u.frameType == wire.TypeAppend || l == nil:
		prefetch.Slice(g.configurations.getLatest().Voters)
	case u.frameType == wire.TypePropose:
		prefetch.Slice(l.chains)
	default:
		prefetch.Slice(g.configurations.getLatest().Voters)
		prefetch.Slice(l.followers)
		if u.matchIndex > g.commitIndex && u.matchIndex <= g.log.lastIndex {
			u.entries = g.log.getBytes(g.commitIndex, u.matchIndex)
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
