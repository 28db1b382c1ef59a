package replica

import "github.com/hivelane/hivelane/internal/wire"

// maxUnfinishedHintCount entries stay in the processor's cache until their hints are added.
const maxUnfinishedHintCount = 48

// unfinishedHint belongs to an entry that a leader has appended since the last Set.Poll.
type unfinishedHint struct {
	group               *Group
	term, index, lookup uint64
}

// beginHint follows the append of command.
func (g *Group) beginHint(command []byte) {
	if lookup := g.machine.BeginHint(command); lookup != 0 {
		// The fields are set in place, for the reason given at makeHeader.
		g.set.hints = append(g.set.hints, unfinishedHint{})
		added := &g.set.hints[len(g.set.hints)-1]
		added.group, added.term, added.index, added.lookup = g, g.term, g.log.lastIndex, lookup
	}
	if len(g.set.hints) >= maxUnfinishedHintCount {
		g.set.finishHints()
	}
}

func (s *Set) finishHints() {
	if machines := s.prefetch.machines; machines != nil {
		for index := range s.hints {
			machines.PrefetchLookup(s.hints[index].group.shard, s.hints[index].lookup)
		}
	}
	for index := range s.hints {
		h := &s.hints[index]
		if g := h.group; g.role == roleLeader && g.term == h.term && h.index > g.leadership.sentIndex {
			wire.AddEntryHint(g.log.getBytes(h.index-1, h.index), g.machine.FinishHint(h.lookup))
		}
	}
	clear(s.hints)
	s.hints = s.hints[:0]
}
