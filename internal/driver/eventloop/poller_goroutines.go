package eventloop

import (
	"os"
	"runtime"
	"sync"
	"time"
)

// goroutinePoller is the portable poller. Each socket has one goroutine per direction that waits
// in the Go runtime's network poller and forwards its events to the loop.
type goroutinePoller struct {
	dispatch func(descriptor int, ready events)
	files    map[int]*os.File
	signal   chan struct{}
	timer    *time.Timer
	spare    []socketEvent
	watchers sync.WaitGroup

	mutex   sync.Mutex // Guards pending.
	pending []socketEvent
}

type socketEvent struct {
	descriptor int
	ready      events
}

func newGoroutinePoller(dispatch func(descriptor int, ready events)) *goroutinePoller {
	return &goroutinePoller{
		dispatch: dispatch,
		files:    make(map[int]*os.File),
		signal:   make(chan struct{}, 1),
		timer:    time.NewTimer(0),
	}
}

func (p *goroutinePoller) add(descriptor int, interest events) error {
	file := os.NewFile(uintptr(descriptor), "socket")
	raw, err := file.SyscallConn()
	if err != nil {
		_ = file.Close()
		return err
	}
	p.files[descriptor] = file
	// The runtime does not tell a hang-up from data.
	p.watchers.Go(func() { p.forwardEvents(raw.Read, socketEvent{descriptor, eventReadable | eventHangUp}) })
	if interest&eventWritable != 0 {
		p.watchers.Go(func() { p.forwardEvents(raw.Write, socketEvent{descriptor, eventWritable}) })
	}
	return nil
}

// forwardEvents reports event at once and after each edge, until the file is closed.
func (p *goroutinePoller) forwardEvents(waitUntil func(done func(uintptr) bool) error, event socketEvent) {
	report := func(uintptr) bool {
		p.mutex.Lock()
		p.pending = append(p.pending, event)
		p.mutex.Unlock()
		p.wake()
		return false
	}
	_ = waitUntil(report)
	report(0) // If the wait failed, the loop's next system call on the socket returns the cause.
}

func (p *goroutinePoller) remove(descriptor int) {
	_ = p.files[descriptor].Close()
	delete(p.files, descriptor)
}

func (p *goroutinePoller) wait(timeout time.Duration, _ loadLevel) {
	if timeout > 0 {
		p.timer.Reset(timeout)
		select {
		case <-p.signal:
		case <-p.timer.C:
		}
	}
	p.mutex.Lock()
	batch := p.pending
	p.pending = p.spare[:0]
	p.mutex.Unlock()
	for _, event := range batch {
		p.dispatch(event.descriptor, event.ready)
	}
	p.spare = batch
}

// sleep would save nothing, since each event wakes a goroutine.
func (*goroutinePoller) sleep(time.Duration) time.Duration { return 0 }

func (*goroutinePoller) trySpin(time.Duration, loadLevel, func() bool) bool { return false }

func (p *goroutinePoller) yield(time.Duration) { runtime.Gosched() }

func (p *goroutinePoller) wake() {
	select {
	case p.signal <- struct{}{}:
	default:
	}
}

func (p *goroutinePoller) close() {
	p.timer.Stop()
	p.watchers.Wait()
}
