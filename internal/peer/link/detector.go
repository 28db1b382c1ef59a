package link

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// timing is the failure detection budget of one kind of link.
type timing struct {
	// heartbeatPeriod is a multiple of the tick interval. A busy link has heartbeats too: they measure its round trip.
	heartbeatPeriod time.Duration
	// The timeout grows from minTimeout on a link with jitter. maxTimeout leaves time for an election,
	// or for an isolated gateway's clients to move, within the 2 s that a failover may take.
	minTimeout, maxTimeout time.Duration
	// quietTimeout is the limit while the network does not queue. Earlier silences were then faults, and a
	// gateway's and a broker's failover in a row must still fit in 2 s.
	quietTimeout time.Duration
}

var (
	betweenBrokers = timing{
		heartbeatPeriod: 50 * time.Millisecond, minTimeout: failover.BrokerLinkTimeout,
		quietTimeout: failover.BrokerLinkTimeout + failover.JitterAllowance, maxTimeout: failover.MaxBrokerLinkTimeout,
	}
	withGateway = timing{
		heartbeatPeriod: 300 * time.Millisecond, minTimeout: failover.GatewayLinkTimeout,
		quietTimeout: failover.GatewayLinkTimeout, maxTimeout: failover.MaxGatewayLinkTimeout,
	}
	// betweenGateways is for a relay and its child. minTimeout exceeds the longest heartbeat interval of any version.
	betweenGateways = timing{
		heartbeatPeriod: 200 * time.Millisecond, minTimeout: failover.RelayLinkTimeout,
		quietTimeout: failover.GatewayLinkTimeout, maxTimeout: failover.MaxGatewayLinkTimeout,
	}

	// In a large cluster, heartbeats at those rates would take much of a broker's packets.
	betweenManyBrokers = timing{
		heartbeatPeriod: 100 * time.Millisecond, minTimeout: betweenBrokers.minTimeout + failover.LargeClusterAllowance,
		quietTimeout: betweenBrokers.quietTimeout + failover.LargeClusterAllowance, maxTimeout: failover.MaxBrokerLinkTimeout,
	}
	withManyGateways = timing{
		heartbeatPeriod: 500 * time.Millisecond, minTimeout: failover.MaxGatewayLinkTimeout,
		quietTimeout: failover.MaxGatewayLinkTimeout, maxTimeout: failover.MaxGatewayLinkTimeout,
	}
)

const (
	// Sessions share a tick, so that a node wakes once for all its heartbeats.
	brokerTickInterval  = 50 * time.Millisecond
	gatewayTickInterval = 100 * time.Millisecond
	// tickTolerance keeps a tick that follows a late one from skipping its heartbeats.
	tickTolerance = brokerTickInterval / 2
	// largeClusterBrokerCount is the number of brokers above which heartbeats are less frequent.
	largeClusterBrokerCount = 16
	handshakeTimeout        = 3 * time.Second
	// maxQueuedBytes ends a session whose peer is alive but does not keep up. Tiers throttle far below it.
	maxQueuedBytes = 512 << 20
	// jitterMemory is the time constant with which an observed delay stops extending the timeout.
	jitterMemory = 30 * time.Second
	// A peer that links again within falsePositiveWindow of its timeout was only delayed. Each such false
	// positive extends every timeout by falsePositivePenalty.
	falsePositiveWindow  = 500 * time.Millisecond
	falsePositivePenalty = 150 * time.Millisecond
	// marginGain times the round trip's congestion margin raises the limit of a timeout above quietTimeout.
	marginGain = 10
)

// liveness is the detector's state for one session.
type liveness struct {
	// lastReceivedAt is a running time, because a pause of this node is no silence of the peer.
	lastReceivedAt  time.Duration
	lastHeartbeatAt time.Duration
	// longestSilence is a decaying maximum of the silences that ended without a timeout.
	longestSilence time.Duration
	currentSilence time.Duration
	// peerClock is the peer's latest clock, to be echoed. It arrived at peerClockAt.
	peerClock, peerClockAt time.Duration
	// echoedAt is a time on this node's clock that precedes the sending of every frame still to come.
	echoedAt  time.Duration
	delay     linkDelay
	roundTrip roundTripMeter
	// host is set if the peer is a broker that is compared with others.
	host *host
	// reportsThisHostSuspected is Heartbeat.IsReceiverHostSuspected of the peer's latest heartbeat.
	reportsThisHostSuspected bool
}

type detector struct {
	nextTickAt time.Duration
	penalty    time.Duration
	// lastTimedOut and lastTimeoutAt name the latest suspicion.
	lastTimedOut  wire.NodeID
	lastTimeoutAt time.Duration
}

func (d *detector) notePeerReturn(id wire.NodeID, now time.Duration) {
	if id == d.lastTimedOut && now-d.lastTimeoutAt < falsePositiveWindow {
		d.penalty = min(d.penalty+falsePositivePenalty, betweenBrokers.maxTimeout)
		d.lastTimedOut = 0
	}
}

