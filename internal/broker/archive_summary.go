package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The survivors of a generation can have applied different parts of its log. They exchange summaries, so that
// the most complete one is counted. A record does not say which survivor has which generation, and a restarted one may
// have lost its files. So an archive asks them all. One that lacks the generation reports
// a completeness of 0.

// updateSurvivors follows restarts, which change a survivor's node ID, and further re-creations.
func (b *Broker) updateSurvivors(id wire.ShardID, record *assignment.Shard) {
	for _, archived := range b.archives[id] {
		survivors := record.ListArchiveHolders()
		// A catalog that was rebuilt or rolled back can omit a broker that still has its archive.
		for _, node := range archived.survivors {
			if !slices.Contains(survivors, node) && !record.HasMovedArchives {
				survivors = append(survivors, node)
			}
		}
		archived.survivors = survivors
	}
}

// requestSummaries sends this archive's summary to the linked survivors whose own it lacks.
func (a *archive) requestSummaries() {
	// The removals precede each answer.
	needsRemovals := a.hasSkippedRemoval && a.broker.links.GetFinalizedVersion() >= wire.Version7
	if needsRemovals {
		a.hasSkippedRemoval = false
	}
	for _, node := range a.survivors {
		completeness, isKnown := a.completeness[node]
		// A survivor that had no archive can get one later, and its request can be lost.
		mayBeOutdated := completeness == 0 && a.completeness[a.broker.self] > 0
		if peer := a.broker.links.GetPeer(node); (!isKnown || mayBeOutdated || needsRemovals) && peer != nil {
			a.sendSummary(peer, false)
		}
	}
}

func (a *archive) sendSummary(peer link.Session, isReply bool) {
	// A survivor without an archive is asked in each sweep, and has no use for the removals.
	completeness, isKnown := a.completeness[peer.GetInfo().ID]
	if peer.GetVersion() >= wire.Version7 && !a.isHalted() && (!isKnown || completeness > 0) {
		a.sendRemovals(peer)
	}
	peer.Send(&wire.ArchiveSummary{
		Shard: a.id, Generation: a.generation, IsReply: isReply, Completeness: a.completeness[a.broker.self],
	})
}

// handleArchiveSummary stores nothing for a generation that is not archived yet. The archiving requests it again.
func (b *Broker) handleArchiveSummary(peer link.Session, body []byte) error {
	var summary wire.ArchiveSummary
	if err := summary.Decode(body); err != nil || int(summary.Shard) >= len(b.archives) {
		return err
	}
	isArchived := false
	for _, archived := range b.archives[summary.Shard] {
		if archived.generation != summary.Generation {
			continue
		}
		archived.completeness[peer.GetInfo().ID] = summary.Completeness
		if !summary.IsReply {
			archived.sendSummary(peer, true)
		}
		isArchived = true
	}
	// A pending state sends its summary once it is an archive.
	if !isArchived && !summary.IsReply && b.findPending(summary.Shard, summary.Generation) == nil {
		peer.Send(&wire.ArchiveSummary{Shard: summary.Shard, Generation: summary.Generation, IsReply: true})
	}
	return nil
}

// isCounted reports whether this is the first of the most complete archives of its generation that are reachable.
func (a *archive) isCounted() bool {
	b := a.broker
	own, ownIndex := a.completeness[b.self], slices.Index(a.survivors, b.self)
	if ownIndex < 0 {
		return false // It is a copy that the record has yet to name, or is about to be released.
	}
	for index, node := range a.survivors {
		peer := b.links.GetPeer(node)
		if node == b.self || peer == nil {
			continue
		}
		if other, isKnown := a.completeness[node]; other > own || (other == own || !isKnown) && index < ownIndex {
			return false
		}
	}
	return true
}
