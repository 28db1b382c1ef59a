package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// archive is a replica of an earlier generation, kept for subscribers that have not read all of it and for
// the inheritance of a later generation.
type archive struct {
	*shard
	// commitIndex is 0 if the replica was a learner without state, or once a later one on this broker has inherited.
	commitIndex uint64
	// archivedAt is in the node's running time, like the log time that it continues.
	archivedAt time.Duration
	expiresAt  time.Duration
	// pausedTime is the clock's FailoverPausedTime at archivedAt.
	pausedTime time.Duration
	// survivors are the brokers that may have archived this generation, in the same order on each of them.
	survivors []wire.NodeID
	// completeness has the wire.ArchiveSummary.Completeness of this broker, and of the survivors that have sent theirs.
	completeness map[wire.NodeID]uint64
	// firstStoredSlot is the last result of topic.Shard.FindStoredTopic.
	firstStoredSlot int
	// file is set while the state is pending (loading.go).
	file *saved.Header
	// isAgeUnknown is set from the end of that until the archive knows what it has missed (archive_age.go).
	isAgeUnknown     bool
	nextAgeRequestAt time.Duration
	// missedLogTime is how far another archive of the generation is ahead of this one's last entry. The others' answers
	// are due at summariesDueAt (archive_removals.go).
	missedLogTime, summariesDueAt time.Duration
	// outgoing has the running transfers of the state, by member (archive_transfer.go).
	outgoing map[link.Session]*outgoingState
	// releaseAt is set while the record does not name this broker, whose archives the members have copied.
	releaseAt time.Duration
	// The archive does not age while isAgeUnknown is set, which is from the running time adoptedAt until ageKnownAt.
	adoptedAt, ageKnownAt time.Duration
	// Until pausedUntil, the leader vouches that the archive has missed no time (archive_start.go).
	pausedUntil time.Duration
	// wasAwaited is set if a leader has asked for the archive's load before it started the archive clock.
	wasAwaited bool
	// hasSkippedRange is set if the load had no memory for a part of the messages.
	hasSkippedRange bool
	// hasSkippedRemoval is set if another archive's rule awaits the finalization (archive_removals.go).
	hasSkippedRemoval bool
}

func (s *shard) buildArchive() *archive {
	return &archive{
		shard: s, commitIndex: s.group.GetCommitIndex(), archivedAt: s.broker.groups.GetRunningTime(),
		pausedTime: s.broker.clock.FailoverPausedTime,
	}
}

// getMaxArchiveLifetime returns the lifetime of an archive on a broker without a replica of the next generation. Such
// a broker does not learn when the inheritance is complete.
func (b *Broker) getMaxArchiveLifetime() time.Duration {
	return max(b.cluster.Retention, minUnreplicatedArchiveLifetime)
}

// archiveShard keeps a destroyed replica. next is the record of the next generation, and isMember says that it names this broker.
func (b *Broker) archiveShard(s *shard, next *assignment.Shard, isMember bool) {
	s.applyMissedPurges()
	archived := s.buildArchive()
	s.archive, s.saving.copied = archived, unsavedCopy{}
	archived.expiresAt, archived.survivors = b.clock.Now+b.cluster.Retention, next.Survivors
	if next.Inherits && !isMember {
		archived.expiresAt = b.clock.Now + b.getMaxArchiveLifetime()
	}
	archived.completeness = map[wire.NodeID]uint64{b.self: s.state.GetEndOffset() - uint64(s.state.CountMissingBytes())}
	b.archives[s.id] = append(b.archives[s.id], archived)
	archived.expireMessages()
	archived.requestSummaries()
}

// getAge returns the running time since the archiving, in this process and in earlier ones.
func (a *archive) getAge() time.Duration {
	if a.file != nil {
		return a.file.Age
	}
	if a.isAgeUnknown {
		return a.adoptedAt - a.archivedAt
	}
	return max(a.broker.groups.GetRunningTime()-a.archivedAt, 0)
}

// expireMessages continues the log time. The rules also count the outage before the archiving, but no later pause of this
// process, after which its policy can be outdated.
func (a *archive) expireMessages() {
	// The fault that has halted the replica could recur here, and would end the process of every survivor.
	// In a shutdown, no client can read the messages, and a change would need another final save.
	if a.isHalted() || a.broker.isDraining() || a.isBeingSent() {
		return
	}
	clock, policy := a.broker.clock, &a.broker.sweep.retentionPolicy
	if a.isAgeUnknown {
		// The time that the archive has missed may precede a new rule, or follow the end of a saved one.
		a.state.AgeArchive(a.getAge()+a.missedLogTime, nil)
		return
	}
	a.state.AgeArchive(a.getAge()+a.missedLogTime, policy)
	for _, rule := range policy.Rules {
		a.state.ExpireMatches(rule, a.findAgedOffset(rule, rule.Retention+clock.FailoverPausedTime-a.pausedTime))
	}
}

