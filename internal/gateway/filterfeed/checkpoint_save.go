package filterfeed

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// A save is one wire.RecordChangeCheckpoint on each of the checkpoint's homes, and succeeds once all have applied it.
//
// It can wait in a paused gateway or a slow network while its client saves or deletes elsewhere. So it replaces a
// cursor only in a revision that the connection knows: one that it wrote, or one that a home had stated before an
// earlier answer. A conflict is answered StatusRetry. A client that is still there repeats the request, and one that
// has left the connection does not.
//
// Other writers could invalidate every repetition. So a repetition omits the cursors for which its save is settled: an
// earlier attempt has written them, or they have changed twice since the first one. A late write can be only the first
// of those changes, so the second is by a client that was there during the save, and counts as having replaced it.

const (
	// settledChangeCount is the knownVersion.changeCount of a cursor for which a save is settled.
	settledChangeCount = 2
	// A connection renews the pin of a checkpoint's filter after pinRenewalInterval, or pinRepetitionDelay if it failed.
	pinRenewalInterval = time.Hour
	pinRepetitionDelay = 30 * time.Second
	unconfirmedDetail  = "this connection has not used the checkpoint's current state; repeat the request to confirm it"
)

// saveAttempt identifies a request, so that its repetition can be recognized.
type saveAttempt struct {
	cursorsHash uint64
	// repeatableUntil is 0 unless the request was a save that has been answered wire.StatusRetry.
	repeatableUntil time.Duration
}

// checkpointSave collects the results of one SaveCheckpoint.
type checkpointSave struct {
	tier      *Feeds
	history   *SaveHistory
	id        checkpointID
	principal []byte
	name      wire.ConsumerName
	mode      wire.CheckpointMode
	// priorAnswerCount is history.answerCount when the request arrived.
	priorAnswerCount uint64
	// attempt is shared with the earlier requests that this one repeats.
	attempt *saveAttempt
	// deferred has the versions that a repetition needs.
	deferred map[cursorSlot]knownVersion
	status   wire.Status
	detail   string
	done     func(status wire.Status, detail string)
}

// SaveCheckpoint stores or deletes cursors for an encoded principal, whose permission the caller has checked.
// Unless it returns an error, it calls done once, possibly before it returns.
func (feeds *Feeds) SaveCheckpoint(
	history *SaveHistory, principal []byte, request *wire.SaveCheckpoint, done func(status wire.Status, detail string),
) *RequestError {
	if len(request.Checkpoint) == 0 {
		return newInvalidError(errors.New("the checkpoint name is empty"))
	}
	cursors, mode := request.Cursors, wire.CheckpointReplace
	switch {
	case bytes.Equal(cursors, wire.DeletionCursors):
		cursors, mode = nil, wire.CheckpointDelete
	case request.Request&wire.ForwardSaveFlag != 0:
		mode = wire.CheckpointAdvance
	}
	if err := feeds.validateCursors(request.Filter, request.Checkpoint, cursors); err != nil {
		return newInvalidError(err)
	}
	id := computeCheckpointID(principal, request.Filter, request.Checkpoint)
	s := &checkpointSave{
		tier: feeds, history: history, id: id, principal: bytes.Clone(principal), mode: mode, done: done,
		priorAnswerCount: history.answerCount, attempt: history.startAttempt(feeds.clock.Now, id, request),
		deferred: make(map[cursorSlot]knownVersion),
		name: wire.ConsumerName{
			Name: string(request.Checkpoint), Filter: string(request.Filter),
			Subject: string(fairshare.DecodePrincipal(principal).Subject),
		},
	}
	s.changeHomes(request.Cursors)
	return nil
}

// resultHandler is a function as an ingress.Sink.
type resultHandler func(status wire.Status, position wire.Position, value []byte)

// HandleResult implements ingress.Sink.
func (h resultHandler) HandleResult(_ ingress.Tag, status wire.Status, position wire.Position, value []byte) {
	h(status, position, value)
}

