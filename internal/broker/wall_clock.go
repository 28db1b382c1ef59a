package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxWallClockDrift is the error of a will's timestamp up to which the leader does not correct its shard's wall clock.
const maxWallClockDrift = 100 * time.Millisecond

// getStartUnixMicro returns the wall clock that corresponds to a log time of 0.
func (s *shard) getStartUnixMicro() int64 {
	return s.broker.clock.UnixMicro - s.group.GetLogTime().Microseconds()
}

// BuildNoOp implements replica.NoOpBuilder. A new leader's first entry can already publish a will.
func (s *shard) BuildNoOp() []byte {
	if !s.state.NeedsWallClock() {
		s.proposedStartUnixMicro = 0
		return wire.TickCommand
	}
	s.proposedStartUnixMicro = s.getStartUnixMicro()
	return wire.AppendWallClockCommand(nil, s.broker.clock.UnixMicro)
}

// proposeWallClock precedes each command. It follows a pause of the leader, or a step of its wall clock.
func (s *shard) proposeWallClock() {
	if !s.state.NeedsWallClock() {
		return
	}
	start := s.getStartUnixMicro()
	if drift := time.Duration(start-s.proposedStartUnixMicro) * time.Microsecond; drift.Abs() > maxWallClockDrift &&
		s.group.Propose(s.broker.self, 0, wire.AppendWallClockCommand(nil, s.broker.clock.UnixMicro), true) == wire.StatusAcknowledged {
		s.proposedStartUnixMicro = start
	}
}
