package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// deadlineResetInterval leaves a sweep period and a proposal's transit time before the previous reset ends.
const deadlineResetInterval = topic.DeadlineResetDuration - 2*sweepPeriod

// deadlineReset schedules the commands of topic.Shard.BuildDeadlineReset, which keep replicas equal under a leader of the
// previous release.
type deadlineReset struct {
	nextAt time.Duration
	// isRequested is set if another replica may have installed a snapshot since the last reset.
	isRequested bool
}

// isOutdated reports whether the member is on a linked broker of the previous release.
func (b *Broker) isOutdated(member wire.Member) bool {
	peer := b.links.GetPeer(member.Node)
	return member.Node != b.self && peer != nil && peer.GetVersion() < wire.VersionDeterministicApply
}

// requestDeadlineReset acts for the members of the previous release, which propose no reset after their snapshots.
func (s *shard) requestDeadlineReset() {
	if slices.ContainsFunc(s.group.GetRecord().Members, s.broker.isOutdated) {
		s.deadlineReset = deadlineReset{isRequested: true}
		s.HandleGroupChange()
	}
}

// proposeDeadlineReset proposes a reset if one is due.
func (s *shard) proposeDeadlineReset() {
	b, leader := s.broker, s.group.GetLeader()
	if !s.state.HasHiddenDeadlines() {
		s.group.SetApplyGuard(nil)
	}
	if leader.ID == 0 || !s.isLive() || b.clock.Now < s.deadlineReset.nextAt {
		return
	}
	// A follower does not learn of the snapshots that an outdated leader sends to others.
	if s.deadlineReset.isRequested || s.state.HasHiddenDeadlines() || s.state.HasExpiringRecords() && b.isOutdated(leader) {
		s.deadlineReset = deadlineReset{nextAt: b.clock.Now + deadlineResetInterval}
		for _, command := range s.state.BuildDeadlineReset(s.member, b.confirmations.drawCookie(b.clock.Now), b.clock.UnixMicro) {
			s.proposeControl(0, command)
		}
	}
}
