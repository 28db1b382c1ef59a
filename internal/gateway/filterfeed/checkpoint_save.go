package filterfeed

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A save can wait in a paused gateway or a slow network while its client saves again elsewhere. So each shard's record
// is read, and then written on the condition that it is unchanged. A write that moves a cursor forward is always safe.
//
// Any other is a reversal: it moves a cursor back, deletes one, or restores one that has disappeared. A save with
// reversals is answered StatusRetry, and they are applied only if the client then saves again, and their records are
// still unchanged. A client that has left the connection does not.

// maxSaveHistoryCount bounds a SaveHistory, which is emptied on overflow.
const maxSaveHistoryCount = 1024

// SaveHistory is what one connection has done with each checkpoint, by its key. The zero value is empty.
type SaveHistory struct{ byKey map[string]saveRecord }

type saveRecord struct {
	hasSaved bool
	// reversalDigest identifies the records whose reversal the last answer has deferred, or is 0.
	reversalDigest uint64
}

func (h *SaveHistory) put(key []byte, record saveRecord) {
	if h.byKey == nil || len(h.byKey) == maxSaveHistoryCount {
		h.byKey = make(map[string]saveRecord)
	}
	h.byKey[string(key)] = record
}

// checkpointSave collects the results of one SaveCheckpoint.
type checkpointSave struct {
	tier    *Feeds
	history *SaveHistory
	// previous is the checkpoint's entry in history when the request arrived, and next that from its answer on.
	previous, next saveRecord
	// command is the write of a cursor without its Expected and Value, and nameCommand that of the name record.
	command, nameCommand wire.RecordCommand
	// reversals wait until readCount is 0. pendingCount also counts the writes.
	reversals               []*cursorSave
	readCount, pendingCount int
	status                  wire.Status
	detail                  string
	done                    func(status wire.Status, detail string)
}

// cursorSave is the ingress.Sink of one shard's part of a save.
type cursorSave struct {
	save *checkpointSave
	// cursor has only its Shard in a deletion.
	cursor  wire.Span
	version wire.RecordVersion
	isRead  bool
}

// SaveCheckpoint stores or deletes cursors for an encoded principal, whose permission the caller has checked.
// Unless it returns an error, it calls done once, possibly before it returns.
func (feeds *Feeds) SaveCheckpoint(history *SaveHistory, principal []byte, request *wire.SaveCheckpoint, done func(status wire.Status, detail string)) *RequestError {
	if len(request.Checkpoint) == 0 {
		return newInvalidError(errors.New("the checkpoint name is empty"))
	}
	cursors, isDeletion := request.Cursors, bytes.Equal(request.Cursors, wire.DeletionCursors)
	if isDeletion {
		cursors = nil
	}
	if err := feeds.validateCursors(request.Filter, request.Checkpoint, cursors); err != nil {
		return newInvalidError(err)
	}
	key := makeCheckpointKey(principal, request.Filter, request.Checkpoint)
	// The extra counts keep an immediate result from completing the save early.
	save := &checkpointSave{tier: feeds, history: history, previous: history.byKey[string(key)], readCount: 1, pendingCount: 1, done: done}
	if isDeletion {
		save.command.Operation, save.nameCommand.Operation = wire.RecordDelete, wire.RecordDelete
		for shard := range feeds.shardCount {
			cursors = cursors.Add(wire.Span{Shard: wire.ShardID(shard)})
		}
	} else {
		save.prepareCommands(principal, request)
	}
	save.command.Key, save.nameCommand.Key = key, append([]byte(wire.CheckpointNamePrefix), key[len(wire.CheckpointPrefix):]...)
	for span := range cursors.All() {
		save.readCount++
		feeds.proposeRecord(&cursorSave{save: save, cursor: span}, span.Shard, &wire.RecordCommand{Operation: wire.RecordGet, Key: key})
	}
	save.finishRead()
	return nil
}

func (s *checkpointSave) prepareCommands(principal []byte, request *wire.SaveCheckpoint) {
	lifetimeMillis := uint64(checkpointLifetime.Milliseconds())
	s.command = wire.RecordCommand{
		Operation: wire.RecordSwap, TimeToLiveMillis: lifetimeMillis, Filter: s.tier.GetRecordFilter(string(request.Filter)),
		Owner: append([]byte("checkpoint/"), principal...), MaxOwnedCount: maxCheckpointCount,
	}
	name := wire.ConsumerName{
		Name: string(request.Checkpoint), Filter: string(request.Filter), Subject: string(fairshare.DecodePrincipal(principal).Subject),
	}
	s.nameCommand = wire.RecordCommand{
		Operation: wire.RecordPut, TimeToLiveMillis: lifetimeMillis, Value: name.Append(nil),
		Owner: append([]byte(wire.CheckpointNamePrefix), principal...), MaxOwnedCount: maxCheckpointCount,
	}
}

