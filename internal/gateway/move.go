package gateway

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/health"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// goAwayTimeout is the time for which a client that was asked to move can collect its results.
	goAwayTimeout = 2 * time.Second
	// A degraded gateway moves its services at once, since they cause most of its traffic, and its other clients
	// evenly over degradedMovePeriod, until it is healthy.
	degradedMovePeriod = 10 * time.Second
	// An outlier may deliver nothing, so a few clients do not wait for that whole period.
	maxOutlierMoveInterval = 2 * time.Millisecond
	// An outlier delivers nothing in time if its round trips queue for maxUsableQueueing, or its sessions have timed
	// out. Its phones then leave as they would after a crash.
	maxUsableQueueing = failover.MaxPause / 2
	// While the other gateways are full, a phone's move takes fullMoveFactor times as long.
	fullMoveFactor = 4
	// A gateway that paces its phones moves none in the first pacingTrialDuration, in which that may make it healthy.
	pacingTrialDuration = 4 * time.Second
	// A degraded gateway rejects a client for searchDuration. A client that still comes back has found no better one.
	searchDuration = 500 * time.Millisecond
	// An isolated gateway delivers little or nothing, so it also outwaits a degraded one and two of the SDK's redial delays.
	// It then admits the client, so that it gets its refusals and what survivors hold.
	isolatedSearchDuration = searchDuration + 2*time.Second
	// A client that returns to an isolated gateway after more than its longest redial delay has had another one meanwhile,
	// and searches again. It may also have waited for silent gateways, so each new search multiplies that time by searchExpiryFactor.
	serviceSearchExpiry = 1500 * time.Millisecond
	searchExpiry        = time.Minute
	searchExpiryFactor  = 4
	// maxSearchingCount bounds the record of those clients. On overflow, clients are admitted.
	maxSearchingCount = 100_000
	// A client whose keepalive is fast enough for maxServiceHeartbeatInterval is taken for a service.
	maxServiceHeartbeatInterval = time.Second
)

// mover sends the clients to other gateways, once for each change of the node's health state.
type mover struct {
	// drainPeriod is the argument of Drain.
	drainPeriod time.Duration
	// exitAt is the end of the shutdown's timeout, or 0.
	exitAt time.Duration
	// recoveryEndsAt is stream.Never during an isolation, and then recoveryDuration after its end.
	recoveryEndsAt time.Duration
	// isClusterRunning is set by StopAlone.
	isClusterRunning bool
	// detail tells a client that is disconnected why.
	detail string
	// searches has the producers and MQTT sessions that were rejected. It is nil while the gateway is healthy.
	searches map[uint64]search
	// remaining have not been asked to move. The next one is due at nextAt.
	remaining         []*Client
	startedAt, nextAt time.Duration
	// interval follows the move of a phone, and serviceInterval that of any other client.
	interval, serviceInterval time.Duration
}

// search has the times of a producer's first and latest attempt to connect, and the absence after which it starts again.
type search struct{ startedAt, attemptedAt, expiry time.Duration }

// Drain asks the clients to move to other gateways, evenly over period so that those see no
// reconnect storm, and rejects new clients. Each connection ends goAwayTimeout after its request.
func (g *Gateway) Drain(period time.Duration) {
	g.mover.drainPeriod = period
	for peer := range g.Links.ListPeers() {
		if peer.GetInfo().Roles.Has(wire.RoleBroker) && peer.GetVersion() >= wire.Version7 {
			peer.Send(&wire.GatewayDrain{})
		}
	}
	g.Health.StartDraining()
}

// StopAlone precedes a Drain during which the other gateways continue.
func (g *Gateway) StopAlone() { g.mover.isClusterRunning = true }

// MayMoveRunningCalls reports whether this gateway drains, and the workers of groups need not finish their calls here.
// In a shutdown of the cluster they must, or the next gateway could refuse a worker that has left this one.
func (g *Gateway) MayMoveRunningCalls() bool { return g.mover.isClusterRunning && g.isDraining() }

// StartShutdownTimeout announces that the process exits after timeout, even with clients left.
func (g *Gateway) StartShutdownTimeout(timeout time.Duration) { g.mover.exitAt = g.Clock.Now + timeout }

// LimitDrainWait shortens a connection's timeout, so that half of the time until the exit remains for its close.
func (g *Gateway) LimitDrainWait(timeout time.Duration) time.Duration {
	if g.mover.exitAt == 0 {
		return timeout
	}
	return min(timeout, max(g.mover.exitAt-g.Clock.Now, 0)/2)
}

func (g *Gateway) isDraining() bool { return g.Health.GetStatus().State == health.Draining }

