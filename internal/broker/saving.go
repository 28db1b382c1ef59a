package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// The sweep queues each replica and archive that has changed, once per interval. The saver then copies its new messages
// and encodes its state, in steps. It needs no buffer of its own, since the messages stay in memory for the window.

// SaveMode selects what a broker writes to its disk while it runs. A shutdown of the cluster saves everything.
type SaveMode string

// The values of SaveMode.
const (
	// SaveState saves what a later generation inherits.
	SaveState SaveMode = "state"
	// SaveAll also saves the stored messages.
	SaveAll SaveMode = "all"
	// SaveOff uses no file, and removes those of an earlier process.
	SaveOff SaveMode = "off"
)

const (
	// DefaultSaveInterval keeps the state on each disk younger than 15 s, with the sweep and the flush. The members of a
	// group take turns, so the youngest of three is 5 s old at most.
	DefaultSaveInterval = 12 * time.Second
	flushesPerInterval  = 24
	// saveStepBytes take about 0.2 ms to encode, and saveStepInterval leaves most of the loop to the messages.
	saveStepBytes    = 128 << 10
	saveStepInterval = time.Millisecond
	// After saveSliceDuration, a shard with further messages lets the others go first.
	saveSliceDuration = 100 * time.Millisecond
	// minSaveCostBytes is what a step counts for an empty state.
	minSaveCostBytes = 2 << 10
)

// SaveConfig holds the settings of a broker's files.
type SaveConfig struct {
	// Disk is nil for a broker without files.
	Disk saved.Disk
	Mode SaveMode
	// Interval is the time between two saves of a replica. The default is DefaultSaveInterval.
	Interval time.Duration
	// KnownDamage is set if Disk does not have the files that the last process has left.
	KnownDamage error
}

type saver struct {
	// store is nil without a disk.
	store *saved.Store
	queue fifo.Queue[*shard]
	// current is being saved since startedAt. It has an encoder once its messages are copied.
	current    *shard
	startedAt  time.Duration
	encoder    *stateEncoder
	nextStepAt time.Duration
	// scratch receives each part, whose size is unknown beforehand.
	scratch []byte
	// From exitRequestedAt on, unless it is 0, each change is saved at once.
	exitRequestedAt time.Duration
	nextAgesAt      time.Duration
}

// shardSaving is a replica's or an archive's part of the saver.
type shardSaving struct {
	nextTurnAt time.Duration
	// upToDateAt is the last time at which the state had nothing that the disk lacks now.
	upToDateAt time.Duration
	isQueued   bool
	queuedAt   time.Duration
	copied     unsavedCopy
}

// stateEncoder encodes a state in parts, between which that must not change.
type stateEncoder struct {
	summary *saved.Summary
	parts   [][]byte
	// snapshot is nil for saved.KindInheritance, which continues at nextEntry.
	snapshot  *topic.SnapshotWriter
	nextEntry int
}

func (s *shard) getSaveKey() saved.Key {
	return saved.Key{Shard: s.id, Generation: s.generation, Member: s.member}
}

// listHolders returns all that the broker has of a shard: loaded states, archives and the replica.
func (b *Broker) listHolders(id wire.ShardID) (holders []*shard) {
	for _, archived := range slices.Concat(b.loading.pending[id], b.archives[id]) {
		holders = append(holders, archived.shard)
	}
	if b.shards[id] != nil {
		holders = append(holders, b.shards[id])
	}
	return holders
}

func (b *Broker) isSaving() bool {
	return b.saver.store != nil && b.config.Save.Mode != SaveOff
}

// lacksSavedReplica reports whether the broker has a replica of the shard that no file has yet. The files of its
// predecessors must stay until then.
func (b *Broker) lacksSavedReplica(id wire.ShardID) bool {
	if b.shards[id] == nil {
		return false
	}
	entry := b.saver.store.FindEntry(b.shards[id].getSaveKey())
	return entry == nil || entry.Saved == nil
}

// canSave is false for a state that is incomplete, or may be wrong. Its last record stays.
func (s *shard) canSave() bool {
	switch {
	case s.state.GetVersion() < wire.MinSavedVersion:
		return false
	case s.state.IsInheriting() || s.comparison.isDiverged || s.isHalted():
		return false
	case s.archive == nil || s.archive.commitIndex > 0:
		return true
	}
	return s.savesMessages() && !s.broker.lacksSavedReplica(s.id)
}

func (s *shard) savesMessages() bool {
	return s.broker.config.Save.Mode == SaveAll || s.broker.isShuttingDown || s.hasLoadedMessages
}

func (s *shard) buildSaveSummary() saved.Summary {
	b := s.broker
	summary := saved.Summary{CompleteAt: b.clock.Now, Header: saved.Header{
		Key: s.getSaveKey(), Kind: saved.KindInheritance, Version: s.state.GetVersion(), IsRecreated: s.state.IsRecreated(),
		TableVersion: b.tableVersion, PurgedVersion: s.limitPurgedVersion(b.tableVersion),
		StartOffset: s.state.GetStartOffset(),
	}}
	if s.savesMessages() {
		// A shutdown saves each archive again, or the messages that have expired since its last save would return.
		summary.Kind, summary.IsFinal = saved.KindSnapshot, b.isShuttingDown && (s.archive != nil || s.state.IsStopped())
	}
	if summary.CommitIndex = s.getSavedCommitIndex(); s.archive != nil {
		summary.Age = s.archive.getAge()
	}
	summary.Revision = rendezvous.MixBits(s.computeRevision() ^ uint64(summary.Kind))
	return summary
}

