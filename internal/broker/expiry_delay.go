package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
)

// maintainExpiryDelay frees the messages that a load has kept past their retention (topic/expiry_delay.go) before they
// can get a publish refused.
func (s *shard) maintainExpiryDelay() {
	if s.state.IsExpiryPaused() {
		s.expiryPausedAt = s.broker.clock.Now
	}
	if s.group.IsLeader() && s.state.HasDelayedExpiry(s.group.GetLogTime()) && s.isMemoryScarce() {
		s.proposeControl(0, []byte{byte(wire.CommandCancelExpiryDelay)})
	}
}

// isMemoryScarce reports whether the broker of a member is about to limit a principal.
func (s *shard) isMemoryScarce() bool {
	m := &s.broker.memory
	isMemberScarce := func(member wire.Member) bool { return isScarce(m.credits[member.Node]) }
	return m.announcedBytes != 0 || slices.ContainsFunc(s.group.GetRecord().Members, isMemberScarce)
}
