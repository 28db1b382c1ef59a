package broker

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// Only a gateway can make a failed message a dead letter, and that of the group's last member may be gone. So the
// leader of the home keeps naming such a group to one gateway, until all its failed messages must have expired. That
// follows from the replicated state alone, and so outlasts any restart.

const (
	// minGroupIdleTime is the shortest timeout of a member. The gateway's check awaits a longer one.
	minGroupIdleTime = wire.GroupWorkerLiveness
	// idleGroupInterval is the time between two announcements of a group. In its first interval, each sweep announces
	// it, since the margin of a short retention has no time for that wait.
	idleGroupInterval = 2 * time.Second
)

func (s *shard) announceIdleGroups() {
	b, groups := s.broker, s.state.GetGroups()
	if groups.CountGroups() == 0 || !s.group.IsLeader() ||
		s.state.IsInheriting() || s.state.GetVersion() < wire.Version7 {
		return
	}
	isDue := b.clock.Now >= s.idleGroupsDueAt
	if isDue {
		s.idleGroupsDueAt = b.clock.Now + idleGroupInterval
	}
	for index := range groups.CountGroups() {
		info := groups.DescribeGroup(index)
		idleTime := s.group.GetLogTime() - info.UsedAt
		isEarly := idleTime < minGroupIdleTime || (!isDue && idleTime >= minGroupIdleTime+idleGroupInterval)
		if isEarly || s.getArchiveClock()-info.UsedAt > s.getCursorLifetime() {
			continue
		}
		if unixMicro, found := findOldestFailure(groups, info.ID); found {
			b.sendToGroupGateway(info.ID, &wire.IdleGroup{
				Name: info.Name, Filter: info.Filter, Principal: info.Principal, UsedAt: info.UsedAt,
				FailedUnixMicro: unixMicro,
			})
		}
	}
}

func findOldestFailure(groups *coordinator.Store, id string) (oldestUnixMicro int64, found bool) {
	for _, progress := range groups.ListProgress(id) {
		for topic := range progress.Topics.All {
			unixMicro, hasFailed := topic.FindFailedTimestamp()
			if hasFailed && (!found || unixMicro < oldestUnixMicro) {
				oldestUnixMicro, found = unixMicro, true
			}
		}
	}
	return oldestUnixMicro, found
}

// sendToGroupGateway selects the same gateway for a group as long as that is linked, and on each leader.
func (b *Broker) sendToGroupGateway(id string, frame *wire.IdleGroup) {
	var selected link.Session
	hash, highestScore := xxhash.Sum64String(id), uint64(0)
	for _, peer := range b.gateways {
		score := rendezvous.ComputeScore(hash, uint64(peer.GetInfo().ID))
		if score >= highestScore && peer.GetVersion() >= wire.Version7 && peer.GetInfo().Roles.Has(wire.RoleEgress) {
			selected, highestScore = peer, score
		}
	}
	if selected != nil {
		selected.Send(frame)
	}
}
