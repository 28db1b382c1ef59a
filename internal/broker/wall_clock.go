package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxWallClockDrift is the error of a will's times up to which the leader does not correct its shard's clocks.
const maxWallClockDrift = 100 * time.Millisecond

// clockStart has the wall clock and the cluster time that correspond to a log time of 0.
type clockStart struct {
	unixMicro   int64
	clusterTime clustertime.Time
}

func (c clockStart) differsFrom(other clockStart) bool {
	wallDrift := time.Duration(c.unixMicro-other.unixMicro) * time.Microsecond
	clusterDrift := c.clusterTime.Elapsed - other.clusterTime.Elapsed
	return c.clusterTime.Epoch != other.clusterTime.Epoch || max(wallDrift.Abs(), clusterDrift.Abs()) > maxWallClockDrift
}

func (s *shard) getClockStart() clockStart {
	clock, logTime := s.broker.clock, s.group.GetLogTime()
	return clockStart{
		unixMicro: clock.UnixMicro - logTime.Microseconds(), clusterTime: clock.GetClusterTime().Add(-logTime),
	}
}

func (s *shard) buildWallClockCommand(start clockStart, bannedSubjects ...string) []byte {
	clusterTime := start.clusterTime.Add(s.group.GetLogTime())
	return wire.AppendWallClockCommand(nil, s.broker.clock.UnixMicro, clusterTime, bannedSubjects...)
}

// BuildNoOp implements replica.NoOpBuilder. A new leader's first entry can already publish a will.
func (s *shard) BuildNoOp() []byte {
	bannedSubjects := s.listBannedWillSubjects()
	if !s.state.NeedsWallClock() && len(bannedSubjects) == 0 {
		s.proposedStart = clockStart{}
		return wire.TickCommand
	}
	s.proposedStart = s.getClockStart()
	return s.buildWallClockCommand(s.proposedStart, bannedSubjects...)
}

// proposeWallClock precedes each command. It follows a pause of the leader, or a step of its wall clock.
func (s *shard) proposeWallClock() {
	if !s.state.NeedsWallClock() {
		return
	}
	if start := s.getClockStart(); start.differsFrom(s.proposedStart) &&
		s.group.Propose(s.broker.self, 0, s.buildWallClockCommand(start), true) == wire.StatusAcknowledged {
		s.proposedStart = start
	}
}
