package filterfeed

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// Under peer protocol 5, each shard had a record with its own cursor, and one shard a record with the checkpoint's
// name. Those records stay until they expire, also in a backup. They apply to the shards for which no home has a
// cursor, so a conversion can fail at any step.

// listDeletedShards returns those that can have a record of the checkpoint.
func (s *checkpointSave) listDeletedShards() (shards wire.Spans) {
	partition := s.tier.routes.GetCluster().NarrowPartition([]byte(s.name.Filter), wire.AllShards)
	for index := range partition.CountShards(s.tier.shardCount) {
		shards = shards.Add(wire.Span{Shard: partition.GetShard(index)})
	}
	return shards
}

func (s *checkpointSave) deleteRecord(shard wire.ShardID, key []byte, done func()) {
	s.tier.proposeRecord(resultHandler(func(status wire.Status, _ wire.Position, detail []byte) {
		s.recordStatus(status, detail)
		done()
	}), shard, &wire.RecordCommand{Operation: wire.RecordDelete, Key: key})
}

// migrateShardRecords follows the results of homes. A deletion that they have applied also removes the shards' records.
// A save that must move no cursor back copies those that a home lacks, before its repetition.
func (s *checkpointSave) migrateShardRecords(homes []*homeSave, done func()) {
	switch {
	case s.mode == wire.CheckpointAdvance:
		s.convertShardRecords(homes, done)
	case s.mode == wire.CheckpointDelete && len(s.deferred) == 0 && s.status == wire.StatusAcknowledged:
		waitForAll(func(beginStep func() func()) {
			nameKey := s.id.makeKey(wire.CheckpointNamePrefix)
			s.deleteRecord(wire.HashToShard(nameKey, s.tier.shardCount), nameKey, beginStep())
			for span := range s.listDeletedShards().All() {
				s.deleteRecord(span.Shard, s.id.makeKey(wire.CheckpointPrefix), beginStep())
			}
		}, done)
	default:
		done()
	}
}

func (s *checkpointSave) convertShardRecords(homes []*homeSave, done func()) {
	s.keepShardsAbsentFromAll(homes)
	// A cursor has generation 0 if its shard has no record, and is missing if the read has failed.
	cursors, isRead := make(map[wire.ShardID]wire.Span), make(map[wire.ShardID]bool)
	readCursor := func(shard wire.ShardID, done func()) {
		s.tier.proposeRecord(resultHandler(func(status wire.Status, _ wire.Position, value []byte) {
			if s.recordStatus(status, value); status == wire.StatusAcknowledged {
				cursors[shard] = wire.Span{}
				for stored := range wire.Spans(value).All() {
					cursors[shard] = stored
				}
			}
			done()
		}), shard, &wire.RecordCommand{Operation: wire.RecordGet, Key: s.id.makeKey(wire.CheckpointPrefix)})
	}
	waitForAll(func(beginStep func() func()) {
		for _, home := range homes {
			for _, shard := range home.absentShards {
				if !isRead[shard] {
					isRead[shard] = true
					readCursor(shard, beginStep())
				}
			}
		}
	}, func() {
		waitForAll(func(beginStep func() func()) {
			for _, home := range homes {
				home.storeConvertedCursors(cursors, beginStep())
			}
		}, done)
	})
}

// keepShardsAbsentFromAll drops the absentShards for which any home has a cursor. A re-created home would otherwise get
// the old one, which a client may have moved back since.
func (s *checkpointSave) keepShardsAbsentFromAll(homes []*homeSave) {
	// A home that the save has omitted has all its cursors, and one that has failed counts as lacking them.
	requiredCount := len(s.tier.listCheckpointHomes(s.id, []byte(s.name.Filter)))
	absentCounts := make(map[wire.ShardID]int)
	for _, home := range homes {
		if home.revision.IsZero() {
			requiredCount--
		}
		for _, shard := range home.absentShards {
			absentCounts[shard]++
		}
	}
	for _, home := range homes {
		home.absentShards = slices.DeleteFunc(home.absentShards, func(shard wire.ShardID) bool {
			return absentCounts[shard] < requiredCount
		})
	}
}

// storeConvertedCursors withholds the revision for each shard that it cannot convert. The repetition is then in
// conflict there again.
func (h *homeSave) storeConvertedCursors(cursors map[wire.ShardID]wire.Span, done func()) {
	change := wire.CheckpointChange{Mode: wire.CheckpointConvert}
	change.Name, change.Generation = h.name, wire.Generation(h.revision.Epoch)
	for _, shard := range h.absentShards {
		switch cursor, found := cursors[shard]; {
		case !found:
			delete(h.deferred, h.getSlot(shard))
		case cursor.Generation != 0:
			change.Cursors = append(change.Cursors, wire.RevisedCursor{Span: cursor, Revision: h.revision.Sequence})
		}
	}
	if len(change.Cursors) == 0 {
		done()
		return
	}
	h.propose(&change, func(status wire.Status, _ wire.Position, detail []byte) {
		if status != wire.StatusAcknowledged {
			h.recordStatus(status, detail)
			for _, cursor := range change.Cursors {
				delete(h.deferred, h.getSlot(cursor.Shard))
			}
		}
		done()
	})
}
