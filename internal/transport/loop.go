package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/stream"
)

const (
	// DefaultHandshakeTimeout is the default of Config.HandshakeTimeout.
	DefaultHandshakeTimeout = 10 * time.Second

	// maxWait keeps deadline arithmetic from overflowing.
	maxWait = time.Hour
)

// ErrLoopStopped reports that a Loop has stopped.
var ErrLoopStopped = errors.New("event loop stopped")

// Config configures a Loop. The zero value is valid.
type Config struct {
	Logger *slog.Logger
	// PeerDialer opens the connections of DialPeer.
	PeerDialer PeerDialer
	// IOModel defaults to the fastest one of the operating system.
	IOModel IOModel
	// Spin defaults to SpinAuto.
	Spin SpinPolicy
	// ThreadCount is 1 or 2. It defaults to 2 if the process has two processors. The second thread sleeps
	// unless sockets wait for their turn.
	ThreadCount int
	// MaxClientConnections limits the connections of all client listeners together. It defaults to
	// the process's file limit less a reserve for peers and files, and may not exceed that.
	MaxClientConnections int
	// HandshakeTimeout limits a client's PROXY header, TLS handshake and WebSocket upgrade together.
	HandshakeTimeout time.Duration
}

// Statistics holds a Loop's counters. All but the connection counts only grow.
type Statistics struct {
	PollCount    uint64 // Loop iterations.
	ReadCount    uint64 // Read system calls.
	WriteCount   uint64 // Write system calls.
	ReadBytes    uint64
	WrittenBytes uint64
	BusyTime     time.Duration // Time spent outside of waits.

	AcceptedCount         uint64 // Client connections accepted.
	RefusedCount          uint64 // Client connections refused at the connection or file limit.
	HandshakeFailureCount uint64 // Client handshakes that failed or timed out.

	ClientConnectionCount int // Includes those in a handshake.
	PeerConnectionCount   int
	MaxClientConnections  int
}

// Machine is what a Loop runs.
type Machine interface {
	stream.Machine
	// CountMessages returns a total that users' messages change and heartbeats do not.
	CountMessages() uint64
}

// watcher is the owner of a descriptor that the loop polls.
type watcher interface {
	// handleEvents only records ready; the I/O follows in the order of the iteration.
	handleEvents(ready events)
	// shutDown releases the descriptor when the loop stops.
	shutDown()
}

// Loop is an event loop that runs its machine on one thread at a time. It implements stream.Network.
type Loop struct {
	// turn guards the machine and every field up to lifetime while Run is running.
	turn              sync.Mutex
	activeThreadCount int
	// activations passes the requests for help to the thread on standby.
	activations        chan struct{}
	isRunning, maySpin bool
	// deadline is the result of the machine's latest Poll, on either thread.
	deadline time.Duration

	config     Config
	logger     *slog.Logger
	poller     poller
	start      time.Time
	clock      stream.Clock
	statistics Statistics
	load       loadMeter
	watchers   []watcher // Indexed by descriptor.

	reader     reader
	writer     writer
	handshakes handshakeScheduler
	offloads   offloadScheduler
	// notified holds the connections whose handlers are owed a drain, resume or close.
	notified fifo.Queue[*conn]
	// acceptable holds the listeners that may have connections in their backlogs.
	acceptable fifo.Queue[*Listener]
	// spareDescriptor is given up at the file limit, so that a client can be accepted and refused.
	spareDescriptor int
	nextRefusalLog  time.Duration

	// lifetime ends when the loop stops. It cancels goroutines, for which the loop then waits.
	lifetime    context.Context
	endLifetime context.CancelFunc
	goroutines  sync.WaitGroup
	closeOnce   sync.Once

	waiting    atomic.Bool // Set while a posted task must wake the poller.
	hasTasks   atomic.Bool
	spareTasks []func()
	mutex      sync.Mutex // Guards tasks and stopped, and orders poller.wake before poller.close.
	tasks      []func()
	stopped    bool
}

var _ stream.Network = (*Loop)(nil)

// NewLoop creates a Loop. The caller must call Run or Close.
func NewLoop(config Config) (*Loop, error) {
	if config.HandshakeTimeout < 0 {
		return nil, fmt.Errorf("handshake timeout %s is negative", config.HandshakeTimeout)
	}
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, DefaultHandshakeTimeout)
	if config.ThreadCount < 0 || config.ThreadCount > MaxThreadCount {
		return nil, fmt.Errorf("thread count is %d, expected 1 to %d", config.ThreadCount, MaxThreadCount)
	}
	config.ThreadCount = cmp.Or(config.ThreadCount, min(runtime.GOMAXPROCS(0), MaxThreadCount))
	config.Spin = cmp.Or(config.Spin, SpinAuto)
	l := &Loop{
		config: config, logger: cmp.Or(config.Logger, slog.Default()), start: time.Now(),
		activations: make(chan struct{}, 1), maySpin: config.Spin.maySpin(),
	}
	connectionLimit, reservedDescriptors, err := divideFileLimit(config.MaxClientConnections)
	if err != nil {
		return nil, err
	}
	l.statistics.MaxClientConnections = connectionLimit
	if l.poller, err = newPoller(cmp.Or(config.IOModel, defaultIOModel), config.Spin, l.dispatchEvents); err != nil {
		return nil, err
	}
	l.spareDescriptor = openSpareDescriptor()
	growDescriptorTable(l.spareDescriptor, connectionLimit+reservedDescriptors)
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	l.updateClock()
	return l, nil
}

