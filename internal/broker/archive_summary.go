package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// The survivors of a generation can have applied different parts of its log. They exchange summaries, so that
// the most complete one is counted.

// requestSummaries sends this archive's summary to the linked survivors whose own it lacks.
func (a *archive) requestSummaries() {
	for _, node := range a.survivors {
		_, isKnown := a.completeness[node]
		if peer := a.broker.links.GetPeer(node); !isKnown && peer != nil {
			a.sendSummary(peer, false)
		}
	}
}

func (a *archive) sendSummary(peer link.Session, isReply bool) {
	peer.Send(&wire.ArchiveSummary{
		Shard: a.id, Generation: a.generation, IsReply: isReply, Completeness: a.completeness[a.broker.self],
		Purges: a.listExchangedPurges(),
	})
}

// handleArchiveSummary ignores a generation that is not archived yet, since the archiving requests the summary again.
func (b *Broker) handleArchiveSummary(peer link.Session, body []byte) error {
	var summary wire.ArchiveSummary
	if err := summary.Decode(body); err != nil || int(summary.Shard) >= len(b.archives) {
		return err
	}
	for _, archived := range b.archives[summary.Shard] {
		if archived.generation != summary.Generation {
			continue
		}
		archived.completeness[peer.GetInfo().ID] = summary.Completeness
		archived.state.MergePurges(summary.Purges)
		archived.requestErasure()
		if !summary.IsReply {
			archived.sendSummary(peer, true)
		}
	}
	return nil
}

// listCountingSurvivors returns those among which one counts the generation. A restarted survivor adopts the current
// record's list for all its archives, so the others follow it once it has sent a summary under its new node ID.
func (a *archive) listCountingSurvivors() []wire.NodeID {
	current := a.broker.memory.absent.records[a.id].Survivors
	hasRestarted := func(node wire.NodeID) bool {
		_, hasSummary := a.completeness[node]
		return hasSummary && !slices.Contains(a.survivors, node)
	}
	if slices.Contains(current, a.broker.self) && slices.ContainsFunc(current, hasRestarted) {
		return current
	}
	return a.survivors
}

// isCounted reports whether this is the first of the most complete archives of its generation that are reachable.
func (a *archive) isCounted() bool {
	b, survivors := a.broker, a.listCountingSurvivors()
	own, ownIndex := a.completeness[b.self], slices.Index(survivors, b.self)
	for index, node := range survivors {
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