// ResumeProposals implements ingress.Sink.
func (resultHandler) ResumeProposals() {}

// waitForAll calls done after all the steps that startSteps has begun. Each ends by the result of its beginStep.
func waitForAll(startSteps func(beginStep func() (endStep func())), done func()) {
	pendingCount := 1
	endStep := func() {
		if pendingCount--; pendingCount == 0 {
			done()
		}
	}
	startSteps(func() func() {
		pendingCount++
		return endStep
	})
	endStep()
}

// homeSave is the part of a checkpointSave for one home.
type homeSave struct {
	*checkpointSave
	// homeNumber counts from 1.
	homeNumber uint8
	shard      wire.ShardID
	change     wire.CheckpointChange
	// revision and absentShards are from the result.
	revision     wire.RecordVersion
	absentShards []wire.ShardID
}

func (s *checkpointSave) changeHomes(cursors wire.Spans) {
	var homes []*homeSave
	waitForAll(func(beginStep func() func()) {
		for index, shard := range s.tier.listCheckpointHomes(s.id, []byte(s.name.Filter)) {
			home := &homeSave{checkpointSave: s, homeNumber: uint8(index + 1), shard: shard}
			if home.buildChange(cursors); len(home.change.Cursors) == 0 {
				continue
			}
			homes = append(homes, home)
			endStep := beginStep()
			home.propose(&home.change, func(status wire.Status, position wire.Position, value []byte) {
				home.handleResult(status, wire.RecordVersion(position), value)
				endStep()
			})
		}
	}, func() { s.migrateShardRecords(homes, s.sendAnswer) })
}

func (h *homeSave) getSlot(shard wire.ShardID) cursorSlot {
	return cursorSlot{homeNumber: h.homeNumber, shard: shard, isForDeletion: h.mode == wire.CheckpointDelete}
}

// buildChange gives the cursors the revisions that the connection knows of the home's latest generation.
func (h *homeSave) buildChange(cursors wire.Spans) {
	h.change = wire.CheckpointChange{Mode: h.mode, CheckpointRecord: wire.CheckpointRecord{Name: h.name}}
	for cursor := range cursors.All() {
		known := h.history.findVersion(h.id, h.getSlot(cursor.Shard))
		if known.attempt == h.attempt && known.changeCount == settledChangeCount {
			continue
		}
		revised, generation := wire.RevisedCursor{Span: cursor}, wire.Generation(known.version.Epoch)
		if generation > h.change.Generation {
			h.change.Generation = generation
			for index := range h.change.Cursors {
				h.change.Cursors[index].Revision = wire.UnknownRevision
			}
		}
		if generation == h.change.Generation && known.answerNumber <= h.priorAnswerCount {
			revised.Revision = known.version.Sequence
		}
		h.change.Cursors = append(h.change.Cursors, revised)
	}
}

func (h *homeSave) propose(change *wire.CheckpointChange, handleResult resultHandler) {
	h.tier.proposeRecord(handleResult, h.shard, &wire.RecordCommand{
		Operation: wire.RecordChangeCheckpoint, Key: h.id.makeKey(wire.CheckpointRecordPrefix), Value: change.Append(nil),
		Owner: append([]byte(wire.CheckpointRecordPrefix), h.principal...), MaxOwnedCount: maxCheckpointCount,
		TimeToLiveMillis: uint64(checkpointLifetime.Milliseconds()),
	})
}

