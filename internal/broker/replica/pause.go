package replica

// PauseApply keeps the state as it is until ResumeApply, so that the caller can encode it in parts. The member still
// stores entries and votes. Only a snapshot or a fence changes the state meanwhile.
func (g *Group) PauseApply() { g.isApplyPaused = true }

// ResumeApply applies the entries that were committed during the pause, if there was one.
func (g *Group) ResumeApply() {
	if !g.isApplyPaused {
		return
	}
	g.isApplyPaused = false
	switch g.role {
	case roleLeader:
		g.advanceCommit()
	case roleFenced:
	default:
		g.commitThrough(g.deferredCommitIndex)
	}
}

// getKnownCommitIndex includes the commits that this member has not applied yet.
func (g *Group) getKnownCommitIndex() uint64 { return max(g.commitIndex, g.deferredCommitIndex) }

// learnCommit is commitThrough for a follower.
func (g *Group) learnCommit(index uint64) {
	if g.isApplyPaused {
		g.deferredCommitIndex = max(g.deferredCommitIndex, index)
	} else {
		g.commitThrough(index)
	}
}
