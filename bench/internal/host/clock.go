// Package host wraps the Linux facilities that a benchmark needs: a clock that all processes of a
// machine share, a microsecond timer, CPU affinity and resource usage.
package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

var processStart, monotonicAtStart = calibrateClock()

// calibrateClock relates Go's per-process monotonic time to CLOCK_MONOTONIC, so that ReadClock needs no
// system call. The fastest of several attempts is the one that was not preempted.
func calibrateClock() (start time.Time, monotonic time.Duration) {
	bestElapsed := time.Hour
	for range 16 {
		var timespec unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &timespec); err != nil {
			panic(fmt.Errorf("read CLOCK_MONOTONIC: %w", err))
		}
		if elapsed := time.Since(before); elapsed < bestElapsed {
			bestElapsed, start, monotonic = elapsed, before, time.Duration(timespec.Nano())-elapsed/2
		}
	}
	return start, monotonic
}

// ReadClock returns CLOCK_MONOTONIC.
func ReadClock() time.Duration {
	return monotonicAtStart + time.Since(processStart)
}

// SleepUntil blocks until ReadClock reaches deadline, to within about a millisecond, or until ctx ends.
func SleepUntil(ctx context.Context, deadline time.Duration) error {
	select {
	case <-time.After(deadline - ReadClock()):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
