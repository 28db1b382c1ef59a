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
	// betweenSiblingGateways is for a ring, whose heartbeats show that the owner of a trunk runs.
	betweenSiblingGateways = timing{
		heartbeatPeriod: longTickInterval, minTimeout: betweenGateways.minTimeout,
		quietTimeout: betweenGateways.quietTimeout, maxTimeout: betweenGateways.maxTimeout,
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
	// largeClusterBrokerCount is the number of brokers above which heartbeats are less frequent.
	largeClusterBrokerCount = 16
	handshakeTimeout        = 3 * time.Second
	// maxStarvedSilence leaves time for an echo within wire.MaxLinkAge.
	maxStarvedSilence = wire.MaxLinkAge / 2
	// maxQueuedBytes ends a session whose peer is alive but does not keep up. Tiers throttle far below it.
	maxQueuedBytes = 512 << 20
	// jitterMemory is the time constant with which an observed delay stops extending the timeout.
	jitterMemory = 30 * time.Second
	// retransmissionFactor times a path's queueing delay covers two of TCP's retransmission timeouts in a row.
	retransmissionFactor = 8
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
	// peerClock is the peer's latest clock, to be echoed. It arrived at peerClockAt, and was sent at or after peerClockSentAt.
	peerClock, peerClockAt, peerClockSentAt time.Duration
	// clusterEpoch and wallClockOffset are from the peer's latest heartbeat.
	clusterEpoch    int64
	wallClockOffset time.Duration
	// echoedAt is a time on this node's clock that precedes the sending of every frame still to come.
	echoedAt time.Duration
	delay    delayEstimator
	// host is set if the peer is a broker that is compared with others.
	host *host
	// report is from the peer's latest heartbeat.
	report wire.HealthReport
	// starvedUntil is minQuarantineDuration after the latest report of more pauses than minStarvedTime.
	starvedUntil time.Duration
	// wasReportedAsOutlier is from this node's latest heartbeat.
	wasReportedAsOutlier bool
	// isAnnouncementDue makes the next tick send a heartbeat, for the version of the directory.
	isAnnouncementDue bool
	// isOverdue is set by updateOverdue, and hasMissedHeartbeat by updateSilence.
	isOverdue, hasMissedHeartbeat bool
	// slowRelayTime is the evidence of assessRelay.
	slowRelayTime time.Duration
}

// updateSilence runs once per tick.
func (p *Peer) updateSilence() {
	state, silence := &p.liveness, p.GetSilence()
	state.longestSilence -= state.longestSilence / (jitterMemory / p.manager.tick.interval)
	if silence < state.currentSilence {
		state.longestSilence = max(state.longestSilence, state.currentSilence)
	}
	state.currentSilence, state.hasMissedHeartbeat = silence, silence > p.GetHeartbeatPeriod()*3/2
}

// HasMissedHeartbeat implements Session.
func (p *Peer) HasMissedHeartbeat() bool { return p.liveness.hasMissedHeartbeat }

// checkSession runs once per tick, after the hosts have been compared.
func (m *Manager) checkSession(peer *Peer) {
	if m.pacer.hasNewInterval {
		peer.selectQueue()
	}
	if m.isSkipped(peer) {
		return
	}
	if peer.state == sessionEstablished {
		m.checkEstablishedSession(peer)
		return
	}
	now := m.clock.Now
	if timeout := peer.getHandshakeTimeout() + m.GetCongestedSilence(); now-peer.liveness.echoedAt > timeout {
		peer.close(fmt.Errorf("no handshake within %s", timeout))
		if peer.target != nil {
			// The wait replaces the backoff. A hung node must find a connection from every peer when it resumes, or
			// the late ones would find themselves isolated.
			peer.target.nextDialAt = now
			peer.target.timeouts.recordTimeout(now)
		}
	}
}

// getHandshakeTimeout is shorter for the dialer, which dials again only after it. Both ends send their handshake at
// once, so by then the other end has ended the session for lack of a heartbeat. A new tunnel would wait in the same trunk.
func (p *Peer) getHandshakeTimeout() time.Duration {
	if !p.isDialer {
		return handshakeTimeout
	}
	backoff := min(p.manager.computeTimeoutBackoff(p.target.timeouts.getCount(p.clock.Now)), maxHandshakeTimeout)
	if p.tunnel != nil {
		return max(handshakeTimeout, backoff)
	}
	return max(failover.MaxGatewayLinkTimeout, backoff)
}

