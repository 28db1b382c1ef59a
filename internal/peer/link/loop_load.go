package link

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway with a full event loop looks slow to the brokers, but its clients gain nothing on gateways that are as
// full. Gateways have no links to each other. So each tells the brokers whether its loop is full, and they tell each
// gateway whether the others are. The same holds for underused loops (journal/pacing-and-moves.md).

const (
	// loadMemory is the time constant of a loop's shares.
	loadMemory = 250 * time.Millisecond
	// A loop is full above minFullShare. It is so by its own work if that exceeds minWorkShare without the preemptions.
	minFullShare = 0.8
	minWorkShare = 0.7
	// A loop whose own work exceeds minSaturatedShare has no idle time, so its input can have a standing queue.
	minSaturatedShare = 0.95
	// fullDuration is how long both last after their last tick. It outlasts the verdicts that a full loop has caused.
	fullDuration = failover.MaxPause
	// A loop is underused once it has stayed below maxUnderusedShare for minUnderusedDuration. Its spare capacity is
	// more than the rest, since its reads and writes grow with its load.
	maxUnderusedShare    = 0.75
	minUnderusedDuration = time.Second
)

// loadMeter measures how this node's event loop has recently spent its time.
type loadMeter struct {
	// busyShare is the share of the time in which the loop had work, and workShare the same without its preemptions.
	busyShare, workShare float64
	// measuredAt, busyTime and preemptedTime are the clock's values at the previous update.
	measuredAt, busyTime, preemptedTime time.Duration
	// fullSince is the start of the period that ends at fullUntil.
	fullSince, fullUntil, fullOfWorkUntil time.Duration
	// busyUntil is minUnderusedDuration after the latest tick with a busyShare of maxUnderusedShare or more.
	busyUntil time.Duration
	// gateways is that of the last complete tick, and includes this node.
	gateways gatewayCounts
}

// gatewayCounts counts the nodes that serve clients.
type gatewayCounts struct {
	count, fullCount int
	ingress, egress  roleCounts
}

// roleCounts counts the gateways with one role.
type roleCounts struct{ count, underusedCount int }

func (c *roleCounts) add(isUnderused bool, weight int) {
	c.count += weight
	if isUnderused {
		c.underusedCount += weight
	}
}

// areManyUnderused reports whether a client that tries the gateways in turn soon reaches an underused one.
func (c *roleCounts) areManyUnderused() bool {
	return c.underusedCount > 0 && 4*c.underusedCount >= c.count
}

// add counts a node with roles weight times, if it serves clients.
func (c *gatewayCounts) add(roles wire.Roles, isFull, isUnderused bool, weight int) {
	if !roles.Has(wire.RoleIngress | wire.RoleEgress) {
		return
	}
	c.count += weight
	if isFull {
		c.fullCount += weight
	}
	if roles.Has(wire.RoleIngress) {
		c.ingress.add(isUnderused, weight)
	}
	if roles.Has(wire.RoleEgress) {
		c.egress.add(isUnderused, weight)
	}
}

// addPeer is add for the latest report of peer. The previous release reports no load, and so is never underused.
func (c *gatewayCounts) addPeer(peer *Peer, weight int) {
	report := &peer.liveness.report
	isUnderused := peer.hasReport() && peer.GetVersion() >= wire.Version7 && !report.IsLoopBusy
	c.add(peer.Info.Roles, report.IsLoopFull, isUnderused, weight)
}

// HasSpareTime reports whether this node's event loop is not full at present.
func (m *Manager) HasSpareTime() bool { return m.load.busyShare <= minFullShare }

// IsFullOfWork reports whether this node's own work, and no lack of CPU time, has recently filled its event loop.
func (m *Manager) IsFullOfWork() bool { return m.clock.Now < m.load.fullOfWorkUntil }

// isSaturatedGateway is false for a broker, since the brokers' verdicts decide for the gateways that have none.
func (m *Manager) isSaturatedGateway() bool {
	return !m.config.Self.Roles.Has(wire.RoleBroker) && m.load.workShare > minSaturatedShare
}