func (h *homeSave) handleResult(status wire.Status, revision wire.RecordVersion, value []byte) {
	if status != wire.StatusAcknowledged {
		h.recordStatus(status, value)
		return
	}
	conflicts := wire.DecodeCheckpointConflicts(value)
	h.revision, h.absentShards = revision, slices.Collect(conflicts.AbsentShards.All)
	conflictShards := slices.AppendSeq(slices.Clone(h.absentShards), conflicts.StoredShards.All)
	slices.Sort(conflictShards)
	hasWritten := false
	for _, cursor := range h.change.Cursors {
		slot, next := h.getSlot(cursor.Shard), knownVersion{attempt: h.attempt, changeCount: settledChangeCount}
		_, isInConflict := slices.BinarySearch(conflictShards, cursor.Shard)
		switch changeCount := h.countChanges(cursor); {
		case !isInConflict && h.mode != wire.CheckpointDelete:
			next.version, hasWritten = revision, true
		case isInConflict && changeCount < settledChangeCount:
			h.deferred[slot] = knownVersion{version: revision, attempt: h.attempt, changeCount: changeCount}
			continue
		}
		// Without a version, the next request needs a repetition. A deletion always does, so that it also finds what
		// a save before it has yet to write.
		h.history.recordVersion(h.id, slot, next, 0)
	}
	if hasWritten {
		h.renewPin()
	}
}

// countChanges takes a cursor in conflict, and returns how many of the save's attempts have found another's write.
func (h *homeSave) countChanges(cursor wire.RevisedCursor) uint8 {
	switch known := h.history.findVersion(h.id, h.getSlot(cursor.Shard)); {
	case known.attempt != h.attempt:
		return 0
	case cursor.Revision == wire.UnknownRevision || known.version.Epoch != h.revision.Epoch:
		// A re-creation of the home is a conflict without a write.
		return known.changeCount
	default:
		return known.changeCount + 1
	}
}

// renewPin keeps the checkpoint's gaps exact for as long as it can exist. It follows a recordVersion.
func (s *checkpointSave) renewPin() {
	t, known := s.tier, s.history.checkpoints[s.id]
	if t.clock.Now < known.pinRenewalAt {
		return
	}
	known.pinRenewalAt = t.clock.Now + pinRenewalInterval
	t.Pin(&PinRequest{
		Filter: s.name.Filter, Principal: s.principal, Lifetime: checkpointLifetime + pinRenewalInterval,
		HandleCompletion: func(isComplete bool) {
			if !isComplete {
				known.pinRenewalAt = t.clock.Now + pinRepetitionDelay
			}
		},
	})
}

func (s *checkpointSave) recordStatus(status wire.Status, detail []byte) {
	if status == wire.StatusConflict {
		status, detail = wire.StatusRetry, []byte("another save changed the checkpoint meanwhile")
	}
	if status > s.status {
		s.status, s.detail = status, string(detail)
	}
}

// sendAnswer lets a repetition use the versions that were deferred.
func (s *checkpointSave) sendAnswer() {
	h, now := s.history, s.tier.clock.Now
	h.answerCount++
	switch {
	case len(s.deferred) > 0:
		if s.status == wire.StatusUnavailable || !s.status.IsRefusal() {
			// The other shards need the repetition, which reports this failure if it remains.
			s.status, s.detail = wire.StatusRetry, unconfirmedDetail
		}
		s.recordDeferredVersions()
	case h.checkpoints[s.id] != nil:
		h.checkpoints[s.id].keptUntil = 0
	}
	if s.status == wire.StatusRetry && s.mode != wire.CheckpointDelete {
		s.attempt.repeatableUntil = now + repetitionTimeout
	}
	if s.status == wire.StatusSubjectQuota && s.detail == "" {
		s.detail = fmt.Sprintf("it has %d checkpoints on one shard, or its share of that shard's records", maxCheckpointCount)
	}
	s.done(s.status, s.detail)
}

func (s *checkpointSave) recordDeferredVersions() {
	h, now := s.history, s.tier.clock.Now
	if !h.freeCapacity(now, s.tier.shardCount) {
		return
	}
	for slot, known := range s.deferred {
		known.answerNumber = h.answerCount
		h.recordVersion(s.id, slot, known, now+repetitionTimeout)
	}
}
