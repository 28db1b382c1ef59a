package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// ShutdownProgress is a broker's part of a shutdown of the cluster.
type ShutdownProgress struct {
	// HasStarted is set once the broker's table has the shutdown.
	HasStarted bool
	// SavedShards are those whose stopped replica is on the disk with all of its messages. With SaveOff, they are
	// only stopped.
	SavedShards []wire.ShardID
	// PendingCount counts the replicas that are not stopped, and the replicas and archives that are not saved yet.
	PendingCount int
	// SaveError is the reason why the disk does not save at present.
	SaveError error
}

func (b *Broker) updateShutdown(table *assignment.Table) {
	b.isShuttingDown, b.laterBrokers = slices.Contains(table.StoppingBrokers, b.self), nil
	if !b.isShuttingDown {
		return
	}
	b.FreezeTime()
	for _, broker := range table.Directory.Brokers {
		if !slices.Contains(table.StoppingBrokers, broker.ID) {
			b.laterBrokers = append(b.laterBrokers, broker.ID)
		}
	}
}

// isInShutdown is false for a group that the cluster has formed since its next start. A process that was cut off
// during the shutdown can be a member of it. The catalog adds no member while a shutdown runs.
func (s *shard) isInShutdown() bool {
	isLater := func(member wire.Member) bool { return slices.Contains(s.broker.laterBrokers, member.Node) }
	return s.broker.isShuttingDown && !slices.ContainsFunc(s.group.GetRecord().Members, isLater)
}

// proposeStop appends a stop once per term, since a leader never drops its own entries.
func (s *shard) proposeStop() {
	isDue := s.isInShutdown() && s.group.IsLeader() && !s.state.IsInheriting() && s.stopTerm != s.group.GetTerm()
	if isDue && s.propose(s.broker.self, 0, []byte{byte(wire.CommandStop)}, true) == wire.StatusAcknowledged {
		s.stopTerm = s.group.GetTerm()
	}
}

// GetShutdownProgress needs a few sweeps after the table to find everything saved.
func (b *Broker) GetShutdownProgress() ShutdownProgress {
	progress := ShutdownProgress{HasStarted: b.isShuttingDown}
	if b.isSaving() {
		progress.SaveError = b.saver.store.GetError()
	}
	for id := range b.shards {
		for _, s := range b.listHolders(wire.ShardID(id)) {
			isReplica := s.archive == nil
			switch {
			case s.isHalted() || s.comparison.isDiverged || (!isReplica && !s.canSave()):
			case isReplica && !s.state.IsStopped():
				progress.PendingCount++
			case b.isSaving() && !s.isFinallySaved():
				progress.PendingCount++
			// A broker that has restarted during the shutdown has its stopped replica as a pending state.
			case isReplica || (s.archive.file != nil && s.state.IsStopped()):
				progress.SavedShards = append(progress.SavedShards, s.id)
			}
		}
	}
	return progress
}

func (s *shard) isFinallySaved() bool {
	entry, startOffset := s.broker.saver.store.FindEntry(s.getSaveKey()), s.state.GetStartOffset()
	return entry != nil && entry.Saved != nil && entry.Saved.IsFinal && entry.Queued == nil && !s.saving.isQueued &&
		max(entry.MessageEnd, startOffset) >= s.state.GetEndOffset() && entry.HasAllMessages(startOffset)
}

// EstimateShutdownBytes returns the space that the final save needs besides the broker's present files.
func (b *Broker) EstimateShutdownBytes() (byteCount int64) {
	if !b.isSaving() {
		return 0
	}
	for id := range b.shards {
		for _, s := range b.listHolders(wire.ShardID(id)) {
			savedOffset, endOffset := s.state.GetStartOffset(), s.state.GetEndOffset()
			if entry := b.saver.store.FindEntry(s.getSaveKey()); entry != nil && !entry.HasLostMessages(savedOffset) {
				savedOffset = min(max(savedOffset, entry.MessageEnd), endOffset)
			}
			// Erased messages take neither memory nor space.
			replicaBytes, streamBytes := s.state.EstimateReplicaBytes(), s.state.CountStreamBytes()
			stateBytes := max(replicaBytes-streamBytes, s.state.CountMemoryBytes())
			byteCount += min(replicaBytes, stateBytes+int64(endOffset-savedOffset))
		}
	}
	return byteCount
}
