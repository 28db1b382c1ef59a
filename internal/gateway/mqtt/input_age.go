package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

const (
	// arrivalResolution bounds the entries of an arrivalLog.
	arrivalResolution = 50 * time.Millisecond
	// arrivalCheckInterval is how often a throttled connection looks for input that waits in its socket.
	arrivalCheckInterval = 250 * time.Millisecond
)

// arrivalLog dates the input that waits, since that time counts toward a message's expiry (MQTT-3.3.2-6).
type arrivalLog struct {
	// arrivals covers the first byteCount bytes of the unhandled input.
	arrivals  fifo.Queue[arrival]
	byteCount int
	checkedAt time.Duration
}

type arrival struct {
	byteCount int
	seenAt    time.Duration
}

// recordInput takes the size of the unhandled input.
func (l *arrivalLog) recordInput(now time.Duration, byteCount int) {
	if byteCount <= l.byteCount {
		return
	}
	if count := l.arrivals.Len(); count == 0 || now-l.arrivals.Get(count-1).seenAt > arrivalResolution {
		l.arrivals.Push(arrival{seenAt: now})
	}
	l.arrivals.GetPointer(l.arrivals.Len() - 1).byteCount += byteCount - l.byteCount
	l.byteCount = byteCount
}

// discardInput follows the handling of byteCount bytes.
func (l *arrivalLog) discardInput(byteCount int) {
	byteCount = min(byteCount, l.byteCount)
	for l.byteCount -= byteCount; byteCount > 0; {
		first := l.arrivals.GetPointer(0)
		discardedBytes := min(byteCount, first.byteCount)
		first.byteCount, byteCount = first.byteCount-discardedBytes, byteCount-discardedBytes
		if first.byteCount == 0 {
			l.arrivals.Pop()
		}
	}
}

// getInputAge returns the time for which the current packet has waited.
func (d *decoder) getInputAge() time.Duration {
	if d.throttle == nil || d.throttle.input.byteCount == 0 {
		return 0
	}
	return d.client.server.clock.Now - d.throttle.input.arrivals.Get(0).seenAt
}

// checkArrivals ends a throttle's wait, during which the driver reads nothing.
func (d *decoder) checkArrivals() {
	if !d.client.IsClosed() {
		d.readBacklog(d.client.GetIdleTimeout() > 0)
	}
	d.endThrottleWait()
}
