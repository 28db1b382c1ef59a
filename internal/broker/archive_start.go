package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// An archive from a file does not age until it has its age from the leader (archive_age.go), which answers only once
// the shard's archive clock runs. A holder counts as reading until it has read the files of all its shards, since
// clients may return only once the whole cluster has settled. The leader asks the holders how far they are, and appends
// wire.CommandStartArchives as soon as one of these holds:
//
//   - A holder has every message of the stopped generation that precedes this one.
//   - Most holders that have messages have read their files, and the others have had lateLoadTimeout more.
//   - No holder is reading, and one has messages or none is stalled. An unreachable holder counts as stalled.
//   - There have been only stalled holders for a window. Their memory would otherwise never be freed.
//
// The question proves that the generation just stopped has not aged, so a holder serves that as soon as it has it.

const (
	// lateLoadTimeout is the wait for a slow holder of a lost generation, which may have its last seconds. Readers wait
	// as long for an unreachable one.
	lateLoadTimeout = time.Minute
	// pausedAgeLifetime spans several of the leader's questions, which each sweep repeats.
	pausedAgeLifetime = 4 * sweepPeriod
	// archiveDelayStep is the resolution of assignment.ReplicaReport.ArchiveDelaySeconds.
	archiveDelayStep = 20 * time.Second
)

// archiveStart is a leader's progress toward wire.CommandStartArchives in one term.
type archiveStart struct {
	term uint64
	// loads has each holder's last answer.
	loads         map[wire.NodeID]wire.LoadState
	nextRequestAt time.Duration
	// progressAt is the time of the first question, or of the last answer wire.LoadRunning.
	progressAt time.Duration
	// majorityAt is the time at which most holders had read their files, or 0.
	majorityAt time.Duration
	isProposed bool
}

// getArchiveClock returns the time by which the earlier generations have aged in this one.
func (s *shard) getArchiveClock() time.Duration { return s.state.GetArchiveClock(s.group.GetLogTime()) }

// getArchiveDelaySeconds returns assignment.ReplicaReport.ArchiveDelaySeconds.
func (s *shard) getArchiveDelaySeconds() int64 {
	return int64((s.group.GetLogTime() - s.getArchiveClock()).Truncate(archiveDelayStep) / time.Second)
}

// startArchives appends the entry if it is due, and otherwise asks the holders. s may be nil.
func (s *shard) startArchives() {
	if s == nil || !s.state.AwaitsArchiveStart() || s.state.IsInheriting() || s.state.IsStopped() {
		return
	}
	b, start := s.broker, &s.archiveStart
	if term := s.group.GetTerm(); start.term != term {
		*start = archiveStart{term: term, loads: map[wire.NodeID]wire.LoadState{}, progressAt: b.clock.Now}
	}
	switch {
	case !s.group.IsLeader() || start.isProposed:
	case s.areArchivesReadable():
		command := []byte{byte(wire.CommandStartArchives)}
		start.isProposed = s.propose(b.self, 0, command, true) == wire.StatusAcknowledged
	case b.clock.Now >= start.nextRequestAt:
		start.nextRequestAt = b.clock.Now + ageRequestInterval
		for _, holder := range s.listArchiveHolders() {
			if peer := b.links.GetPeer(holder.ID); peer != nil {
				peer.Send(&wire.ArchiveLoad{Shard: s.id, Generation: s.generation})
			}
		}
	}
}

// areArchivesReadable applies the rules at the top of this file.
func (s *shard) areArchivesReadable() bool {
	runningCount, stalledCount, endedCount := 0, 0, 0
	for _, holder := range s.listArchiveHolders() {
		load := s.archiveStart.loads[holder.ID]
		switch {
		case s.broker.links.GetPeer(holder.ID) == nil || load == wire.LoadStalled:
			stalledCount++
		case load == wire.LoadComplete:
			return true
		case load == wire.LoadEnded:
			endedCount++
		case load != wire.LoadEmpty:
			runningCount++
		}
	}
	start, now := &s.archiveStart, s.broker.clock.Now
	if start.majorityAt == 0 && endedCount > runningCount+stalledCount {
		start.majorityAt = now
	}
	if runningCount > 0 {
		return start.majorityAt != 0 && now >= start.majorityAt+lateLoadTimeout
	}
	isOverdue := now >= start.progressAt+s.broker.getMaxArchiveLifetime()
	return endedCount > 0 || stalledCount == 0 || isOverdue
}

