package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The archives of one generation have a prefix of the same stream, so what one has removed holds for all. They exchange
// that with their summaries, and before a range (archive_backfill.go). They also exchange their last log time: a copy
// from a broker that was long down has missed that part of the log, in which its messages have aged.

const (
	// maxFrameRemovalCount removals take 65 KiB at most.
	maxFrameRemovalCount = 64
	// A loaded archive waits for the other survivors' log times and removals, but only for summaryTimeout.
	summaryTimeout = 5 * time.Second
)

// describeRemovals returns all removals, which may exceed a frame.
func (a *archive) describeRemovals() wire.ArchiveRemovals {
	return wire.ArchiveRemovals{
		Shard: a.id, Generation: a.generation, EndLogTime: a.state.GetLastLogTime() + a.missedLogTime,
		Removals: a.state.ListRemovals(),
	}
}

func (a *archive) sendRemovals(peer link.Session) {
	frame := a.describeRemovals()
	removals := frame.Removals
	for ; len(removals) > maxFrameRemovalCount; removals = removals[maxFrameRemovalCount:] {
		frame.Removals = removals[:maxFrameRemovalCount]
		peer.Send(&frame)
	}
	// A copy can replace an archive that lacks the stop, and has a count of its own.
	if frame.Removals = removals; a.state.IsStopped() {
		frame.RemovalCount = a.state.CountRemovals()
	}
	peer.Send(&frame)
}

func (a *archive) mergeRemovals(other *wire.ArchiveRemovals, mayBeRolledBack bool) {
	a.missedLogTime = max(a.missedLogTime, other.EndLogTime-a.state.GetLastLogTime())
	for _, removal := range other.Removals {
		if mayBeRolledBack && a.state.ExceedsRuleLimit(removal) {
			a.hasSkippedRemoval = true // The previous release would reject the archive's file.
			continue
		}
		a.state.MergeRemoval(removal)
	}
}

func (b *Broker) handleArchiveRemovals(peer link.Session, body []byte) error {
	var frame wire.ArchiveRemovals
	if err := frame.Decode(body); err != nil || int(frame.Shard) >= len(b.shards) {
		return err
	}
	for _, a := range b.archives[frame.Shard] {
		if a.generation != frame.Generation || a.isHalted() {
			continue
		}
		a.mergeRemovals(&frame, b.links.GetFinalizedVersion() < wire.Version7)
		a.expireMessages()
		a.requestErasure()
		if c := b.findCopy(a.id, a.generation); c != nil && a.state.IsStopped() {
			c.removalCounts[peer.GetInfo().ID] = frame.RemovalCount
		}
	}
	return nil
}

// awaitsLogTime reports whether another survivor may yet tell that messages of this archive have expired. A
// stopped one lacks no log time, and waits only for the removals of the survivors that are linked.
func (a *archive) awaitsLogTime() bool {
	if a.broker.clock.Now >= a.summariesDueAt {
		return false
	}
	return slices.ContainsFunc(a.survivors, func(node wire.NodeID) bool {
		_, hasAnswered := a.completeness[node]
		return !hasAnswered && (!a.state.IsStopped() || a.broker.links.GetPeer(node) != nil)
	})
}
