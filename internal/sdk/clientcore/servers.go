package clientcore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	initialRedialDelay = 20 * time.Millisecond
	maxRedialDelay     = time.Second
	// stableConnectionAge is the lifetime after which a connection's loss is not a repeated failure.
	stableConnectionAge = time.Second

	// A paused server accepts connections and never answers. So when a handshake takes three times as
	// long as the previous one did, the next server is dialed as well, and the first to answer is used.
	// A client with a long keepalive also waits a fraction of that: when thousands reconnect at once, every
	// handshake is slow, and their second dials would multiply the load.
	hedgesPerKeepalive     = 20
	maxKeepaliveHedgeDelay = 1500 * time.Millisecond
	initialHedgeDelay      = 250 * time.Millisecond
	minHedgeDelay          = 30 * time.Millisecond
	maxHedgeDelay          = 400 * time.Millisecond
	// Each pending dial doubles that interval. A failed host accepts no connection, and a dial that no server has
	// accepted costs no handshake. So maxFreeDialCount of those do not count, and a client passes a silent zone.
	maxFreeDialCount = 8
	// From minBackoffHedgeCount hedges in a row, the interval of a client with a long keepalive doubles up to
	// maxDialInterval.
	minBackoffHedgeCount = 2
	maxDialInterval      = 30 * time.Second
	// After minBackoffRejectionCount rejections in a row, its redial delay applies to all servers, and grows to maxRejectionDelay.
	minBackoffRejectionCount = 16
	maxRejectionDelay        = 4 * time.Second
)

// GetLastFailure returns the latest failure of a connection since the last handshake, or nil.
func (c *Core) GetLastFailure() error { return c.selector.lastErr }

// findMissingRoles returns the roles of which a new connection must have one to be useful.
func (c *Core) findMissingRoles() wire.Roles { return c.findRolesWithout((*Connection).isUsable) }

// findUnansweredRoles is findMissingRoles without those that an isolated gateway serves.
func (c *Core) findUnansweredRoles() wire.Roles { return c.findRolesWithout((*Connection).isAnswering) }

func (c *Core) findRolesWithout(predicate func(*Connection) bool) (missing wire.Roles) {
	if !predicate(c.ingress) {
		missing |= wire.RoleIngress
	}
	if !predicate(c.egress) {
		missing |= wire.RoleEgress
	}
	if missing == wire.RoleIngress|wire.RoleEgress && c.neededRoles == 0 {
		return missing
	}
	return missing & c.neededRoles
}

// dialMissingRoles starts a connection if one is needed, and returns when to check again.
func (c *Core) dialMissingRoles(now time.Duration) time.Duration {
	if c.findMissingRoles() != 0 {
		c.failUnavailableRoles(now)
	}
	isReplacementDue := c.selector.isIsolationDialDue || c.mustMoveMembers()
	if c.findMissingRoles() == 0 || (c.findUnansweredRoles() == 0 && !isReplacementDue) {
		return stream.Never
	}
	isPending := func(connection *Connection) bool { return connection.state != stateEstablished }
	isHedge, raceAt := slices.ContainsFunc(c.connections, isPending) || c.isDialingBackedOff(), c.getRaceTime()
	if dialAt := min(c.selector.hedgeAt, raceAt); isHedge && now < dialAt {
		return dialAt
	}
	selected, retryAt := c.selector.takeServer(now, c.findMissingRoles(), c.connections)
	if selected == nil {
		return retryAt
	}
	pendingCount := c.countDialsForBackoff()
	connection := &Connection{Address: selected.listedAddress, core: c, server: selected, startedAt: now}
	c.connections = append(c.connections, connection)
	c.selector.isIsolationDialDue = false
	if now >= raceAt {
		c.selector.raceCount++
		pendingCount = 0
	} else if isHedge {
		c.selector.hedgeCount++
	}
	c.selector.hedgeAt = now + c.computeDialInterval(now, pendingCount)
	c.config.Driver.Dial(connection)
	return min(c.selector.hedgeAt, c.getRaceTime())
}