func (m *Manager) selectTiming(peer *Peer) *timing {
	switch {
	case peer.IsIdle():
		return &whileIdle
	case peer.rate.isSlow:
		return &withManyGateways
	}
	return m.selectRoleTiming(peer)
}

// selectRoleTiming returns the timing of a session that does not have the slow rate.
func (m *Manager) selectRoleTiming(peer *Peer) *timing {
	isBetweenBrokers := (m.config.Self.Roles & peer.Info.Roles).Has(wire.RoleBroker)
	isBetweenGateways := !(m.config.Self.Roles | peer.Info.Roles).Has(wire.RoleBroker)
	switch isLarge := m.isClusterLarge(); {
	case isBetweenBrokers && isLarge:
		return &betweenManyBrokers
	case isBetweenBrokers:
		return &betweenBrokers
	case isBetweenGateways && peer.isLocal:
		return &betweenSiblingGateways
	case isBetweenGateways:
		return &betweenGateways
	case isLarge:
		return &withManyGateways
	}
	return &withGateway
}

// isSilent reports whether the session's silence is longer than its own jitter explains.
func (p *Peer) isSilent() bool {
	budget := p.manager.selectTiming(p)
	// The peer sends nothing until this node's handshake has arrived, so a delayed link could never keep a session.
	// The end of a ring moves a trunk to every host. An idle node needs that only before its idle sessions time out.
	if !p.hasReport() || p.isLocal && p.manager.IsIdle() {
		return p.liveness.currentSilence >= budget.maxTimeout
	}
	limit := min(budget.quietTimeout+marginGain*p.manager.GetRoundTripMargin(), budget.maxTimeout)
	return p.liveness.currentSilence >= min(max(budget.minTimeout, 3*p.liveness.longestSilence), limit)
}

// isSilenceExcused reports whether a queue explains a silence: either that of the whole network, or that of the path
// to this host, which may have dropped a packet. Ending the session would only add a handshake, elections and
// retries. If the cause is this node's own input instead, the peer learns of the silence from a heartbeat, does not
// excuse it, and ends the session.
func (p *Peer) isSilenceExcused(silence time.Duration) bool {
	m, heartbeatTime := p.manager, 2*p.GetHeartbeatPeriod()
	commonSilence := min(heartbeatTime+slowFactor*m.hostTable.commonRoundTrip, failover.MaxExcusedSilence)
	congestedSilence := m.GetCongestedSilence()
	if m.IsCongested() {
		congestedSilence += heartbeatTime
	}
	if silence < max(commonSilence, congestedSilence) {
		return true
	}
	if silence < maxStarvedSilence && p.isTimeoutUseless() {
		return true
	}
	h := p.liveness.host
	if h == nil || silence >= failover.MaxBrokerLinkTimeout {
		return false
	}
	// The queue must be this path's own for one of the two ends. A slow host finds the same queue on all of its paths.
	commonRoundTrip := min(m.hostTable.commonRoundTrip, convertFromMillis(p.liveness.report.CommonRoundTripMillis))
	pathQueueing := h.queueingPeak - commonRoundTrip
	return silence < heartbeatTime+retransmissionFactor*pathQueueing
}

func (m *Manager) checkEstablishedSession(peer *Peer) {
	state := &peer.liveness
	switch {
	case peer.hasQuarantineBacklog() && !m.lacksFastQuorum(peer.Info.ID):
		peer.close(fmt.Errorf("frames wait for %s in queues", peer.EstimateRoundTrip()))
	case peer.isSilent() && !peer.isSilenceExcused(state.currentSilence):
		peer.closeAfterTimeout(fmt.Errorf("nothing received for %s", state.currentSilence))
	case peer.CountQueuedBytes() > maxQueuedBytes:
		peer.close(fmt.Errorf("send queue has %d bytes, above the limit of %d bytes", peer.CountQueuedBytes(), maxQueuedBytes))
	case state.isAnnouncementDue, peer.isHeartbeatDue(), peer.isOverdueGateway() && !state.wasReportedAsOutlier:
		m.sendHeartbeat(peer)
	}
	if !peer.IsClosed() {
		m.updateOverdue(peer)
		m.assessRelay(peer)
	}
	if peer.IsIdle() && m.config.Self.Roles.Has(wire.RoleBroker) {
		peer.skipTicks()
	}
}

