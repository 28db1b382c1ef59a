package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Each shard is visited once per sweepPeriod, in steps small enough not to delay deliveries.
	sweepStepInterval = 50 * time.Millisecond
	sweepPeriod       = 500 * time.Millisecond
)

// sweep visits the shards in turn for the work that needs no timer of its own.
type sweep struct {
	refreshInterval time.Duration
	nextShard       int
	nextStepAt      time.Duration
	// retentionPolicy is the catalog's.
	retentionPolicy wire.RetentionPolicy
	// ruleKnownSince has the local time at which this broker learned of each rule in retentionPolicy.
	ruleKnownSince map[wire.RetentionRule]time.Duration
	// policyBytes is the size of the retention policies that the current step has proposed.
	policyBytes int
	bans        banList
	// name is scratch space.
	name []byte
}

// continueSweep asks for no wake-up: the link's ticks already run Poll often enough.
func (b *Broker) continueSweep() {
	w := &b.sweep
	if b.clock.Now < w.nextStepAt {
		return
	}
	w.nextStepAt = b.clock.Now.Truncate(sweepStepInterval) + sweepStepInterval
	w.policyBytes = 0
	b.updateBacklog()
	b.updateAbsentCredits()
	b.announceWideFilterLimit()
	b.memory.snapshotBytes = b.groups.CountOutgoingSnapshotBytes()
	b.pool.TrimFreeChunks(b.config.MemoryLimitBytes / spareDivisor)
	const stepCount = int(sweepPeriod / sweepStepInterval)
	for range (len(b.shards) + stepCount - 1) / stepCount {
		if w.nextShard == 0 && b.isCreditStale {
			b.announceCredit()
		}
		b.maintainArchives(w.nextShard)
		if s := b.shards[w.nextShard]; s != nil {
			s.maintain()
		}
		b.maintainFiles(wire.ShardID(w.nextShard))
		w.nextShard = (w.nextShard + 1) % len(b.shards)
	}
}

func (s *shard) maintain() {
	b := s.broker
	s.accountMemory(s.state.CountMemoryBytes()-s.state.CountChargedTableBytes(), int64(s.group.TrimLog()))
	s.expireLocalProposers()
	s.requestErasure()
	s.requestPurges()

	if s.group.GetLeader().ID == 0 {
		// The replica may have stopped being live.
		s.HandleGroupChange()
		return
	}
	// The end of a survivor or of its messages is no change of the group, and neither is a rebuild of the catalog.
	hasNewEpoch := max(s.route.CatalogEpoch, s.offer.CatalogEpoch) != b.getCatalogEpoch()
	if s.route.HasArchives() || s.offer.HasArchives() || hasNewEpoch || s.purges.isAnyRecorded {
		s.updateRoute()
		s.updateOffer()
	}
	s.failConfirmations(b.clock.Now - confirmationTimeout - 2*b.links.GetRoundTripMargin())
	if s.proposeStop(); s.state.IsStopped() {
		return
	}
	s.proposeUpgrade()
	s.calibrateLogTime()
	s.maintainFeeds()
	s.updateTopicQuota()
	s.proposeRetentionPolicy()
	s.proposeOverdueExpiry()
	s.evictAbandonedLeases()
	s.evictAbandonedGroups()
	s.cancelBannedWills()
	s.endLostHolds()
	s.proposeComparison()
	if s.group.IsLeader() && s.group.GetLogTime() >= s.state.GetNextDeadline() {
		s.proposeControl(0, wire.TickCommand)
	}
}

// maintainFeeds visits each topic with feeds four times per refresh interval. It removes the feeds of
// closed sessions, and keeps the other topics' records alive.
func (s *shard) maintainFeeds() {
	b := s.broker
	visitCount := max(int(b.sweep.refreshInterval/4/sweepPeriod), 1)
	for remaining := (len(s.feedTags) + visitCount - 1) / visitCount; remaining > 0 && len(s.feedTags) > 0; remaining-- {
		// Downwards, because a removal fills its slot with the last tag, which is then already visited.
		s.sweepIndex--
		if s.sweepIndex < 0 || s.sweepIndex >= len(s.feedTags) {
			s.sweepIndex = len(s.feedTags) - 1
		}
		tag := s.feedTags[s.sweepIndex]
		if s.removeFeeds(tag, func(f feed) bool { return f.peer.IsClosed() }) {
			continue
		}
		b.sweep.name = append(b.sweep.name[:0], b.feeds.getName(tag)...)
		if info, _ := s.state.Lookup(b.sweep.name); s.isTouchDue(info) {
			s.proposeTouch(b.sweep.name, nil)
		}
	}
}
