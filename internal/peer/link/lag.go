package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// AreMostBrokersSlowerThan reports whether the round trip to more than half of the other machines with brokers exceeds limit.
// No host is then slow in comparison: the bottleneck is this node's network, or the whole cluster's. A machine is as slow as
// its slowest broker, because lanes put a node's traffic on one session per machine, and a fair queue delays only those.
//
// A fair queue also leaves this node's less busy machines fast. Once one round trip exceeds limit, a machine therefore counts
// as slow too if one of its brokers suspects this node's host. One slow host is still only one machine for the others.
func (m *Manager) AreMostBrokersSlowerThan(limit time.Duration) bool {
	if m.hostTable.isSlowByMachine == nil {
		m.hostTable.isSlowByMachine = map[string]bool{}
	}
	isSlowByMachine, slowCount, isLimitExceeded := m.hostTable.isSlowByMachine, 0, false
	clear(isSlowByMachine)
	for _, peer := range m.sessions {
		if peer.state != sessionEstablished || peer.isLocal || !peer.Info.Roles.Has(wire.RoleBroker) {
			continue
		}
		isSlow := peer.liveness.host != nil && max(peer.getRoundTrip(), peer.getInheritedRoundTrip()) > limit
		isLimitExceeded = isLimitExceeded || isSlow
		if !isSlowByMachine[peer.Info.Machine] {
			isSlowByMachine[peer.Info.Machine] = isSlow || peer.liveness.reportsThisHostSuspected
			if isSlowByMachine[peer.Info.Machine] {
				slowCount++
			}
		}
	}
	return isLimitExceeded && 2*slowCount > len(isSlowByMachine)
}

// isHostSuspected reports whether this node suspects the brokers on machine. A quarantine is no evidence of a
// current fault: it outlasts the last slow round trip by minQuarantineDuration or more.
func (m *Manager) isHostSuspected(machine string) bool {
	return slices.ContainsFunc(m.hostTable.hosts, func(h *host) bool {
		return m.clock.Now < h.suspectedUntil && h.machine == machine
	})
}

// A sudden delay can end a gateway's sessions, which return before it counts as isolated. So that this does not
// restart the measurement, a new session waits for the echo that its predecessor was waiting for.

// lastEcho is what a dial target remembers of its latest session.
type lastEcho struct{ echoedAt, endedAt time.Duration }

func (p *Peer) recordLastEcho() {
	meter := &p.liveness.roundTrip
	p.target.lastEcho = lastEcho{echoedAt: cmp.Or(meter.inheritedEchoAt, max(p.liveness.echoedAt, meter.startedAt)), endedAt: p.clock.Now}
}

func (p *Peer) inheritLastEcho() {
	if p.target != nil && p.clock.Now-p.target.lastEcho.endedAt <= failover.IsolationDelay {
		p.liveness.roundTrip.inheritedEchoAt = p.target.lastEcho.echoedAt
	}
}

func (p *Peer) getInheritedRoundTrip() time.Duration {
	if echoedAt := p.liveness.roundTrip.inheritedEchoAt; echoedAt != 0 {
		return p.computeOverdueTime(max(echoedAt, p.clock.ResumedAt))
	}
	return 0
}