func (b *Broker) handleArchiveLoad(peer link.Session, body []byte) error {
	var frame wire.ArchiveLoad
	if err := frame.Decode(body); err != nil || int(frame.Shard) >= len(b.shards) {
		return err
	}
	if frame.State == wire.LoadRequested {
		if a := b.findPrecedingArchive(frame.Shard, frame.Generation); a != nil {
			a.pausedUntil = b.clock.Now + pausedAgeLifetime
		}
		for _, a := range b.archives[frame.Shard] {
			a.wasAwaited = true
		}
		frame.State = b.describeLoad(frame.Shard, frame.Generation)
		peer.Send(&frame)
	} else if s := b.findShard(frame.Shard, frame.Generation); s != nil && s.archiveStart.loads != nil {
		if s.archiveStart.loads[peer.GetInfo().ID] = frame.State; frame.State == wire.LoadRunning {
			s.archiveStart.progressAt = b.clock.Now
		}
		s.startArchives()
	}
	return nil
}

// findPrecedingArchive returns the archive of the generation whose stop generation follows, or nil.
func (b *Broker) findPrecedingArchive(id wire.ShardID, generation wire.Generation) *archive {
	if records := b.memory.absent.records; int(id) < len(records) && records[id].Generation == generation {
		return b.findStoppedArchive(id, records[id].StoppedGeneration)
	}
	return nil
}

// describeLoad returns the state of the broker's archives from before generation.
func (b *Broker) describeLoad(id wire.ShardID, generation wire.Generation) wire.LoadState {
	if slices.ContainsFunc(b.loading.pending[id], func(a *archive) bool { return a.generation < generation }) {
		return wire.LoadRunning // The table that makes it an archive is on its way.
	}
	load, isComplete := wire.LoadEmpty, b.findPrecedingArchive(id, generation) != nil
	for _, a := range b.archives[id] {
		switch {
		case a.generation >= generation || a.state.CountStreamBytes() == 0:
		case a.loadedKey.Member == 0 && a.isBackfillTarget() && !a.isComplete():
			return wire.LoadEmpty // It is a copy, whose sources answer for themselves.
		case a.isLoading() && b.saver.store.IsLoadStalled():
			return wire.LoadStalled
		case a.loadedKey.Member != 0 && b.saver.store.IsLoading() && !b.saver.store.IsLoadStalled():
			return wire.LoadRunning
		default:
			load, isComplete = wire.LoadEnded, isComplete && a.state.IsStopped() && a.state.CountMissingBytes() == 0
		}
	}
	if load == wire.LoadEnded && isComplete {
		return wire.LoadComplete
	}
	return load
}

// delaysReaders reports whether a reader must wait for this archive, instead of concluding from the other holders.
func (a *archive) delaysReaders() bool {
	b := a.broker
	if a.awaitsAge() {
		// The age decides only which messages have expired, and an unreachable holder can withhold it for a window.
		if a.state.CountStreamBytes() == 0 {
			return false
		}
		// Only an archive that knows its age applies a new rule.
		hasOldRules := a.state.GetRetentionVersion() < b.sweep.retentionPolicy.Version
		return b.clock.Now >= a.pausedUntil || a.isLoading() || hasOldRules
	}
	// A member with a complete stopped archive answers alone, and a stalled one copies the rest from it.
	if !a.isLoading() || a.state.IsStopped() {
		return a.isLoading()
	}
	// The messages age by now, so readers do not repeat a wait that the leader or the catalog has ended.
	if a.wasAwaited || slices.Contains(b.memory.absent.records[a.id].StateOnlySurvivors, b.self) {
		return false
	}
	return !b.saver.store.IsLoadStalled() && b.clock.Now < a.ageKnownAt+lateLoadTimeout
}
