package filterfeed

import (
	"bytes"
	"errors"
	"fmt"
	"math"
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
// wire.RecordVersion.IsFence.
//
// Other writers could invalidate every repetition. So a repetition omits the shards on which its save is settled: an
// earlier attempt has written there, or the record has changed twice since the first one. A late write can be only the first
// of those changes, so the second is by a client that was there during the save, and counts as having replaced it.

const (
	// maxConflictDelay limits the random delay of the answer to a conflict, which separates simultaneous clients.
	maxConflictDelay = 100 * time.Millisecond
	// settledChangeCount is the knownVersion.changeCount of a shard on which a save is settled.
	settledChangeCount = 2
)

// saveAttempt identifies a request, so that its repetition can be recognized.
type saveAttempt struct {
	cursorsHash uint64
	// repeatableUntil is 0 unless the request was a save that has been answered wire.StatusRetry.
	repeatableUntil time.Duration
}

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
	// attempt is shared with the earlier requests that this one repeats.
	attempt *saveAttempt
	// isForwardOnly is the request's wire.ForwardSaveFlag.
	isForwardOnly, hasConflict bool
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
	// changeCount is knownVersion.changeCount.
	changeCount uint8
	isRead      bool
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
	save.attempt = history.startAttempt(feeds.clock.Now, key, request)
	save.isForwardOnly = request.Request&wire.ForwardSaveFlag != 0
	if isDeletion {
		save.command.Operation, save.nameCommand.Operation = wire.RecordDelete, wire.RecordDelete
		partition := feeds.routes.GetCluster().NarrowPartition(request.Filter, wire.AllShards)
		for index := range partition.CountShards(feeds.shardCount) {
			cursors = cursors.Add(wire.Span{Shard: partition.GetShard(index)})
		}
	} else {
		save.prepareCommands(principal, request)
	}
	save.command.Key, save.nameCommand.Key = key, append([]byte(wire.CheckpointNamePrefix), key[len(wire.CheckpointPrefix):]...)
	read := wire.RecordCommand{Operation: wire.RecordGet, Key: key}
	if isDeletion {
		// A deletion reads no fence, since concurrent deletions would keep invalidating each other's.
		save.command.Operation = wire.RecordDeleteFenced
	} else {
		read.Operation = wire.RecordGetOrFence
	}
	for span := range cursors.All() {
		known, _ := history.findVersion(key, span.Shard)
		if known.attempt == save.attempt && known.changeCount == settledChangeCount {
			continue
		}
		save.readCount++
		read.Expected = known.version
		feeds.proposeRecord(&cursorSave{save: save, cursor: span}, span.Shard, &read)
	}
	save.finishRead()
	return nil
}

func (s *checkpointSave) prepareCommands(principal []byte, request *wire.SaveCheckpoint) {
	lifetimeMillis := uint64(checkpointLifetime.Milliseconds())
	s.command = wire.RecordCommand{
		Operation: wire.RecordSwap, TimeToLiveMillis: lifetimeMillis, Filter: bytes.Clone(request.Filter),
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
			c.recordSettlement(wire.RecordVersion(position), 0)
		}
		s.hasConflict = s.hasConflict || status == wire.StatusConflict
		s.HandleResult(tag, status, position, value)
		return
	}
	c.isRead, c.version = true, wire.RecordVersion(position)
	switch c.changeCount = c.countChanges(); {
	case status != wire.StatusAcknowledged:
		s.recordStatus(status, value)
	case c.changeCount == settledChangeCount:
		// No request may write in this version without a repetition.
		c.recordSettlement(c.version, math.MaxUint64)
	case !c.isVersionKnown():
		s.deferred = append(s.deferred, c)
	case s.command.Operation == wire.RecordDelete && c.version.IsZero():
		// Without a version, the deletion would be unconditional.
	default:
		c.write(value)
	}
	s.finishRead()
}

// ResumeProposals implements ingress.Sink.
func (c *cursorSave) ResumeProposals() {}

// countChanges follows the read, and returns how many of the save's reads have found another client's write.
func (c *cursorSave) countChanges() uint8 {
	s := c.save
	switch known, _ := s.history.findVersion(s.command.Key, c.cursor.Shard); {
	case known.attempt != s.attempt:
		return 0
	case known.version == c.version || known.version.Epoch != c.version.Epoch || known.version.IsFence() && c.version.IsFence():
		// A re-creation of the shard changes a version without a write, and so does the expiry of a fence.
		return known.changeCount
	default:
		return known.changeCount + 1
	}
}

func (c *cursorSave) recordSettlement(version wire.RecordVersion, answerNumber uint64) {
	s := c.save
	settled := knownVersion{version: version, answerNumber: answerNumber, attempt: s.attempt, changeCount: settledChangeCount}
	s.history.recordVersion(s.command.Key, c.cursor.Shard, settled, 0)
}

func (c *cursorSave) isVersionKnown() bool {
	s := c.save
	known, found := s.history.findVersion(s.command.Key, c.cursor.Shard)
	return found && known.version == c.version && known.answerNumber <= s.priorAnswerCount && known.isForDeletion == s.isDeletion()
}

func (c *cursorSave) write(storedCursors wire.Spans) {
	s := c.save
	command := s.command
	command.Expected = c.version
	for stored := range storedCursors.All() {
		if s.isForwardOnly && stored.GetEnd().Compare(c.cursor.GetEnd()) > 0 {
			// The write remains necessary, since it invalidates late ones.
			c.cursor = stored
		}
	}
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
	s.tier.proposeRecord(sink, wire.HashToShard(s.nameCommand.Key, s.tier.shardCount), &s.nameCommand)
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
			known := knownVersion{c.version, h.answerCount, s.attempt, c.changeCount, s.isDeletion()}
			h.recordVersion(s.command.Key, c.cursor.Shard, known, now+repetitionTimeout)
		}
	}
	if s.status == wire.StatusRetry && !s.isDeletion() {
		s.attempt.repeatableUntil = now + repetitionTimeout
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
