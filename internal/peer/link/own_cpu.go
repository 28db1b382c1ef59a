package link

import "time"

// A node measures its own lack of CPU time, since its pauses stop its round trips from being measured, and short
// preemptions are far below a slow round trip. It compares the results with those that the other machines report.

const (
	// maxCountedPause keeps one pause, which has ended when the node notices it, below minStarvedTime.
	maxCountedPause = 400 * time.Millisecond
	pauseMemory     = time.Second
	minStarvedTime  = pauseMemory / 2
	// A starved node was paused for starvationMargin more than the other machines. The verdict ends below that time.
	starvationMargin = pauseMemory * 3 / 10
	// Among machines that are all short of CPU time, chance exceeds that margin. So up to severelyStarvedTime, the node
	// must also have been paused starvationFactor times as much.
	starvationFactor    = 4
	severelyStarvedTime = pauseMemory * 3 / 4

	// maxCountedPreemption per tick makes minPreemptedTime a series of at least eight preemptions.
	maxCountedPreemption = 15 * time.Millisecond
	preemptionMemory     = 4 * time.Second
	minPreemptedTime     = preemptionMemory * 3 / 100
	// A node is preempted if it lost preemptionFactor times as much as every broker on another machine. The verdict
	// ends early at half of that ratio.
	preemptionFactor = 4
)

// lossMeter sums a kind of lost time.
type lossMeter struct {
	// recentTime is the decaying sum. total and measuredAt are the arguments of the previous update.
	recentTime, total, measuredAt time.Duration
}

// update counts up to limit of the growth of total. memory is the time constant of the decay.
func (l *lossMeter) update(now, total, limit, memory time.Duration) {
	lost := total - l.total
	counted := min(lost, limit)
	elapsed := min(max(now-l.measuredAt-lost, 0)+counted, memory)
	l.recentTime += counted - time.Duration(float64(l.recentTime)*float64(elapsed)/float64(memory))
	l.total, l.measuredAt = total, now
}

type pauseMeter struct {
	paused, preempted lossMeter
	// A node without work notices few preemptions, so the verdict lasts until preemptedUntil, and the node reports
	// verdictTime, the value of preempted that caused it.
	verdictTime, preemptedUntil time.Duration
	// nextVerdictAt follows a verdict that ended early, so that work does not move back and forth.
	nextVerdictAt time.Duration
	// commonPausedTime is the paused time that most other machines report.
	commonPausedTime time.Duration
}

// IsStarved reports whether this node was paused for most of the last second, and most other machines far less.
func (m *Manager) IsStarved() bool { return m.assessment.isStarved }

// IsPreempted reports whether this node often loses its CPU for milliseconds, while the brokers on all other machines
// do not, and have capacity left.
func (m *Manager) IsPreempted() bool { return m.clock.Now < m.pauses.preemptedUntil }

func (m *Manager) getReportedPreemptedTime() time.Duration {
	if m.IsPreempted() {
		return m.pauses.verdictTime
	}
	return m.pauses.preempted.recentTime
}

// assessCPU runs once per tick.
func (m *Manager) assessCPU() {
	now, meter := m.clock.Now, &m.pauses
	if m.clock.PausedTime != meter.paused.total {
		meter.preempted.total = m.clock.PreemptedTime // A pause is not counted twice.
	}
	meter.paused.update(now, m.clock.PausedTime, maxCountedPause, pauseMemory)
	meter.preempted.update(now, m.clock.PreemptedTime, maxCountedPreemption, preemptionMemory)
	meter.commonPausedTime = m.measureCommonPausedTime()
	m.assessStarvation()
	m.assessPreemption()
}

func (m *Manager) assessStarvation() {
	ownTime := m.pauses.paused.recentTime
	for h := range m.listVotingHosts() {
		h.isStarved = h.opinion.pausedTime > ownTime+starvationMargin && (h.isStarved || h.opinion.pausedTime > minStarvedTime)
	}
	if m.assessment.isStarved {
		m.assessment.isStarved = ownTime > starvationMargin
		return
	}
	// A starved node loses its sessions, so the absence of reports does not count against the verdict.
	isPausedAsMuch := func(h *host) bool {
		othersTime := h.opinion.pausedTime
		return max(othersTime+starvationMargin, min(starvationFactor*othersTime, severelyStarvedTime)) > ownTime
	}
	m.assessment.isStarved = ownTime > minStarvedTime && len(m.hostTable.hosts) > 0 && !m.isMajority(isPausedAsMuch)
}

func (m *Manager) assessPreemption() {
	now, meter := m.clock.Now, &m.pauses
	var othersTime time.Duration
	hasOtherMachine := false
	for h := range m.listVotingHosts() {
		othersTime, hasOtherMachine = max(othersTime, h.opinion.preemptedTime), true
	}
	canOthersTakeOver := hasOtherMachine && !m.IsCongested()
	ownTime := meter.preempted.recentTime
	// Preemptions that coincide with the heartbeats lengthen this node's own round trips, but not those of the others.
	areOthersFast := canOthersTakeOver && m.congestion.reportedMedian <= maxFastRoundTrip
	isNetworkFast := m.isNetworkFast() || (areOthersFast && m.hostTable.baseline <= maxFastRoundTrip+maxCountedPreemption)
	switch {
	case m.IsPreempted() && (!canOthersTakeOver || othersTime*preemptionFactor/2 > meter.verdictTime):
		meter.preemptedUntil, meter.nextVerdictAt = now, now+minQuarantineDuration
	case !hasOtherMachine || !isNetworkFast || now < meter.nextVerdictAt:
	case ownTime > max(minPreemptedTime, preemptionFactor*othersTime):
		meter.verdictTime, meter.preemptedUntil = ownTime, now+minQuarantineDuration
	}
}
