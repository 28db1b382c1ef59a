package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// The sessions of one shard are examined at the same times, and those that need a save share one log entry.

const (
	// saveTimeGranularity lets the shards share wake-ups.
	saveTimeGranularity = 20 * time.Millisecond
	// savesPerFollowUp is the number of save intervals after which a record with transient state is written again.
	savesPerFollowUp = 5
)

// recordProposer is Server.proposeRecord or Server.proposeInBatch.
type recordProposer func(shard wire.ShardID, command wire.RecordCommand, done func(answer result))

func (s *Server) getSaveInterval() time.Duration {
	return min(max(s.gateway.Cluster.Retention/20, minSaveInterval), maxSaveInterval)
}

func (s *Server) getFollowUpDelay() time.Duration { return savesPerFollowUp * s.getSaveInterval() }

// findPeriodEnd returns the end of the period of shard that includes now. The shards' periods are staggered.
func (s *Server) findPeriodEnd(shard wire.ShardID, period, now time.Duration) time.Duration {
	offset := (period / time.Duration(s.gateway.Cluster.ShardCount) * time.Duration(shard)).Truncate(saveTimeGranularity)
	return (now + offset).Truncate(period) + period - offset
}

// savePeriodically runs at the end of each save interval.
func (s *session) savePeriodically() {
	s.capacity.firstLevel = growthOptional
	switch {
	case !s.needsPeriodicSave():
	case s.isWriting || s.hold == nil:
		s.saveLazily()
	default:
		s.isWriting, s.waiters = true, append(s.waiters, func(bool) {})
		s.write(s.client.server.proposeInBatch)
	}
}

func (s *session) needsPeriodicSave() bool {
	server := s.client.server
	hasState := s.getStateLifetime() > 0
	if hasState && s.changeCount > 0 {
		return true
	}
	if s.hold == nil {
		return true
	}
	// An inherited record may lack its last writes, and a resume would end its session.
	isInherited := s.version.GetGeneration() != server.gateway.Routes.GetRoute(s.shard).Generation
	// A watermark does not count as a change, because the filter's pin keeps an older cursor valid. A pin that has
	// lapsed would not, so the cursor is saved as often as the pin is.
	refreshAt := server.findPeriodEnd(s.shard, windowsPerPinRenewal*server.gateway.Cluster.Retention, s.writtenAt)
	return !s.hold.isStored() || isInherited || server.clock.Now >= s.followUpAt ||
		(hasState && server.clock.Now >= refreshAt)
}

// hasTransientState reports whether the record needs a further save even if no cursor changes: to free the space of
// its deliveries and its retained scans, or to drop or extend its receipts (renewRememberedTopics).
func (r *sessionRecord) hasTransientState() bool {
	isScanning := func(saved *subscription) bool { return saved.lacksRetained }
	return len(r.packetIDs)+len(r.receipts)+len(r.pendingEntries) > 0 || r.hasProvisionalCursor() ||
		slices.ContainsFunc(r.subscriptions, isScanning)
}
