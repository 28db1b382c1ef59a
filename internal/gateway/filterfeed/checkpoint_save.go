package filterfeed

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A save can wait in a paused gateway or a slow network while its client saves or deletes elsewhere. So each shard's
// record is read first, and written only in a version that the connection knows: one that it wrote, or one that it
// had read before an earlier answer. Any other version is answered StatusRetry. A client that is still there repeats
// the request, and one that has left the connection does not. The version of an absent record is a fence; see
// wire.VersionDeletionFence.
//
// Two connections that each wrote their known shards would invalidate each other's repetitions without end. So once a
// checkpoint is contended, a save writes only after all of its reads have found known versions.

const (
	// maxConflictDelay limits the random delay of the answer to a conflict, which separates simultaneous clients.
	maxConflictDelay = 100 * time.Millisecond
	// contentionLifetime is below the previous SDK's save interval. It does not repeat a periodic save, and must still
	// write the shards that it shares with no other instance.
	contentionLifetime = 900 * time.Millisecond
)

// checkpointSave collects the results of one SaveCheckpoint.
type checkpointSave struct {
	tier    *Feeds
	history *SaveHistory
	// priorAnswerCount is history.answerCount when the request arrived.
	priorAnswerCount uint64
	// command is the write of a cursor without its Expected and Value, and nameCommand that of the name record.
	command, nameCommand wire.RecordCommand
	// deferred have found a version that the connection does not know.
	deferred []*cursorSave
	// postponed wait for the other reads, if wasContended.
	postponed []*cursorSave
	// wasContended applies to the start of the save. hasChanged means that a known version was replaced.
	wasContended, hasChanged, hasConflict bool
	// pendingCount counts the writes, and 1 until readCount is 0.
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
	save.wasContended = history.byKey[string(key)] != nil && feeds.clock.Now < history.byKey[string(key)].contendedUntil
	if isDeletion {
		save.command.Operation, save.nameCommand.Operation = wire.RecordDelete, wire.RecordDelete
		for shard := range feeds.shardCount {
			cursors = cursors.Add(wire.Span{Shard: wire.ShardID(shard)})
		}
	} else {
		save.prepareCommands(principal, request)
	}
	save.command.Key, save.nameCommand.Key = key, append([]byte(wire.CheckpointNamePrefix), key[len(wire.CheckpointPrefix):]...)
	read := wire.RecordCommand{Operation: wire.RecordGet, Key: key}
	switch {
	case feeds.routes.GetFinalizedVersion() < wire.VersionDeletionFence:
	case isDeletion:
		// A deletion reads no fence, since concurrent deletions would keep invalidating each other's.
		save.command.Operation = wire.RecordDeleteFenced
	default:
		read.Operation = wire.RecordGetOrFence
	}
	for span := range cursors.All() {
		save.readCount++
		known, _ := history.findVersion(key, span.Shard)
		read.Expected = known.version
		feeds.proposeRecord(&cursorSave{save: save, cursor: span}, span.Shard, &read)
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

func (s *checkpointSave) isDeletion() bool { return s.nameCommand.Operation == wire.RecordDelete }

// HandleResult implements ingress.Sink.
func (c *cursorSave) HandleResult(tag ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	s := c.save
	if c.isRead {
		if status == wire.StatusAcknowledged && !s.isDeletion() {
			s.history.recordVersion(s.command.Key, c.cursor.Shard, knownVersion{version: wire.RecordVersion(position)}, 0)
		}
		s.hasConflict = s.hasConflict || status == wire.StatusConflict
		s.HandleResult(tag, status, position, value)
		return
	}
	c.isRead, c.version = true, wire.RecordVersion(position)
	switch {
	case status != wire.StatusAcknowledged:
		s.recordStatus(status, value)
	case !c.isVersionKnown():
		_, wasKnown := s.history.findVersion(s.command.Key, c.cursor.Shard)
		s.deferred, s.hasChanged = append(s.deferred, c), s.hasChanged || wasKnown
	case s.command.Operation == wire.RecordDelete && c.version.IsZero():
		// Without a version, the deletion would be unconditional.
	case s.wasContended:
		s.postponed = append(s.postponed, c)
	default:
		c.write()
	}
	s.finishRead()
}

// ResumeProposals implements ingress.Sink.
func (c *cursorSave) ResumeProposals() {}

func (c *cursorSave) isVersionKnown() bool {
	s := c.save
	known, found := s.history.findVersion(s.command.Key, c.cursor.Shard)
	return found && known.version == c.version && known.answerNumber <= s.priorAnswerCount && known.isForDeletion == s.isDeletion()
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
	if len(s.deferred) > 0 {
		if s.status == wire.StatusUnavailable || !s.status.IsRefusal() {
			// The other shards need the repetition, which reports this failure if it remains.
			s.status = wire.StatusAcknowledged
		}
		s.recordStatus(wire.StatusRetry, []byte("this connection has not used the checkpoint's current state; repeat the request to confirm it"))
	} else {
		for _, c := range s.postponed {
			c.write()
		}
		s.writeName()
	}
	s.HandleResult(ingress.Tag{}, wire.StatusAcknowledged, wire.Position{}, nil)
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

// recordAnswer lets a repetition use the versions that were deferred.
func (s *checkpointSave) recordAnswer() {
	h, now := s.history, s.tier.clock.Now
	h.answerCount++
	if len(s.deferred) == 0 {
		if checkpoint := h.byKey[string(s.command.Key)]; checkpoint != nil {
			checkpoint.keptUntil = 0
		}
	} else if h.freeCapacity(now, s.tier.shardCount) {
		for _, c := range s.deferred {
			h.recordVersion(s.command.Key, c.cursor.Shard, knownVersion{c.version, h.answerCount, s.isDeletion()}, now+repetitionTimeout)
		}
	}
	if checkpoint := h.byKey[string(s.command.Key)]; checkpoint != nil {
		checkpoint.contendedUntil = 0
		if s.hasConflict || s.hasChanged || s.wasContended && len(s.deferred) > 0 {
			checkpoint.contendedUntil = now + contentionLifetime
		}
	}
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
		if t := s.tier; s.hasConflict {
			t.saveConflictCount++
			t.schedule(time.Duration(rendezvous.MixBits(uint64(t.clock.Now)+t.saveConflictCount)%uint64(maxConflictDelay)), s.sendAnswer)
		} else {
			s.sendAnswer()
		}
	}
}

func (s *checkpointSave) sendAnswer() {
	s.recordAnswer()
	s.done(s.status, s.detail)
}

// ResumeProposals implements ingress.Sink.
func (s *checkpointSave) ResumeProposals() {}

// ignoredResult is the ingress.Sink of a command whose failure needs no action.
type ignoredResult struct{}

// HandleResult implements ingress.Sink.
func (ignoredResult) HandleResult(ingress.Tag, wire.Status, wire.Position, []byte) {}

// ResumeProposals implements ingress.Sink.
func (ignoredResult) ResumeProposals() {}
