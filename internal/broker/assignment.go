package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// ApplyTable creates and destroys replicas to match the catalog. The broker retains table.
func (b *Broker) ApplyTable(table *assignment.Table) {
	// A member is created only once, because a later table never names one that an earlier one deleted.
	if table.Version <= b.tableVersion {
		return
	}
	b.setRetentionPolicy(table.RetentionPolicy)
	b.discardUnpurged(table)
	b.releaseUnpurged(table)
	b.copies.setUpBrokers(table)
	b.distributePurges(table)
	b.tableVersion = table.Version
	b.inheritances.lostBrokers = table.LostBrokers
	b.updateShutdown(table)
	b.memory.absent.records, b.memory.absent.placement = table.Shards, nil
	b.links.Finalize(table.FinalizedVersion)
	b.links.SetDirectory(table.Directory)
	for id := range min(len(table.Shards), len(b.shards)) {
		b.applyRecord(wire.ShardID(id), &table.Shards[id])
	}
	b.updateGroupPeers()
	b.links.SetDownBrokers(table.DownBrokers)
	b.load.setDownBrokers(table.DownBrokers)
	b.answerDeferredRequests()
}

func (b *Broker) updateGroupPeers() {
	peers := make(map[wire.NodeID]bool, len(b.groupPeers))
	for _, s := range b.shards {
		if s == nil {
			continue
		}
		for _, member := range s.group.GetRecord().Members {
			if member.Node != b.self {
				peers[member.Node] = true
				b.isCreditStale = b.isCreditStale || !b.groupPeers[member.Node]
			}
		}
	}
	b.groupPeers = peers
	b.links.SetWatchedBrokers(peers)
}

func (b *Broker) applyRecord(id wire.ShardID, record *assignment.Shard) {
	var member wire.Member
	if index := slices.IndexFunc(record.Members, func(m wire.Member) bool { return m.Node == b.self }); index >= 0 {
		member = record.Members[index]
	}
	s := b.shards[id]
	if s != nil && (s.generation != record.Generation || s.member != member.ID) {
		b.destroyShard(s)
		// The catalog keeps no purge for a former member, which may have missed its removal.
		// A pending state is better than a member that never got one.
		hasBestState := s.group.HasState() || b.findPending(id, s.generation) == nil
		if s.generation != record.Generation && slices.Contains(record.ListArchiveHolders(), b.self) && hasBestState {
			b.discardPending(b.findPending(id, s.generation))
			b.archiveShard(s, record, member.ID != 0)
		} else {
			s.state.Release()
		}
		s = nil
	}
	b.resolvePending(id, record)
	b.updateSurvivors(id, record)
	b.scheduleRelease(id, record)
	if member.ID == 0 {
		return
	}
	if s == nil {
		s = b.createShard(id, member, record)
	}
	wasFenced := s.group.GetRecord().Fenced
	if s.group.Update(record) {
		s.HandleGroupChange()
	}
	if record.Fenced && !wasFenced {
		s.group.VisitUnappliedCommands(s.state.NewUnprovenWrites().ApplyCommand)
	}
	if record.Fenced {
		s.applyMissedPurges()
	}
}

func (b *Broker) createShard(id wire.ShardID, member wire.Member, record *assignment.Shard) *shard {
	if existing := b.shards[id]; existing != nil {
		invariant.Panicf("shard %d: member %d is created beside member %d", id, member.ID, existing.member)
	}
	s := &shard{broker: b, id: id, generation: record.Generation, member: member.ID, leaderlessSince: b.clock.Now}
	s.state = *topic.New(topic.Config{
		Generation: record.Generation, Recreated: record.Recreated, Inherits: record.Inherits,
		Retention: b.cluster.Retention, Pool: b.pool, Ledger: &b.memory.ledger, Observer: s,
		StoppedGeneration: record.StoppedGeneration, MessageStorage: &b.appliedMessage,
	})
	s.group = b.groups.AddGroup(id, member, record, s)
	b.shards[id] = s
	b.statistics.ReplicaCount++
	if record.Inherits && len(b.archives[id]) > 0 {
		b.inheritances.heirs = append(b.inheritances.heirs, s)
	}
	s.HandleGroupChange()
	return s
}

