package filterfeed

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/bitset"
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

// These bound the maps of a SaveHistory, each of which is emptied on overflow.
const (
	maxSavedCheckpointCount = 64
	maxDeferredDigestCount  = 1024
)

// SaveHistory is what one connection has done with checkpoints. The zero value is empty.
type SaveHistory struct {
	// savedShards has, by a checkpoint's key, the shards on which the connection has written a cursor.
	savedShards map[string]*bitset.Set
	// deferredDigests identifies the reversals that were answered StatusRetry, with the answerCount at that time.
	deferredDigests map[uint64]uint64
	answerCount     uint64
}

func (h *SaveHistory) ensureSavedShards(key []byte) *bitset.Set {
	if h.savedShards[string(key)] == nil {
		if h.savedShards == nil || len(h.savedShards) == maxSavedCheckpointCount {
			h.savedShards = make(map[string]*bitset.Set)
		}
		h.savedShards[string(key)] = new(bitset.Set)
	}
	return h.savedShards[string(key)]
}

func (h *SaveHistory) recordDeferral(digest uint64) {
	if h.deferredDigests == nil || len(h.deferredDigests) == maxDeferredDigestCount {
		h.deferredDigests = make(map[uint64]uint64)
	}
	h.answerCount++
	h.deferredDigests[digest] = h.answerCount
}

// checkpointSave collects the results of one SaveCheckpoint.
type checkpointSave struct {
	tier    *Feeds
	history *SaveHistory
	// priorAnswerCount is history.answerCount when the request arrived.
	priorAnswerCount uint64
	// deferredDigest is 0 unless the answer defers reversals.
	deferredDigest uint64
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
	save := &checkpointSave{tier: feeds, history: history, priorAnswerCount: history.answerCount, readCount: 1, pendingCount: 1, done: done}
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
		if status == wire.StatusAcknowledged && !s.isDeletion() {
			s.history.ensureSavedShards(s.command.Key).Add(int(c.cursor.Shard))
		}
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
	savedShards := c.save.history.savedShards[string(c.save.command.Key)]
	return savedShards != nil && savedShards.Contains(int(c.cursor.Shard))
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
	digest := s.computeReversalDigest()
	if answerNumber, found := s.history.deferredDigests[digest]; digest != 0 && (!found || answerNumber > s.priorAnswerCount) {
		s.deferredDigest = digest
		s.recordStatus(wire.StatusRetry, []byte("the request deletes a stored cursor, moves one back or restores one; repeat it to confirm"))
	} else {
		delete(s.history.deferredDigests, digest)
		for _, reversal := range s.reversals {
			reversal.write()
		}
		s.writeName()
		if s.isDeletion() {
			delete(s.history.savedShards, string(s.command.Key))
		}
	}
	s.HandleResult(ingress.Tag{}, wire.StatusAcknowledged, wire.Position{}, nil)
}

// computeReversalDigest returns 0 if there is no reversal.
func (s *checkpointSave) computeReversalDigest() (digest uint64) {
	for _, reversal := range s.reversals {
		encoded := wire.AppendPosition(wire.AppendUint16(bytes.Clone(s.command.Key), uint16(reversal.cursor.Shard)), wire.Position(reversal.version))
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
		if s.deferredDigest != 0 {
			s.history.recordDeferral(s.deferredDigest)
		}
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