func (m *Manager) checkSessions() {
	now, tickInterval := m.clock.Now, selectTickInterval(m.config.Self.Roles)
	m.detector.nextTickAt = now + tickInterval
	if m.config.Self.Roles.Has(wire.RoleBroker) {
		// Brokers tick in step with the wall clock, so that an idle one receives its peers' heartbeats
		// in few wake-ups. Gateways do not, because there are enough of them to stall a broker.
		m.detector.nextTickAt -= max(time.Duration(m.clock.UnixMicro)*time.Microsecond%tickInterval, 0)
	}
	decayDivisor := jitterMemory / tickInterval
	m.detector.penalty -= m.detector.penalty / decayDivisor

	for _, peer := range m.sessions {
		state := &peer.liveness
		silence := m.clock.GetRunningTime() - state.lastReceivedAt
		state.longestSilence -= state.longestSilence / decayDivisor
		if silence < state.currentSilence {
			state.longestSilence = max(state.longestSilence, state.currentSilence)
		}
		state.currentSilence = silence
		state.roundTrip.startedAt = max(state.roundTrip.startedAt, m.clock.ResumedAt)

		switch peer.state {
		case sessionHandshaking:
			if now-state.echoedAt > handshakeTimeout {
				peer.close(fmt.Errorf("no handshake within %s", handshakeTimeout))
			}
		case sessionEstablished:
			m.checkEstablishedSession(peer)
		case sessionClosed:
		}
	}
	m.compareHosts(tickInterval)
}

func (m *Manager) selectTiming(peer *Peer) timing {
	isBetweenBrokers := (m.config.Self.Roles & peer.Info.Roles).Has(wire.RoleBroker)
	switch isLarge := len(m.directory.Brokers) > largeClusterBrokerCount; {
	case isBetweenBrokers && isLarge:
		return betweenManyBrokers
	case isBetweenBrokers:
		return betweenBrokers
	case !(m.config.Self.Roles | peer.Info.Roles).Has(wire.RoleBroker):
		return betweenGateways
	case isLarge:
		return withManyGateways
	}
	return withGateway
}

func (m *Manager) checkEstablishedSession(peer *Peer) {
	now, state, budget := m.clock.Now, &peer.liveness, m.selectTiming(peer)
	limit := min(budget.quietTimeout+marginGain*m.GetRoundTripMargin(), budget.maxTimeout)
	timeout := min(max(budget.minTimeout, 3*state.longestSilence)+m.detector.penalty, limit)
	switch {
	case state.currentSilence >= timeout:
		m.statistics.TimeoutCount++
		m.detector.lastTimedOut, m.detector.lastTimeoutAt = peer.Info.ID, now
		peer.close(fmt.Errorf("nothing received for %s", state.currentSilence))
	case peer.QueuedBytes() > maxQueuedBytes:
		peer.close(fmt.Errorf("send queue has %d bytes, above the limit of %d bytes", peer.QueuedBytes(), maxQueuedBytes))
	case now-state.lastHeartbeatAt >= budget.heartbeatPeriod-tickTolerance:
		m.sendHeartbeat(peer)
	}
}

func (m *Manager) sendHeartbeat(peer *Peer) {
	peer.liveness.lastHeartbeatAt = m.clock.Now
	heartbeat := wire.Heartbeat{Clock: m.clock.Now, Echo: peer.liveness.peerClock, DirectoryVersion: m.directory.Version}
	heartbeat.EchoDelay = m.clock.Now - peer.liveness.peerClockAt
	heartbeat.IsReceiverHostSuspected = m.isHostSuspected(peer.Info.Machine)
	peer.Commit(heartbeat.Append(peer.Buffer(0)), stream.Immediate)
	// The receiver would take a wait in this node for queueing in the network.
	peer.paced.flush()
}

func (m *Manager) handleHeartbeat(peer *Peer, body []byte) error {
	var heartbeat wire.Heartbeat
	if err := heartbeat.Decode(body); err != nil {
		return err
	}
	peer.liveness.peerClock, peer.liveness.peerClockAt = heartbeat.Clock, m.clock.Now
	peer.liveness.reportsThisHostSuspected = heartbeat.IsReceiverHostSuspected
	peer.liveness.roundTrip.addEcho(m.clock.Now, &heartbeat)
	// One slow host is no congestion, and must not lengthen the timeouts or pace the other links.
	// A ring does not show the network's queues, and would hide them.
	if !peer.isLocal && !peer.IsSuspected() && !peer.IsQuarantined() {
		m.queueing.addSample(&peer.liveness.delay, m.clock.Now, &heartbeat)
	}
	peer.liveness.echoedAt = max(peer.liveness.echoedAt, heartbeat.Echo)
	m.noteDirectoryVersion(peer, heartbeat.DirectoryVersion)
	return nil
}
