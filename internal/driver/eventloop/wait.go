package eventloop

import (
	"runtime"
	"time"
)

// minSleep is about the kernel's timer slack.
const minSleep = 50 * time.Microsecond

// waitForEvents dispatches the events of the sockets and rings, and waits up to timeout for the first one.
func (l *Loop) waitForEvents(timeout time.Duration) {
	load := l.load.level
	if l.load.isInBurst {
		load = max(load, loadActive)
	}
	switch {
	case timeout == 0:
	// An idle loop parks anyway, and several processors leave the collector its own.
	case load != loadIdle && l.marking.checkMarking(l.clock.Now) && runtime.GOMAXPROCS(0) == 1:
		load, timeout = loadIdle, max(timeout, minMarkingWait)
	case l.pacedIterationInterval > 0:
		// Spinning would gain nothing beside the pacer's wait, and a network that queues may need the core.
		if duration := min(l.clock.Now+l.pacedIterationInterval-l.readTime(), timeout); duration >= minSleep && load >= loadModerate {
			timeout -= l.poller.sleep(duration)
		}
	case l.poller.trySpin(timeout, load, l.rings.poll):
		return
	}
	if timeout > 0 && (l.pollRings() || !l.declareSleep()) {
		timeout = 0
	}
	l.poller.wait(timeout, load)
}