func (s *checkpointSave) isDeletion() bool { return s.command.Operation == wire.RecordDelete }

// HandleResult implements ingress.Sink.
func (c *cursorSave) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	s := c.save
	if c.isRead {
		s.HandleResult(tag, status, position, value)
		return
	}
	c.isRead, c.version = true, wire.RecordVersion(position)
	switch {
	case status != wire.StatusAcknowledged:
		s.recordStatus(status, value)
	case s.isDeletion() && c.version.IsZero():
	case c.isReversal(value):
		s.reversals = append(s.reversals, c)
	default:
		c.write()
	}
	s.finishRead()
}

// ResumeProposals implements ingress.Sink.
func (c *cursorSave) ResumeProposals() {}

// isReversal takes the record's value, which is empty if there is no record.
func (c *cursorSave) isReversal(stored wire.Spans) bool {
	for span := range stored.All() {
		return span.GetEnd().Compare(c.cursor.GetEnd()) > 0
	}
	return c.save.previous.hasSaved
}

func (c *cursorSave) write() {
	s := c.save
	command := s.command
	command.Expected = c.version
	if !s.isDeletion() {
		command.Value = wire.Spans(nil).Add(c.cursor)
	}
	s.pendingCount++
	s.tier.proposeRecord(c, c.cursor.Shard, &command)
}

func (s *checkpointSave) finishRead() {
	s.readCount--
	if s.readCount > 0 {
		return
	}
	s.next = saveRecord{hasSaved: !s.isDeletion()}
	if digest := s.computeReversalDigest(); digest != 0 && digest != s.previous.reversalDigest {
		s.next = saveRecord{hasSaved: s.previous.hasSaved, reversalDigest: digest}
		s.recordStatus(wire.StatusRetry, []byte("the request deletes a stored cursor, moves one back or restores one; repeat it to confirm"))
	} else {
		for _, reversal := range s.reversals {
			reversal.write()
		}
		s.writeName()
	}
	s.HandleResult(ingress.Tag{}, wire.StatusAcknowledged, wire.Position{}, nil)
}

// computeReversalDigest returns 0 if there is no reversal.
func (s *checkpointSave) computeReversalDigest() (digest uint64) {
	for _, reversal := range s.reversals {
		encoded := wire.AppendPosition(wire.AppendUint16(nil, uint16(reversal.cursor.Shard)), wire.Position(reversal.version))
		digest += xxhash.Sum64(wire.AppendBool(encoded, s.isDeletion()))
	}
	return digest
}

// writeName updates the record by which operators find a checkpoint. Only a deletion waits for it, since the
// record's shard may be outside the subscriber's partition. The next save repeats it.
func (s *checkpointSave) writeName() {
	var sink ingress.Sink = ignoredResult{}
	if s.isDeletion() {
		sink = s
		s.pendingCount++
	}
	s.tier.proposeRecord(sink, wire.FindShard(s.nameCommand.Key, s.tier.shardCount), &s.nameCommand)
}

func (s *checkpointSave) recordStatus(status wire.Status, detail []byte) {
	if status == wire.StatusConflict {
		status, detail = wire.StatusRetry, []byte("another save changed the checkpoint meanwhile")
	}
	if status > s.status {
		s.status, s.detail = status, string(detail)
	}
}

// HandleResult implements ingress.Sink.
func (s *checkpointSave) HandleResult(_ ingress.Tag, status wire.Status, _ wire.Position, detail []byte) {
	s.recordStatus(status, detail)
	s.pendingCount--
	if s.pendingCount == 0 {
		if s.status == wire.StatusSubjectQuota && s.detail == "" {
			s.detail = fmt.Sprintf("it has %d checkpoints, or its share of a shard's records", maxCheckpointCount)
		}
		s.history.put(s.command.Key, s.next)
		s.done(s.status, s.detail)
	}
}

// ResumeProposals implements ingress.Sink.
func (s *checkpointSave) ResumeProposals() {}

// ignoredResult is the ingress.Sink of a command whose failure needs no action.
type ignoredResult struct{}

// HandleResult implements ingress.Sink.
func (ignoredResult) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}

// ResumeProposals implements ingress.Sink.
func (ignoredResult) ResumeProposals() {}
