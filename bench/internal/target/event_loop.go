package target

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// A batch of sockets is read before any of them is parsed, so that the cache misses of their messages overlap.
	// It ends at socketsPerBatch or after readBytes; in a larger one, the last prefetches would evict the first.
	socketsPerBatch = 16
	readBytes       = 16 << 10
	// These are the deferred polls per iteration, when sockets wait to be read and when none does.
	busyDeferredPollCount = 2
	idleDeferredPollCount = 16
)

// eventLoop drives the clients of a process from one goroutine.
//
// A real client has a processor of its own. Here, thousands of connections and subscriptions share one, and
// each message finds their state out of the cache. The loop has no goroutine per connection, and overlaps the
// cache misses of a batch of sockets (journal/benchmark-generator.md).
type eventLoop struct {
	poller *host.Poller
	// runQueuedPolls is pollQueued, stored so that starting it allocates nothing.
	runQueuedPolls func()

	// mutex guards the remaining fields and all clients. It is held during calls to a Handler or a Completion.
	mutex sync.Mutex
	// hasPolled wakes the publishers that wait for buffer space.
	hasPolled sync.Cond
	sockets   []*loopSocket // by descriptor
	// queued are polled once the running goroutine parks, and deferred once no socket waits to be read.
	queued, deferred fifo.Queue[*loopEntry]
	// deadlines may have entries that an earlier one of the same client has replaced.
	deadlines     timer.Queue[*loopEntry]
	timer         *time.Timer
	timerDeadline time.Duration

	// These buffers are reused.
	input                [2 * readBytes]byte
	moreInput, plaintext [readBytes]byte
	output               []byte
	routes               []*messageRoute
}

// loopClient is the protocol state of one client.
type loopClient interface {
	// prefetchState starts to load the memory that the next input needs.
	prefetchState()
	// poll runs the timers, writes the output and handles a failed socket. It returns the time of the next call.
	poll(now time.Duration) (deadline time.Duration)
}

// loopEntry is the loop's state of one client.
type loopEntry struct {
	loop   *eventLoop
	client loopClient
	// deadline is the time of its earliest entry in eventLoop.deadlines.
	deadline time.Duration
	isQueued bool
}

// getEventLoop starts the process's loop on its first call.
var getEventLoop = sync.OnceValues(func() (*eventLoop, error) {
	poller, err := host.NewPoller()
	if err != nil {
		return nil, err
	}
	l := &eventLoop{poller: poller, timerDeadline: stream.Never}
	l.hasPolled.L, l.runQueuedPolls = &l.mutex, l.pollQueued
	l.timer = time.AfterFunc(stream.Never, l.handleTimer)
	go l.run()
	return l, nil
})

func newLoopEntry(client loopClient) (loopEntry, error) {
	loop, err := getEventLoop()
	return loopEntry{loop: loop, client: client, deadline: stream.Never}, err
}

func (l *eventLoop) run() {
	for hasDeferredPolls := false; ; {
		events, err := l.poller.WaitForEvents(!hasDeferredPolls)
		if err != nil {
			panic(fmt.Errorf("wait for the sockets of clients: %w", err))
		}
		l.mutex.Lock()
		for rest := events; len(rest) > 0; {
			rest = rest[l.handleBatch(rest[:min(len(rest), socketsPerBatch)]):]
		}
		pollCount := idleDeferredPollCount
		if len(events) == host.EventsPerWait {
			pollCount = busyDeferredPollCount
		}
		for range min(pollCount, l.deferred.Len()) {
			l.deferred.Pop().pollQueuedClient()
		}
		hasDeferredPolls = l.deferred.Len() > 0
		l.mutex.Unlock()
	}
}

// handleBatch handles at least the first of events.
func (l *eventLoop) handleBatch(events []unix.EpollEvent) (eventCount int) {
	var sockets [socketsPerBatch]*loopSocket
	var inputs [socketsPerBatch][]byte
	for index, event := range events {
		// An event of a descriptor that was closed and reused meanwhile only causes an empty read.
		sockets[index] = l.sockets[event.Fd]
		prefetch.Value(sockets[index])
	}
	for freeInput := l.input[:]; eventCount < len(events) && len(freeInput) > readBytes; eventCount++ {
		if s := sockets[eventCount]; s != nil && events[eventCount].Events != unix.EPOLLOUT {
			s.prefetchState()
			inputs[eventCount] = s.read(freeInput[:readBytes])
			freeInput = freeInput[len(inputs[eventCount]):]
		}
	}
	l.routes = l.routes[:0]
	for index, s := range sockets[:eventCount] {
		if s != nil {
			l.routes = s.appendRoutes(l.routes, inputs[index])
		}
	}
	prefetchRoutes(l.routes)
	for index, s := range sockets[:eventCount] {
		if s != nil && !s.isClosed {
			now := host.ReadClock()
			s.handleEvent(now, inputs[index], events[index].Events&^(unix.EPOLLIN|unix.EPOLLOUT) != 0)
			s.owner.pollClient(now)
		}
	}
	return eventCount
}

// callClient runs call under the loop's mutex and polls the client.
func (e *loopEntry) callClient(call func(now time.Duration)) {
	e.loop.mutex.Lock()
	defer e.loop.mutex.Unlock()
	now := host.ReadClock()
	call(now)
	e.pollClient(now)
}

// pollClient, or queuePoll, follows every change of a client.
func (e *loopEntry) pollClient(now time.Duration) {
	if deadline := e.client.poll(now); deadline < e.deadline {
		e.deadline = deadline
		e.loop.deadlines.Add(deadline, e)
		e.loop.armTimer(now)
	}
	e.loop.hasPolled.Broadcast()
}

// queuePoll lets the publishes of one batch of the pacer share a write, as a client library's writer does.
func (e *loopEntry) queuePoll() {
	if e.isQueued {
		return
	}
	if e.loop.queued.Len() == 0 {
		go e.loop.runQueuedPolls()
	}
	e.isQueued = true
	e.loop.queued.Push(e)
}

// deferPoll is for output that no measured latency waits for. Only the loop's goroutine may call it.
func (e *loopEntry) deferPoll() {
	if !e.isQueued {
		e.isQueued = true
		e.loop.deferred.Push(e)
	}
}

func (e *loopEntry) pollQueuedClient() {
	e.isQueued = false
	e.pollClient(host.ReadClock())
}

func (l *eventLoop) pollQueued() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.queued.Len() > 0 {
		l.queued.Pop().pollQueuedClient()
	}
}

func (l *eventLoop) armTimer(now time.Duration) {
	if deadline := l.deadlines.GetDeadline(); deadline < l.timerDeadline {
		l.timerDeadline = deadline
		l.timer.Reset(deadline - now)
	}
}

func (l *eventLoop) handleTimer() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := host.ReadClock()
	for e, found := l.deadlines.TakeExpired(now); found; e, found = l.deadlines.TakeExpired(now) {
		if e.deadline <= now {
			e.deadline = stream.Never
			e.pollClient(now)
		}
	}
	l.timerDeadline = stream.Never
	l.armTimer(now)
}

func waitForResult(ctx context.Context, result chan error) error {
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