// countDialsForBackoff returns the number of pending dials that may show a saturation.
func (c *Core) countDialsForBackoff() int {
	acceptedCount, unacceptedCount := 0, 0
	for _, connection := range c.connections {
		switch {
		case connection.state == stateEstablished || connection.startedAt < c.selector.discoveredAt:
		case connection.state == stateDialing && c.config.Keepalive <= DefaultKeepalive:
			unacceptedCount++
		default:
			acceptedCount++
		}
	}
	return acceptedCount + max(unacceptedCount-maxFreeDialCount, 0)
}

// isDialingBackedOff reports whether a client with a long keepalive has found several servers silent. If the dials of
// such clients are what saturates the servers, they recover only once the dials are about as rare as the pings.
func (c *Core) isDialingBackedOff() bool {
	return c.selector.hedgeCount >= minBackoffHedgeCount && c.config.Keepalive > DefaultKeepalive
}

// discountRefusedDial lets the next dial follow at once if connection failed promptly. That shows a dead server and
// no saturation, and after the loss of a zone it is the answer to every third dial.
func (c *Core) discountRefusedDial(now time.Duration, connection *Connection) {
	if c.selector.hedgeCount > 0 && now-connection.startedAt < maxHedgeDelay {
		c.selector.hedgeCount--
		c.selector.hedgeAt = now
	}
}

// recordRejection keeps the phones above a cluster's connection limit from saturating the network of the connected ones.
func (c *Core) recordRejection(now time.Duration) {
	c.selector.rejectionCount++
	if excessCount := c.selector.rejectionCount - minBackoffRejectionCount; excessCount >= 0 && c.config.Keepalive > DefaultKeepalive {
		c.selector.retryAt = now + timer.ComputeBackoff(initialRedialDelay, maxRejectionDelay, excessCount, c.producerID+uint64(now))
	}
}

func (c *Core) computeDialInterval(now time.Duration, pendingCount int) time.Duration {
	interval := max(c.selector.hedgeDelay, min(c.config.Keepalive/hedgesPerKeepalive, maxKeepaliveHedgeDelay))
	if c.isDialingBackedOff() {
		limit := min(2*c.config.Keepalive, maxDialInterval)
		// An unanswered race counts as one more dial.
		silentCount := c.selector.hedgeCount + min(c.selector.raceCount, 1)
		return timer.ComputeBackoff(interval, limit, silentCount, c.producerID+uint64(now))
	}
	return interval << min(pendingCount, 8)
}

var errNoEgressRole error = &StatusError{Status: wire.StatusWrongRole, Detail: "no listed server has the egress role"}

// isRoleAbsent reports whether every listed server is known to lack role.
func (c *Core) isRoleAbsent(role wire.Roles) bool {
	return c.selector.matchAll(func(candidate *server) bool { return candidate.roles != 0 && !candidate.roles.Has(role) })
}

// failUnavailableRoles ends the requests for a role that no listed server has.
func (c *Core) failUnavailableRoles(now time.Duration) {
	isAbsent := func(role wire.Roles) bool { return c.neededRoles.Has(role) && c.isRoleAbsent(role) }
	if isAbsent(wire.RoleIngress) {
		c.neededRoles &^= wire.RoleIngress
		c.producer.AbandonAll(now, &StatusError{Status: wire.StatusWrongRole, Detail: "no listed server has the ingress role"})
	}
	if isAbsent(wire.RoleEgress) {
		c.neededRoles &^= wire.RoleEgress
		c.endAllSubscriptions(errNoEgressRole)
		c.failAllReads(errNoEgressRole)
	}
}