// getSavedCommitIndex returns saved.Header.CommitIndex.
func (s *shard) getSavedCommitIndex() uint64 {
	if s.archive != nil {
		return s.archive.commitIndex
	}
	return s.group.GetCommitIndex()
}

// computeRevision identifies the state, which also changes outside its log once it has ended.
func (s *shard) computeRevision() uint64 {
	revision := rendezvous.MixBits(s.state.ComputeDigest() ^ s.getSavedCommitIndex())
	return rendezvous.MixBits(revision ^ uint64(s.state.CountRemovals()))
}

// maintainFiles queues the holders of a shard whose save is due, and drops the records of those that are gone.
func (b *Broker) maintainFiles(id wire.ShardID) {
	store := b.saver.store
	if store == nil || b.tableVersion == 0 {
		return
	}
	holders, keepsPredecessors := b.listHolders(id), b.isSaving() && b.lacksSavedReplica(id)
	store.Drop(id, func(entry *saved.Entry) bool {
		index := slices.IndexFunc(holders, func(s *shard) bool { return s.getSaveKey() == entry.Key })
		if index < 0 {
			return !keepsPredecessors
		}
		s := holders[index]
		hasNothingToSave := s.archive != nil && s.archive.commitIndex == 0 && !s.savesMessages()
		return s.comparison.isDiverged || (hasNothingToSave && !keepsPredecessors)
	})
	for _, s := range holders {
		if !b.isSaving() || !s.canSave() {
			s.saving.upToDateAt = b.clock.Now
		} else if s.checkSaveDue(store.EnsureEntry(s.getSaveKey())) && !s.saving.isQueued {
			s.saving.isQueued, s.saving.queuedAt, s.saving.nextTurnAt = true, b.clock.Now, s.computeNextTurn()
			b.saver.queue.Push(s)
		}
	}
}

// checkSaveDue also updates upToDateAt, and lets an unused turn pass.
func (s *shard) checkSaveDue(entry *saved.Entry) bool {
	b, current, last := s.broker, s.buildSaveSummary(), entry.Saved
	if b.isShuttingDown {
		entry.RewindMessages(current.StartOffset)
	}
	lacksMessages := s.savesMessages() && max(entry.MessageEnd, current.StartOffset) < s.state.GetEndOffset()
	isChanged := last == nil || s.isStateChanged(last, &current) || last.IsFinal != current.IsFinal || lacksMessages
	if s.saving.upToDateAt == 0 || !isChanged {
		s.saving.upToDateAt = b.clock.Now
	} else if last != nil {
		s.saving.upToDateAt = max(s.saving.upToDateAt, last.CompleteAt)
	}
	needsRewrite, isRewriteUrgent := entry.NeedsRewrite()
	switch {
	case entry.Queued != nil:
		return false
	case s.isCopySaveDue() || last == nil || isRewriteUrgent || last.IsFinal != current.IsFinal:
		return true
	case isChanged && (b.saver.exitRequestedAt > 0 || (b.isShuttingDown && lacksMessages)):
		return true
	case b.clock.Now < s.saving.nextTurnAt:
		return false
	}
	s.saving.nextTurnAt = s.computeNextTurn()
	if s.savesAgeSeparately() {
		return isChanged || b.findUnsavedPurge(&last.Header) != 0
	}
	needsRewrite = needsRewrite && !last.IsFinal
	// An archive's messages expire by its saved age.
	hasAged := current.Kind == saved.KindSnapshot && current.Age > last.Age
	return isChanged || needsRewrite || hasAged || b.findUnsavedPurge(&last.Header) != 0
}

// computeNextTurn spreads the shards over the interval, and a group's members evenly by their wall clocks.
func (s *shard) computeNextTurn() time.Duration {
	b := s.broker
	interval := b.config.Save.Interval
	phase := interval * time.Duration(s.id) / time.Duration(len(b.shards))
	if s.archive == nil {
		rank := slices.IndexFunc(s.group.GetRecord().Target, func(member wire.Member) bool { return member.ID == s.member })
		phase += interval * time.Duration(rank+1) / time.Duration(b.cluster.ReplicaCount)
	}
	return b.clock.Now + interval - (time.Duration(b.clock.UnixMicro)*time.Microsecond+phase)%interval
}

