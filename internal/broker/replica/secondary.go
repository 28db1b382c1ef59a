package replica

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// The first chain commits, acknowledges and delivers. The other chains that end in a commit point are
// secondary: while nothing reads from them, they get the entries in batches, when the leader applies
// them. That saves a frame per entry, and 2% of a saturated node's time (journal/secondary-chains.md).
//
// A batch that is lost costs only time, since its receiver rejects the next append and is probed.

// maxBatchedBytes is the size at which a batch gains nothing more from waiting.
const maxBatchedBytes = 32 << 10

// secondaryState is a leader's state for its secondary chains.
type secondaryState struct {
	// sentIndex is the last entry that they were sent. unsentBytes follow it.
	sentIndex   uint64
	unsentBytes int
	hasReaders  bool
}

func (l *leadership) isSecondary(chainIndex int) bool {
	return chainIndex > 0 && chainIndex < l.commitChainCount
}

// sendToSecondaries sends the entries that the other chains have had, or else the commit index alone.
func (g *Group) sendToSecondaries(flags wire.AppendFlags) {
	l := g.leadership
	for index := range l.chains {
		if l.isSecondary(index) {
			g.sendToChain(&l.chains[index], l.secondary.sentIndex, l.sentIndex, flags)
		}
	}
	l.secondary.sentIndex, l.secondary.unsentBytes = l.sentIndex, 0
}

// flushSecondaries sends the batch if it has an entry up to index.
func (g *Group) flushSecondaries(index uint64) {
	if g.leadership.secondary.sentIndex < index {
		g.sendToSecondaries(wire.AppendBatched)
	}
}

// resetSecondaries sends the batch before the chains change, so that any of them can become the first.
func (g *Group) resetSecondaries() {
	l := g.leadership
	for index := range l.chains {
		c := &l.chains[index]
		// An append would undo the release of a follower, and confuse the probe of another.
		if f := l.findFollower(c.head.ID); l.isSecondary(index) && l.secondary.sentIndex < l.sentIndex && f != nil && f.state == followerStreaming {
			g.sendToChain(c, l.secondary.sentIndex, l.sentIndex, wire.AppendReportNow)
		}
	}
	l.secondary = secondaryState{sentIndex: l.sentIndex}
}

// updateSecondaryReaders runs after a change of the chains or of a follower's hasReaders.
func (g *Group) updateSecondaryReaders() {
	l := g.leadership
	hasReaders := func(member wire.Member) bool { return l.findFollower(member.ID).hasReaders }
	l.secondary.hasReaders = false
	for index, c := range l.chains {
		if l.isSecondary(index) && (hasReaders(c.head) || slices.ContainsFunc(c.tail, hasReaders)) {
			l.secondary.hasReaders = true
			g.flushSecondaries(l.sentIndex)
		}
	}
}
