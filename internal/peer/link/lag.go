package link

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// AreMostBrokersSlowerThan reports whether the round trip to more than half of the other machines with brokers exceeds limit.
// No host is then slow in comparison: the bottleneck is this node's network, or the whole cluster's. A machine is as slow as
// its slowest broker, because lanes put a node's traffic on one session per machine, and a fair queue delays only those.
func (m *Manager) AreMostBrokersSlowerThan(limit time.Duration) bool {
	if m.hostTable.isSlowByMachine == nil {
		m.hostTable.isSlowByMachine = map[string]bool{}
	}
	isSlowByMachine, slowCount := m.hostTable.isSlowByMachine, 0
	clear(isSlowByMachine)
	for _, peer := range m.sessions {
		if peer.state != sessionEstablished || peer.isLocal || !peer.Info.Roles.Has(wire.RoleBroker) || isSlowByMachine[peer.Info.Machine] {
			continue
		}
		isSlow := peer.liveness.host != nil && max(peer.getRoundTrip(), peer.getInheritedRoundTrip()) > limit
		isSlowByMachine[peer.Info.Machine] = isSlow
		if isSlow {
			slowCount++
		}
	}
	return 2*slowCount > len(isSlowByMachine)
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
