package link

import (
	"cmp"
	"iter"
	"math"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A node with a slow network finds every other host slow, as it does when the whole cluster is congested. Only the
// other machines can tell the two apart, so each heartbeat carries a wire.HealthReport of how its sender sees the
// cluster. This file compares this node with those reports. Package health turns the results into a state.
//
// Each machine with brokers has one vote, and this node's own machine has none.

const (
	// A machine is an outlier above outlierFactor times the round trip that makes it slow. Moving its clients
	// costs more than routing around its brokers, and so needs more evidence.
	outlierFactor = 2
	// maxDistance is the most that a host's shortest round trip excuses. A node that starts during a
	// fault would otherwise take the fault for its distance.
	maxDistance = 400 * time.Millisecond
	// responseTimeout is the silence after which a report no longer counts a broker. It is below every link timeout.
	responseTimeout = 250 * time.Millisecond
	// returnedBrokerTimeout covers a dial that times out, maxDialBackoff and the next handshake.
	returnedBrokerTimeout = failover.MaxPause
)

// ownAssessment is what the reports of the other machines said about this node at the last tick.
type ownAssessment struct {
	isOutlier, isStarved, isMissingBrokers bool
	// outlierAt is the latest tick with isOutlier, and outlierSince the first after a gap of minQuarantineDuration.
	outlierSince, outlierAt time.Duration
	// responsiveBrokerCount includes this node if it is a broker.
	responsiveBrokerCount int
	// lostBrokerContactAt is the latest time at which a broker whose session has ended sent a frame.
	lostBrokerContactAt time.Duration
	// A broker on another machine heard more brokers than this node does, at some time after outnumberedAt.
	outnumberedAt time.Duration
	// dialingUntil is returnedBrokerTimeout after the last tick at which no report had more brokers than this node.
	// The end of a broker's session clears it.
	dialingUntil time.Duration
}

// IsOutlier reports whether most other machines find this node or its machine slow, and one of them an outlier.
func (m *Manager) IsOutlier() bool { return m.assessment.isOutlier }

// IsMissingBrokers reports whether a node on another machine hears more brokers than this node has sessions with.
func (m *Manager) IsMissingBrokers() bool { return m.assessment.isMissingBrokers }

// MayBeDialingMissingBrokers reports whether IsMissingBrokers can only be due to brokers that have just returned.
func (m *Manager) MayBeDialingMissingBrokers() bool { return m.clock.Now < m.assessment.dialingUntil }

func (m *Manager) buildHealthReport(receiver *Peer) wire.HealthReport {
	report := wire.HealthReport{
		Goodput:               uint32(m.overload.ownGoodput),
		IsThrottled:           m.clock.Now < m.overload.throttledUntil,
		IsClusterOverloaded:   m.overload.isClusterOverloaded,
		SlowRoundTripMillis:   convertToMillis(m.hostTable.slowRoundTrip),
		CommonRoundTripMillis: convertToMillis(m.hostTable.commonRoundTrip),
		MedianRoundTripMillis: convertToMillis(m.congestion.ownMedian),
		PausedMillis:          convertToMillis(m.pauses.paused.recentTime),
		PreemptedMillis:       convertToMillis(m.getReportedPreemptedTime()),
		ResponsiveBrokerCount: uint16(m.assessment.responsiveBrokerCount),
	}
	if h := m.hostTable.byMachine[receiver.Info.Machine]; h != nil {
		report.IsReceiverSlow = h.slowTime >= failover.DegradationDelay
		report.IsReceiverOutlier = m.clock.Now < h.outlierUntil
	}
	report.IsReceiverOutlier = report.IsReceiverOutlier || receiver.isOverdueGateway()
	if h := m.hostTable.namedHost; h != nil {
		report.SlowMachineHash, report.IsSlowMachineConfirmed = h.machineHash, m.clock.Now < h.confirmedUntil
	}
	if receiver.state == sessionEstablished && receiver.isSilent() {
		report.ExcusedSilenceMillis = convertToMillis(receiver.liveness.currentSilence)
	}
	m.reportLoad(receiver, &report)
	return report
}

// isOverdueGateway reports whether a gateway's silence makes it an outlier. Its own measurement would take two
// heartbeat periods longer, and its requests to move are as late as the rest of its output.
func (p *Peer) isOverdueGateway() bool {
	limit := p.GetHeartbeatPeriod() + outlierFactor*p.manager.hostTable.slowRoundTrip
	return !p.Info.Roles.Has(wire.RoleBroker) && p.hasReport() && p.liveness.currentSilence > limit
}

func convertToMillis(duration time.Duration) uint16 {
	return uint16(min(duration.Milliseconds(), math.MaxUint16))
}

func convertFromMillis(millis uint16) time.Duration { return time.Duration(millis) * time.Millisecond }

func (m *Manager) storeHealthReport(peer *Peer, report wire.HealthReport) {
	peer.liveness.report = report
	if convertFromMillis(report.PausedMillis) > minStarvedTime {
		peer.liveness.starvedUntil = m.clock.Now + minQuarantineDuration
	}
	if h := peer.liveness.host; h != nil {
		h.reportedSlowRoundTrip = convertFromMillis(report.SlowRoundTripMillis)
		h.isReportingOverload = report.IsClusterOverloaded
		h.recordMedianRoundTrip(convertFromMillis(report.MedianRoundTripMillis))
	}
}

func (p *Peer) hasReport() bool { return p.liveness.report.SlowRoundTripMillis != 0 }

func (m *Manager) noteSessionEnd(peer *Peer) {
	if peer.Info.Roles.Has(wire.RoleBroker) {
		m.assessment.lostBrokerContactAt = max(m.assessment.lostBrokerContactAt, m.clock.Now-peer.liveness.currentSilence)
		// The reports that the current tick has collected may count that broker.
		counts := &m.tick.totals.brokers
		m.assessment.dialingUntil, counts.maxReportedCount, counts.minRecentCount, counts.maxRecentCount = 0, 0, 0, 0
	}
}

// noteEndByPeer takes the peer's end of a slow session for its vote. A sudden delay of this node's output ends the
// sessions before lagTime has confirmed it. The silence counts, since TCP stops the peer's output for lack of acknowledgments.
func (p *Peer) noteEndByPeer() {
	now, h := p.clock.Now, p.liveness.host
	if p.state != sessionEstablished || h == nil || !p.hasReport() {
		return
	}
	isSlow := p.EstimateRoundTrip()-h.distance > convertFromMillis(p.liveness.report.SlowRoundTripMillis)
	if isSlow && !h.isSaturated(now, p.manager.hostTable.medianBytes) {
		h.outlierVoteUntil = now + failover.SuspicionDuration
	}
}

// exceedsPeersLimit reports whether the round trip makes this node an outlier by the peer's standard. The peer's
// own verdict would have to cross the slow link first, and peers compare only the machines that have brokers.
//
// The time since the last received byte does not count, because the peer's report would be out of date.
func (p *Peer) exceedsPeersLimit() bool {
	state := &p.liveness
	if !p.hasReport() {
		// The peer answers the handshake with its first report. A sudden delay ends sessions, and delays that answer.
		limit := outlierFactor * state.host.reportedSlowRoundTrip
		return limit > 0 && p.clock.Now-max(state.delay.startedAt, p.clock.ResumedAt) > limit
	}
	roundTrip := p.estimateRoundTripBeforeSilence()
	return roundTrip-state.host.distance > outlierFactor*convertFromMillis(state.report.SlowRoundTripMillis)
}

// hostOpinion is the sum of the reports of one host's brokers at a tick.
type hostOpinion struct {
	isLimitExceeded, isReportingSlow, isReportingOutlier bool
	isLoopFull, areOtherGatewaysFull                     bool
	areOtherGatewaysUnderused                            bool
	pausedTime, preemptedTime                            time.Duration
}

// brokerCounts compares the other brokers that this node hears with the numbers in their reports.
type brokerCounts struct {
	linkedCount, responsiveCount int
	// maxReportedCount leaves out the reports that may count a broker that has died.
	maxReportedCount, maxCountOfAnyAge int
	// minRecentCount and maxRecentCount also cover the reports that may count it only for an idle session.
	minRecentCount, maxRecentCount int
}

func (c *brokerCounts) addLinked(isResponsive bool) {
	c.linkedCount++
	if isResponsive {
		c.responsiveCount++
	}
}

func (c *brokerCounts) addRecentCount(count int) {
	c.minRecentCount, c.maxRecentCount = min(cmp.Or(c.minRecentCount, count), count), max(c.maxRecentCount, count)
}

// findReliableCount returns the most brokers that another node hears. The members of a dead broker's groups stop
// counting it seconds before the nodes with an idle session, so recent reports are reliable only if they are all equal.
func (c *brokerCounts) findReliableCount() int {
	if c.minRecentCount == c.maxRecentCount {
		return c.maxRecentCount
	}
	return c.maxReportedCount
}

func (p *Peer) isResponsive() bool { return p.liveness.currentSilence < p.getResponseTimeout() }

// getResponseTimeout returns the silence after which this node's reports no longer count the peer.
func (p *Peer) getResponseTimeout() time.Duration {
	if p.rate.isSlow || p.IsIdle() {
		return p.GetHeartbeatPeriod() + responseTimeout
	}
	return max(responseTimeout, p.GetHeartbeatPeriod())
}

// getReportDelay returns for how long after a broker's last frame to this node the others' reports may count it, if
// their sessions with it have the timing slowest in a large cluster.
func (m *Manager) getReportDelay(slowest *timing) time.Duration {
	if m.isClusterLarge() {
		// The broker's last frame to another node can be one period later, and may be silent for another.
		return responseTimeout + 2*slowest.heartbeatPeriod
	}
	return responseTimeout
}

// collectReport adds a broker's report to its host's opinion and to the tick's counts.
func (m *Manager) collectReport(peer *Peer) {
	own, counts, state := &m.assessment, &m.tick.totals.brokers, &peer.liveness
	if !peer.Info.Roles.Has(wire.RoleBroker) {
		return
	}
	counts.addLinked(peer.isResponsive())
	if state.host == nil {
		return
	}
	state.host.heardAt = max(state.host.heardAt, m.clock.Now-state.currentSilence)
	reportedCount := int(state.report.ResponsiveBrokerCount)
	if reportedCount > own.responsiveBrokerCount {
		own.outnumberedAt = max(own.outnumberedAt, state.echoedAt)
	}
	opinion := &state.host.opinion
	opinion.isLimitExceeded = opinion.isLimitExceeded || peer.exceedsPeersLimit()
	opinion.isReportingOutlier = opinion.isReportingOutlier || state.report.IsReceiverOutlier
	opinion.isReportingSlow = opinion.isReportingSlow || state.report.IsReceiverSlow
	opinion.isLoopFull = opinion.isLoopFull || state.report.IsLoopFull
	opinion.areOtherGatewaysFull = opinion.areOtherGatewaysFull || state.report.AreOtherGatewaysFull
	opinion.areOtherGatewaysUnderused = opinion.areOtherGatewaysUnderused || state.report.AreOtherGatewaysUnderused
	opinion.pausedTime = max(opinion.pausedTime, convertFromMillis(state.report.PausedMillis))
	opinion.preemptedTime = max(opinion.preemptedTime, convertFromMillis(state.report.PreemptedMillis))
	counts.maxCountOfAnyAge = max(counts.maxCountOfAnyAge, reportedCount)
	if state.peerClockAt > own.lostBrokerContactAt+m.getReportDelay(&withManyGateways) {
		counts.addRecentCount(reportedCount)
	}
	if state.peerClockAt > own.lostBrokerContactAt+m.getReportDelay(&whileIdle) {
		counts.maxReportedCount = max(counts.maxReportedCount, reportedCount)
	}
}

func (m *Manager) compareBrokerCounts() {
	own, counts := &m.assessment, m.tick.totals.brokers
	if m.config.Self.Roles.Has(wire.RoleBroker) {
		counts.addLinked(true)
	}
	own.responsiveBrokerCount = counts.responsiveCount
	own.isMissingBrokers = counts.findReliableCount() > counts.linkedCount
	if counts.maxCountOfAnyAge > 0 && counts.maxCountOfAnyAge <= counts.linkedCount {
		own.dialingUntil = m.clock.Now + returnedBrokerTimeout
	}
}

// hasVote reports whether h had a session recently. A slow network and a starved CPU also end sessions, so a host keeps
// its vote until they have had time to return.
func (m *Manager) hasVote(h *host) bool { return m.clock.Now-h.measuredAt <= failover.MaxPause }

// listVotingHosts yields the hosts with a vote, and leaves out the idle ones if enough others remain.
func (m *Manager) listVotingHosts() iter.Seq[*host] {
	return func(yield func(*host) bool) {
		skipsIdleHosts := m.hostTable.activeHostCount >= minWatchedHostCount
		for _, h := range m.hostTable.hosts {
			if m.hasVote(h) && (!h.isIdle || !skipsIdleHosts) && !yield(h) {
				return
			}
		}
	}
}

func (m *Manager) countVotes(votesYes func(h *host) bool) (voterCount, yesCount int) {
	for h := range m.listVotingHosts() {
		voterCount++
		if votesYes(h) {
			yesCount++
		}
	}
	return voterCount, yesCount
}

func (m *Manager) isMajority(votesYes func(h *host) bool) bool {
	voterCount, yesCount := m.countVotes(votesYes)
	return 2*yesCount > voterCount
}

// assessThisNode runs once per tick, after compareHosts.
func (m *Manager) assessThisNode() {
	m.compareBrokerCounts()
	m.assessCPU()
	m.measureLoad()
	now, tickInterval := m.clock.Now, m.tick.interval
	for _, h := range m.hostTable.hosts {
		if !m.hasRoundTrip(h) && !h.isIdle && now < h.outlierVoteUntil {
			// The end of a slow session is no recovery.
			h.outlierVoteUntil = max(h.outlierVoteUntil, now+failover.DegradationDelay+tickInterval)
		}
		if m.wasMeasured(h) {
			isLagging := h.opinion.isLimitExceeded && !h.isSaturated(now, m.hostTable.medianBytes)
			h.lagTime = accumulateEvidence(h.lagTime, isLagging, tickInterval, failover.DegradationDelay)
			if h.opinion.isReportingOutlier || h.lagTime == failover.DegradationDelay {
				h.outlierVoteUntil = now + failover.SuspicionDuration
			}
		}
	}
	findsThisNodeSlow := func(h *host) bool {
		// A link's saturation excuses it from the outlier vote only: the traffic may have left another slow link.
		isSaturatedAndSlow := m.wasMeasured(h) && h.opinion.isLimitExceeded && h.isSaturated(now, m.hostTable.medianBytes)
		// A host that still runs cannot send its vote over a broken link.
		isCutOff := m.assessment.outnumberedAt > h.heardAt+h.confirmationDelay
		return now < h.outlierVoteUntil || h.opinion.isReportingSlow || isSaturatedAndSlow || isCutOff
	}
	// Idle hosts vote too, since half of the others can be in one lost zone.
	voterCount, slowVoteCount, hasOutlierVote := 0, 0, false
	for _, h := range m.hostTable.hosts {
		if !m.hasVote(h) {
			continue
		}
		voterCount, hasOutlierVote = voterCount+1, hasOutlierVote || now < h.outlierVoteUntil
		if findsThisNodeSlow(h) {
			slowVoteCount++
		}
	}
	if voterCount > 0 {
		m.assessment.isOutlier = hasOutlierVote && 2*slowVoteCount > voterCount
	}
	if own := &m.assessment; own.isOutlier {
		if own.outlierAt == 0 || now-own.outlierAt > minQuarantineDuration {
			own.outlierSince = now
		}
		own.outlierAt = now
	}
}
