package eventloop

import "time"

const (
	// While writes are paced, a loop starts at most iterationsPerDeliveryInterval iterations per delivery interval, and
	// at least one per maxPacedIterationInterval. Its input then arrives without wake-ups, which take a third of the
	// CPU time of a half-idle host (journal/trunks.md).
	iterationsPerDeliveryInterval = 32
	maxPacedIterationInterval     = 1250 * time.Microsecond
	// minSleep is about the kernel's timer slack.
	minSleep = 50 * time.Microsecond
)

func computePacedIterationInterval(deliveryInterval time.Duration) time.Duration {
	return min(deliveryInterval/iterationsPerDeliveryInterval, maxPacedIterationInterval)
}

// waitForEvents dispatches the events of the sockets and rings, and waits up to timeout for the first one.
func (l *Loop) waitForEvents(timeout time.Duration) {
	load := l.load.level
	switch {
	case timeout == 0:
	case l.handshakes.pacer.checkMarking(l.clock.Now):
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
