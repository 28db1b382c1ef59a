package eventloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/base/invariant"
)

const (
	defaultIOModel = IOModelEpoll

	// maxDirectWait is the longest wait in a raw system call. Such a wait is the cheapest and is
	// precise to microseconds, but it keeps the processor (the runtime's P) from other goroutines.
	// It exceeds the kernel's tick (4 ms at most, usually), because an earlier timeout reprograms
	// the hardware timer twice, which costs a virtual machine 10 µs per wait.
	maxDirectWait = 5 * time.Millisecond
	// maxSpin is the longest time for which a spinning loop keeps the processor from other goroutines.
	maxSpin = time.Millisecond
	// parkResolution is by how much a park can overrun its deadline.
	parkResolution = time.Millisecond
	// networkYieldInterval bounds how long a busy loop delays the network I/O of other goroutines.
	networkYieldInterval = 4 * time.Millisecond
	// maxNetworkYield ends the wait for the runtime's poll while other goroutines keep the processor busy.
	maxNetworkYield = 200 * time.Microsecond
	// minGoroutineTurn is the duration of a yield from which another goroutine is known to have run.
	minGoroutineTurn = 5 * time.Microsecond
)

// epollPoller waits in an edge-triggered epoll instance.
//
// It never blocks in an ordinary system call: the runtime's monitor thread would hand the processor
// to another thread and then poll every 20 µs, all on the node's only core. Short waits are raw system
// calls, and long ones park the goroutine in the runtime's network poller (journal/io-model.md).
type epollPoller struct {
	dispatch       func(descriptor int, ready events)
	descriptor     int
	wakeDescriptor int
	buffer         [1024]unix.EpollEvent

	// The runtime watches gate, a second epoll instance that passes on the readiness of the first
	// only while the loop is parked. Otherwise each packet would also wake an idle runtime thread.
	gateDescriptor int
	gate           *os.File
	gateConn       syscall.RawConn
	gateOpen       bool
	// These tell the runtime whether a park is over. They are fields so that a park allocates nothing.
	isParkOver, isYieldOver func(uintptr) bool

	maySpin bool
	// millisecondTimeouts is set if the kernel lacks epoll_pwait2 (before Linux 5.11).
	millisecondTimeouts bool
	singleProcessor     bool
	parkedSinceYield    bool
	nextNetworkYield    time.Duration
	// mayHaveRunnableGoroutine cancels the next wait, because the goroutine that ran last may only have yielded.
	mayHaveRunnableGoroutine bool
}

func newEpollPoller(dispatch func(descriptor int, ready events), maySpin bool) (poller, error) {
	p := &epollPoller{dispatch: dispatch, maySpin: maySpin, singleProcessor: runtime.GOMAXPROCS(0) == 1}
	var epollErr, gateErr, wakeErr, connErr error
	p.descriptor, epollErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.gateDescriptor, gateErr = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.wakeDescriptor, wakeErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	nonblockErr := unix.SetNonblock(p.gateDescriptor, true) // Makes os.NewFile register it with the runtime.
	p.gate = os.NewFile(uintptr(p.gateDescriptor), "epoll")
	p.gateConn, connErr = p.gate.SyscallConn()
	if err := errors.Join(epollErr, gateErr, wakeErr, nonblockErr, connErr,
		controlEpoll(p.descriptor, unix.EPOLL_CTL_ADD, p.wakeDescriptor, unix.EPOLLIN|unix.EPOLLET),
		controlEpoll(p.gateDescriptor, unix.EPOLL_CTL_ADD, p.descriptor, 0),
	); err != nil {
		p.close()
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	p.isParkOver = func(uintptr) bool {
		if p.gateOpen {
			return true
		}
		p.setGate(true)
		// The runtime sees only edges, and an event that preceded the opening may not make one.
		eventCount, _ := p.callEpollWait(p.gateDescriptor, 0)
		return eventCount != 0
	}
	p.isYieldOver = func(uintptr) bool {
		if p.gateOpen {
			return true
		}
		p.setGate(true)
		p.wake()
		return false
	}
	_, errno := p.callEpollWait(p.descriptor, 0)
	p.millisecondTimeouts = errno != 0 && errno != unix.EINTR
	return p, nil
}

func controlEpoll(epoll, operation, descriptor int, mask uint32) error {
	event := unix.EpollEvent{Events: mask, Fd: int32(descriptor)}
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), uintptr(operation), uintptr(descriptor),
		uintptr(unsafe.Pointer(&event)), 0, 0)
	if errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return nil
}

func (p *epollPoller) add(descriptor int, interest events) error {
	var mask uint32 = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET
	if interest&eventWritable != 0 {
		mask |= unix.EPOLLOUT
	}
	err := controlEpoll(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, mask)
	if err != nil {
		closeSocket(descriptor)
	}
	return err
}

func (p *epollPoller) remove(descriptor int) { closeSocket(descriptor) }

