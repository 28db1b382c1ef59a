package filterfeed

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/wire"
)

// Before wire.Version6, each shard has a record with its own cursor, and one shard a record with the checkpoint's name.
// A save reads each record first, and writes it only in a version that the connection knows. The version of an absent
// record is a fence; see wire.RecordVersion.IsFence.
//
// Afterwards those records stay until they expire. They apply to the shards for which no home has a cursor, so a
// conversion can fail at any step.

// maxConflictDelay limits the random delay of the answer to a conflict, which separates simultaneous clients.
const maxConflictDelay = 100 * time.Millisecond

// shardRecordSave is a checkpointSave before wire.Version6.
type shardRecordSave struct {
	*checkpointSave
	beginStep   func() (endStep func())
	hasConflict bool
}

// listDeletedShards returns those that can have a record of the checkpoint.
func (s *checkpointSave) listDeletedShards() (shards wire.Spans) {
	partition := s.tier.routes.GetCluster().NarrowPartition([]byte(s.name.Filter), wire.AllShards)
	for index := range partition.CountShards(s.tier.shardCount) {
		shards = shards.Add(wire.Span{Shard: partition.GetShard(index)})
	}
	return shards
}

// changeShardRecords takes no cursors for a deletion.
func (s *checkpointSave) changeShardRecords(cursors wire.Spans) {
	save, t := &shardRecordSave{checkpointSave: s}, s.tier
	if s.mode == wire.CheckpointDelete {
		cursors = s.listDeletedShards()
	}
	waitForAll(func(beginStep func() func()) {
		save.beginStep = beginStep
		endReads := beginStep()
		waitForAll(func(beginRead func() func()) {
			for cursor := range cursors.All() {
				save.readRecord(cursor, beginRead())
			}
		}, func() {
			if len(s.deferred) == 0 {
				s.writeName(beginStep)
			}
			endReads()
		})
	}, func() {
		if !save.hasConflict {
			s.sendAnswer()
			return
		}
		t.saveConflictCount++
		random := rendezvous.MixBits(uint64(t.clock.Now) + t.saveConflictCount)
		t.schedule(time.Duration(random%uint64(maxConflictDelay)), s.sendAnswer)
	})
}

func (s *shardRecordSave) getSlot(shard wire.ShardID) cursorSlot {
	return cursorSlot{shard: shard, isForDeletion: s.mode == wire.CheckpointDelete}
}

func (s *shardRecordSave) readRecord(cursor wire.Span, done func()) {
	known := s.history.findVersion(s.id, s.getSlot(cursor.Shard))
	if known.attempt == s.attempt && known.changeCount == settledChangeCount {
		done()
		return
	}
	read := wire.RecordCommand{Operation: wire.RecordGetOrFence, Key: s.id.makeKey(wire.CheckpointPrefix)}
	if read.Expected = known.version; s.mode == wire.CheckpointDelete {
		// A deletion reads no fence, since concurrent deletions would keep invalidating each other's.
		read.Operation = wire.RecordGet
	}
	s.tier.proposeRecord(resultHandler(func(status wire.Status, position wire.Position, value []byte) {
		if status == wire.StatusAcknowledged {
			s.handleRecord(cursor, wire.RecordVersion(position), value)
		} else {
			s.recordStatus(status, value)
		}
		done()
	}), cursor.Shard, &read)
}

func (s *shardRecordSave) handleRecord(cursor wire.Span, version wire.RecordVersion, storedCursors wire.Spans) {
	slot := s.getSlot(cursor.Shard)
	known := s.history.findVersion(s.id, slot)
	next := knownVersion{version: version, attempt: s.attempt}
	// A re-creation of the shard changes a version without a write, and so does the expiry of a fence.
	areFences := known.version.IsFence() && version.IsFence()
	if known.attempt == s.attempt {
		next.changeCount = known.changeCount
		if known.version != version && known.version.Epoch == version.Epoch && !areFences {
			next.changeCount++
		}
	}
	switch {
	case next.changeCount == settledChangeCount:
		// No request may write in this version without a repetition.
		next.answerNumber = math.MaxUint64
		s.history.recordVersion(s.id, slot, next, 0)
	case known.attempt == nil || known.version != version || known.answerNumber > s.priorAnswerCount:
		s.deferred[slot] = next
	default:
		s.writeRecord(cursor, version, storedCursors)
	}
}

func (s *shardRecordSave) writeRecord(cursor wire.Span, version wire.RecordVersion, storedCursors wire.Spans) {
	for stored := range storedCursors.All() {
		if s.mode == wire.CheckpointAdvance && stored.GetEnd().Compare(cursor.GetEnd()) > 0 {
			// The write remains necessary, since it invalidates late ones.
			cursor = stored
		}
	}
	write := wire.RecordCommand{
		Operation: wire.RecordSwap, Value: wire.Spans(nil).Add(cursor), Filter: []byte(s.name.Filter),
		TimeToLiveMillis: uint64(checkpointLifetime.Milliseconds()),
		Owner:            append([]byte(wire.CheckpointPrefix), s.principal...), MaxOwnedCount: maxCheckpointCount,
	}
	if s.mode == wire.CheckpointDelete {
		write = wire.RecordCommand{Operation: wire.RecordDeleteFenced}
	}
	write.Key, write.Expected = s.id.makeKey(wire.CheckpointPrefix), version
	endStep := s.beginStep()
	s.tier.proposeRecord(resultHandler(func(status wire.Status, position wire.Position, value []byte) {
		if status == wire.StatusAcknowledged && s.mode != wire.CheckpointDelete {
			written := knownVersion{version: wire.RecordVersion(position), attempt: s.attempt, changeCount: settledChangeCount}
			s.history.recordVersion(s.id, s.getSlot(cursor.Shard), written, 0)
		}
		s.hasConflict = s.hasConflict || status == wire.StatusConflict
		s.recordStatus(status, value)
		endStep()
	}), cursor.Shard, &write)
}

// writeName updates the record by which operators find a checkpoint. Only a deletion waits for it, since the
// record's shard may be outside the subscriber's partition. The next save repeats it.
func (s *checkpointSave) writeName(beginStep func() func()) {
	key := s.id.makeKey(wire.CheckpointNamePrefix)
	shard := wire.HashToShard(key, s.tier.shardCount)
	if s.mode == wire.CheckpointDelete {
		s.deleteRecord(shard, key, beginStep())
		return
	}
	s.tier.proposeRecord(resultHandler(func(wire.Status, wire.Position, []byte) {}), shard, &wire.RecordCommand{
		Operation: wire.RecordPut, Key: key, Value: s.name.Append(nil),
		TimeToLiveMillis: uint64(checkpointLifetime.Milliseconds()),
		Owner:            append([]byte(wire.CheckpointNamePrefix), s.principal...), MaxOwnedCount: maxCheckpointCount,
	})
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
			s.writeName(beginStep)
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
