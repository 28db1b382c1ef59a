package host

import (
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WaitMode says how a process with GOMAXPROCS=1 spends the time until its next deadline.
//
// Over loopback, a writer pays for waking a reader that sleeps in epoll_wait, and in a virtual machine that
// costs more than the write. A client on another machine costs a server nothing of the kind. The other
// modes never sleep there, so a server is measured without that cost (journal/benchmark-generator.md).
type WaitMode string

// The wait modes.
const (
	// WaitBlock sleeps until the deadline or until a socket is ready.
	WaitBlock WaitMode = "block"
	// WaitPoll sleeps without watching the sockets and checks them every pollInterval.
	WaitPoll WaitMode = "poll"
	// WaitTick wakes every tickInterval only, even if that misses the deadline. It is for a crowded core.
	WaitTick WaitMode = "tick"
	// WaitSpin checks the sockets continuously and needs a core of its own.
	WaitSpin WaitMode = "spin"
)

// WaitModes lists the wait modes.
var WaitModes = []WaitMode{WaitBlock, WaitPoll, WaitTick, WaitSpin}

const (
	pollInterval = 100 * time.Microsecond
	tickInterval = 250 * time.Microsecond
)

// Timer parks one goroutine with microsecond precision. time.Sleep cannot: an idle Go scheduler waits in
// epoll_wait, whose timeout is in milliseconds.
//
// The goroutine parks on a descriptor that is never read, since each signal is a new edge: a timerfd in
// WaitBlock, and otherwise an eventfd that is signaled at once, which makes the scheduler poll the sockets.
type Timer struct {
	mode       WaitMode
	file       *os.File
	connection syscall.RawConn
	signal     func(descriptor uintptr) bool
	isSignaled bool
	errno      syscall.Errno
	setting    unix.ItimerSpec
	increment  uint64
	lastPoll   time.Duration
}

// NewTimer creates a timer, which the caller must close. An empty mode means WaitBlock.
func NewTimer(mode WaitMode) (*Timer, error) {
	t := &Timer{mode: mode, increment: 1}
	var descriptor int
	var err error
	if t.isBlocking() {
		descriptor, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	} else {
		descriptor, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	}
	if err != nil {
		return nil, fmt.Errorf("create a timer descriptor: %w", err)
	}
	t.file, t.signal = os.NewFile(uintptr(descriptor), "timer"), t.signalOnce
	t.connection, err = t.file.SyscallConn()
	return t, err
}

func (t *Timer) isBlocking() bool {
	return t.mode == "" || t.mode == WaitBlock
}

// signalOnce uses raw system calls for the same reason as RawSocket.
func (t *Timer) signalOnce(descriptor uintptr) (isDone bool) {
	if t.isSignaled {
		return true
	}
	t.isSignaled = true
	if t.isBlocking() {
		_, _, t.errno = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, unix.TFD_TIMER_ABSTIME, uintptr(unsafe.Pointer(&t.setting)), 0, 0, 0)
	} else {
		_, _, t.errno = unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&t.increment)), unsafe.Sizeof(t.increment))
	}
	return t.errno != 0
}

// WaitUntil lets the other goroutines run and returns when ReadClock reaches deadline, or earlier.
func (t *Timer) WaitUntil(deadline time.Duration) error {
	if t.mode == WaitPoll || t.mode == WaitTick {
		runtime.Gosched()
		deadline = min(deadline, t.lastPoll+pollInterval)
		if t.mode == WaitTick {
			deadline = t.lastPoll + tickInterval
		}
		if deadline > ReadClock() {
			t.setting.Value = unix.NsecToTimespec(int64(deadline))
			// An interruption only ends the sleep early.
			_, _, _ = unix.RawSyscall6(unix.SYS_CLOCK_NANOSLEEP, unix.CLOCK_MONOTONIC, unix.TIMER_ABSTIME, uintptr(unsafe.Pointer(&t.setting.Value)), 0, 0, 0)
		}
		t.lastPoll = ReadClock()
	}
	t.setting.Value, t.isSignaled = unix.NsecToTimespec(int64(deadline)), false
	if err := t.connection.Read(t.signal); err != nil {
		return err
	}
	if t.errno != 0 {
		return os.NewSyscallError("signal the timer", t.errno)
	}
	return nil
}

// Close releases the timer and makes WaitUntil fail. It is safe to call from another goroutine.
func (t *Timer) Close() error {
	return t.file.Close()
}
