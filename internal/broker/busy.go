package broker

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const minBusyPeriod = time.Second

// busyMeter measures assignment.Report.BusyPercent.
type busyMeter struct {
	// busyTime is the clock's BusyTime at measuredAt.
	busyTime, measuredAt time.Duration
	percent              int
}

// measurePercent returns the result of the latest period, which it ends once that has lasted minBusyPeriod.
func (m *busyMeter) measurePercent(clock *stream.Clock) int {
	if elapsed := clock.Now - m.measuredAt; elapsed >= minBusyPeriod {
		percent := int(100 * (clock.BusyTime - m.busyTime) / elapsed)
		*m = busyMeter{busyTime: clock.BusyTime, measuredAt: clock.Now, percent: percent}
	}
	return m.percent
}