func (p *Peer) closeAfterTimeout(cause error) {
	p.manager.statistics.TimeoutCount++
	if h := p.liveness.host; h != nil {
		h.recordTimeout(p.clock.Now, p.liveness.delay.startedAt)
	}
	if resetter, canReset := p.conn.(stream.Resetter); canReset {
		// An orderly close would wait for the acknowledgments of a peer whose output is delayed.
		resetter.ResetOnClose()
	}
	p.close(cause)
	if p.target != nil {
		p.manager.delayRedial(p.target)
	}
}

func (m *Manager) sendHeartbeat(peer *Peer) {
	if peer.IsIdle() {
		m.notifyIdleHeartbeat(peer)
	}
	m.pauseHistory.recordPauses(m.clock)
	peer.liveness.lastHeartbeatAt, peer.liveness.isAnnouncementDue = m.clock.Now, false
	heartbeat := wire.Heartbeat{Clock: m.clock.Now, Echo: peer.liveness.peerClock, DirectoryVersion: m.directory.Version}
	heartbeat.EchoDelay = m.clock.Now - peer.liveness.peerClockAt
	heartbeat.Health = m.buildHealthReport(peer)
	heartbeat.ClusterTime, heartbeat.WallClockOffset = m.clock.GetClusterTime(), m.getWallClockOffset()
	heartbeat.CorrectionState = m.clock.Cluster.GetCorrection().State
	peer.announceRate(&heartbeat)
	peer.liveness.wasReportedAsOutlier = heartbeat.Health.IsReceiverOutlier
	if peer.tunnel != nil {
		peer.tunnel.CommitHeartbeat(heartbeat.Append(peer.tunnel.Buffer(0)))
		return
	}
	peer.Commit(heartbeat.Append(peer.Buffer(0)), stream.Immediate)
	// The receiver would take a wait in this node for queueing in the network.
	peer.paced.Flush()
}

func (m *Manager) handleHeartbeat(peer *Peer, body []byte) error {
	var heartbeat wire.Heartbeat
	if err := heartbeat.Decode(body); err != nil {
		return err
	}
	// A silence in which this node was paused says nothing about the path, and has ended.
	pausedTime := m.pauseHistory.sumPausesSince(m.clock, heartbeat.Echo)
	silence := convertFromMillis(heartbeat.Health.ExcusedSilenceMillis)
	if silence > 0 && !peer.isSilenceExcused(silence-pausedTime) {
		peer.closeAfterTimeout(fmt.Errorf("the peer received nothing for %s", silence))
		return nil
	}
	peer.liveness.peerClock, peer.liveness.peerClockAt = heartbeat.Clock, m.clock.Now
	peer.updateRate(&heartbeat)
	m.mergeClocks(peer, &heartbeat)
	if heartbeat.Echo < m.clock.ResumedAt && !m.config.Self.Roles.Has(wire.RoleBroker) {
		heartbeat.Health.IsReceiverOutlier = false // The silence was a pause of this gateway, which has ended.
	}
	m.storeHealthReport(peer, heartbeat.Health)
	peer.liveness.delay.addEcho(m.clock, &heartbeat, pausedTime)
	// One slow host is no congestion, and must not lengthen the timeouts or pace the other links.
	// A ring does not show the network's queues, and would hide them.
	if !peer.isLocal && !peer.IsSuspected() && !peer.IsQuarantined() {
		m.queueing.addSample(peer, m.clock.Now, &heartbeat)
	}
	peer.liveness.echoedAt = max(peer.liveness.echoedAt, heartbeat.Echo)
	peer.liveness.peerClockSentAt = peer.liveness.echoedAt
	if heartbeat.Echo > 0 {
		peer.liveness.peerClockSentAt = min(heartbeat.Echo+heartbeat.EchoDelay, m.clock.Now)
	}
	m.noteDirectoryVersion(peer, heartbeat.DirectoryVersion)
	if peer.setIdleState(idleState{isAllowedBySelf: peer.idle.isAllowedBySelf, isAllowedByPeer: heartbeat.AllowsIdle}) {
		m.notifyIdleHeartbeat(peer)
		m.sendHeartbeat(peer)
	}
	return nil
}

// GetHeartbeatPeriod returns the longest time for which the other end sends nothing.
func (p *Peer) GetHeartbeatPeriod() time.Duration { return p.manager.selectTiming(p).heartbeatPeriod }
