package link

import (
	"cmp"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// AreMostBrokersSlowerThan reports whether the round trip to more than half of the brokers across the network exceeds limit.
// No host is then slow in comparison: the bottleneck is this node's network, or the whole cluster's.
func (m *Manager) AreMostBrokersSlowerThan(limit time.Duration) bool {
	brokerCount, slowCount := 0, 0
	for _, peer := range m.sessions {
		if peer.state != sessionEstablished || peer.isLocal || !peer.Info.Roles.Has(wire.RoleBroker) {
			continue
		}
		brokerCount++
		if peer.liveness.host != nil && max(peer.getRoundTrip(), peer.getInheritedRoundTrip()) > limit {
			slowCount++
		}
	}
	return 2*slowCount > brokerCount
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
