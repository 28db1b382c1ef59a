// Package host wraps the Linux facilities that a benchmark needs: a clock that all processes of a
// machine share, a microsecond timer, CPU affinity and resource usage.
package host

import (
	"context"
	"fmt"
	"os"
	"syscall"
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

// Timer parks one goroutine with microsecond precision. time.Sleep cannot: an idle Go scheduler waits in
// epoll_wait, whose timeout is in milliseconds. A timerfd ends that wait exactly.
type Timer struct {
	file       *os.File
	connection syscall.RawConn
	arm        func(descriptor uintptr) bool
	setting    unix.ItimerSpec
	isArmed    bool
	armErr     error
}

// NewTimer creates a timer, which the caller must close.
func NewTimer() (*Timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	t := &Timer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	// The descriptor is never read: arming it clears the expiration, and each expiration is a new edge.
	t.arm = func(descriptor uintptr) bool {
		if t.isArmed {
			return true
		}
		t.isArmed = true
		t.armErr = unix.TimerfdSettime(int(descriptor), unix.TFD_TIMER_ABSTIME, &t.setting, nil)
		return t.armErr != nil
	}
	t.connection, err = t.file.SyscallConn()
	return t, err
}

// WaitUntil blocks until ReadClock reaches deadline. It may return early, and it lets every runnable
// goroutine run first even if the deadline has passed.
func (t *Timer) WaitUntil(deadline time.Duration) error {
	t.setting.Value, t.isArmed = unix.NsecToTimespec(int64(deadline)), false
	if err := t.connection.Read(t.arm); err != nil {
		return err
	}
	return t.armErr
}

// Close releases the timer and makes WaitUntil fail. It is safe to call from another goroutine.
func (t *Timer) Close() error {
	return t.file.Close()
}
