package replica

import (
	"runtime/debug"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/wire"
)

// commitThrough applies the entries up to index.
func (g *Group) commitThrough(index uint64) {
	if index > g.log.lastIndex {
		invariant.Panicf("shard %d: commitIndex=%d exceeds lastIndex=%d", g.shard, index, g.log.lastIndex)
	}
	if g.commitIndex < index && !g.isHalted {
		g.applyEntries(index)
	}
	if g.voters.hasUncommitted {
		g.setConfigurations(g.configurations.commitThrough(g.commitIndex))
	}
}

func (g *Group) applyEntries(throughIndex uint64) {
	if !invariant.IsEnabled {
		defer g.haltOnPanic()
	}
	entry := &g.set.appliedEntry
	for g.commitIndex < throughIndex {
		entry.Load(g.log.getBytes(g.commitIndex, g.commitIndex+1))
		g.commitIndex++
		g.set.statistics.CommittedEntryCount++
		g.machine.Apply(entry, g.commitIndex <= g.acknowledgeIndex)
	}
}

// VisitUnappliedCommands passes the commands after the last applied entry, which may be uncommitted. A panic in visit halts the member.
func (g *Group) VisitUnappliedCommands(visit func(command []byte)) {
	if !invariant.IsEnabled {
		defer g.haltOnPanic()
	}
	var entry wire.Entry
	for index := g.commitIndex; index < g.log.lastIndex && !g.isHalted; index++ {
		entry.Load(g.log.getBytes(index, index+1))
		visit(entry.Command)
	}
}

// IsHalted reports whether Apply has panicked, which may have left the state inconsistent.
func (g *Group) IsHalted() bool { return g.isHalted }

// haltOnPanic contains a fault of the state machine. Every replica applies the same entry, so a crash would
// take 2f+1 brokers down together, and with them other shards that have no fault. The group is fenced at its
// next timer and not here, since the callers still use its leadership.
func (g *Group) haltOnPanic() {
	cause := recover()
	if cause == nil {
		return
	}
	g.isHalted = true
	g.set.schedule(g, g.set.clock.Now)
	g.set.logger.Error("replica halted by a fault in the state machine; it will be rebuilt",
		"shard", g.shard, "index", g.commitIndex, "cause", cause, "stack", string(debug.Stack()))
}
