package clientcore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/timer"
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
)

type server struct {
	address      string
	retryAt      time.Duration
	failureCount int
	// err is the latest failure since the last handshake.
	err error
	// roles and clusterID are from the last handshake, or zero.
	roles     wire.Roles
	clusterID uint64
	// isRefusing is set while the latest handshake was refused permanently.
	isRefusing    bool
	hasConnection bool
}

// serverSelector takes the servers in a cycle, in an order that is random per client.
type serverSelector struct {
	servers    []server
	nextIndex  int
	hedgeDelay time.Duration
	hedgeAt    time.Duration
	lastErr    error
}

func newServerSelector(addresses []string, random *rand.Rand) serverSelector {
	servers := make([]server, len(addresses))
	for index, shuffledIndex := range random.Perm(len(addresses)) {
		servers[index].address = addresses[shuffledIndex]
	}
	return serverSelector{servers: servers, hedgeDelay: initialHedgeDelay}
}

// takeServer returns the next server that can be dialed now, or else the time when there will be one.
func (s *serverSelector) takeServer(now time.Duration, missingRoles wire.Roles) (selected *server, retryAt time.Duration) {
	retryAt = stream.Never
	for offset := range s.servers {
		index := (s.nextIndex + offset) % len(s.servers)
		candidate := &s.servers[index]
		if candidate.hasConnection {
			continue
		}
		dueAt := candidate.retryAt
		if candidate.roles != 0 && !candidate.roles.Has(missingRoles) {
			// It helps only if it was restarted with other roles.
			dueAt += maxRedialDelay
		}
		if dueAt <= now {
			s.nextIndex = index + 1
			return candidate, now
		}
		retryAt = min(retryAt, dueAt)
	}
	return nil, retryAt
}

func (s *serverSelector) matchAll(predicate func(candidate server) bool) bool {
	return !slices.ContainsFunc(s.servers, func(candidate server) bool { return !predicate(candidate) })
}

func (s *serverSelector) joinErrors() error {
	failures := make([]error, len(s.servers))
	for index := range s.servers {
		failures[index] = s.servers[index].err
	}
	return errors.Join(failures...)
}

// GetLastFailure returns the latest failure of a connection since the last handshake, or nil.
func (c *Core) GetLastFailure() error { return c.selector.lastErr }

// findMissingRoles returns the roles of which a new connection must have one to be useful.
func (c *Core) findMissingRoles() (missing wire.Roles) {
	if c.ingress == nil {
		missing |= wire.RoleIngress
	}
	if c.egress == nil {
		missing |= wire.RoleEgress
	}
	if c.ingress == nil && c.egress == nil && c.neededRoles == 0 {
		return missing
	}
	return missing & c.neededRoles
}

// dialMissingRoles starts a connection if one is needed, and returns when to check again.
func (c *Core) dialMissingRoles(now time.Duration) time.Duration {
	if c.findMissingRoles() != 0 {
		c.failUnavailableRoles(now)
	}
	if c.findMissingRoles() == 0 {
		return stream.Never
	}
	pendingCount := 0
	for _, connection := range c.connections {
		if connection.state != stateEstablished {
			pendingCount++
		}
	}
	if pendingCount > 0 && now < c.selector.hedgeAt {
		return c.selector.hedgeAt
	}
	selected, retryAt := c.selector.takeServer(now, c.findMissingRoles())
	if selected == nil {
		return retryAt
	}
	selected.hasConnection = true
	connection := &Connection{Address: selected.address, core: c, server: selected, startedAt: now}
	c.connections = append(c.connections, connection)
	c.selector.hedgeAt = now + max(c.selector.hedgeDelay, min(c.config.Keepalive/hedgesPerKeepalive, maxKeepaliveHedgeDelay))<<min(pendingCount, 8)
	c.config.Driver.Dial(connection)
	return c.selector.hedgeAt
}

// failUnavailableRoles ends the requests for a role that no listed server has.
func (c *Core) failUnavailableRoles(now time.Duration) {
	isAbsent := func(role wire.Roles) bool {
		return c.neededRoles.Has(role) &&
			c.selector.matchAll(func(candidate server) bool { return candidate.roles != 0 && !candidate.roles.Has(role) })
	}
	if isAbsent(wire.RoleIngress) {
		c.neededRoles &^= wire.RoleIngress
		c.producer.AbandonAll(now, &StatusError{Status: wire.StatusWrongRole, Detail: "no listed server has the ingress role"})
	}
	if isAbsent(wire.RoleEgress) {
		c.neededRoles &^= wire.RoleEgress
		c.endAllSubscriptions(&StatusError{Status: wire.StatusWrongRole, Detail: "no listed server has the egress role"})
	}
}

// adoptConnection gives a connection that completed its handshake the roles that lack one.
func (c *Core) adoptConnection(now time.Duration, connection *Connection, welcome *wire.Welcome) error {
	selected := connection.server
	// Another ID at an address that had the current one means that the cluster was re-created.
	if c.clusterID != 0 && welcome.ClusterID != c.clusterID && selected.clusterID != c.clusterID {
		return fmt.Errorf("it belongs to cluster %016x, expected cluster %016x", welcome.ClusterID, c.clusterID)
	}
	selected.roles, selected.clusterID = welcome.Roles, welcome.ClusterID
	if !welcome.Roles.Has(c.findMissingRoles()) {
		return &StatusError{Status: wire.StatusWrongRole}
	}
	selected.err, selected.isRefusing = nil, false
	c.selector.lastErr = nil
	c.selector.hedgeDelay = min(max(3*(now-connection.startedAt), minHedgeDelay), maxHedgeDelay)
	c.clusterID, c.shardCount = welcome.ClusterID, int(welcome.ShardCount)
	connection.state, connection.startedAt = stateEstablished, now
	c.assignRoles()
	if c.findMissingRoles() == 0 {
		for _, other := range slices.Clone(c.connections) {
			if other.state != stateEstablished {
				other.release()
			}
		}
	}
	c.config.Logger.Info("connected", "server", connection.Address, "node", welcome.NodeName)
	c.config.HandleEvent(Event{Kind: EventConnected})
	return nil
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
	failed.err = fmt.Errorf("server %s: %w", failed.address, cause)
	c.selector.lastErr = failed.err
	if wasEstablished {
		c.config.Logger.Warn("connection lost", "server", failed.address, "error", cause)
	} else {
		c.config.Logger.Debug("connection attempt failed", "server", failed.address, "error", cause)
	}
	if wasEstablished && now-connection.startedAt >= stableConnectionAge {
		failed.failureCount, failed.retryAt = 0, now
	} else {
		failed.retryAt = now + timer.ComputeBackoff(initialRedialDelay, maxRedialDelay, failed.failureCount, c.producerID+uint64(now))
		failed.failureCount++
	}

	isUnreachable := func(candidate server) bool {
		statusErr, isStatus := errors.AsType[*StatusError](candidate.err)
		return candidate.err != nil && (!isStatus || !statusErr.Status.IsTransient())
	}
	if c.selector.matchAll(func(candidate server) bool { return candidate.isRefusing }) ||
		c.config.FailIfUnreachable && c.shardCount == 0 && c.selector.matchAll(isUnreachable) {
		c.Close(now, c.selector.joinErrors())
	}
}
