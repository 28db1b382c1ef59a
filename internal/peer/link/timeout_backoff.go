package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A broker that lacks CPU time still accepts connections, and each session's start takes more of that time. If hundreds
// of gateways redialed after every timeout, it would never catch up. So a gateway whose links to many brokers keep
// timing out waits longer for a handshake, and longer before the next session (journal/redial.md).
//
// Only timeouts count. A refused or failed dial and a reset keep the short backoff of dialer.go, and so does the first
// timeout of a session. Brokers never back off further, since elections need their links.

const (
	// timeoutMemory without a timeout resets a target's count. It exceeds the longest time between two in a row.
	timeoutMemory = maxTimeoutBackoff + stableSessionDuration
	// The limit of the backoff grows by maxDialBackoff for each broker with timeouts above maxCheapTargetCount.
	maxCheapTargetCount = 4
	maxTimeoutBackoff   = 8 * time.Second
	// timeoutDoublingCount is the number of timeouts in which the backoff grows to its limit.
	timeoutDoublingCount = 3
	// maxHandshakeTimeout leaves time for a first echo within wire.MaxLinkAge of the dial.
	maxHandshakeTimeout = wire.MaxLinkAge / 2
)

// timeoutHistory counts a target's handshakes and sessions that have timed out.
type timeoutHistory struct {
	count     int
	expiresAt time.Duration
}

func (h *timeoutHistory) getCount(now time.Duration) int {
	if now >= h.expiresAt {
		return 0
	}
	return h.count
}

func (h *timeoutHistory) recordTimeout(now time.Duration) {
	h.count, h.expiresAt = h.getCount(now)+1, now+timeoutMemory
}

// computeTimeoutBackoff returns 0 on a broker, and while few targets have timeouts.
func (m *Manager) computeTimeoutBackoff(timeoutCount int) time.Duration {
	if m.config.Self.Roles.Has(wire.RoleBroker) {
		return 0
	}
	excessCount := max(m.timedOutTargetCount-maxCheapTargetCount, 0)
	limit := min(time.Duration(excessCount)*maxDialBackoff, maxTimeoutBackoff)
	return limit >> max(timeoutDoublingCount-timeoutCount, 0)
}

// delayRedial follows the end of target's session by a timeout.
func (m *Manager) delayRedial(target *dialTarget) {
	earlierCount := target.timeouts.getCount(m.clock.Now)
	target.timeouts.recordTimeout(m.clock.Now)
	if backoff := m.computeTimeoutBackoff(earlierCount - 1); earlierCount > 0 && backoff > 0 {
		target.nextDialAt = max(target.nextDialAt, m.clock.Now+timer.AddJitter(backoff, m.config.Random.Uint64()))
	}
}