// hasStoredMessages reports whether a client can still read a message from the archive.
func (a *archive) hasStoredMessages() (found bool) {
	a.firstStoredSlot, found = a.state.FindStoredTopic(a.firstStoredSlot)
	return found
}

// maintainArchives expires the messages of a shard's archives, and releases those archives whose lifetime has ended.
func (b *Broker) maintainArchives(id int) {
	b.releaseArchives(wire.ShardID(id), func(a *archive) bool { return a.releaseAt != 0 && a.releaseAt <= b.clock.Now })
	for _, archived := range b.archives[id] {
		archived.updateAge()
		archived.expireMessages()
		archived.requestErasure()
		archived.requestSummaries()
	}
	if s := b.shards[id]; b.isTimeFrozen() || (s != nil && s.state.IsInheriting()) {
		return
	}
	// A cluster that starts from its files can wait for a broker for longer than any lifetime.
	isAwaited := func(a *archive) bool {
		record := &b.memory.absent.records[id]
		// So can an inheritance, for another survivor.
		isSource := record.Inherits && !record.HasInherited && slices.Contains(record.Survivors, b.self)
		return isSource || (a.group == nil && (a.isAgeUnknown || !record.HasInherited))
	}
	for len(b.archives[id]) > 0 && b.archives[id][0].expiresAt <= b.clock.Now && !isAwaited(b.archives[id][0]) {
		b.archives[id][0].state.Release()
		b.archives[id] = slices.Delete(b.archives[id], 0, 1)
	}
}

// releaseInheritedState frees the archives' part of what this replica has inherited, which the broker would otherwise hold twice.
// It returns false while the replica still inherits.
func (s *shard) releaseInheritedState() (isDone bool) {
	if s.broker.shards[s.id] != s {
		return true
	}
	if s.state.IsInheriting() {
		return false
	}
	for _, archived := range s.broker.archives[s.id] {
		archived.releaseInheritance()
	}
	return true
}

func (a *archive) releaseInheritance() {
	a.commitIndex = 0
	a.state.ReleaseInheritance()
}

// findState returns the current or archived state of a shard's generation, or nil.
func (b *Broker) findState(id wire.ShardID, generation wire.Generation) *topic.Shard {
	if s := b.findShard(id, generation); s != nil {
		return &s.state
	}
	for _, archived := range b.archives[id] {
		if archived.generation == generation {
			return &archived.state
		}
	}
	return nil
}

// hasAllArchives reports whether no other broker can have a message of the shard's earlier generations that this one
// lacks. A reader then need not wait for the others, which may be unreachable.
func (b *Broker) hasAllArchives(id wire.ShardID) bool {
	return b.shards[id] != nil && b.shards[id].state.IsCoveredBy(func(generation wire.Generation) bool {
		return b.findStoppedArchive(id, generation).isComplete()
	})
}

// listLaterArchives returns a shard's archives of the generations after generation, oldest first.
func (b *Broker) listLaterArchives(id wire.ShardID, generation wire.Generation) []*archive {
	archives := b.archives[id]
	for len(archives) > 0 && archives[0].generation <= generation {
		archives = archives[1:]
	}
	return archives
}

// listEndedReplicas returns a shard's archives, oldest first, and a fenced replica that the next table may archive.
func (b *Broker) listEndedReplicas(id wire.ShardID) []*archive {
	if int(id) >= len(b.shards) {
		return nil
	}
	if s := b.shards[id]; s != nil && s.group.GetRecord().Fenced {
		return append(slices.Clip(b.archives[id]), s.buildArchive())
	}
	return b.archives[id]
}

// DescribeRecreation returns the generation of this broker's replica of a shard if earlier ones had survivors, and otherwise 0.
// holderNames are the survivors that have not been restarted, for as long as they can have archives.
func (b *Broker) DescribeRecreation(id wire.ShardID) (generation wire.Generation, holderNames []string) {
	s := b.shards[id]
	if s == nil {
		return 0, nil
	}
	if len(s.group.GetRecord().ListArchiveHolders()) == 0 {
		return 0, nil
	}
	if s.getArchiveClock() < b.getMaxArchiveLifetime() {
		for _, holder := range s.listArchiveHolders() {
			holderNames = append(holderNames, holder.Name)
		}
	}
	return s.generation, holderNames
}

// listArchiveHolders returns the current processes that may have messages of earlier generations.
func (s *shard) listArchiveHolders() (holders []wire.NodeInfo) {
	brokers := s.broker.links.GetDirectory().Brokers
	record := s.group.GetRecord()
	for _, id := range record.ListArchiveHolders() {
		if slices.Contains(record.StateOnlySurvivors, id) {
			continue
		}
		if index := slices.IndexFunc(brokers, func(broker wire.NodeInfo) bool { return broker.ID == id }); index >= 0 {
			holders = append(holders, brokers[index])
		}
	}
	return holders
}

