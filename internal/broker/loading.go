package broker

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A state from an earlier process's files is pending: it does not age, and no client or peer can read it. The shard's
// record decides what becomes of it:
//
//	The record has                                   The pending state
//	a later generation that names this survivor      becomes an archive
//	its generation and its member                    waits, and gives its messages to the broker's next replica
//	anything else                                    is discarded
//
// So it reaches clients only under a later generation, or as bytes that a live member's snapshot covers.

// loadStepBytes take about 0.3 ms to store.
const loadStepBytes = 512 << 10

type loading struct {
	// pending is indexed by shard ID.
	pending     [][]*archive
	loadedBytes uint64
	// accounts is indexed by shard ID, and unadmittedBytes is their sum (start_memory.go).
	accounts        []startAccount
	unadmittedBytes int64
	hasSkipped      bool
}

// loadFiles blocks until it has read the states. Their messages follow while the broker runs.
func (b *Broker) loadFiles() {
	b.loading = loading{pending: make([][]*archive, len(b.shards)), accounts: make([]startAccount, len(b.shards))}
	config := &b.config.Save
	config.Interval = cmp.Or(config.Interval, DefaultSaveInterval)
	if config.Disk == nil {
		return
	}
	b.saver.store = saved.Open(saved.Config{
		Disk: config.Disk, Clock: b.clock, Cluster: b.cluster, FlushInterval: config.Interval / flushesPerInterval,
		ListingInterval: config.Interval,
	}, b.restoreState)
	b.restoreAges()
	if config.KnownDamage != nil {
		b.saver.store.ReportDamage(config.KnownDamage)
	}
	if err := b.saver.store.GetDamage(); err != nil {
		b.logger.Warn("a part of the saved state is unusable", "directory", config.Disk.String(), "error", err)
	}
}

func (b *Broker) restoreState(state *saved.State) error {
	if b.config.Save.Mode == SaveOff {
		return nil
	}
	s := &shard{broker: b, id: state.Shard, generation: state.Generation, member: state.Member}
	s.state = *topic.New(topic.Config{
		Generation: state.Generation, Recreated: state.IsRecreated, Inherits: state.Kind == saved.KindInheritance,
		Retention: b.cluster.Retention, Pool: b.pool, Ledger: &b.memory.ledger,
	})
	if err := decodeSavedState(&s.state, state); err != nil {
		s.state.Release()
		return err
	}
	if s.state.IsStopped() {
		b.setServicePhase(phaseAwaitingGateway)
	}
	if state.IsRestored {
		s.state.ForgetStop()
	}
	s.archive = &archive{shard: s, commitIndex: state.CommitIndex, file: new(state.Header)}
	if s.hasLoadedMessages = state.Kind == saved.KindSnapshot; s.hasLoadedMessages {
		s.loadedKey = state.Key
	}
	b.loading.pending[s.id] = append(b.loading.pending[s.id], s.archive)
	return nil
}

// decodeSavedState turns a panic into an error, since that would recur at each start.
func decodeSavedState(empty *topic.Shard, state *saved.State) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("the state causes a panic: %v", cause)
		}
	}()
	if state.Kind == saved.KindSnapshot {
		reader := empty.NewSnapshotReader()
		if err := reader.ReadPart(state.Data); err != nil {
			reader.Discard()
			return err
		}
		return reader.Install()
	}
	return empty.LoadInheritance(state.Version, state.Data)
}

// isLoading reports whether the files may still fill a missing range of this state.
func (s *shard) isLoading() bool {
	return s.loadedKey.Member != 0 && s.broker.saver.store.IsLoading() && s.state.CountMissingBytes() > 0
}

// mayLoadMessages reports whether a reader of earlier generations must wait for this broker's files.
func (b *Broker) mayLoadMessages(id wire.ShardID, generation wire.Generation) bool {
	isPending := func(a *archive) bool { return b.shards[id] == nil && a.hasLoadedMessages && a.generation >= generation }
	isLoading := func(a *archive) bool { return a.generation >= generation && a.delaysReaders() }
	return slices.ContainsFunc(b.loading.pending[id], isPending) || slices.ContainsFunc(b.archives[id], isLoading)
}

// continueLoading returns the next deadline. The end of a read runs Poll too.
func (b *Broker) continueLoading() time.Duration {
	store := b.saver.store
	if store == nil || !store.IsLoading() {
		return stream.Never
	}
	for budgetBytes := loadStepBytes; budgetBytes > 0; {
		messages := store.TakeMessages()
		if messages == nil {
			return stream.Never
		}
		budgetBytes -= max(len(messages.Data), minSaveCostBytes)
		for _, s := range b.listHolders(messages.Shard) {
			if s.loadedKey == messages.Key {
				s.storeLoaded(messages)
			}
		}
	}
	return b.clock.Now
}

func (s *shard) storeLoaded(messages *saved.Messages) {
	// The bytes must lack nothing but what the state has removed too.
	if messages.PurgeCount > s.state.CountRemovals() {
		return
	}
	if !s.hasLoadMemory() {
		s.skipLoaded()
		return
	}
	s.state.WriteRaw(messages.Offset, messages.Data, messages.ZeroBytesBefore, messages.ZeroBytesAfter)
	s.broker.loading.loadedBytes += uint64(len(messages.Data))
	s.erasedLoadOffset = s.state.EraseLoaded(s.erasedLoadOffset, messages.Offset+uint64(len(messages.Data)))
}