// continueSaving returns the next deadline. The end of a write runs Poll too.
func (b *Broker) continueSaving() time.Duration {
	v := &b.saver
	if v.store == nil {
		return stream.Never
	}
	v.store.IsFinishing = b.isShuttingDown || v.exitRequestedAt > 0
	b.maintainAges()
	v.store.Poll()
	// An encoder waits for neither the disk nor the next step, since its replica applies no entry meanwhile.
	getDeadline := func() time.Duration {
		switch {
		case v.encoder != nil:
			return b.clock.Now
		case (v.current != nil || v.queue.Len() > 0) && v.store.HasRoom():
			return max(v.nextStepAt, b.clock.Now)
		}
		return stream.Never
	}
	budgetBytes := saveStepBytes
	for budgetBytes > 0 && getDeadline() <= b.clock.Now {
		budgetBytes -= max(b.runSaveStep(), minSaveCostBytes)
	}
	if budgetBytes < saveStepBytes && !b.isShuttingDown {
		v.nextStepAt = max(v.nextStepAt, b.clock.Now) + saveStepInterval
	}
	return getDeadline()
}

// runSaveStep copies messages or encodes a part of the state, and returns their size.
func (b *Broker) runSaveStep() (byteCount int) {
	v := &b.saver
	if v.current == nil {
		v.current, v.startedAt = v.queue.Pop(), b.clock.Now
	}
	s := v.current
	if !slices.Contains(b.listHolders(s.id), s) || !s.canSave() {
		v.finishSave()
		return 0
	}
	entry, summary := v.store.EnsureEntry(s.getSaveKey()), s.buildSaveSummary()
	if v.encoder == nil || v.encoder.summary.Revision != summary.Revision {
		// The messages precede the state, which must have every removal that they reflect.
		if v.encoder == nil && s.savesMessages() {
			byteCount = s.saveMessages(entry)
			switch isOverdue := b.clock.Now-s.saving.queuedAt >= b.config.Save.Interval/2 && !b.isShuttingDown; {
			case byteCount == 0 || entry.MessageEnd >= s.state.GetEndOffset():
			case isOverdue:
				// On a disk that is too slow for the messages, the state goes first, and the save counts as incomplete.
				summary.CompleteAt = s.saving.upToDateAt
			case b.clock.Now-v.startedAt >= saveSliceDuration:
				v.queue.Push(s)
				v.current = nil
				return byteCount
			default:
				return byteCount
			}
		}
		v.encoder = &stateEncoder{summary: new(summary)}
		s.recordCopySave(entry, v.encoder.summary)
		if summary.Kind == saved.KindSnapshot {
			v.encoder.snapshot = s.state.NewSnapshotWriter()
		}
	}
	partBytes, isDone := v.encoder.encodePart(&s.state, &v.scratch)
	if isDone {
		v.store.AppendState(entry, v.encoder.summary, v.encoder.parts)
		v.finishSave()
	} else if s.archive == nil {
		s.group.PauseApply()
	}
	return byteCount + partBytes
}

func (v *saver) finishSave() {
	s := v.current
	v.current, v.encoder, s.saving.isQueued = nil, nil, false
	if s.broker.shards[s.id] == s {
		s.group.ResumeApply()
	}
}

func (e *stateEncoder) encodePart(state *topic.Shard, scratch *[]byte) (partBytes int, isDone bool) {
	var part []byte
	if e.snapshot != nil {
		part, isDone = e.snapshot.AppendPart((*scratch)[:0], saveStepBytes)
	} else {
		var command wire.InheritCommand
		command, e.nextEntry = state.BuildInheritanceIn((*scratch)[:0], e.nextEntry, saveStepBytes)
		part, isDone = command.Entries, command.IsLast
	}
	*scratch, e.parts = part, append(e.parts, append(saved.TakeBuffer(len(part)), part...))
	return len(part), isDone
}

// saveMessages appends the next range of the stream, and returns its size. That is 0 at the end, and before a range
// that awaits its backfill.
func (s *shard) saveMessages(entry *saved.Entry) (byteCount int) {
	// An archive's backfill starts at the end, and each range makes the later ones due again.
	if s.archive != nil && s.archive.isBackfillTarget() && s.state.CountMissingBytes() > 0 {
		return 0
	}
	isFinal := s.archive != nil && !s.isLoading()
	offset, length := s.state.FindNextHeldRange(entry.MessageEnd, saveStepBytes, isFinal)
	if length == 0 {
		entry.MessageEnd = offset
		return 0
	}
	messages := saved.Messages{Key: entry.Key, Offset: offset, PurgeCount: s.state.CountRemovals()}
	messages.MayBeErased = s.state.MayBeErased(offset)
	messages.ZeroBytesBefore, messages.ZeroBytesAfter = s.state.CountAdjoiningZeros(offset, length)
	messages.Data, _ = s.state.AppendRaw(saved.TakeBuffer(int(length)), offset, int(length))
	s.broker.saver.store.AppendMessages(entry, &messages)
	return int(length)
}

// SaveBeforeExit makes the broker save each replica and archive that has changed, and reports whether the disk has all
// that they had at the first call.
func (b *Broker) SaveBeforeExit() (isDone bool, err error) {
	if !b.isSaving() {
		return true, nil
	}
	b.saver.exitRequestedAt = cmp.Or(b.saver.exitRequestedAt, b.clock.Now)
	return b.findOldestSave() >= b.saver.exitRequestedAt, b.saver.store.GetError()
}
