package eventloop

import "time"

const (
	// While the loop has a backlog, a step is followed by a pause of stepPauseFactor times its duration, so
	// handshakes get a quarter of the time.
	stepPauseFactor = 3
	// maxStepPause is the pause while the collector marks, and after a step that a preemption has prolonged.
	maxStepPause = 4 * time.Millisecond
)

// handshakePacer keeps a reconnect storm from delaying the connected clients (journal/handshakes.md).
//
// A handshake's step takes as long as several turns of the write scheduler, so steps pause while the loop has
// a backlog. They also make enough garbage for two collections per second, so they leave the idle time to a
// collector that is marking.
type handshakePacer struct {
	marking *markingMonitor
	// pausedUntil ends the pause after the latest step.
	pausedUntil time.Duration
}

// isPaused reports whether the next step must wait until pausedUntil.
func (p *handshakePacer) isPaused(now time.Duration, hasBacklog bool) bool {
	return (hasBacklog || p.marking.isMarking) && now < p.pausedUntil
}

// recordStep follows a step that took duration.
func (p *handshakePacer) recordStep(now, duration time.Duration) {
	p.marking.update(now)
	p.pausedUntil = now + maxStepPause
	if !p.marking.isMarking {
		p.pausedUntil = now + min(stepPauseFactor*duration, maxStepPause)
	}
}
