package eventloop

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	// MaxIterationInterval is the longest wait of a loop that has Config.Shared.
	MaxIterationInterval = 250 * time.Millisecond
	// acceptRetryInterval is how soon a loop looks again at a backlog that it has left to a sibling.
	acceptRetryInterval = 250 * time.Microsecond
	// siblingTimeout is how long a backlog waits for a sibling that does not look at it. That sibling is
	// then ignored until it looks, so a paused process delays only one client.
	siblingTimeout = 50 * time.Millisecond
	// loadToleranceShift lets a loop accept while it has up to 1/64 more connections than a sibling, which
	// spares most clients of a large host the wait for one particular loop.
	loadToleranceShift = 6
)

// A load is the sum of the client connection count and of these flags, so a lower load accepts first.
const (
	loadFlagAccepting = 1 << (32 + iota)
	loadFlagStandby
	loadFlagFull
)

// SharedState is what a loop publishes, in shared memory, to the other processes of its host. Only that loop writes
// it while it runs. Any value is safe to read: it can only change which loop accepts a client.
type SharedState struct {
	// iterationCount has a cache line to itself, because it changes far more often than siblings read the rest.
	iterationCount atomic.Uint64
	_              [56]byte
	// load is 0 while the loop accepts no client.
	load atomic.Uint64
	// backlogCheckCount counts the times that the loop has looked at a listener's backlog.
	backlogCheckCount atomic.Uint64
	_                 [48]byte
}

// GetIterationCount returns 0 unless the loop runs. The count then grows at least every MaxIterationInterval.
func (s *SharedState) GetIterationCount() uint64 { return s.iterationCount.Load() }

// GetConnectionCount returns the loop's client connections, or 0 if it accepts no client.
func (s *SharedState) GetConnectionCount() int { return int(s.load.Load() & math.MaxUint32) }

// IsAccepting reports whether the loop accepts clients, and is neither on standby, full nor hung.
func (s *SharedState) IsAccepting() bool { return s.load.Load()&^math.MaxUint32 == loadFlagAccepting }

// MarkHung makes the siblings accept clients without waiting siblingTimeout for this loop. A supervisor
// calls it. The loop's next iteration publishes the true load again.
func (s *SharedState) MarkHung() {
	if load := s.load.Load(); load != 0 {
		s.load.CompareAndSwap(load, load|loadFlagFull)
	}
}

// Reset marks the loop as stopped. A supervisor calls it after the loop's process has ended.
func (s *SharedState) Reset() {
	s.iterationCount.Store(0)
	s.load.Store(0)
}

// siblingSet makes the least loaded of the loops that share the client listeners accept each connection.
// The kernel's SO_REUSEPORT hash would spread a few dozen connections unevenly, and would give a paused process its share.
type siblingSet struct {
	siblings []sibling
	// timeout, unless 0, replaces siblingTimeout in tests.
	timeout time.Duration
	// servingCount is the number of this loop's listeners that accept.
	servingCount int
	isStandby    bool
	// deferred has the listeners whose backlogs were left to a sibling, to be checked again at retryAt.
	deferred []*Listener
	retryAt  time.Duration
}

// sibling is one loop's view of another.
type sibling struct {
	state *SharedState
	// waitStart is when a backlog began to wait for the sibling while its count was backlogCheckCount, if isAwaited.
	backlogCheckCount    uint64
	waitStart            time.Duration
	isAwaited, isIgnored bool
}

// SetStandby makes the loop accept a client only if no sibling can, or ends that. It may be called from any goroutine.
func (l *Loop) SetStandby(isStandby bool) { l.Post(func() { l.siblings.isStandby = isStandby }) }

func (l *Loop) computeLoad() uint64 {
	if l.siblings.servingCount == 0 {
		return 0
	}
	load := loadFlagAccepting + uint64(l.statistics.ClientConnectionCount)
	if l.siblings.isStandby {
		load += loadFlagStandby
	}
	if l.isFull() {
		load += loadFlagFull
	}
	return load
}

func (l *Loop) publishLoad() (load uint64) {
	load = l.computeLoad()
	if load != l.config.Shared.load.Load() {
		l.config.Shared.load.Store(load)
	}
	return load
}

// publishIteration ends an iteration, and returns the time by which the next one must start.
func (l *Loop) publishIteration() time.Duration {
	if l.config.Shared == nil {
		return stream.Never
	}
	l.config.Shared.iterationCount.Store(l.statistics.PollCount)
	l.publishLoad()
	if len(l.siblings.deferred) > 0 {
		return l.siblings.retryAt
	}
	return l.clock.Now + MaxIterationInterval
}

func (l *Loop) retryDeferredListeners() {
	set := &l.siblings
	if len(set.deferred) == 0 || l.clock.Now < set.retryAt {
		return
	}
	for _, s := range set.deferred {
		s.isDeferred = false
		s.handleEvents(eventReadable)
	}
	set.deferred = set.deferred[:0]
}

// mayAccept reports whether this loop is to accept the listener's next connection. If it is not, it checks
// again until the backlog is empty, since events are edges and the sibling may stop or gain connections.
func (s *Listener) mayAccept() bool {
	l, set := s.loop, &s.loop.siblings
	if l.config.Shared == nil {
		return true
	}
	l.config.Shared.backlogCheckCount.Add(1)
	load := l.publishLoad()
	tolerance := load & math.MaxUint32 >> loadToleranceShift
	if !set.hasLessLoadedSibling(load, tolerance, l.clock.Now) {
		return true
	}
	switch {
	case !hasBacklog(s.descriptor):
		for index := range set.siblings {
			set.siblings[index].isAwaited = false
		}
	// A loop may lead by its share of the backlog, since the rest lets the others catch up. A storm of
	// connections would otherwise be accepted at the pace of the slowest loop.
	case !set.hasLessLoadedSibling(load, tolerance+uint64(max(countBacklog(s.descriptor)-1, 0)/(len(set.siblings)+1)), l.clock.Now):
		return true
	case !s.isDeferred:
		s.isDeferred = true
		set.deferred = append(set.deferred, s)
		set.retryAt = l.clock.Now + acceptRetryInterval
	}
	return false
}

func (s *siblingSet) hasLessLoadedSibling(ownLoad, tolerance uint64, now time.Duration) (hasSibling bool) {
	for index := range s.siblings {
		other := &s.siblings[index]
		if count := other.state.backlogCheckCount.Load(); count != other.backlogCheckCount {
			*other = sibling{state: other.state, backlogCheckCount: count}
		}
		if load := other.state.load.Load(); load == 0 || load+tolerance >= ownLoad {
			other.isAwaited = false
			continue
		}
		if !other.isAwaited {
			other.isAwaited, other.waitStart = true, now
		}
		other.isIgnored = other.isIgnored || now-other.waitStart >= cmp.Or(s.timeout, siblingTimeout)
		hasSibling = hasSibling || !other.isIgnored
	}
	return hasSibling
}

// hasBacklog errs toward true, which costs one more check.
func hasBacklog(listener int) bool {
	readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}, 0)
	return readyCount > 0 || err != nil
}