// findPending returns nil if no state of the generation is pending.
func (b *Broker) findPending(id wire.ShardID, generation wire.Generation) *archive {
	for _, pending := range b.loading.pending[id] {
		if pending.generation == generation {
			return pending
		}
	}
	return nil
}

func (a *archive) isMemberOf(record *assignment.Shard) bool {
	return slices.ContainsFunc(record.Members, func(member wire.Member) bool { return member.ID == a.member })
}

// discardUnpurged precedes the adoption of table. It discards the states that lack an ended purge, whose filter is no
// longer known. A purge waits for the files of members and survivors, so theirs lack one only after a rollback.
func (b *Broker) discardUnpurged(table *assignment.Table) {
	for _, ended := range table.EndedPurges {
		for _, pending := range slices.Clone(b.loading.pending[ended.Shard]) {
			if pending.file.PurgedVersion < ended.Version && ended.Follows(pending.generation, pending.commitIndex) {
				record := &table.Shards[ended.Shard]
				if slices.Contains(record.Survivors, b.self) || pending.isMemberOf(record) {
					b.saver.store.ReportDamage(errors.New("a state precedes a purge, so the disk was rolled back"))
				}
				b.discardPending(pending)
			}
		}
	}
}

// resolvePending applies the table at the top of this file.
func (b *Broker) resolvePending(id wire.ShardID, record *assignment.Shard) {
	b.loading.pending[id] = slices.DeleteFunc(b.loading.pending[id], func(pending *archive) bool {
		isSurvivor := pending.generation < record.Generation && slices.Contains(record.ListArchiveHolders(), b.self)
		isOnRecord := pending.isMemberOf(record)
		// A catalog that was rolled back, or rebuilt from a summary, does not know the members.
		isRecordOutdated := b.tableVersion < pending.file.TableVersion || len(record.Members) == 0
		switch {
		case isSurvivor:
			b.adoptPending(pending, record)
		case isOnRecord || isRecordOutdated:
			return false
		default:
			pending.state.Release()
		}
		return true
	})
	for _, pending := range b.loading.pending[id] {
		if pending.commitIndex > 0 && pending.isMemberOf(record) {
			pending.releaseEarlierInheritance()
		}
	}
}

// releaseEarlierInheritance repeats releaseInheritedState for a pending state that the catalog accepts as a copy. It
// was saved only after its inheritance, but the files of the archives have the same data until their own next save.
func (a *archive) releaseEarlierInheritance() {
	for _, earlier := range a.broker.archives[a.id] {
		if earlier.generation < a.generation && earlier.commitIndex > 0 {
			earlier.releaseInheritance()
		}
	}
}

func (b *Broker) adoptPending(a *archive, record *assignment.Shard) {
	age := a.file.Age
	a.archivedAt, a.pausedTime = b.groups.GetRunningTime()-age, b.clock.FailoverPausedTime
	a.survivors = record.ListArchiveHolders()
	// The margin covers the later start of the next generation's log time, by which that calls the messages expired.
	a.expiresAt = b.clock.Now + b.cluster.Retention - age + minUnreplicatedArchiveLifetime
	a.completeness, a.file = map[wire.NodeID]uint64{b.self: a.state.GetEndOffset()}, nil
	b.archives[a.id] = append(b.archives[a.id], a)
	slices.SortFunc(b.archives[a.id], func(x, y *archive) int { return cmp.Compare(x.generation, y.generation) })
	a.isAgeUnknown, a.adoptedAt = a.hasLoadedMessages, b.groups.GetRunningTime()
	if a.hasLoadedMessages {
		a.summariesDueAt = b.clock.Now + summaryTimeout
	}
	a.updateAge()
	a.requestSummaries()
}

// discardPending releases a pending state, which may be nil.
func (b *Broker) discardPending(pending *archive) {
	if pending != nil {
		pending.state.Release()
		b.loading.pending[pending.id] = slices.DeleteFunc(b.loading.pending[pending.id], func(other *archive) bool {
			return other == pending
		})
	}
}

// CountAcceptedPendingStates counts the pending states that a catalog has let this broker keep. It is 0 before the
// first table, when the broker has no part in any shard.
func (b *Broker) CountAcceptedPendingStates() (stateCount int) {
	if b.tableVersion == 0 {
		return 0
	}
	for _, pending := range b.loading.pending {
		stateCount += len(pending)
	}
	return stateCount
}

// listSavedShards returns assignment.Report.SavedShards.
func (b *Broker) listSavedShards() (shards []assignment.SavedShard) {
	for id, pending := range b.loading.pending {
		for _, a := range slices.Concat(pending, b.archives[id]) {
			if a.group == nil && (a.commitIndex > 0 || a.file != nil) {
				shards = append(shards, assignment.SavedShard{
					Shard: a.id, Generation: a.generation, IsStopped: a.state.IsStopped(), HasMessages: a.state.CountStreamBytes() > 0,
				})
			}
		}
	}
	return shards
}
