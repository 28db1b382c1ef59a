package clientcore

import (
	"errors"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
)

// An isolated gateway admits a client that has found no other, and says so in its welcome and pongs. The client keeps
// that connection for its refusals and archives, dials one server after each check, and moves to the first that is not
// isolated. Only a new pong causes a dial, so the end of the isolation moves no client.

// The interval of the checks starts at the keepalive, within these limits, and doubles up to the keepalive.
const (
	minIsolationCheckInterval        = time.Second
	maxInitialIsolationCheckInterval = 2 * time.Second
)

var errIsolated = errors.New("the gateway is isolated")

// isolation is zero unless the server's last welcome or pong has reported one.
type isolation struct {
	checkCount          int
	checkedAt, interval time.Duration
}

func (c *Connection) isIsolated() bool { return c.isolation.checkCount > 0 }

// recordIsolation takes the field of a welcome or a pong.
func (c *Connection) recordIsolation(now time.Duration, isIsolated bool) {
	core, i := c.core, &c.isolation
	switch {
	case c.state != stateEstablished || c.isStandby:
	case !isIsolated && c.isIsolated():
		*i = isolation{}
		core.cancelSurplusDials()
	case isIsolated && now >= i.checkedAt+i.interval:
		keepalive := max(core.config.Keepalive, minIsolationCheckInterval)
		i.interval = timer.ComputeBackoff(min(keepalive, maxInitialIsolationCheckInterval), keepalive, i.checkCount, core.producerID+uint64(now))
		// The other servers have failed just before the welcome.
		core.selector.isIsolationDialDue = c.isIsolated()
		core.selector.moveToEnd(c.server)
		i.checkedAt = now
		i.checkCount++
	}
}

// getIsolationPingDeadline returns when the next check needs a ping, and whether it does.
func (c *Connection) getIsolationPingDeadline() (deadline time.Duration, found bool) {
	deadline = c.isolation.checkedAt + c.isolation.interval
	return deadline, c.isIsolated() && c.lastPingAt < deadline
}

// mustMoveMembers reports whether the egress connection answers, but gives its members no message. They lose their
// shards if others reach the coordinator first, so the client tries all servers as if it had no connection.
func (c *Core) mustMoveMembers() bool {
	return c.hasCoordinator && c.egress.isAnswering() && !c.egress.isUsable()
}
