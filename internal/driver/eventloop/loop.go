package eventloop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
	"github.com/hivelane/hivelane/internal/driver/ring"
	"github.com/hivelane/hivelane/internal/driver/scheduler"
	"github.com/hivelane/hivelane/internal/driver/stream"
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
	// Rings, if set, makes DialPeer use shared memory for the nodes of this host.
	Rings *ring.Host
	// IOModel defaults to the fastest one of the operating system.
	IOModel IOModel
	// Spin defaults to SpinAuto.
	Spin SpinPolicy
	// MaxClientConnections limits the connections of all client listeners together. It defaults to
	// the process's file limit less a reserve for peers and files, and may not exceed that.
	MaxClientConnections int
	// HandshakeTimeout limits a client's PROXY header, TLS handshake and WebSocket upgrade together.
	HandshakeTimeout time.Duration
	// Shared, if set, receives the loop's progress and load. Siblings are those of the other loops that
	// accept from the same listeners; the least loaded one accepts.
	Shared   *SharedState
	Siblings []*SharedState
}

// Statistics holds a Loop's counters. All but RingCount and ClientConnectionCount only grow.
type Statistics struct {
	PollCount    uint64 // Loop iterations.
	ReadCount    uint64 // Read system calls.
	WriteCount   uint64 // Write system calls.
	ReadBytes    uint64
	WrittenBytes uint64
	BusyTime     time.Duration // Time spent outside of waits.
	Stalls       StallStatistics

	RingCount                       int // Open links in shared memory.
	RingReadBytes, RingWrittenBytes uint64
	RingWakeUpCount                 uint64 // System calls that woke the other end of a ring.

	AcceptedCount         uint64 // Client connections accepted.
	RefusedCount          uint64 // Client connections refused at the connection or file limit.
	HandshakeFailureCount uint64 // Client handshakes that failed or timed out.

	ClientConnectionCount int // Includes those in a handshake.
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

// Loop is a single-threaded event loop. It implements stream.Network.
type Loop struct {
	config     Config
	logger     *slog.Logger
	poller     poller
	start      time.Time
	clock      stream.Clock
	statistics Statistics
	load       loadMeter
	stalls     stallRecorder
	marking    markingMonitor
	watchers   []watcher // Indexed by descriptor.

	scheduler  *scheduler.Scheduler
	reader     reader
	writer     writer
	rings      ringPoller
	handshakes handshakeScheduler
	offloads   offloadScheduler
	background backgroundQueue
	payloads   payloadTable
	// pacedIterationInterval is 0 unless writes are paced.
	pacedIterationInterval time.Duration
	// notified holds the connections that have a pending HandleDrain, HandleData or HandleClose call.
	notified fifo.Queue[*conn]
	// acceptable holds the listeners that may have connections in their backlogs.
	acceptable fifo.Queue[*Listener]
	siblings   siblingSet
	// spareDescriptor is given up at the file limit, so that a client can be accepted and refused.
	spareDescriptor int
	nextRefusalLog  time.Duration
	nextUpgradeLog  time.Duration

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
	l := &Loop{config: config, logger: cmp.Or(config.Logger, slog.Default()), start: time.Now()}
	l.marking.readCollectorCounts = new(collectorProbe).readCounts
	l.scheduler = scheduler.New(&l.clock, l.readTime)
	l.stalls = stallRecorder{logger: l.logger, statistics: &l.statistics.Stalls, readUsage: readProcessUsage}
	connectionLimit, reservedDescriptors, err := divideFileLimit(config.MaxClientConnections)
	if err != nil {
		return nil, err
	}
	l.statistics.MaxClientConnections = connectionLimit
	if l.poller, err = newPoller(cmp.Or(config.IOModel, defaultIOModel), cmp.Or(config.Spin, SpinAuto), l.dispatchEvents); err != nil {
		return nil, err
	}
	l.rings = ringPoller{poll: l.pollRings, wakeUp: [1][]byte{{0}}}
	for _, state := range config.Siblings {
		l.siblings.siblings = append(l.siblings.siblings, sibling{state: state})
	}
	l.spareDescriptor = openSpareDescriptor()
	_, highDescriptorEnd := getHighDescriptorRange()
	growDescriptorTable(l.spareDescriptor, max(connectionLimit+reservedDescriptors, highDescriptorEnd))
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	l.updateClock()
	return l, nil
}

// GetClock returns the clock that the loop updates. It may be called before Run.
func (l *Loop) GetClock() *stream.Clock { return &l.clock }

// GetStatistics returns the current counters.
func (l *Loop) GetStatistics() Statistics { return l.statistics }

// Run drives machine on the calling goroutine until ctx ends, and then closes the loop.
// It returns ErrLoopStopped if the loop was closed before, and nil otherwise.
func (l *Loop) Run(ctx context.Context, machine Machine) error {
	if l.lifetime.Err() != nil {
		return ErrLoopStopped
	}
	running := true
	defer context.AfterFunc(ctx, func() { l.Post(func() { running = false }) })()
	l.updateClock()
	l.stalls.beginIteration(l.clock.Now, 0)
	for running {
		busySince := l.clock.Now
		deadline := l.runIteration(machine)
		l.poller.yield(l.clock.Now)
		now := l.readTime()
		l.stalls.endPhase(StallGoroutines, now)
		l.stalls.endIteration()
		l.clock.PreemptedTime = l.statistics.Stalls.Durations[StallHost]
		l.statistics.BusyTime += now - busySince
		l.clock.BusyTime = l.statistics.BusyTime
		l.load.recordIteration(now, now-busySince, machine.CountMessages())
		l.background.hasLoopBacklog = deadline <= now
		if running {
			l.waitUntil(now, deadline)
		}
	}
	l.Close()
	return nil
}

// runIteration returns the time by which the next iteration must start.
func (l *Loop) runIteration(machine stream.Machine) time.Duration {
	l.statistics.PollCount++
	l.runTasks()
	l.runBackgroundTask()
	readsStartedAt := l.readTime()
	l.stalls.endPhase(StallTasks, readsStartedAt)
	l.readConnections()
	l.acceptConnections()
	l.notifyHandlers()
	l.updateClock()
	l.stalls.endPhase(StallReads, l.clock.Now)
	deadline := machine.Poll()
	polledAt := l.readTime()
	l.stalls.endPhase(StallPoll, polledAt)
	l.reader.workDuration = polledAt - readsStartedAt - l.reader.clientDuration
	roundDeadline := l.runSchedulerRound()
	hasBacklog := roundDeadline == 0 || l.reader.hasWork()
	deadline = min(deadline, roundDeadline, l.runHandshakes(hasBacklog), l.startOffloads(), l.publishIteration())
	l.stalls.endPhase(StallWrites, l.readTime())
	if l.notified.Len() > 0 || l.acceptable.Len() > 0 || l.reader.hasWork() {
		return 0
	}
	return deadline
}

func (l *Loop) waitUntil(now, deadline time.Duration) {
	// A pause since the last reading, during Poll or the writes, would otherwise count as a part of the wait.
	l.clock.Advance(now, 0, l.clock.UnixMicro)
	timeout := time.Duration(0)
	if deadline > now && l.background.tasks.Len() == 0 {
		// waiting is set before hasTasks is read, and tryPost does the reverse, so one sees the other.
		l.waiting.Store(true)
		if !l.hasTasks.Load() {
			timeout = min(deadline-now, maxWait)
		}
	}
	l.waitForEvents(timeout)
	l.waiting.Store(false)
	l.advanceClock(now + timeout)
	l.load.recordWait(l.clock.Now-now, timeout)
	l.stalls.beginIteration(l.clock.Now, max(l.clock.Now-now-timeout, 0))
}

func (l *Loop) readTime() time.Duration { return time.Since(l.start) }

func (l *Loop) updateClock() { l.advanceClock(0) }

// advanceClock reads the time after a sleep that was to end by deadline.
func (l *Loop) advanceClock(deadline time.Duration) {
	now := time.Now()
	l.clock.Advance(now.Sub(l.start), deadline, now.UnixMicro())
}

// watch hands descriptor to the poller, which closes it if that fails.
func (l *Loop) watch(descriptor int, owner watcher) error {
	return l.watchFor(eventReadable|eventWritable, descriptor, owner)
}

func (l *Loop) watchFor(interest events, descriptor int, owner watcher) error {
	if err := l.poller.add(descriptor, interest); err != nil {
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
		for l.background.tasks.Len() > 0 {
			l.background.tasks.Pop()()
		}
		if l.config.Shared != nil {
			l.config.Shared.Reset()
		}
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