// destroyShard leaves the release of the state to its caller.
func (b *Broker) destroyShard(s *shard) {
	b.groups.RemoveGroup(s.group)
	s.updateOffer()
	s.closeAllFeeds()
	s.failConfirmations(stream.Never)
	if len(s.feedTags)+len(s.awaited)+s.filterFeedCount > 0 {
		invariant.Panicf("shard %d is destroyed with %d topics with feeds, %d confirmations and %d filter feeds",
			s.id, len(s.feedTags), len(s.awaited), s.filterFeedCount)
	}
	b.shards[s.id] = nil
	b.statistics.ReplicaCount--
	s.accountMemory(0, 0)
	s.addPendingBytes(-s.pendingBytes)
}

// reportPartReplicaCount replicas take about 0.2 ms to describe.
const reportPartReplicaCount = 128

// BuildReport describes the broker's replicas for the catalog in one call.
func (b *Broker) BuildReport() (report assignment.Report) {
	for isComplete := false; !isComplete; {
		isComplete = b.ContinueReport(&report)
	}
	return report
}

// ContinueReport adds the next reportPartReplicaCount replicas to report, which starts as the zero value. The
// caller may run the broker between the parts, but must not apply a table.
func (b *Broker) ContinueReport(report *assignment.Report) (isComplete bool) {
	firstShard := 0
	if len(report.Replicas) == 0 {
		*report = b.beginReport()
	} else {
		firstShard = int(report.Replicas[len(report.Replicas)-1].Shard) + 1
	}
	replicaLimit := len(report.Replicas) + reportPartReplicaCount
	for _, s := range b.shards[firstShard:] {
		if s == nil {
			continue
		}
		if len(report.Replicas) == replicaLimit {
			return false
		}
		replica := s.group.BuildReport()
		replica.RetainedBytes, replica.MissingBytes = s.state.CountStreamBytes(), s.countUncopiedBytes()
		replica.IsDiverged, replica.IsInheriting = s.comparison.isDiverged, s.state.IsInheriting()
		replica.ArchiveDelaySeconds = s.getArchiveDelaySeconds()
		replica.HasLostMessages, replica.HasMissedStop = s.state.HasLostMessages(), s.state.HasMissedStop()
		s.reportArchives(&replica)
		report.Replicas, report.PurgedVersion = append(report.Replicas, replica), s.limitPurgedVersion(report.PurgedVersion)
		report.ReplicaBytes = append(report.ReplicaBytes, s.state.EstimateReplicaBytes())
	}
	return true
}

// beginReport returns a report without its replicas.
func (b *Broker) beginReport() assignment.Report {
	report := assignment.Report{
		Node: b.self, TableVersion: b.tableVersion, MemoryBytes: b.getMemoryBytes(), MemoryLimitBytes: b.config.MemoryLimitBytes,
		CompleteBytes: b.getCompleteBytes(), ReplicaBytes: make([]int64, 0, b.statistics.ReplicaCount),
		Replicas:         make([]assignment.ReplicaReport, 0, b.statistics.ReplicaCount),
		FinalizedVersion: b.links.GetFinalizedVersion(),
	}
	b.reportEarlierStates(&report)
	report.PurgedVersion, report.UnsavedPurgeVersion = b.tableVersion, b.findOldestUnsavedPurge()
	report.SavedShards = b.listSavedShards()
	report.UnlinkedBrokers = b.links.ListUnlinkedBrokers()
	report.IsNetworkCongested, report.HasFastLinks = b.links.IsCongested(), b.hasFastLinks()
	b.load.measure(b.clock, b.statistics.BackfilledBytes, b.backfill.isRunning())
	report.BusyPercent, report.ThroughputPercent = b.load.busyPercent, b.load.throughputPercent
	report.QueueingMargin, report.HasFullSources = b.links.GetQueueingMargin(), b.backfill.hasFullSources()
	report.HeardBrokers = b.listHeardBrokers(report.UnlinkedBrokers)
	report.Archives, report.ListsArchives = b.buildArchiveReports(), true
	return report
}
