package broker

import (
	"iter"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

// The archives that a stop has ended belong to the shard's replica, so a repair, a rebalance and a drain move them
// (journal/stopped-archives.md). The restart history names their generations. For each one, a member is in one state:
//
//	State      The member                                              Its report
//	absent     asks the sources in turn for the archive's snapshot     has missing bytes
//	partial    has the snapshot, and loads or backfills the messages   has missing bytes
//	lost       has heard from every source that it lacks the rest      has lost messages
//	complete   serves every message, and needs no other holder         has missing bytes until the copy is saved
//
// The sources are the holders and the other members, unless they are down. A further source ends the state "lost".
//
// Invariants:
//
//   - All stopped archives of a generation have the same bytes, apart from those that they have erased. A source sends
//     its removals before a range, so no archive takes erased bytes for a message.
//   - An archive has each recorded purge of its broker's table. The source of a snapshot has the member's table, and a
//     later purge restarts the transfer.

const (
	// After copyStallTimeout without progress, a copy with an unreachable source counts as lost for a history.
	copyStallTimeout = 2 * time.Second
	// releaseDelay lets the readers finish that have asked the members before those were complete.
	releaseDelay = 5 * time.Second
)

// archiveCopies is the broker's part of the copies.
type archiveCopies struct {
	// upBrokers are those in the table that are not down.
	upBrokers map[wire.NodeID]bool
	// transfers are the running transfers of snapshots, and waiting the copies that need one.
	transfers     []*stateTransfer
	waiting       []*archiveCopy
	lastRequestID uint64
}

// archiveCopy is a generation that is not complete on a member.
type archiveCopy struct {
	heir       *shard
	generation wire.Generation
	// sources is sorted.
	sources []wire.NodeID
	// The sources that were asked for the snapshot: those that have none, and those that cannot tell yet.
	lacking, deferred []wire.NodeID
	// needsSnapshot is set while the copy is waiting or has a transfer.
	needsSnapshot bool
	// isSnapshotLost is set if no source had one in the last round.
	isSnapshotLost bool
	// removalCounts has the last wire.ArchiveRemovals.RemovalCount of each source.
	removalCounts map[wire.NodeID]uint32
	// missingBytes has last changed at progressAt, or a part of the snapshot has arrived then.
	missingBytes int64
	progressAt   time.Duration
}

// iterateNeededArchives yields the generations whose archives this replica must have, with their ages.
func (s *shard) iterateNeededArchives() iter.Seq2[wire.Generation, time.Duration] {
	// With a single function, the compiler inlines the callers' loops, which would otherwise allocate in every sweep.
	return func(yield func(wire.Generation, time.Duration) bool) {
		if s.state.GetVersion() >= wire.Version7 && !s.state.IsInheriting() {
			s.state.IterateStoppedGenerations(s.group.GetLogTime())(yield)
		}
	}
}

// findStoppedArchive returns nil unless the broker has an archive with every acknowledged message of the generation,
// of which ranges may be missing.
func (b *Broker) findStoppedArchive(id wire.ShardID, generation wire.Generation) *archive {
	for _, a := range b.archives[id] {
		if a.generation == generation && a.state.IsStopped() && !a.comparison.isDiverged {
			return a
		}
	}
	return nil
}

// isComplete takes a result of findStoppedArchive.
func (a *archive) isComplete() bool {
	return a != nil && a.state.CountMissingBytes() == 0 && !a.state.HasLostMessages()
}

// findCopy returns nil unless the broker's replica of a shard lacks a part of the generation.
func (b *Broker) findCopy(id wire.ShardID, generation wire.Generation) *archiveCopy {
	if s := b.shards[id]; s != nil {
		for _, c := range s.copies {
			if c.generation == generation {
				return c
			}
		}
	}
	return nil
}

// maintainCopies starts, continues and ends the copies of a replica.
func (s *shard) maintainCopies() {
	b := s.broker
	if s.state.GetVersion() < wire.Version7 && s.group.HasState() && !s.state.IsInheriting() {
		s.hasUnplannedCopies = true
	}
	var copies []*archiveCopy
	for generation := range s.iterateNeededArchives() {
		if b.findStoppedArchive(s.id, generation).isComplete() {
			continue
		}
		c := b.findCopy(s.id, generation)
		if c == nil {
			c = &archiveCopy{heir: s, generation: generation, progressAt: b.clock.Now}
		}
		copies = append(copies, c)
	}
	s.copies = copies
	for _, c := range copies {
		c.advance()
	}
}

func (c *archiveCopy) isObsolete() bool {
	b := c.heir.broker
	return b.findCopy(c.heir.id, c.generation) != c || b.isShuttingDown
}

func (c *archiveCopy) advance() {
	b := c.heir.broker
	a := b.findStoppedArchive(c.heir.id, c.generation)
	if sources := c.listSources(); c.removalCounts == nil || !slices.Equal(sources, c.sources) {
		isNew := func(node wire.NodeID) bool { return !slices.Contains(c.sources, node) }
		if a != nil && slices.ContainsFunc(sources, isNew) {
			a.state.RetryAbandonedRanges()
		}
		// A source that lacked the archive may have copied it from one that has since left.
		c.sources, c.lacking, c.removalCounts = sources, nil, map[wire.NodeID]uint32{}
	}
	switch {
	case a != nil:
		if missingBytes := a.state.CountMissingBytes(); missingBytes != c.missingBytes {
			c.missingBytes, c.progressAt = missingBytes, b.clock.Now
		}
		b.requestBackfill(a.shard)
	case !c.needsSnapshot && b.findPending(c.heir.id, c.generation) == nil:
		c.needsSnapshot, c.deferred = true, nil
		b.copies.waiting = append(b.copies.waiting, c)
	}
}

func (c *archiveCopy) listSources() []wire.NodeID {
	b := c.heir.broker
	return slices.DeleteFunc(listHoldersAndMembers(c.heir.group.GetRecord()), func(node wire.NodeID) bool {
		return node == b.self || (!b.copies.upBrokers[node] && b.links.GetPeer(node) == nil)
	})
}

// listHoldersAndMembers returns the sorted brokers that may have an archive of the shard.
func listHoldersAndMembers(record *assignment.Shard) []wire.NodeID {
	nodes := record.ListArchiveHolders()
	for _, member := range record.Members {
		nodes = append(nodes, member.Node)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (c *archiveCopies) setUpBrokers(table *assignment.Table) {
	c.upBrokers = make(map[wire.NodeID]bool, len(table.Directory.Brokers))
	for _, broker := range table.Directory.Brokers {
		c.upBrokers[broker.ID] = true
	}
	for _, node := range table.DownBrokers {
		delete(c.upBrokers, node)
	}
}

func (c *archiveCopy) isLost() bool {
	if a := c.heir.broker.findStoppedArchive(c.heir.id, c.generation); a != nil {
		return a.state.HasLostMessages()
	}
	return c.isSnapshotLost
}

// isStalled reports whether the rest may be only on a source that readers stop waiting for.
func (c *archiveCopy) isStalled() bool {
	b := c.heir.broker
	isUnlinked := func(node wire.NodeID) bool { return b.links.GetPeer(node) == nil }
	return b.clock.Now-c.progressAt >= copyStallTimeout && slices.ContainsFunc(c.sources, isUnlinked)
}

// awaitsArchiveSnapshot reports whether the replica lacks a needed archive, and can expect its snapshot soon.
func (s *shard) awaitsArchiveSnapshot() bool {
	b := s.broker
	for generation := range s.iterateNeededArchives() {
		if b.findStoppedArchive(s.id, generation) != nil {
			continue
		}
		// There is no copy until the first sweep after the inheritance.
		if c := b.findCopy(s.id, generation); c == nil || (!c.isLost() && !c.isStalled() && c.hasMemory()) {
			return true
		}
	}
	return false
}

// limitHistoryWindow moves the start of a history's window past the generations whose messages may be lost, and past
// what purges and rules have removed of topicName from the archives. It clears bounds.Start if an archive may have
// older messages. It returns false while the window depends on files that this broker still reads.
func (s *shard) limitHistoryWindow(bounds *wire.HistoryBounds, topicName []byte) (isKnown bool) {
	b := s.broker
	for _, archived := range b.archives[s.id] {
		bounds.Start = wire.Position{}
		removedAt := b.clock.UnixMicro - archived.state.FindRemovalAge(topicName).Microseconds()
		bounds.WindowStartUnixMicro = max(bounds.WindowStartUnixMicro, removedAt)
	}
	for generation, age := range s.iterateNeededArchives() {
		a, c := b.findStoppedArchive(s.id, generation), b.findCopy(s.id, generation)
		switch {
		case a.isComplete():
			continue
		case c != nil && (c.isLost() || c.isStalled()):
		case a != nil && a.state.Read(topicName, wire.Position{}, 1, false, nil).Status != topic.ReadMissing:
			continue // A loss after the topic's oldest message causes a gap notice.
		case a != nil && a.isLoading():
			return false
		}
		bounds.WindowStartUnixMicro = max(bounds.WindowStartUnixMicro, b.clock.UnixMicro-age.Microseconds())
	}
	return true
}

// reportArchives adds the needed archives to the replica's report.
func (s *shard) reportArchives(report *assignment.ReplicaReport) {
	b := s.broker
	for generation := range s.iterateNeededArchives() {
		a, c := b.findStoppedArchive(s.id, generation), b.findCopy(s.id, generation)
		isLost := c != nil && c.isLost()
		report.HasLostMessages = report.HasLostMessages || isLost
		switch {
		case a != nil:
			report.MissingBytes += a.countUncopiedBytes()
			report.HasArchivedMessages = report.HasArchivedMessages || a.state.CountStreamBytes() > 0
		case !isLost:
			report.MissingBytes++ // Only the snapshot tells the size.
		}
	}
	report.HasAllArchives = s.state.GetVersion() >= wire.Version7 && b.hasAllArchives(s.id)
}

// scheduleRelease follows each table. The archives of a broker that the record no longer names are on the members.
func (b *Broker) scheduleRelease(id wire.ShardID, record *assignment.Shard) {
	for _, a := range b.archives[id] {
		if !record.HasMovedArchives || slices.Contains(listHoldersAndMembers(record), b.self) {
			a.releaseAt = 0
		} else if a.releaseAt == 0 {
			a.releaseAt = b.clock.Now + releaseDelay
		}
	}
}

// releaseUnpurged precedes the adoption of table. A purge waits for no broker that the record does not name, so this
// one may have missed all tables with its filter.
func (b *Broker) releaseUnpurged(table *assignment.Table) {
	for _, ended := range table.EndedPurges {
		if ended.Version > b.tableVersion {
			b.releaseArchives(ended.Shard, func(a *archive) bool { return a.generation < ended.Generation })
		}
	}
}

func (b *Broker) releaseArchives(id wire.ShardID, isReleased func(a *archive) bool) {
	b.archives[id] = slices.DeleteFunc(b.archives[id], func(a *archive) bool {
		if !isReleased(a) {
			return false
		}
		a.state.Release()
		// The record of the ages has the archive's filters, and may be the broker's last file.
		b.saver.nextAgesAt = min(b.saver.nextAgesAt, b.clock.Now+sweepPeriod)
		return true
	})
}
