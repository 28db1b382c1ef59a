package replica

// A leader applies nothing while it encodes a snapshot, and its commit points go on. So for a long snapshot it
// delegates: its caller leaves the results of new proposals and all readers to the commit points. The encoding starts
// once the leader has applied the entries up to drainIndex, some of which only it answers.

// IsDelegating reports whether this member leads, and nothing should wait for it to apply an entry.
// StateMachine.HandleGroupChange is called when that begins.
func (g *Group) IsDelegating() bool {
	snapshot := g.getEncodingSnapshot()
	return snapshot != nil && snapshot.drainIndex != 0 && g.leadership.commitChainCount > 0
}

func (g *Group) startDelegation(snapshot *outgoingSnapshot) {
	snapshot.drainIndex = g.log.lastIndex
	g.machine.HandleGroupChange()
}

// isDraining reports whether the encoding must wait. It does not wait for a commit that has stalled, which may need
// this snapshot, and would hold up the catch-up queue.
func (g *Group) isDraining(snapshot *outgoingSnapshot) bool {
	return g.IsDelegating() && g.commitIndex < snapshot.drainIndex && g.leadership.stallCount == 0
}
