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
	maxPrefetchEntryCount = 64

	groupHotBytes = unsafe.Offsetof(Group{}.log) + unsafe.Offsetof(log{}.terms)
)

// MachinePrefetcher loads the memory of the state machines.
type MachinePrefetcher interface {
	// PrefetchForProposal announces a proposal for the shard.
	PrefetchForProposal(shard wire.ShardID)
	// PrefetchLookup announces a call of StateMachine.FinishHint, unless the shard has been removed.
	PrefetchLookup(shard wire.ShardID, lookup uint64)
	// PrefetchForApply announces that the shard will probably apply entries.
	PrefetchForApply(shard wire.ShardID)
	// PrefetchCommand follows PrefetchForApply with the fields of one of those entries.
	PrefetchCommand(shard wire.ShardID, hint uint64, command []byte)
	// FinishPrefetch follows the pointers for those commands.
	FinishPrefetch()
}

// upcomingWrite is a proposal or an append that is about to be handled.
type upcomingWrite struct {
	group *Group
	// compactIndex is that of an append.
	compactIndex uint64
	byteCount    int32
	isProposal   bool
}

// upcomingReport is a follower's progress that is about to be handled.
type upcomingReport struct {
	group      *Group
	matchIndex uint64
}

// prefetchState holds the frames whose memory is being loaded.
type prefetchState struct {
	machines MachinePrefetcher
	writes   []upcomingWrite
	reports  []upcomingReport
}

// SetMachinePrefetcher must precede any call of Prefetch.
func (s *Set) SetMachinePrefetcher(machines MachinePrefetcher) { s.prefetch.machines = machines }

// Prefetch loads what the proposals, appends and progress reports in frames will need, as a link.Prefetcher does.
//
// Consecutive frames belong to different groups, and all groups together exceed the processor's
// private cache. Following one pointer at a time for all frames overlaps their cache misses.
func (s *Set) Prefetch(stage int, frames []wire.RawFrame) (hasNextStage bool) {
	p := &s.prefetch
	if stage == 0 {
		s.prefetchGroups(frames)
		return len(p.writes)+len(p.reports) > 0
	}
	p.finish()
	return false
}

// finish follows the loads of the groups.
func (p *prefetchState) finish() {
	for index := range p.writes {
		p.writes[index].prefetchLog()
	}
	p.prefetchReports()
	p.machines.FinishPrefetch()
	p.writes, p.reports = p.writes[:0], p.reports[:0]
}

// prefetchAwaitedAppends is Prefetch for appends that a receipt has accepted.
func (s *Set) prefetchAwaitedAppends(accepted []awaitedAppend) {
	p := &s.prefetch
	if p.machines == nil {
		return
	}
	for index := range accepted {
		accepted[index].group.prefetch()
		p.reports = append(p.reports, upcomingReport{accepted[index].group, accepted[index].endIndex})
	}
	p.finish()
}

func (s *Set) prefetchGroups(frames []wire.RawFrame) {
	p := &s.prefetch
	for index := range frames {
		switch frameType, body := frames[index].Type, frames[index].Body; frameType {
		case wire.TypePropose, wire.TypeProxiedPropose:
			if frameType == wire.TypeProxiedPropose {
				body = wire.PeekProxiedPropose(body)
			}
			if shard, g := s.prefetchGroup(body); g != nil {
				p.writes = append(p.writes, upcomingWrite{g, 0, int32(len(body)), true})
				p.machines.PrefetchForProposal(shard)
			}
		case wire.TypeAppend, wire.TypeShortAppend:
			if shard, g := s.prefetchGroup(body); g != nil {
				compactIndex, entries := wire.PeekAppend(frameType, body)
				p.writes = append(p.writes, upcomingWrite{g, compactIndex, int32(len(entries)), false})
				p.machines.PrefetchForApply(shard)
				p.announceCommands(shard, entries)
			}
		case wire.TypeProgress, wire.TypeShortProgress:
			if _, g := s.prefetchGroup(body); g != nil {
				p.reports = append(p.reports, upcomingReport{g, wire.PeekMatchIndex(frameType, body)})
			}
		default:
		}
	}
}

// prefetchGroup starts to load the group of the shard with which body starts. It returns nil if the Set has none.
func (s *Set) prefetchGroup(body []byte) (wire.ShardID, *Group) {
	if len(body) < 2 {
		return 0, nil
	}
	shard := wire.ShardID(binary.LittleEndian.Uint16(body))
	if int(shard) >= len(s.groups) || s.groups[shard] == nil {
		return shard, nil
	}
	s.groups[shard].prefetch()
	return shard, s.groups[shard]
}

func (g *Group) prefetch() { prefetch.Prefix(g, groupHotBytes) }

func (u *upcomingWrite) prefetchLog() {
	g := u.group
	if g.leadership != nil {
		prefetch.Prefix(g.leadership, unsafe.Offsetof(leadership{}.awaitedIndex))
	} else if u.isProposal {
		return // A follower only forwards it.
	}
	prefetch.Slice(g.log.bounds[len(g.log.bounds)-1:])
	tail := g.log.data[len(g.log.data):cap(g.log.data)]
	if u.compactIndex >= g.log.lastIndex {
		tail = g.log.data[:cap(g.log.data)]
	}
	prefetch.Slice(tail[:min(len(tail), int(u.byteCount), maxPrefetchBytes)])
}

func (p *prefetchState) prefetchReports() {
	for _, u := range p.reports {
		if g := u.group; g.leadership != nil {
			prefetch.Prefix(g.leadership, unsafe.Offsetof(leadership{}.inlineChains))
			prefetch.Slice(g.log.bounds[g.log.first:min(len(g.log.bounds), g.log.first+maxPrefetchEntryCount)])
		}
	}
	committing := p.reports[:0]
	for _, u := range p.reports {
		g := u.group
		if g.leadership == nil {
			continue
		}
		for _, f := range g.leadership.followers {
			prefetch.Prefix(f, unsafe.Offsetof(follower{}.snapshot))
		}
		if u.matchIndex > g.commitIndex && u.matchIndex <= g.log.lastIndex {
			entries := g.log.getBytes(g.commitIndex, u.matchIndex)
			prefetch.Slice(entries[:min(len(entries), maxPrefetchEntryCount*maxPrefetchBytes)])
			p.machines.PrefetchForApply(g.shard)
			committing = append(committing, u)
		}
	}
	for _, u := range committing {
		p.announceCommands(u.group.shard, u.group.log.getBytes(u.group.commitIndex, u.matchIndex))
	}
}

func (p *prefetchState) announceCommands(shard wire.ShardID, entries []byte) {
	for count := 0; count < maxPrefetchEntryCount && len(entries) > 0; count++ {
		size := wire.MeasureEntry(entries)
		if size == 0 {
			return
		}
		_, hint := wire.PeekTermAndHint(entries)
		p.machines.PrefetchCommand(shard, hint, entries[wire.EntryHeaderBytes:size])
		entries = entries[size:]
	}
}