// MayShareOverload reports whether IsFullOfWork holds, and the other gateways are full too or cannot have said so yet.
func (m *Manager) MayShareOverload() bool {
	return m.IsFullOfWork() && (m.clock.Now < m.load.fullSince+m.getLoadReportDelay() || m.AreOtherGatewaysFull())
}

// getLoadReportDelay covers the heartbeat of another gateway to a broker, that broker's to this node, and their ticks.
func (m *Manager) getLoadReportDelay() time.Duration {
	if len(m.remoteBrokers) == 0 {
		return 0
	}
	return 2 * (m.selectRoleTiming(m.remoteBrokers[0]).heartbeatPeriod + m.tick.interval)
}

// AreOtherGatewaysFull reports whether most other machines find at least half of the other gateways' loops full.
func (m *Manager) AreOtherGatewaysFull() bool {
	return m.isMajority(func(h *host) bool { return h.opinion.areOtherGatewaysFull })
}

// AreOtherGatewaysUnderused reports whether another machine finds a quarter or more of the other gateways underused,
// for each role of this node. One machine suffices, since a full one's reports are late. After the loss of a broker,
// they may count its host.
func (m *Manager) AreOtherGatewaysUnderused() bool {
	if m.clock.Now < m.assessment.lostBrokerContactAt+failover.MaxPause {
		return false
	}
	_, yesCount := m.countVotes(func(h *host) bool { return h.opinion.areOtherGatewaysUnderused })
	return yesCount > 0
}

// isLoopBusy reports whether this node is a gateway that is not underused.
func (m *Manager) isLoopBusy() bool {
	isGateway := m.config.Self.Roles.Has(wire.RoleIngress | wire.RoleEgress)
	return isGateway && (m.clock.Now < m.load.busyUntil || m.isLoopFull())
}

func (m *Manager) isLoopFull() bool { return m.clock.Now < m.load.fullUntil }

// measureLoad runs once per tick, after the sessions have been measured.
func (m *Manager) measureLoad() {
	l, clock := &m.load, m.clock
	if elapsed := clock.Now - l.measuredAt; elapsed > 0 {
		busyShare := float64(clock.BusyTime-l.busyTime) / float64(elapsed)
		workShare := max(busyShare-float64(clock.PreemptedTime-l.preemptedTime)/float64(elapsed), 0)
		weight := min(float64(elapsed)/float64(loadMemory), 1)
		l.busyShare += weight * (busyShare - l.busyShare)
		l.workShare += weight * (workShare - l.workShare)
		l.measuredAt, l.busyTime, l.preemptedTime = clock.Now, clock.BusyTime, clock.PreemptedTime
	}
	if l.busyShare > minFullShare {
		if !m.isLoopFull() {
			l.fullSince = clock.Now
		}
		l.fullUntil = clock.Now + fullDuration
		if l.workShare > minWorkShare {
			l.fullOfWorkUntil = l.fullUntil
		}
	}
	if l.busyShare >= maxUnderusedShare {
		l.busyUntil = clock.Now + minUnderusedDuration
	}
	l.gateways = m.tick.totals.gateways
	l.gateways.add(m.config.Self.Roles, m.isLoopFull(), !m.isLoopBusy(), 1)
}

// reportLoad completes the report for receiver.
func (m *Manager) reportLoad(receiver *Peer, report *wire.HealthReport) {
	if receiver.state != sessionEstablished || receiver.GetVersion() < wire.Version7 {
		return
	}
	others, roles := m.load.gateways, receiver.Info.Roles
	others.addPeer(receiver, -1)
	report.IsLoopFull, report.IsLoopBusy = m.isLoopFull(), m.isLoopBusy()
	isFullGateway := roles.Has(wire.RoleIngress|wire.RoleEgress) && receiver.liveness.report.IsLoopFull
	report.AreOtherGatewaysUnderused = isFullGateway &&
		(!roles.Has(wire.RoleIngress) || others.ingress.areManyUnderused()) &&
		(!roles.Has(wire.RoleEgress) || others.egress.areManyUnderused())
	report.AreOtherGatewaysFull = others.fullCount > 0 && 2*others.fullCount >= others.count
}
