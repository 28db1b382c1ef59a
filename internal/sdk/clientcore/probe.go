package clientcore

import (
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
)

// A long keepalive saves pings on an idle connection, and must not delay the failover of a request.
// So a connection that has an unanswered request and receives nothing runs a probe:
//
//  1. After probePingDelay it pings. A gateway answers that even if the request's shard has no leader.
//  2. If the ping times out too, the connection is suspected, and the client dials a replacement.
//  3. The client moves only if the replacement completes its handshake first. On a slow or interrupted
//     client link, the pong arrives before that, and cancels the dial.
//
// With a short keepalive, the keepalive's ping is step 1. A gateway whose output is delayed by just under the
// keepalive's timeout may learn of that only after the delay, and its request to move takes as long again.
const (
	probePingDelay = failover.ProbePingDelay
	// Further pings for the same request back off, or those of an overloaded cluster's phones would be ten times their
	// publishes. A gateway that does not read a client sends it heartbeats more often than minPingBackoff.
	minPingBackoff      = failover.ClientHeartbeatInterval * 6 / 5
	pingBackoffFactor   = 4
	minProbePingTimeout = failover.ProbePingTimeout
	maxProbePingTimeout = 6 * time.Second
)

var errReplaced = errors.New("no answer to a request and a ping, while another connection answered")

type probeState uint8

const (
	probeIdle probeState = iota
	// probeAwaitingKeepalivePong delays no request, and so lasts for maxProbePingTimeout.
	probeAwaitingKeepalivePong
	probeAwaitingAnswer
	probeAwaitingPong
	probeSuspected
)

type probe struct {
	state probeState
	// isServerCongested is set while the server announces a write interval.
	isServerCongested bool
	// startedAt is the time at which state was entered.
	startedAt time.Duration
	// answerDelay is the longest recent wait for input after a probe's ping, and at first the wait for
	// the welcome. It lengthens the ping's timeout, so that a slow link does not cause a dial per request.
	// It shrinks by a quarter with each answer.
	answerDelay time.Duration
	// pingBackoff is the silence before the next ping, while pings bring nothing but pongs. Otherwise it is 0.
	pingBackoff time.Duration
}

// getDeadline returns the time of the next change of state, and whether there is one.
func (p *probe) getDeadline() (deadline time.Duration, found bool) {
	switch p.state {
	case probeAwaitingKeepalivePong:
		return p.startedAt + maxProbePingTimeout, true
	case probeAwaitingAnswer:
		if p.isServerCongested {
			return p.startedAt + max(failover.CongestedProbePingDelay, p.pingBackoff), true
		}
		return p.startedAt + max(probePingDelay, p.pingBackoff), true
	case probeAwaitingPong:
		return p.startedAt + min(max(minProbePingTimeout, 2*p.answerDelay), maxProbePingTimeout), true
	default:
		return 0, false
	}
}

func (c *Connection) hasUnansweredRequest() bool {
	core := c.core
	return core.ingress == c && core.producer.IsAwaitingAnswer() ||
		(core.egress == c && core.unansweredSubscribeCount+len(core.checkpointSaves)+core.reads.countUnanswered() > 0)
}

// pollProbe starts a probe or advances it.
func (c *Connection) pollProbe(now time.Duration) {
	p := &c.probe
	if c.state != stateEstablished {
		return
	}
	switch keepalive := c.core.config.Keepalive; {
	case keepalive <= DefaultKeepalive:
		// pingDelay equals the keepalive if no other server is listed, or if the keepalive's timeout comes first.
		if p.state == probeIdle && c.silentProbeCount > 0 && c.core.pingDelay < keepalive && !p.isServerCongested {
			p.state, p.startedAt = probeAwaitingPong, now
		}
	case p.state <= probeAwaitingKeepalivePong && c.hasUnansweredRequest():
		p.state, p.startedAt = probeAwaitingAnswer, now
	case p.state == probeIdle && c.silentProbeCount > 0:
		p.state, p.startedAt = probeAwaitingKeepalivePong, now
	case p.state == probeIdle:
		p.pingBackoff = 0
	}
	if deadline, found := p.getDeadline(); !found || now < deadline {
		return
	}
	switch {
	case c.core.config.Driver.IsReadPaused(c):
		p.state, p.startedAt = probeAwaitingAnswer, now
	case p.state == probeAwaitingAnswer:
		p.state, p.startedAt = probeAwaitingPong, now
		p.pingBackoff = min(max(pingBackoffFactor*p.pingBackoff, minPingBackoff), c.core.config.Keepalive)
		c.isPingDue = true
	default:
		// startedAt stays the time of the ping, for answerDelay.
		p.state = probeSuspected
		c.core.selector.moveToEnd(c.server)
	}
}

// endProbe is called for any input, which shows that the server runs.
func (c *Connection) endProbe(now time.Duration) {
	p := &c.probe
	state := p.state
	// With a short keepalive, any input shrinks answerDelay, because a busy connection runs no probes.
	if state == probeIdle && c.core.config.Keepalive > DefaultKeepalive {
		return
	}
	p.state = probeIdle
	p.answerDelay = min(p.answerDelay, maxProbePingTimeout/2) * 3 / 4
	if state != probeIdle && state != probeAwaitingAnswer {
		p.answerDelay = max(p.answerDelay, now-p.startedAt)
	}
	if state == probeSuspected {
		c.core.cancelSurplusDials()
	}
}

// isAnswering reports whether a role's connection exists and is not suspected.
func (c *Connection) isAnswering() bool { return c != nil && c.probe.state != probeSuspected }

// isUsable reports whether a role's connection needs no replacement.
func (c *Connection) isUsable() bool { return c.isAnswering() && !c.isIsolated() && !c.isDraining }

// closeReplacedConnections closes the unusable connections that have one of replacement's roles.
func (c *Core) closeReplacedConnections(now time.Duration, replacement *Connection) {
	for _, connection := range slices.Clone(c.connections) {
		switch {
		case connection.isUsable() || !connection.server.roles.Has(replacement.server.roles):
		case connection.isDraining:
			connection.HandleClose(now, errGoAway)
		case connection.isAnswering():
			connection.HandleClose(now, errIsolated)
		default:
			// The cause may have been a phone's own link, which the replacement shares. A service needs the rest of
			// failover.MaxPause for a failure of the replacement.
			if c.config.Keepalive > DefaultKeepalive {
				replacement.probe.answerDelay = max(replacement.probe.answerDelay, now-connection.probe.startedAt)
			}
			connection.HandleClose(now, errReplaced)
		}
	}
}
