package wire

import (
	"encoding/binary"
	"fmt"
)

// One record has all the cursors of a checkpoint. A few shards, its homes, each store a copy.

// CheckpointRecordPrefix and a checkpoint's ID name a CheckpointRecord.
const CheckpointRecordPrefix = "checkpoint-record/"

// RecordChangeCheckpoint applies the CheckpointChange in Value to the record Key, which it creates as a RecordPut does.
//
// A change can wait in a paused gateway while its client saves or deletes elsewhere. So each write of a cursor has a
// revision, and a change replaces only the cursors that are no newer than a revision that its client has been told of.
// The result has the generation and the current revision of the home as Epoch and Sequence, and a CheckpointConflicts.
const RecordChangeCheckpoint RecordOperation = 49

// CheckpointMode says what a CheckpointChange does with the cursors that are not in conflict.
type CheckpointMode uint8

const (
	// CheckpointReplace stores them.
	CheckpointReplace CheckpointMode = iota
	// CheckpointAdvance keeps a stored cursor that is further.
	CheckpointAdvance
	// CheckpointConvert stores those of peer protocol 5 for the shards that have none. It causes no conflict.
	CheckpointConvert
	// CheckpointDelete removes the record. Its one cursor has only a Revision, and stands for all.
	CheckpointDelete
)

// UnknownRevision is in conflict with every state of a record.
const UnknownRevision = 0

// RevisedCursor is a result of MakeCursorSpan with a revision.
type RevisedCursor struct {
	Span
	Revision uint64
}

// CheckpointRecord is the value of such a record.
type CheckpointRecord struct {
	Name ConsumerName
	// Generation is that of the home that has issued the revisions.
	Generation Generation
	// Cursors ascend by shard. Each has the revision of its last write.
	Cursors []RevisedCursor
}

// Append appends the value.
func (c *CheckpointRecord) Append(buffer []byte) []byte {
	buffer = AppendUint32(AppendBytes32(buffer, c.Name.Append(nil)), uint32(c.Generation))
	for _, cursor := range c.Cursors {
		receipt, _ := cursor.GetGapReceipt()
		buffer = AppendUint16(buffer, uint16(cursor.Shard))
		for _, number := range []uint64{uint64(cursor.Generation), cursor.EndOffset, uint64(receipt), cursor.Revision} {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	return buffer
}

// Decode parses the value.
func (c *CheckpointRecord) Decode(value []byte) error {
	r := NewReader(value)
	nameErr := c.Name.Decode(r.ReadBytes32())
	c.Generation, c.Cursors = Generation(r.ReadUint32()), nil
	for r.HasMore() {
		shard, cursor := ShardID(r.ReadUint16()), ShardCursor{Generation(r.ReadUvarint()), r.ReadUvarint()}
		if count := len(c.Cursors); count > 0 && shard <= c.Cursors[count-1].Shard {
			return fmt.Errorf("%w checkpoint: shard %d follows shard %d", ErrMalformed, shard, c.Cursors[count-1].Shard)
		}
		span := MakeCursorSpan(shard, cursor, GapReceipt(r.ReadUvarint()))
		c.Cursors = append(c.Cursors, RevisedCursor{span, r.ReadUvarint()})
	}
	if nameErr != nil {
		return nameErr
	}
	return r.Finish("checkpoint")
}

// CheckpointChange is the Value of a RecordChangeCheckpoint. Each of its cursors has the latest revision that the
// client has been told of for that shard, and Generation is that of those revisions.
type CheckpointChange struct {
	Mode CheckpointMode
	CheckpointRecord
}

// Append appends the change.
func (c *CheckpointChange) Append(buffer []byte) []byte {
	return c.CheckpointRecord.Append(append(buffer, byte(c.Mode)))
}

// Decode parses the change.
func (c *CheckpointChange) Decode(value []byte) error {
	r := NewReader(value)
	c.Mode = CheckpointMode(r.ReadUint8())
	if err := c.CheckpointRecord.Decode(r.ReadRest()); err != nil {
		return err
	}
	if c.Mode > CheckpointDelete || (c.Mode == CheckpointDelete && len(c.Cursors) != 1) {
		return fmt.Errorf("%w checkpoint change: mode %d with %d cursors", ErrMalformed, c.Mode, len(c.Cursors))
	}
	return nil
}

// CheckpointConflicts has the shards whose cursors a change has left alone. The record has none for AbsentShards.
type CheckpointConflicts struct{ StoredShards, AbsentShards ShardList }

// Append appends the value.
func (c *CheckpointConflicts) Append(buffer []byte) []byte {
	return append(AppendBytes32(buffer, []byte(c.StoredShards)), c.AbsentShards...)
}

// DecodeCheckpointConflicts returns lists that alias value.
func DecodeCheckpointConflicts(value []byte) CheckpointConflicts {
	r := NewReader(value)
	return CheckpointConflicts{r.ReadBytes32(), r.ReadRest()}
}