// Clock returns the clock that the loop updates. It may be called before Run.
func (l *Loop) Clock() *stream.Clock { return &l.clock }

// GetStatistics returns the current counters.
func (l *Loop) GetStatistics() Statistics { return l.statistics }

// Run drives machine until ctx ends, and then closes the loop.
// It returns ErrLoopStopped if the loop was closed before, and nil otherwise.
func (l *Loop) Run(ctx context.Context, machine Machine) error {
	if l.lifetime.Err() != nil {
		return ErrLoopStopped
	}
	defer context.AfterFunc(ctx, func() { l.Post(func() { l.isRunning = false }) })()
	l.isRunning, l.activeThreadCount = true, 1
	var others sync.WaitGroup
	for range l.config.ThreadCount - 1 {
		others.Go(func() {
			<-l.activations
			newThread(l).run(machine)
		})
	}
	newThread(l).run(machine)
	others.Wait()
	l.Close()
	return nil
}

func (t *thread) run(machine Machine) {
	t.takeTurn()
	defer t.turn.Unlock()
	// The thread on standby must see the end too.
	defer t.requestHelp()
	for t.isRunning {
		busySince := t.clock.Now
		deadline := t.runIteration(machine)
		if !t.isSharing() {
			t.poller.yield(t.clock.Now)
		}
		now := t.readTime()
		t.statistics.BusyTime += now - busySince
		t.load.recordIteration(now, now-busySince, machine.CountMessages())
		switch {
		case !t.isRunning:
		case !t.isSharing():
			t.waitUntil(now, deadline)
		default:
			if t.waitUntil(now, now); deadline > now && !t.hasSocketWork() {
				t.standBy()
			}
		}
	}
}

// runIteration returns the time by which the next iteration must start.
func (t *thread) runIteration(machine stream.Machine) time.Duration {
	t.statistics.PollCount++
	t.runTasks()
	t.readConnections()
	t.acceptConnections()
	t.notifyHandlers()
	t.updateClock()
	t.deadline = machine.Poll()
	t.writeConnections()
	deadline := min(t.deadline, t.writer.getDeadline(), t.runHandshakes(), t.startOffloads())
	if t.hasSocketWork() {
		return 0
	}
	return deadline
}

func (l *Loop) hasSocketWork() bool {
	return l.notified.Len() > 0 || l.acceptable.Len() > 0 || l.reader.hasWork() || l.writer.getDeadline() == 0
}

func (l *Loop) waitUntil(now, deadline time.Duration) {
	timeout := time.Duration(0)
	if deadline > now {
		// waiting is set before hasTasks is read, and tryPost does the reverse, so one sees the other.
		l.waiting.Store(true)
		if !l.hasTasks.Load() {
			timeout = min(deadline-now, maxWait)
		}
	}
	l.poller.wait(timeout, l.load.level)
	l.waiting.Store(false)
	l.updateClock()
}

func (l *Loop) readTime() time.Duration { return time.Since(l.start) }

func (l *Loop) updateClock() {
	now := time.Now()
	l.clock = stream.Clock{Now: now.Sub(l.start), UnixMicro: now.UnixMicro()}
}

// watch hands descriptor to the poller, which closes it if that fails.
func (l *Loop) watch(descriptor int, owner watcher) error {
	if err := l.poller.add(descriptor); err != nil {
		return err
	}
	for len(l.watchers) <= descriptor {
		l.watchers = append(l.watchers, nil)
	}
	l.watchers[descriptor] = owner
	return nil
}

// closeDescriptor closes a descriptor that was given to watch.
func (l *Loop) closeDescriptor(descriptor int) {
	l.watchers[descriptor] = nil
	l.poller.remove(descriptor)
}

func (l *Loop) dispatchEvents(descriptor int, ready events) {
	if descriptor < len(l.watchers) && l.watchers[descriptor] != nil {
		l.watchers[descriptor].handleEvents(ready)
	}
}

// Close closes every connection and listener and waits for the loop's goroutines. It must not be
// called while Run is running; after Run it does nothing.
func (l *Loop) Close() {
	l.closeOnce.Do(func() {
		l.mutex.Lock()
		l.stopped = true
		l.mutex.Unlock()
		l.endLifetime()
		l.runTasks()
		l.goroutines.Wait()
		for _, owner := range l.watchers {
			if owner != nil {
				owner.shutDown()
			}
		}
		for l.notified.Len() > 0 {
			l.notifyHandlers()
		}
		l.poller.close()
		closeSocket(l.spareDescriptor)
	})
}
