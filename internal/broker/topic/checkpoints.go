package topic

import (
	"cmp"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// getCheckpointRevision is above wire.UnknownRevision, and at least the revision of each stored cursor.
func (s *Shard) getCheckpointRevision() uint64 { return s.records.lastVersion + 1 }

// changeCheckpoint applies a wire.RecordChangeCheckpoint.
func (s *Shard) changeCheckpoint(command *wire.RecordCommand) (wire.Status, wire.Position, []byte) {
	var change wire.CheckpointChange
	var stored wire.CheckpointRecord
	record := s.findRecord(command.Key)
	defer s.updateDeadline()
	if change.Decode(command.Value) != nil || (record != nil && stored.Decode(record.value) != nil) {
		return wire.StatusInvalid, wire.Position{}, nil
	}
	for index := 0; stored.Generation != s.config.Generation && index < len(stored.Cursors); index++ {
		stored.Cursors[index].Revision = wire.UnknownRevision // Every revision of this generation follows it.
	}
	var status wire.Status
	var conflicts wire.CheckpointConflicts
	if change.Mode == wire.CheckpointDelete {
		conflicts = s.deleteCheckpoint(command.Key, &change, &stored)
	} else {
		status, conflicts = s.storeCursors(command, &change, &stored)
	}
	s.history.add(uint64(status), s.records.lastVersion)
	if status != wire.StatusAcknowledged {
		return status, wire.Position{}, nil
	}
	position := wire.Position{Epoch: uint64(s.config.Generation), Sequence: s.getCheckpointRevision()}
	return status, position, conflicts.Append(nil)
}

func (s *Shard) deleteCheckpoint(
	key []byte, change *wire.CheckpointChange, stored *wire.CheckpointRecord,
) (conflicts wire.CheckpointConflicts) {
	known := change.Cursors[0]
	isNewer := func(cursor wire.RevisedCursor) bool { return cursor.Revision > known.Revision }
	isCurrent := change.Generation == s.config.Generation && known.Revision != wire.UnknownRevision
	if !isCurrent || slices.ContainsFunc(stored.Cursors, isNewer) {
		return wire.CheckpointConflicts{StoredShards: conflicts.StoredShards.Add(known.Shard)}
	}
	s.deleteFenced(&wire.RecordCommand{Key: key, Expected: s.getRecordVersion(s.findRecord(key))})
	return conflicts
}

func (s *Shard) storeCursors(
	command *wire.RecordCommand, change *wire.CheckpointChange, stored *wire.CheckpointRecord,
) (status wire.Status, conflicts wire.CheckpointConflicts) {
	// A client that has been told of no revision since the last deletion must not undo it.
	deletionRevision, storedCount, isChanged := s.deletions.findVersion(command.Key)+1, len(stored.Cursors), false
	for _, cursor := range change.Cursors {
		index, found := slices.BinarySearchFunc(stored.Cursors[:storedCount], cursor, compareCursorShards)
		isCurrent := change.Generation == s.config.Generation && cursor.Revision >= deletionRevision
		written := wire.RevisedCursor{Span: cursor.Span, Revision: s.getCheckpointRevision() + 1}
		switch {
		case !found && !isCurrent:
			conflicts.AbsentShards = conflicts.AbsentShards.Add(cursor.Shard)
		case !found:
			if change.Mode == wire.CheckpointConvert {
				written.Revision = wire.UnknownRevision
			}
			stored.Cursors, isChanged = append(stored.Cursors, written), true
		case change.Mode == wire.CheckpointConvert:
		case !isCurrent || cursor.Revision < stored.Cursors[index].Revision:
			conflicts.StoredShards = conflicts.StoredShards.Add(cursor.Shard)
		default:
			previous := &stored.Cursors[index]
			if change.Mode == wire.CheckpointAdvance && previous.GetEnd().Compare(cursor.GetEnd()) > 0 {
				written.Span = previous.Span // The new revision remains necessary, since it invalidates late changes.
			}
			*previous, isChanged = written, true
		}
	}
	if !isChanged {
		return wire.StatusAcknowledged, conflicts
	}
	slices.SortFunc(stored.Cursors, compareCursorShards)
	stored.Name, stored.Generation = change.Name, s.config.Generation
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: command.Key, Value: stored.Append(nil), Owner: command.Owner,
		MaxOwnedCount: command.MaxOwnedCount, TimeToLiveMillis: command.TimeToLiveMillis,
	}
	if len(write.Value) > wire.MaxRecordValueBytes {
		return wire.StatusMemoryLimit, conflicts
	}
	return s.updateRecord(s.findRecord(command.Key), &write), conflicts
}

func compareCursorShards(a, b wire.RevisedCursor) int { return cmp.Compare(a.Shard, b.Shard) }

// estimateCheckpointDemand is that of a put of the record with the cursors that the change adds. The change's own size
// says nothing, since it has only some of the record's cursors.
func (s *Shard) estimateCheckpointDemand(command *wire.RecordCommand) Demand {
	var change wire.CheckpointChange
	var merged wire.CheckpointRecord
	if change.Decode(command.Value) != nil || change.Mode == wire.CheckpointDelete {
		return Demand{Principal: decodeOwner(command.Owner)}
	}
	if record := s.records.byKey[string(command.Key)]; record != nil {
		_ = merged.Decode(record.value) // changeCheckpoint refuses a change of a malformed record.
	}
	stored := merged.Cursors
	for _, cursor := range change.Cursors {
		if _, found := slices.BinarySearchFunc(stored, cursor, compareCursorShards); !found {
			merged.Cursors = append(merged.Cursors, cursor)
		}
	}
	merged.Name = change.Name
	return s.estimateRecordDemand(&wire.RecordCommand{
		Operation: wire.RecordPut, Key: command.Key, Owner: command.Owner, Value: merged.Append(nil),
	})
}