func (p *epollPoller) wait(timeout time.Duration, load loadLevel) {
	if p.mayHaveRunnableGoroutine {
		timeout = 0
	}
	isIdle := load == loadIdle
	if timeout <= maxDirectWait && (!isIdle || timeout <= parkResolution) {
		p.waitDirectly(timeout)
		return
	}
	if !isIdle {
		if p.waitDirectly(maxDirectWait) {
			return
		}
		timeout -= maxDirectWait
	}
	p.park(time.Now().Add(timeout), p.isParkOver)
	p.waitDirectly(0)
}

func (p *epollPoller) trySpin(timeout time.Duration, load loadLevel, hasEvent func() bool) bool {
	if !p.maySpin || load < loadModerate || p.mayHaveRunnableGoroutine {
		return false
	}
	p.spin(min(timeout, maxSpin), hasEvent)
	return true
}

func (p *epollPoller) sleep(duration time.Duration) time.Duration {
	if p.mayHaveRunnableGoroutine {
		return 0
	}
	timespec := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0) // A signal only ends it early.
	return duration
}

// spin returns on an event or after timeout.
func (p *epollPoller) spin(timeout time.Duration, hasEvent func() bool) {
	for start := time.Now(); !p.waitDirectly(0) && !hasEvent() && time.Since(start) < timeout; {
		_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // In case the core is shared after all.
	}
}

// waitDirectly reports whether the wait ended before timeout.
func (p *epollPoller) waitDirectly(timeout time.Duration) bool {
	eventCount, errno := p.callEpollWait(p.descriptor, timeout)
	if errno == unix.EINTR {
		return true
	}
	if errno != 0 {
		invariant.Panicf("epoll wait on descriptor %d: %v", p.descriptor, errno)
	}
	for _, event := range p.buffer[:eventCount] {
		var ready events
		if event.Events&unix.EPOLLIN != 0 {
			ready |= eventReadable
		}
		if event.Events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			ready |= eventWritable
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			ready |= eventReadable | eventHangUp | eventClosed
		}
		p.dispatch(int(event.Fd), ready)
	}
	return eventCount > 0
}

func (p *epollPoller) callEpollWait(epoll int, timeout time.Duration) (int, unix.Errno) {
	if p.millisecondTimeouts {
		eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&p.buffer)),
			uintptr(len(p.buffer)), uintptr((timeout+time.Millisecond-1)/time.Millisecond), 0, 0)
		return int(eventCount), errno
	}
	timespec := unix.NsecToTimespec(int64(timeout))
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(epoll), uintptr(unsafe.Pointer(&p.buffer)),
		uintptr(len(p.buffer)), uintptr(unsafe.Pointer(&timespec)), 0, 0)
	return int(eventCount), errno
}

// park suspends the goroutine until an event is ready or deadline has passed.
func (p *epollPoller) park(deadline time.Time, isOver func(uintptr) bool) {
	_ = p.gate.SetReadDeadline(deadline)
	if err := p.gateConn.Read(isOver); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		invariant.Panicf("park on epoll descriptor %d: %v", p.gateDescriptor, err)
	}
	p.setGate(false)
	p.parkedSinceYield = true
}

func (p *epollPoller) setGate(open bool) {
	var mask uint32
	if open {
		mask = unix.EPOLLIN
	}
	if err := controlEpoll(p.gateDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, mask); err != nil {
		invariant.Panicf("set epoll gate to open=%t: %v", open, err)
	}
	p.gateOpen = open
}

// runOtherGoroutines yields the processor, and reports whether another goroutine took it.
func runOtherGoroutines() bool {
	start := time.Now()
	runtime.Gosched()
	return time.Since(start) >= minGoroutineTurn
}

func (p *epollPoller) yield(now time.Duration) {
	// One call in 61 resumes this goroutine first, which would leave the others to wait for the end of a
	// direct wait. So a second call follows one in which no other goroutine ran.
	p.mayHaveRunnableGoroutine = p.singleProcessor && (runOtherGoroutines() || runOtherGoroutines()) //nolint:staticcheck // Each call is a new yield.
	if !p.parkedSinceYield && now < p.nextNetworkYield {
		return
	}
	// The runtime polls the network only when it has nothing to run, or from its monitor thread,
	// which raw system calls do not wake.
	if !p.parkedSinceYield {
		p.singleProcessor = runtime.GOMAXPROCS(0) == 1
		if p.singleProcessor {
			// Without a deadline, the loop would wait for the whole work of a goroutine that yields.
			p.park(time.Now().Add(maxNetworkYield), p.isYieldOver)
		} else {
			runtime.Gosched() // Starts an idle thread, which ends up waiting for the network.
		}
	}
	p.parkedSinceYield, p.nextNetworkYield = false, now+networkYieldInterval
}

// wake adds to a counter that is never read: each addition is an edge, and 64 bits do not overflow.
func (p *epollPoller) wake() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeDescriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (p *epollPoller) close() {
	_ = p.gate.Close()
	_ = unix.Close(p.descriptor)
	_ = unix.Close(p.wakeDescriptor)
}
