package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Each shard is visited once per sweepPeriod. A step starts with the work for the whole broker.
	sweepStepInterval = 50 * time.Millisecond
	sweepPeriod       = 500 * time.Millisecond
	// maxMergedStepCount steps become one if the links' tick, which wakes an idle broker, is that much longer.
	maxMergedStepCount = 2
	// maxVacantShardsPerPoll shards without a replica cost about as much as one with.
	maxVacantShardsPerPoll = 64
)

// sweep visits the shards in turn for the work that needs no timer of its own.
type sweep struct {
	refreshInterval time.Duration
	nextShard       int
	nextStepAt      time.Duration
	// dueShardCount is the number of shards that the current step has yet to visit. It last did so at continuedAt.
	dueShardCount int
	continuedAt   time.Duration
	// retentionPolicy is the catalog's.
	retentionPolicy wire.RetentionPolicy
	// ruleKnownSince has the local time at which this broker learned of each rule in retentionPolicy.
	ruleKnownSince map[wire.RetentionRule]time.Duration
	// policyBytes is the size of the retention policies that the current step has proposed.
	policyBytes int
	bans        banList
}

// continueSweep does a small part of the current step, and returns the time at which it has more work. The next step
// needs no wake-up: the link's ticks already run Poll often enough.
func (b *Broker) continueSweep() time.Duration {
	if b.clock.Now >= b.sweep.nextStepAt {
		b.startSweepStep()
	}
	hasQueuesLeft, hasAbsentBrokersLeft := b.continueBacklogScan(), b.continueAbsentCredits()
	if b.maintainDueShards(); b.sweep.dueShardCount > 0 || hasQueuesLeft || hasAbsentBrokersLeft {
		return b.clock.Now
	}
	return stream.Never
}

func (b *Broker) startSweepStep() {
	w, now := &b.sweep, b.clock.Now
	const stepsPerPeriod = int(sweepPeriod / sweepStepInterval)
	stepCount := min(1+int((now-w.nextStepAt)/sweepStepInterval), maxMergedStepCount)
	if w.dueShardCount == 0 {
		w.continuedAt = now
	}
	w.dueShardCount = min(w.dueShardCount+stepCount*((len(b.shards)+stepsPerPeriod-1)/stepsPerPeriod), len(b.shards))
	w.nextStepAt, w.policyBytes = now.Truncate(sweepStepInterval)+sweepStepInterval, 0
	b.startBacklogScan()
	b.startAbsentCredits()
	b.announceWideFilterLimit()
	b.memory.snapshotBytes = b.groups.CountOutgoingSnapshotBytes()
	b.pool.TrimFreeChunks(b.config.MemoryLimitBytes / spareDivisor)
}

// maintainDueShards visits one replica. After a long iteration it also visits that time's share of the shards, so that
// a busy loop keeps the sweep's period.
func (b *Broker) maintainDueShards() {
	w := &b.sweep
	if w.dueShardCount == 0 {
		return
	}
	elapsed := min(b.clock.Now-w.continuedAt, sweepStepInterval)
	w.continuedAt = b.clock.Now
	minShardCount := 1 + int(elapsed*time.Duration(len(b.shards))/sweepPeriod)
	hasVisitedReplica := false
	for count := 0; w.dueShardCount > 0; count++ {
		if count >= minShardCount && (hasVisitedReplica || count >= maxVacantShardsPerPoll) {
			return
		}
		if w.nextShard == 0 && b.isCreditStale {
			b.announceGatewayCount()
		}
		b.maintainArchives(w.nextShard)
		if s := b.shards[w.nextShard]; s != nil {
			s.maintain()
			hasVisitedReplica = true
		}
		b.maintainFiles(wire.ShardID(w.nextShard))
		b.accountStartBytes(wire.ShardID(w.nextShard))
		w.nextShard, w.dueShardCount = (w.nextShard+1)%len(b.shards), w.dueShardCount-1
	}
}

func (s *shard) maintain() {
	b := s.broker
	s.accountMemory(s.state.CountMemoryBytes()-s.state.CountChargedTableBytes(), int64(s.group.TrimLog()))
	s.expireLocalProposers()
	s.requestErasure()
	s.maintainCopies()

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
	s.startArchives()
	s.maintainExpiryDelay()
	s.calibrateLogTime()
	s.maintainFeeds()
	s.updateTopicQuota()
	s.proposeRetentionPolicy()
	s.proposeOverdueExpiry()
	s.evictAbandonedGroups()
	s.announceIdleGroups()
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
	remaining := (len(s.feedTags) + visitCount - 1) / visitCount
	s.prefetchSweptFeeds(remaining)
	for ; remaining > 0 && len(s.feedTags) > 0; remaining-- {
		// Downwards, because a removal fills its slot with the last tag, which is then already visited.
		s.sweepIndex--
		if s.sweepIndex < 0 || s.sweepIndex >= len(s.feedTags) {
			s.sweepIndex = len(s.feedTags) - 1
		}
		tag := s.feedTags[s.sweepIndex]
		if s.removeFeeds(tag, func(f feed) bool { return f.peer.IsClosed() }) {
			continue
		}
		if name, info := s.state.LookupSlot(int(b.feeds.get(tag).slot)); s.isTouchDue(info) {
			s.proposeTouch(name, nil)
		}
	}
}
