package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// The catalog's table names the log entries of recent purges. A state that precedes such an entry holds only messages
// from before that purge:
//
//   - A replica must not change its state outside the log. It refuses the matching reads until it has the entry.
//   - A fenced replica and an archive get no further entry, and remove the matches at once.
//   - A replica that is cut off from the catalog too learns nothing. So the other members omit it from the route.

// recordedPurges is a replica's part of assignment.Table.Purges.
type recordedPurges struct {
	// isAnyRecorded is set while the table has a purge of the shard, which some holder therefore lacks.
	isAnyRecorded bool
	// missed has those that the replica lacked when it last checked, the oldest first.
	missed []missedPurge
}

type missedPurge struct {
	tableVersion uint64
	filter       []byte
	entry        assignment.PurgeEntry
}

// distributePurges precedes the adoption of table, whose records may archive a replica.
func (b *Broker) distributePurges(table *assignment.Table) {
	isRecorded := make([]bool, len(b.shards))
	for _, purge := range table.Purges {
		pattern := []byte(purge.Filter)
		for _, entry := range purge.Entries {
			isRecorded[entry.Shard] = true
			if purge.Version <= b.tableVersion {
				continue
			}
			b.PurgeArchives(entry.Shard, entry.Generation, pattern)
			for _, pending := range b.loading.pending[entry.Shard] {
				if lacksPurge(pending.file, purge.Version, entry) {
					pending.state.PurgeArchive(pattern)
				}
			}
			if s := b.shards[entry.Shard]; s != nil {
				s.purges.missed = append(s.listMissedPurges(), missedPurge{purge.Version, pattern, entry})
			}
		}
	}
	for _, states := range b.loading.pending {
		for _, pending := range states {
			pending.file.PurgedVersion = max(pending.file.PurgedVersion, table.Version)
		}
	}
	hasNewPurge := len(table.Purges) > 0 && table.Purges[len(table.Purges)-1].Version > b.tableVersion
	if b.purges = table.Purges; hasNewPurge && b.saver.store != nil {
		b.markUnpurgedFiles()
	}
	for id, s := range b.shards {
		if s != nil && s.purges.isAnyRecorded != isRecorded[id] {
			s.purges.isAnyRecorded = isRecorded[id]
			s.HandleGroupChange()
		}
	}
}

func (b *Broker) markUnpurgedFiles() {
	b.saver.store.MarkOutdated(func(state *saved.Header) bool { return b.findUnsavedPurge(state) != 0 })
}

// lacksPurge reports whether all messages of a saved state precede the purge that the table of version has recorded.
func lacksPurge(state *saved.Header, version uint64, entry assignment.PurgeEntry) bool {
	// An archive from which nothing can be inherited has no CommitIndex, although it may continue after the entry.
	if state.CommitIndex == 0 && state.Generation == entry.Generation {
		return version > state.PurgedVersion
	}
	return entry.Follows(state.Generation, state.CommitIndex)
}

// listMissedPurges returns the recorded purges whose entries the replica has not applied.
func (s *shard) listMissedPurges() []missedPurge {
	s.purges.missed = slices.DeleteFunc(s.purges.missed, func(purge missedPurge) bool {
		return !purge.entry.Follows(s.generation, s.group.GetCommitIndex())
	})
	return s.purges.missed
}

// applyMissedPurges needs a replica that applies no further entry.
func (s *shard) applyMissedPurges() {
	for _, purge := range s.listMissedPurges() {
		s.state.PurgeArchive(purge.filter)
		s.requestErasure()
	}
	s.purges.missed = nil
}

// lacksAnyPurge reports whether a scan could return a purged message.
func (s *shard) lacksAnyPurge() bool {
	return len(s.listMissedPurges()) > 0
}

// lacksPurgeOf reports whether a fetch of a topic could return a purged message.
func (s *shard) lacksPurgeOf(name []byte) bool {
	matchesTopic := func(purge missedPurge) bool { return filter.Match(purge.filter, name) }
	return slices.ContainsFunc(s.listMissedPurges(), matchesTopic)
}

// limitPurgedVersion returns the replica's bound on assignment.Report.PurgedVersion.
func (s *shard) limitPurgedVersion(version uint64) uint64 {
	if missed := s.listMissedPurges(); len(missed) > 0 {
		return min(version, missed[0].tableVersion-1)
	}
	return version
}

// mayMissPurge reports whether a member could serve purged messages without knowing it. A replica without a leader
// may itself be the one that is cut off.
func (s *shard) mayMissPurge(member wire.NodeID) bool {
	return s.purges.isAnyRecorded && s.leader.ID != 0 && member != s.broker.self && s.broker.links.GetPeer(member) == nil
}
