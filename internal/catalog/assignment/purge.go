package assignment

import (
	"cmp"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// Purge is the catalog's record of a purge that the shards have committed. It tells the replicas and archives that
// never get the log entry.
type Purge struct {
	// Version is that of the first Table with the record.
	Version uint64 `json:"version"`
	Filter  string `json:"filter"`
	// Entries is sorted by shard, and omits the shards that Filter cannot match.
	Entries []PurgeEntry `json:"entries"`
}

// PurgeEntry names the log entry of a purge in one shard.
type PurgeEntry struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"gen"`
	Index      uint64          `json:"index"`
}

// FindEntry returns the purge's entry in a shard.
func (p *Purge) FindEntry(id wire.ShardID) (entry PurgeEntry, found bool) {
	index, found := slices.BinarySearchFunc(p.Entries, id, func(entry PurgeEntry, id wire.ShardID) int {
		return cmp.Compare(entry.Shard, id)
	})
	if !found {
		return PurgeEntry{}, false
	}
	return p.Entries[index], true
}

// Follows reports whether a state of generation that has applied its log through appliedIndex lacks the entry.
// Every message of such a state is older than the purge.
func (e PurgeEntry) Follows(generation wire.Generation, appliedIndex uint64) bool {
	return cmp.Or(cmp.Compare(e.Generation, generation), cmp.Compare(e.Index, appliedIndex)) > 0
}

// EndedPurge has the latest entry and the highest Version of a shard's purges that the catalog no longer records.
type EndedPurge struct {
	PurgeEntry
	Version uint64 `json:"version"`
}
