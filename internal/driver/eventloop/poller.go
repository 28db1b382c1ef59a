package eventloop

import (
	"fmt"
	"runtime"
	"time"
)

// IOModel selects how a Loop learns that a socket is ready.
type IOModel string

const (
	// IOModelEpoll waits for all sockets in one system call. It is the default on Linux.
	IOModelEpoll IOModel = "epoll"
	// IOModelGoroutines waits for each socket on its own goroutine. It is the default elsewhere.
	// On Linux it gains nothing and costs memory and latency, so select it only to test the code
	// that macOS runs (journal/io-model.md).
	IOModelGoroutines IOModel = "goroutines"
)

// SpinPolicy says whether a loop polls instead of sleeping while messages flow. That
// spares each hop a wake-up, which is half of the latency at low load in a virtual machine, but the
// core then shows as fully used. A loop without traffic never spins (journal/flush-policy.md).
type SpinPolicy string

const (
	// SpinAuto spins if the process is pinned to one CPU, which suggests that the CPU is its own.
	SpinAuto SpinPolicy = "auto"
	// SpinOn is for a node that has a core to itself without being pinned.
	SpinOn SpinPolicy = "on"
	// SpinOff is for a core that is shared, or billed or scaled by its use.
	SpinOff SpinPolicy = "off"
)

// events is a set of changes of a socket's state. Events are edge-triggered and may be spurious.
type events uint8

const (
	eventReadable events = 1 << iota
	eventWritable
	// eventHangUp says that the end of the stream may follow the readable bytes with no further
	// event, so a short read does not prove that there is nothing more to read.
	eventHangUp
	// eventClosed says that the other end has closed or reset the connection. It is never spurious, and only epoll has it.
	eventClosed
)

// poller reports the readiness of non-blocking sockets. Only wake may be called off the loop.
type poller interface {
	// add starts to watch descriptor and takes ownership of it, also if it fails. interest includes eventReadable.
	add(descriptor int, interest events) error
	// remove closes descriptor.
	remove(descriptor int)
	// wait dispatches events, and waits up to timeout for the first one.
	wait(timeout time.Duration, load loadLevel)
	// trySpin is wait by polling the sockets and hasEvent. It returns false at once if the loop should sleep instead.
	trySpin(timeout time.Duration, load loadLevel, hasEvent func() bool) bool
	// sleep waits for up to duration, whatever events occur, and returns the time that it has requested.
	sleep(duration time.Duration) time.Duration
	// yield lets the process's other goroutines run, including those that wait for the network.
	yield(now time.Duration)
	// wake ends the current or the next wait.
	wake()
	close()
}

func newPoller(model IOModel, spin SpinPolicy, dispatch func(descriptor int, ready events)) (poller, error) {
	if spin != SpinAuto && spin != SpinOn && spin != SpinOff {
		return nil, fmt.Errorf("spin policy %q is not %q, %q or %q", spin, SpinAuto, SpinOn, SpinOff)
	}
	switch model {
	case IOModelEpoll:
		return newEpollPoller(dispatch, spin == SpinOn || spin == SpinAuto && runtime.NumCPU() == 1)
	case IOModelGoroutines:
		return newGoroutinePoller(dispatch), nil
	}
	return nil, fmt.Errorf("I/O model %q is neither %q nor %q", model, IOModelEpoll, IOModelGoroutines)
}
