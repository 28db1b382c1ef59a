package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A will fences only the session's own producer, and only from wire.VersionWillFence on: a client may repeat the
// counters of its producer_id on its next connection. Any other attempt on the will's topic directly follows a read that
// has found the will pending.

// willCheck is the progress of that read.
type willCheck uint8

const (
	willCheckNone willCheck = iota
	willCheckPending
	// willCheckPassed lasts for one call of sendAttempts.
	willCheckPassed
)

// mustCheckWill reports whether the attempts have to wait, and then starts the read.
func (p *publisher) mustCheckWill() bool {
	c := p.connection
	if !c.will.isPending || c.will.isDiscarded || p.willCheck == willCheckPassed || !p.producer.HasAttempt() ||
		p == c.inbox.own && c.server.gateway.Routes.GetFinalizedVersion() >= wire.VersionWillFence || !p.hasUnresolved(c.will.topic) {
		return false
	}
	if p.willCheck == willCheckNone {
		p.willCheck = willCheckPending
		p.readWill()
	}
	return true
}

func (p *publisher) readWill() {
	c, s := p.connection, p.connection.server
	pausedTime := s.clock.PausedTime
	s.proposeRecord(c.will.shard, wire.RecordCommand{Operation: wire.RecordGet, Key: formatWillKey(c.session.token)}, func(answer result) {
		switch {
		case !answer.isAcknowledged():
			s.schedule(maxRetryDelay, func() {
				p.willCheck = willCheckNone
				c.sendAttempts()
			})
			return
		case len(answer.value) == 0 && !c.will.isDiscarded:
			c.disconnect(packet.NewError(packet.ReasonUnspecified, "the will was published or cancelled while the connection was open"))
			c.abandonPublishes()
		case s.clock.PausedTime-pausedTime > unlinkedReleaseTimeout && !p.hasRepeatedWillCheck:
			// The answer may have waited through the pause. One repetition keeps a starved gateway publishing.
			p.hasRepeatedWillCheck = true
			p.readWill()
			return
		default:
			p.willCheck = willCheckPassed
			c.sendAttempts()
		}
		p.willCheck, p.hasRepeatedWillCheck = willCheckNone, false
	})
}
