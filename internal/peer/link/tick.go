package link

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// A tick is this package's periodic work: it measures each session, compares the hosts, ends silent sessions, sends
// heartbeats and dials. It is a sequence of stages, and one Poll visits a limited number of sessions, so the tick of a
// large cluster takes many iterations of the event loop and stalls none (journal/idle-cost.md).
//
// Between two steps of a tick, sessions can start and end. Manager.sessions and Manager.targets only grow then.

const (
	// Sessions share a tick, so that a node wakes once for all its heartbeats. No session of a gateway or in a large
	// cluster has a heartbeat period below longTickInterval.
	shortTickInterval = 50 * time.Millisecond
	longTickInterval  = 100 * time.Millisecond
	// tickTolerance exceeds the drift between the wall clock and the monotonic clock within a heartbeat period.
	tickTolerance = time.Millisecond
	// maxVisitsPerPoll sessions take about 0.1 ms if none is in the CPU's cache.
	maxVisitsPerPoll = 128
)

// tickStage continues one stage from tickState.itemIndex, and reports whether it has finished.
type tickStage func(m *Manager) (isFinished bool)

var tickStages = [...]tickStage{
	newSessionStage((*Manager).measureSession),
	newHostStage((*Manager).measureHosts),
	newHostStage((*Manager).detectCongestion),
	newHostStage((*Manager).compareHosts),
	newHostStage((*Manager).assessThisNode),
	newHostStage((*Manager).updatePacing),
	newSessionStage((*Manager).checkSession),
	(*Manager).continueDials,
}

type tickState struct {
	// startedAt identifies the current or last tick, and interval is its distance from the next.
	startedAt, interval, nextTickAt time.Duration
	// phase is added to the wall clock, with which the ticks and the heartbeats are in step.
	phase time.Duration
	// stageIndex is len(tickStages) between ticks.
	stageIndex, itemIndex int
	// visitCount is the work of the current Poll.
	visitCount int
	// hasClosedSessions is set while Manager.sessions has a closed one.
	hasClosedSessions bool
	totals            sessionTotals
}

// sessionTotals is what the first stage of a tick sums over the sessions, for the later ones.
type sessionTotals struct {
	socketCount int
	goodput     float64
	isThrottled bool
	brokers     brokerCounts
	gateways    gatewayCounts
	silences    silenceTotals
	// slowLinkCount of the remoteBrokerCount sessions with brokers on other machines queue for a slow round trip.
	remoteBrokerCount, slowLinkCount int
	// timedOutTargetCount is summed by the last stage, for the next tick.
	timedOutTargetCount int
}

// selectTickPhase lets all nodes of a host tick together, so that their heartbeats share a packet. All brokers do so
// too, so that an idle one wakes rarely. Hosts of gateways do not, because there are enough of them to stall a broker.
func selectTickPhase(self *wire.NodeInfo) time.Duration {
	if self.Roles.Has(wire.RoleBroker) {
		return 0
	}
	return time.Duration(xxhash.Sum64String(self.Machine) % uint64(withManyGateways.heartbeatPeriod))
}

// findPeriodStart returns the latest time at which the host's shared clock, plus offset, was a multiple of period.
func (m *Manager) findPeriodStart(period, offset time.Duration) time.Duration {
	sharedTime := time.Duration(m.clock.UnixMicro)*time.Microsecond + m.tick.phase + offset
	return m.clock.Now - max(sharedTime%period, 0)
}

// continueTick returns the time at which it has more work.
func (m *Manager) continueTick() time.Duration {
	t := &m.tick
	if t.stageIndex == len(tickStages) {
		if m.clock.Now < t.nextTickAt {
			return t.nextTickAt
		}
		m.startTick()
	}
	for t.visitCount = 0; t.stageIndex < len(tickStages); t.stageIndex, t.itemIndex = t.stageIndex+1, 0 {
		if t.visitCount >= maxVisitsPerPoll || !tickStages[t.stageIndex](m) {
			return m.clock.Now
		}
	}
	return t.nextTickAt
}

func (m *Manager) startTick() {
	t := &m.tick
	m.timedOutTargetCount = t.totals.timedOutTargetCount
	t.startedAt, t.interval, t.stageIndex, t.totals = m.clock.Now, longTickInterval, 0, sessionTotals{}
	if m.config.Self.Roles.Has(wire.RoleBroker) && !m.isClusterLarge() {
		t.interval = shortTickInterval
	}
	t.nextTickAt = m.findPeriodStart(t.interval, 0) + t.interval
	if t.hasClosedSessions {
		t.hasClosedSessions = false
		m.sessions = slices.DeleteFunc(m.sessions, (*Peer).IsClosed)
		m.remoteBrokers = slices.DeleteFunc(m.remoteBrokers, (*Peer).IsClosed)
	}
}

// takeItem returns the next index below itemCount, unless there is none or the Poll has reached its limit.
func (t *tickState) takeItem(itemCount int) (index int, isTaken bool) {
	if t.itemIndex >= itemCount || t.visitCount >= maxVisitsPerPoll {
		return 0, false
	}
	t.itemIndex++
	t.visitCount++
	return t.itemIndex - 1, true
}

// newSessionStage returns a stage that calls visit for each session that is not closed.
func newSessionStage(visit func(m *Manager, peer *Peer)) tickStage {
	return func(m *Manager) bool {
		for {
			index, isTaken := m.tick.takeItem(len(m.sessions))
			if !isTaken {
				return m.tick.itemIndex >= len(m.sessions)
			}
			if peer := m.sessions[index]; !peer.IsClosed() {
				visit(m, peer)
			}
		}
	}
}

// newHostStage returns a stage of one step, for work that needs all hosts at once, such as a median.
func newHostStage(run func(m *Manager)) tickStage {
	return func(m *Manager) bool {
		run(m)
		m.tick.visitCount += len(m.hostTable.hosts)
		return true
	}
}

func (m *Manager) measureSession(peer *Peer) {
	if m.isSkipped(peer) {
		m.tick.totals.addSkipped(&peer.skip)
		return
	}
	peer.updateSilence()
	if peer.hasSocket() {
		m.tick.totals.socketCount++
	}
	if peer.state != sessionEstablished {
		return
	}
	if peer.liveness.host != nil {
		if m.config.Self.Roles.Has(wire.RoleBroker) {
			peer.updateWindow()
		}
		m.addHostSample(peer)
		m.tick.totals.silences.add(peer)
	}
	m.addGoodput(&peer.liveness.report)
	m.tick.totals.gateways.addPeer(peer, 1)
	m.collectOpinion(peer)
	m.collectReport(peer)
}

// wasMeasured reports whether the current tick has found a session with h.
func (m *Manager) wasMeasured(h *host) bool { return h.measuredAt == m.tick.startedAt }
