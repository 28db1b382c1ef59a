package eventloop

import "time"

const (
	// markingCheckInterval is short beside a mark phase. A check takes a few microseconds.
	markingCheckInterval = 4 * time.Millisecond
	// minMarkingWait is the shortest wait for which every poller parks the loop's goroutine.
	minMarkingWait = time.Millisecond + time.Microsecond
)

// markingMonitor tells whether the garbage collector is marking. The loop then parks instead of spinning, which lets
// the runtime mark in all of the idle time. On one processor, the collector otherwise gets a quarter of the time, in
// slices of 7% of the cycle's age, so a long cycle stalls the loop (journal/real-phones.md).
type markingMonitor struct {
	// readCollectorCounts returns the numbers of the collector's stop-the-world pauses and complete cycles.
	readCollectorCounts func() (pauseCount, cycleCount uint64)
	// pauseCount and cycleCount are the first result of readCollectorCounts after the latest cycle.
	pauseCount, cycleCount uint64
	// isMarking misses a cycle that began before that result, but is never set for an idle collector.
	isMarking bool
	// checkAt is the time of the next update.
	checkAt time.Duration
}

// checkMarking reports whether the loop should leave its idle time to the collector.
func (m *markingMonitor) checkMarking(now time.Duration) bool {
	if now >= m.checkAt {
		m.update(now)
	}
	return m.isMarking
}

// update relies on the pause with which each cycle begins.
func (m *markingMonitor) update(now time.Duration) {
	pauseCount, cycleCount := m.readCollectorCounts()
	if cycleCount != m.cycleCount {
		m.pauseCount, m.cycleCount = pauseCount, cycleCount
	}
	m.isMarking, m.checkAt = pauseCount > m.pauseCount, now+markingCheckInterval
}
