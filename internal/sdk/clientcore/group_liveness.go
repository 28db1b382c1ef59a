package clientcore

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// A coordinator replaces a member after wire.GroupWorkerLiveness without a sign of life, which is less than a failover
// with a slow handshake takes. So a client with members keeps a standby connection to a gateway on another host, and
// sends keepalives through it while its own gateway does not answer.
const (
	// standbySilence is twice the silence after which a client with several servers pings.
	standbySilence = 2 * failoverPingDelay
	// maxStandbyDuration ends the keepalives of a member that cannot join again, whose shards wait meanwhile.
	maxStandbyDuration = 10 * time.Second
	// The dials of a standby back off between these delays. On a single host, none can succeed.
	minStandbyDialDelay = 100 * time.Millisecond
	maxStandbyDialDelay = time.Minute
)

// standbyState is the standby of a Core with members.
type standbyState struct {
	// connection may be nil. It is not in Core.connections, so it gets no role.
	connection *Connection
	// dialCount counts the dials since the last stable connection. Each takes the next server.
	dialCount           int
	dialAt, keepAliveAt time.Duration
	// allConnections is scratch space for GetConnections.
	allConnections []*Connection
}

// memberSet has the subscriptions of consumer groups. A Poll visits them only from memberCheckAt on, since a
// connection can have a thousand.
type memberSet struct {
	// members may include ended ones.
	members       []*Subscription
	memberCheckAt time.Duration
	// hasCoordinator is that of any member.
	hasCoordinator bool
}

// pollMembers returns the next deadline.
func (c *Core) pollMembers(now time.Duration) time.Duration {
	if now >= c.memberCheckAt {
		c.members = slices.DeleteFunc(c.members, func(s *Subscription) bool { return s.id == 0 })
		c.memberCheckAt, c.hasCoordinator = stream.Never, false
		for _, s := range c.members {
			c.memberCheckAt = min(c.memberCheckAt, c.timeOutCalls(now, s), c.timeOutLeave(now, s))
			c.hasCoordinator = c.hasCoordinator || s.group.hasCoordinator
		}
	}
	if c.hasCoordinator {
		return min(c.memberCheckAt, c.sendHeartbeat(now), c.pollStandby(now))
	}
	if c.standby.connection != nil {
		c.standby.connection.release()
	}
	return c.memberCheckAt
}

// sendHeartbeat keeps the egress connection from being silent, since its gateway takes any input as a sign of life.
func (c *Core) sendHeartbeat(now time.Duration) (deadline time.Duration) {
	e := c.egress
	switch {
	case e == nil || e.machine == 0:
		return stream.Never
	case now < e.lastSentAt+wire.GroupHeartbeatInterval:
		return e.lastSentAt + wire.GroupHeartbeatInterval
	case len(e.control) == 0:
		e.control = wire.AppendEmptyFrame(e.control, wire.TypeGroupHeartbeat)
	}
	return now + wire.GroupHeartbeatInterval
}

func (c *Core) pollStandby(now time.Duration) (deadline time.Duration) {
	b := &c.standby
	if b.connection != nil {
		b.connection.pollKeepalive(now)
	}
	if b.connection == nil {
		return c.dialStandby(now)
	}
	if b.connection.state != stateEstablished {
		return b.connection.getKeepaliveDeadline()
	}
	if now >= b.keepAliveAt {
		c.sendKeepAlives(now)
		// After a failover, the standby may be on the new gateway's host.
		if c.egress != nil && b.connection.machine == c.egress.machine && c.areMembersJoined() {
			b.connection.closeStandby(now)
			return b.dialAt
		}
	}
	return min(b.keepAliveAt, b.connection.getKeepaliveDeadline())
}

func (c *Core) areMembersJoined() bool {
	return !slices.ContainsFunc(c.members, func(s *Subscription) bool { return !s.isPaused && !s.group.join.isConfirmed })
}

func (c *Core) sendKeepAlives(now time.Duration) {
	b := &c.standby
	b.keepAliveAt = now + wire.GroupHeartbeatInterval
	for _, s := range c.members {
		g := s.group
		if g.join.isConfirmed {
			g.answeredAt = c.egress.lastReceivedAt
		}
		silence := now - g.answeredAt
		if g.hasCoordinator && !s.isPaused && silence >= standbySilence && silence < maxStandbyDuration {
			frame := wire.GroupKeepAliveRequest{Slot: g.request.Slot, Filter: g.request.Filter, Name: g.request.Name}
			b.connection.control = frame.Append(b.connection.control)
		}
	}
}

// dialStandby leaves out a client with a long keepalive, which would not notice its gateway's silence in time.
func (c *Core) dialStandby(now time.Duration) (deadline time.Duration) {
	b := &c.standby
	switch {
	case c.egress == nil || len(c.selector.servers) < 2 || c.config.Keepalive > DefaultKeepalive:
		return stream.Never
	case now < b.dialAt:
		return b.dialAt
	}
	isInUse := func(candidate *server) bool { return candidate == c.egress.server }
	others := slices.DeleteFunc(slices.Clone(c.selector.servers), isInUse)
	// A copy keeps the standby's failures out of the selection of servers.
	selected := *others[b.dialCount%len(others)]
	b.connection = &Connection{
		Address: selected.listedAddress, core: c, server: &selected, startedAt: now, isStandby: true,
	}
	b.dialCount++
	c.config.Driver.Dial(b.connection)
	return now + handshakeTimeout
}

func (c *Connection) adoptStandby(now time.Duration, welcome *wire.Welcome) {
	c.state, c.startedAt = stateEstablished, now
	if welcome.Machine == 0 || !welcome.Roles.Has(wire.RoleEgress) || welcome.ClusterID != c.core.clusterID {
		c.closeStandby(now)
	}
}

func (c *Connection) closeStandby(now time.Duration) {
	b := &c.core.standby
	if c.state == stateEstablished && now-c.startedAt >= stableConnectionAge {
		b.dialCount = 0
	}
	random := c.core.producerID + uint64(now)
	b.dialAt = now + timer.ComputeBackoff(minStandbyDialDelay, maxStandbyDialDelay, b.dialCount, random)
	c.release()
}
