package gateway

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// loopLoadMemory is the time constant of loopLoad's averages.
const loopLoadMemory = 3 * pacingTickInterval

// loopLoad measures how the event loop has recently spent its time.
type loopLoad struct {
	// busyShare is the share of the time in which the loop had work.
	busyShare float64
	// busyTime is that field of the clock at the previous update.
	busyTime time.Duration
}

// update takes the time since its previous call.
func (l *loopLoad) update(clock *stream.Clock, elapsed time.Duration) {
	weight := min(float64(elapsed)/float64(loopLoadMemory), 1)
	l.busyShare += weight * (float64(clock.BusyTime-l.busyTime)/float64(elapsed) - l.busyShare)
	l.busyTime = clock.BusyTime
}
