package gateway

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// goAwayTimeout is the time for which a client that was asked to move can collect its results.
	goAwayTimeout = 2 * time.Second
	// isolationDelay outlasts the redials after a reset or this node's own pause. Links that timed out
	// have been silent for a second already, and the wait is only for ingress to answer what it holds.
	isolationDelay         = failover.IsolationDelay
	timedOutIsolationDelay = 10 * time.Millisecond
	// An isolated gateway rejects a client for searchDuration. A client that still comes back has
	// found no better gateway, and is admitted so that it gets its refusals and what survivors hold.
	searchDuration = 500 * time.Millisecond
	// maxSearchingCount bounds the record of those clients. On overflow, clients are admitted.
	maxSearchingCount = 100_000
	// A client whose keepalive is fast enough for maxServiceHeartbeatInterval is taken for a service.
	maxServiceHeartbeatInterval = time.Second
)

// mover sends the clients to other gateways when this one shuts down, is cut off from the brokers or lags.
type mover struct {
	isDraining bool
	// isolatedAt is the time from which the gateway counts as isolated, or stream.Never.
	isolatedAt time.Duration
	// searchingSince has the producers that were rejected. It is nil unless the gateway is isolated.
	searchingSince map[uint64]time.Duration
	// remaining have not been asked to move. The next one is due at nextAt.
	remaining        []*Client
	nextAt, interval time.Duration
	shedder          shedder
}

// Drain asks the clients to move to other gateways, evenly over period so that those see no
// reconnect storm, and rejects new clients. Each connection ends goAwayTimeout after its request.
func (g *Gateway) Drain(period time.Duration) {
	if !g.mover.isDraining {
		g.mover.isDraining = true
		g.startMoves(period)
	}
}

// startMoves spreads the requests to move over period, and returns how many of the first are to services.
func (g *Gateway) startMoves(period time.Duration) (serviceCount int) {
	m := &g.mover
	m.remaining, m.nextAt, m.interval = slices.Clone(g.clients), g.Clock.Now, period/time.Duration(max(len(g.clients), 1))
	// Services go first, so that their TLS handshakes do not queue behind those of the phones.
	for index, c := range m.remaining {
		if c.heartbeatInterval > 0 && c.heartbeatInterval <= maxServiceHeartbeatInterval {
			m.remaining[index], m.remaining[serviceCount] = m.remaining[serviceCount], c
			serviceCount++
		}
	}
	return serviceCount
}

// moveClients returns the next deadline.
func (g *Gateway) moveClients() time.Duration {
	m, now := &g.mover, g.Clock.Now
	switch {
	case !g.Routes.IsIsolated():
		m.isolatedAt, m.searchingSince = stream.Never, nil
	case m.isolatedAt == stream.Never && g.Routes.HasLastSessionTimedOut():
		m.isolatedAt = now + timedOutIsolationDelay
	case m.isolatedAt == stream.Never:
		m.isolatedAt = now + isolationDelay
	case now >= m.isolatedAt && m.searchingSince == nil:
		m.searchingSince = make(map[uint64]time.Duration)
		if len(g.clients) > 0 {
			g.Logger.Warn("most brokers are unreachable, moving the clients to other gateways", "client_count", len(g.clients))
			g.startMoves(0)
		}
	}
	g.checkLag()
	for budget := clientsPerPoll; budget > 0 && len(m.remaining) > 0 && now >= m.nextAt; budget-- {
		m.remaining[0].requestMove()
		m.remaining[0], m.remaining, m.nextAt = nil, m.remaining[1:], m.nextAt+m.interval
	}
	deadline := stream.Never
	if m.searchingSince == nil {
		deadline = m.isolatedAt
	}
	if len(m.remaining) > 0 {
		deadline = min(deadline, m.nextAt)
	}
	return deadline
}

// AdmitProducer returns true if the client may connect. Otherwise it has closed the connection, so that
// producer tries the other gateways first.
func (c *Client) AdmitProducer(producer uint64) bool {
	if c.gateway.shouldRejectConnection(producer) {
		c.rejectConnection()
		return false
	}
	return true
}

// shouldRejectConnection reports whether a connecting producer should try the other gateways first.
func (g *Gateway) shouldRejectConnection(producer uint64) bool {
	searchingSince := g.mover.searchingSince
	if searchingSince == nil {
		searchingSince = g.mover.shedder.searchingSince
	}
	since, found := searchingSince[producer]
	if !found {
		if searchingSince == nil || len(searchingSince) >= maxSearchingCount {
			return false
		}
		since, searchingSince[producer] = g.Clock.Now, g.Clock.Now
	}
	return g.Clock.Now-since < searchDuration
}

func (c *Client) rejectConnection() {
	if c.gateway.mover.isDraining {
		c.Disconnect(wire.StatusBusy, "the gateway is shutting down")
	} else {
		c.Disconnect(wire.StatusBusy, "the gateway cannot reach most brokers")
	}
}

func (c *Client) requestMove() {
	if !c.isActive {
		c.rejectConnection()
	} else if !c.isClosed && !c.isMoving {
		c.isMoving, c.closeAt = true, c.gateway.Clock.Now+goAwayTimeout
		c.scheduleCheck()
		c.protocol.SendGoAway()
	}
}
