package control

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// A purge is a log entry per shard, which a replica that is cut off does not get. So the catalog records it until every
// holder has applied and saved it. A holder is a broker process with a member or an archive of one of the purge's
// shards.
//
// Invariant: a purge is recorded only while its generations are neither fenced nor inheriting. So the table that makes
// a replica a survivor also has its purges, and no inheritance copies a purged retained message.

// Every broker gets all recorded purges with its table. These limits keep them below 2 MiB, and permit 64 purges of a
// wildcard in 1,024 shards.
const (
	maxPurgeCount      = 1024
	maxPurgeEntryCount = 64 << 10
)

// ListOutdatedShards returns the shards of entries whose generation has ended or still inherits. The purge must be
// repeated there before it can be recorded.
func (s *State) ListOutdatedShards(entries []assignment.PurgeEntry) (ids []wire.ShardID) {
	for _, entry := range entries {
		if int(entry.Shard) >= len(s.Shards) {
			ids = append(ids, entry.Shard)
			continue
		}
		shard := &s.Shards[entry.Shard]
		if shard.Generation != entry.Generation || shard.Fenced || (shard.Inherits && !shard.HasInherited) {
			ids = append(ids, entry.Shard)
		}
	}
	return ids
}

// RecordPurge returns the change that records a purge of pattern, and deletes those that it covers. ListOutdatedShards
// must return nothing for entries.
func (s *State) RecordPurge(pattern string, entries []assignment.PurgeEntry) (*Change, error) {
	change := s.newChange()
	change.Purge = &assignment.Purge{Version: change.Version, Filter: pattern, Entries: slices.Clone(entries)}
	slices.SortFunc(change.Purge.Entries, func(a, b assignment.PurgeEntry) int { return cmp.Compare(a.Shard, b.Shard) })
	purgeCount, entryCount := 1, len(entries)
	for index := range s.Purges {
		if earlier := &s.Purges[index]; coversPurge(change.Purge, earlier) {
			change.EndedPurges = append(change.EndedPurges, earlier.Version)
		} else {
			purgeCount, entryCount = purgeCount+1, entryCount+len(earlier.Entries)
		}
	}
	if purgeCount > maxPurgeCount || entryCount > maxPurgeEntryCount {
		return nil, fmt.Errorf("the catalog keeps %d purges for unreachable brokers, which is the limit; "+
			"restore or `hivelane recover` those brokers, or use a filter that covers earlier purges", len(s.Purges))
	}
	return change, nil
}

// coversPurge reports whether each state that lacks earlier also lacks later, and loses the same messages by it.
func coversPurge(later, earlier *assignment.Purge) bool {
	isUncovered := func(entry assignment.PurgeEntry) bool {
		laterEntry, found := later.FindEntry(entry.Shard)
		return !found || entry.Follows(laterEntry.Generation, laterEntry.Index)
	}
	return (later.Filter == earlier.Filter || filter.Match([]byte(later.Filter), []byte(earlier.Filter))) &&
		!slices.ContainsFunc(earlier.Entries, isUncovered)
}

func (s *State) applyPurges(change *Change) {
	if change.Purge == nil && len(change.EndedPurges) == 0 {
		return
	}
	for index := range s.Purges {
		// A purge that a new one covers has not been applied everywhere.
		if change.Purge == nil && slices.Contains(change.EndedPurges, s.Purges[index].Version) {
			s.recordEndedPurge(&s.Purges[index])
		}
	}
	s.Purges = slices.DeleteFunc(slices.Clone(s.Purges), func(purge assignment.Purge) bool {
		return slices.Contains(change.EndedPurges, purge.Version)
	})
	if change.Purge != nil {
		s.Purges = append(s.Purges, *change.Purge)
	}
}

// recordEndedPurge keeps what a broker needs to recognize a file from before purge.
func (s *State) recordEndedPurge(purge *assignment.Purge) {
	s.EndedPurges = slices.Clone(s.EndedPurges)
	compareShard := func(ended assignment.EndedPurge, id wire.ShardID) int { return cmp.Compare(ended.Shard, id) }
	for _, entry := range purge.Entries {
		index, found := slices.BinarySearchFunc(s.EndedPurges, entry.Shard, compareShard)
		if !found {
			s.EndedPurges = slices.Insert(s.EndedPurges, index, assignment.EndedPurge{})
		}
		ended := &s.EndedPurges[index]
		if ended.Version = max(ended.Version, purge.Version); !found || entry.Follows(ended.Generation, ended.Index) {
			ended.PurgeEntry = entry
		}
	}
}

// lacksPurge reports whether a holder may still have messages that purge has removed. A report stays true, so its age
// does not matter.
func (v *View) lacksPurge(holder wire.NodeID, purge *assignment.Purge) bool {
	return !v.hasEnded(holder) && v.nodes[holder].report.PurgedVersion < purge.Version
}

// mayLackSavedPurge is lacksPurge for a holder's files, which its successor reports once it is gone.
func (v *View) mayLackSavedPurge(holder wire.NodeID, purge *assignment.Purge) bool {
	holder = cmp.Or(v.findSuccessor(holder), holder)
	unsavedVersion := v.nodes[holder].report.UnsavedPurgeVersion
	return v.lacksPurge(holder, purge) || (!v.hasEnded(holder) && unsavedVersion != 0 && unsavedVersion <= purge.Version)
}

// ListUnpurgedBrokers returns the sorted names of the brokers that have not reported purge as applied. A broker that
// is no holder counts too, because one that is cut off keeps the replicas that were rebuilt elsewhere.
func (v *View) ListUnpurgedBrokers(purge *assignment.Purge) []string {
	isUnpurged := make([]bool, len(v.state.Brokers))
	for index := range v.state.Brokers {
		isUnpurged[index] = v.lacksPurge(v.state.Brokers[index].Info.ID, purge)
	}
	for holder := range v.iteratePurgeHolders(purge) {
		if v.lacksPurge(holder, purge) {
			isUnpurged[v.nodes[holder].brokerIndex] = true
		}
	}
	return v.state.listBrokerNames(isUnpurged)
}

// iteratePurgeHolders yields a holder once for each of its shards.
func (v *View) iteratePurgeHolders(purge *assignment.Purge) iter.Seq[wire.NodeID] {
	return func(yield func(wire.NodeID) bool) {
		for _, entry := range purge.Entries {
			shard := &v.state.Shards[entry.Shard]
			holders := shard.ListArchiveHolders()
			for _, member := range shard.Members {
				holders = append(holders, member.Node)
			}
			for _, holder := range holders {
				if !yield(holder) {
					return
				}
			}
		}
	}
}

// listEndedPurges returns the versions of the purges that every holder has applied.
func (v *View) listEndedPurges() (versions []uint64) {
	for index := range v.state.Purges {
		if purge := &v.state.Purges[index]; !v.isPurgeNeeded(purge) {
			versions = append(versions, purge.Version)
		}
	}
	return versions
}

func (v *View) isPurgeNeeded(purge *assignment.Purge) bool {
	for holder := range v.iteratePurgeHolders(purge) {
		if v.lacksPurge(holder, purge) || v.mayLackSavedPurge(holder, purge) {
			return true
		}
	}
	return false
}
