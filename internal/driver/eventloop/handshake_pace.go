package eventloop

import "time"

const (
	// While the loop has a backlog, a step is followed by a pause of stepPauseFactor times its duration, so
	// handshakes get a quarter of the time.
	stepPauseFactor = 3
	// maxStepPause is the pause while the collector marks, and after a step that a preemption has prolonged.
	maxStepPause = 4 * time.Millisecond
	// minMarkingWait is the shortest wait for which every poller parks the loop's goroutine.
	minMarkingWait = time.Millisecond + time.Microsecond
)

// handshakePacer keeps a reconnect storm from delaying the connected clients (journal/handshakes.md).
//
// A handshake's step takes as long as several turns of the write scheduler, so steps pause while the loop has
// a backlog. They also make enough garbage for two collections per second. On one processor, the collector
// marks in slices of 7% of the cycle's age, so a long cycle stalls the loop. While it marks, the steps therefore
// pause, and the loop parks instead of spinning, which lets the runtime mark in all of the idle time.
type handshakePacer struct {
	// readCollectorCounts returns the numbers of the collector's stop-the-world pauses and complete cycles.
	readCollectorCounts func() (pauseCount, cycleCount uint64)
	// pauseCount and cycleCount are the first result of readCollectorCounts after the latest cycle.
	pauseCount, cycleCount uint64
	// isMarking misses a cycle that began before that result, but is never set for an idle collector.
	isMarking bool
	// pausedUntil ends the pause after the latest step, and checkAt is the next update of a set isMarking.
	pausedUntil, checkAt time.Duration
}

// isPaused reports whether the next step must wait until pausedUntil.
func (p *handshakePacer) isPaused(now time.Duration, hasBacklog bool) bool {
	return (hasBacklog || p.isMarking) && now < p.pausedUntil
}

// recordStep follows a step that took duration.
func (p *handshakePacer) recordStep(now, duration time.Duration) {
	p.updateMarking(now)
	p.pausedUntil = now + maxStepPause
	if !p.isMarking {
		p.pausedUntil = now + min(stepPauseFactor*duration, maxStepPause)
	}
}

// checkMarking reports whether the loop should leave its idle time to the collector.
func (p *handshakePacer) checkMarking(now time.Duration) bool {
	if p.isMarking && now >= p.checkAt {
		p.updateMarking(now)
	}
	return p.isMarking
}

// updateMarking relies on the pause with which each cycle begins.
func (p *handshakePacer) updateMarking(now time.Duration) {
	pauseCount, cycleCount := p.readCollectorCounts()
	if cycleCount != p.cycleCount {
		p.pauseCount, p.cycleCount = pauseCount, cycleCount
	}
	p.isMarking, p.checkAt = pauseCount > p.pauseCount, now+maxStepPause
}