// adoptConnection gives a connection that completed its handshake the roles that lack one.
func (c *Core) adoptConnection(now time.Duration, connection *Connection, welcome *wire.Welcome) error {
	selected := connection.server
	// Another ID at an address that had the current one means that the cluster was re-created.
	if c.clusterID != 0 && welcome.ClusterID != c.clusterID && selected.clusterID != c.clusterID {
		return fmt.Errorf("it belongs to cluster %016x, expected cluster %016x", welcome.ClusterID, c.clusterID)
	}
	isFirstWelcome := selected.roles == 0
	selected.roles = welcome.Roles
	c.selector.setClusterID(selected.listedAddress, welcome.ClusterID)
	if !welcome.Roles.Has(c.findMissingRoles()) {
		if isFirstWelcome {
			// The answer shows that neither the client's link nor the cluster is saturated. A later one of the same
			// server does not count, or a client whose own servers are all down would never back off.
			c.selector.resetBackoff()
			c.selector.discoveredAt, c.selector.hedgeAt = now, now
		}
		return &StatusError{Status: wire.StatusWrongRole}
	}
	selected.isRefusing = false
	switch {
	case welcome.Roles.Has(c.findUnansweredRoles()):
	case c.mustMoveMembers() && !welcome.Roles.Has(wire.RoleEgress):
		return &StatusError{Status: wire.StatusWrongRole}
	case c.mustMoveMembers() && welcome.IsIsolated:
		return errIsolated
	case welcome.IsIsolated:
		connection.release()
		return nil
	}
	c.closeReplacedConnections(now, connection)
	selected.err, c.selector.lastErr = nil, nil
	c.selector.hedgeDelay = min(max(3*(now-connection.startedAt), minHedgeDelay), maxHedgeDelay)
	c.clusterID, c.shardCount = welcome.ClusterID, int(welcome.ShardCount)
	c.producer.SetCluster(wire.Cluster{ShardCount: c.shardCount, ShardKeys: welcome.ShardKeys})
	connection.state, connection.startedAt = stateEstablished, now
	c.assignRoles()
	connection.finishEarlyResume()
	c.cancelSurplusDials()
	connection.recordIsolation(now, welcome.IsIsolated)
	c.config.Logger.Info("connected", "server", selected.String(), "node", welcome.NodeName)
	c.config.HandleEvent(Event{Kind: EventConnected})
	return nil
}

// cancelSurplusDials closes the connections that are not established, unless a role still needs one.
func (c *Core) cancelSurplusDials() {
	if c.findMissingRoles() != 0 {
		return
	}
	c.selector.resetBackoff()
	for _, connection := range slices.Clone(c.connections) {
		if connection.state != stateEstablished {
			connection.release()
		}
	}
}

// assignRoles gives each role without a connection to an established one that has it.
func (c *Core) assignRoles() {
	for _, connection := range c.connections {
		if connection.state != stateEstablished {
			continue
		}
		if c.ingress == nil && connection.server.roles.Has(wire.RoleIngress) {
			c.ingress = connection
		}
		if c.egress == nil && connection.server.roles.Has(wire.RoleEgress) {
			c.egress = connection
			c.queueAllSubscribes()
		}
	}
}

// recordFailure schedules the next dial of a server, and closes the Core if no dial can succeed.
func (c *Core) recordFailure(now time.Duration, connection *Connection, wasEstablished bool, cause error) {
	failed := connection.server
	failed.err = fmt.Errorf("server %s: %w", failed, cause)
	c.selector.lastErr = failed.err
	if wasEstablished {
		c.config.Logger.Warn("connection lost", "server", failed.String(), "error", cause)
	} else {
		c.config.Logger.Debug("connection attempt failed", "server", failed.String(), "error", cause)
		c.discountRefusedDial(now, connection)
	}
	if wasEstablished && now-connection.startedAt >= stableConnectionAge {
		failed.failureCount, failed.retryAt = 0, now
	} else {
		failed.retryAt = now + timer.ComputeBackoff(initialRedialDelay, maxRedialDelay, failed.failureCount, c.producerID+uint64(now))
		failed.failureCount++
	}

	isUnreachable := func(candidate *server) bool {
		statusErr, isStatus := errors.AsType[*StatusError](candidate.err)
		return candidate.err != nil && (!isStatus || !statusErr.Status.IsTransient())
	}
	if c.selector.matchAll(func(candidate *server) bool { return candidate.isRefusing }) ||
		c.config.FailIfUnreachable && c.shardCount == 0 && c.selector.matchAll(isUnreachable) {
		c.Close(now, c.selector.joinErrors())
	}
}