// hasArchives reports whether a survivor of an earlier generation may still store messages within the window.
func (s *shard) hasArchives() bool {
	return len(s.listArchiveHolders()) > 0 && s.getArchiveClock() < s.broker.cluster.Retention
}

// CountShardsWithSilentSurvivor returns the number of led shards with a survivor that may store messages and has no
// link to this broker.
func (b *Broker) CountShardsWithSilentSurvivor() (shardCount int) {
	isSilent := func(holder wire.NodeInfo) bool {
		peer := b.links.GetPeer(holder.ID)
		return holder.ID != b.self && peer == nil
	}
	for _, s := range b.shards {
		if s != nil && s.group.IsLeader() && s.hasArchives() && slices.ContainsFunc(s.listArchiveHolders(), isSilent) {
			shardCount++
		}
	}
	return shardCount
}

// buildArchiveReports returns assignment.Report.Archives.
func (b *Broker) buildArchiveReports() (reports []assignment.ArchiveReport) {
	for id := range b.archives {
		for _, archived := range b.listEndedReplicas(wire.ShardID(id)) {
			if state := &archived.state; archived.hasStoredMessages() {
				reports = append(reports, assignment.ArchiveReport{
					Shard: archived.id, Generation: archived.generation, EndOffset: state.GetEndOffset(),
					IsIncomplete: state.CountMissingBytes() > 0 || state.HasLostMessages(),
				})
			}
		}
	}
	return reports
}

// PurgeArchives removes the matches of pattern from what this broker has of a shard's generations before generation. That
// one must have applied the purge, which proves that it no longer inherits from them.
func (b *Broker) PurgeArchives(id wire.ShardID, generation wire.Generation, pattern []byte) (purgedBytes int64) {
	b.endTransfers(func(t *stateTransfer) bool { return t.heir.id == id })
	for _, archived := range b.listEndedReplicas(id) {
		if archived.generation < generation {
			purgedBytes += archived.state.PurgeArchive(pattern)
			archived.requestErasure()
			end := wire.ShardCursor{Generation: generation}
			b.announcePurge(&wire.Purged{Shard: id, End: end, Filter: pattern}, b.gateways...)
		}
	}
	return purgedBytes
}

// ListArchivedShards returns the shards of which this broker has an archive.
func (b *Broker) ListArchivedShards() (ids []wire.ShardID) {
	for id, archives := range b.archives {
		if len(archives) > 0 {
			ids = append(ids, wire.ShardID(id))
		}
	}
	return ids
}

// VisitArchiveUsage is VisitUsage for the archives of ListCountedArchives.
func (b *Broker) VisitArchiveUsage(id wire.ShardID, visit func(sample topic.UsageSample)) {
	for _, generation := range b.ListCountedArchives(id) {
		b.findState(id, generation).VisitMemoryUsage(visit)
	}
}

// FindArchive returns an archive and this broker's current replica of its shard, or neither if one is absent.
func (b *Broker) FindArchive(id wire.ShardID, generation wire.Generation) (archived, current *topic.Shard) {
	if archived = b.findState(id, generation); archived == nil || b.shards[id] == nil {
		return nil, nil
	}
	return archived, &b.shards[id].state
}

// ListCountedArchives returns the generations of a shard whose most complete reachable survivor this broker is, so that the
// brokers together count one replica.
func (b *Broker) ListCountedArchives(id wire.ShardID) (generations []wire.Generation) {
	for _, archived := range b.archives[id] {
		if archived.isCounted() {
			generations = append(generations, archived.generation)
		}
	}
	return generations
}

// DescribeArchivedTopic is topic.Shard.Describe for the archives of ListCountedArchives.
func (b *Broker) DescribeArchivedTopic(name []byte, maxMessageCount int) (descriptions []topic.Description) {
	id := b.cluster.FindShard(name)
	for _, generation := range b.ListCountedArchives(id) {
		descriptions = append(descriptions, b.findState(id, generation).Describe(name, maxMessageCount))
	}
	return descriptions
}

// CountArchivesWithoutReplica counts the shards with messages in ListCountedArchives for which FindArchive has no cursors.
func (b *Broker) CountArchivesWithoutReplica() (shardCount int) {
	for _, id := range b.ListArchivedShards() {
		hasMessages := func(archived *archive) bool { return archived.isCounted() && archived.hasStoredMessages() }
		if b.shards[id] == nil && slices.ContainsFunc(b.archives[id], hasMessages) {
			shardCount++
		}
	}
	return shardCount
}