// IsIsolated reports whether the node is isolated, unless it serves the shards that a loss of most machines has left.
func (g *Gateway) IsIsolated() bool {
	return g.Health.GetStatus().State == health.Isolated && !g.Health.MayServeAsMuchAsOthers()
}

// CheckIsolation refuses the request of an MQTT or HTTP client if the node is isolated from shard. That request would
// wait for failover.HoldTimeout, and its client would try no other gateway meanwhile.
func (g *Gateway) CheckIsolation(shard wire.ShardID) *Refusal {
	if !g.IsIsolated() || g.Routes.GetLeader(shard) != nil {
		return nil
	}
	return &Refusal{Status: wire.StatusBusy, Detail: g.mover.detail}
}

func (g *Gateway) handleHealthChange(status health.Status) {
	// The clients that have searched during an isolation arrive within recoveryDuration.
	const recoveryDuration = 2 * time.Second
	m := &g.mover
	if m.recoveryEndsAt = min(m.recoveryEndsAt, g.Clock.Now+recoveryDuration); status.State == health.Isolated {
		m.recoveryEndsAt = stream.Never
	}
	if status.State == health.Healthy {
		m.remaining, m.searches = nil, nil
		return
	}
	m.detail = "the gateway is " + status.String()
	if status.State == health.Draining {
		g.startMoves(m.drainPeriod)
		return
	}
	// A node that alternates between the two states must not restart each client's search.
	if m.searches == nil {
		m.searches = make(map[uint64]search)
	}
	if status.State == health.Isolated {
		g.startMoves(0)
		return
	}
	g.startMoves(degradedMovePeriod)
	if status.Reason == health.ReasonOutlier {
		m.interval = min(m.interval, maxOutlierMoveInterval)
	}
	m.serviceInterval = 0
}

// startMoves spreads the requests to move over period.
func (g *Gateway) startMoves(period time.Duration) {
	m, serviceCount := &g.mover, 0
	m.startedAt = g.Clock.Now
	m.remaining, m.nextAt, m.interval = slices.Clone(g.clients), g.Clock.Now, period/time.Duration(max(len(g.clients), 1))
	m.serviceInterval = m.interval
	// Services go first, so that their TLS handshakes do not queue behind those of the phones. That includes the
	// members of groups, which can need most of a drain to finish their deliveries.
	for index, c := range m.remaining {
		if !c.isPhone() {
			m.remaining[index], m.remaining[serviceCount] = m.remaining[serviceCount], c
			serviceCount++
		}
	}
}

func (c *Client) setHeartbeatInterval(interval time.Duration) {
	c.heartbeatInterval, c.isService = interval, interval > 0 && interval <= maxServiceHeartbeatInterval
}

func (c *Client) isPhone() bool { return !c.isService && !c.hasJoinedGroup }

// isUnusable reports whether a fault delays this gateway's links so much that its phones must all move at once.
func (g *Gateway) isUnusable() bool {
	if g.Health.GetStatus() != (health.Status{State: health.Degraded, Reason: health.ReasonOutlier}) {
		return false
	}
	mayBeOverload := g.pacer.isSaturated || g.Links.IsFullOfWork() || g.Links.AreOtherGatewaysFull()
	isDelayTooLong := g.pacer.recentQueueing[0] >= maxUsableQueueing || g.Links.AreMostSessionsNew()
	return isDelayTooLong && !mayBeOverload
}

// shouldKeepPhones reports whether a gateway that is not healthy neither moves nor rejects phones. If the phones' own
// packets are the cause, their reconnects add to it, here and on the other gateways.
func (g *Gateway) shouldKeepPhones() bool {
	switch status := g.Health.GetStatus(); {
	case status.State != health.Degraded || g.isUnusable():
		return false
	case status.Reason == health.ReasonPreempted:
		// A reconnect costs a phone more than the milliseconds that it would gain.
		return true
	case g.pacer.mayPace(len(g.clients)) && g.Clock.Now < g.mover.startedAt+pacingTrialDuration:
		return true
	case status.Reason == health.ReasonStarved:
		// The kernel's work for a risen demand starves the other gateways too.
		return g.pacer.isRiseLasting() && g.Links.AreOtherGatewaysFull()
	}
	return g.pacer.isRiseLasting()
}

// getPhoneInterval returns the time from one phone's move to the next.
func (g *Gateway) getPhoneInterval() time.Duration {
	switch {
	case g.isUnusable():
		return 0
	case g.Health.GetStatus().State == health.Degraded && g.Links.AreOtherGatewaysFull():
		return fullMoveFactor * g.mover.interval
	}
	return g.mover.interval
}

// moveClients returns the next deadline.
func (g *Gateway) moveClients() time.Duration {
	m := &g.mover
	if g.Ingress != nil {
		g.Health.RecordAdmission(link.AdmissionCounts{
			AcknowledgedCount: g.Ingress.CountAcknowledgments(), ThrottledCount: g.statistics.ThrottledCount + g.Ingress.CountExcesses(),
		})
	}
	for budget := clientsPerPoll; budget > 0 && len(m.remaining) > 0 && g.Clock.Now >= m.nextAt; budget-- {
		c, interval := m.remaining[0], m.serviceInterval
		if c.isPhone() && g.shouldKeepPhones() {
			m.nextAt = g.Clock.Now + pacingTickInterval
			m.interval = (degradedMovePeriod - pacingTrialDuration - pacingTickInterval) / time.Duration(len(m.remaining))
			break
		}
		if c.isPhone() {
			interval = g.getPhoneInterval()
		}
		// A move would repeat a member's calls, and gain it only milliseconds.
		if !c.hasJoinedGroup || g.Health.GetStatus().Reason != health.ReasonPreempted {
			c.requestMove()
		}
		m.remaining[0], m.remaining, m.nextAt = nil, m.remaining[1:], m.nextAt+interval
	}
	if len(m.remaining) == 0 {
		return stream.Never
	}
	return m.nextAt
}

// AdmitProducer returns true if the client may connect. Otherwise it has closed the connection, so that
// producer tries the other gateways first.
func (c *Client) AdmitProducer(producer uint64, heartbeatInterval time.Duration) bool {
	c.setHeartbeatInterval(heartbeatInterval)
	if c.isPhone() && c.gateway.shouldKeepPhones() {
		return true
	}
	if c.gateway.shouldRejectConnection(producer, c.isService) {
		c.rejectConnection()
		return false
	}
	return !c.isService || c.admitService(producer)
}

// ShouldRefuseResume reports whether a degraded gateway refuses the MQTT session with the hash session, so that its
// client tries another gateway. It does so once, since that client waits for its reconnect delay and may have no other.
func (g *Gateway) ShouldRefuseResume(session uint64) bool {
	if g.Health.GetStatus().State != health.Degraded || g.shouldKeepPhones() {
		return false
	}
	_, wasRefused := g.mover.searches[session]
	return !wasRefused && g.shouldRejectConnection(session, false)
}

// shouldRejectConnection reports whether a connecting producer should try the other gateways first.
func (g *Gateway) shouldRejectConnection(producer uint64, isService bool) bool {
	searches, now := g.mover.searches, g.Clock.Now
	// isolatedSearchDuration exceeds failover.MaxPause, which still holds for the shards that have a leader.
	isIsolated := g.IsIsolated()
	current, found := searches[producer]
	if !found && (searches == nil || len(searches) >= maxSearchingCount) {
		return false
	}
	switch {
	case !found && isService:
		current = search{startedAt: now, expiry: serviceSearchExpiry}
	case !found:
		current = search{startedAt: now, expiry: searchExpiry}
	case isIsolated && now-current.attemptedAt > current.expiry:
		current = search{startedAt: now, expiry: searchExpiryFactor * current.expiry}
	}
	current.attemptedAt = now
	searches[producer] = current
	if isIsolated {
		return now-current.startedAt < isolatedSearchDuration
	}
	return now-current.startedAt < searchDuration
}

func (c *Client) rejectConnection() { c.Disconnect(wire.StatusBusy, c.gateway.mover.detail) }

// requestMove asks the client to move. The request follows the client's deliveries, which a slow host may need
// seconds to send. So unless the gateway drains, the connection ends with a reset, which overtakes them.
func (c *Client) requestMove() {
	g := c.gateway
	if !c.isActive {
		c.rejectConnection()
	}
	timeout := goAwayTimeout
	// MQTT and HTTP connections wait for the results of their requests, which an isolated gateway may never get.
	if c.isService && !g.isDraining() || g.Health.GetStatus().State == health.Isolated {
		timeout = failover.MoveTimeout
	}
	switch {
	case c.isClosed:
		return
	case c.isMoving:
		// A degraded gateway has become isolated. HandOverMembers sets its own deadline.
		if c.closeAt != stream.Never && g.Clock.Now+timeout < c.closeAt {
			c.closeAt = g.Clock.Now + timeout
			c.scheduleCheck()
		}
		return
	}
	g.statistics.MovedCount++
	c.isMoving, c.closeAt = true, g.Clock.Now+timeout
	if !g.isDraining() && (c.isService || c.Conn.CountUnacknowledgedBytes() > 0) {
		stream.ResetOnClose(c.Conn)
	}
	c.scheduleCheck()
	c.protocol.SendGoAway()
}
